package steer

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"fernhollow.example/baton/internal/gateway/blame"
	"fernhollow.example/baton/internal/gateway/owner"
	"fernhollow.example/baton/internal/sys/clock"
	"fernhollow.example/baton/internal/wire"
)

// This file records what a lost binding says about its generation, and gives a generation up.

const (
	// maxDivergences is how often a stage's rebuild may fail to match before the generation fails.
	maxDivergences = 2
	// retryAfter spaces out the tries of a holder that has declined or dropped a stage.
	retryAfter = 100 * time.Millisecond
)

func (s policy) Lost(b *owner.Binding, how owner.Loss, now clock.Time) error {
	g, h, m := b.Generation(), at(b), how.Dropped
	if m == nil {
		return s.holderLost(b, how.Died, now)
	}
	if m.Cause == wire.Missing || m.Cause == wire.Forked { // neither says anything of the holder or the model
		return nil
	}
	stage := s.stagePlan(g, b.Stage())
	stage.retryAt = now + retryAfter
	if m.Cause == wire.ModelFailed {
		s.noteFailure(b, wire.Failure{Call: m.Call, Suspects: 1, Seen: true}, m.Transfer, now)
	}
	if m.Cause == wire.ModelFailed && b.Role() != wire.Copying {
		s.health.Failed(h, now)
		return s.afterFailure(g, b.Stage(), now)
	}
	stage.refused = h
	if m.Cause == wire.Diverged && b.Role() == wire.Current {
		stage.diverged++
		if g.Fresh() { // its standbys may have copied the wrong state
			s.DropSpare(g, b.Stage(), now)
		}
	}
	if stage.diverged >= maxDivergences {
		return owner.ErrDiverged
	}
	return nil
}

// holderLost is Lost for a holder that has ended or fallen silent.
func (s *Gateway) holderLost(b *owner.Binding, died bool, now clock.Time) error {
	g, call := b.Generation(), b.Call()
	neverRan := b.Announces() && call == wire.InCall{}
	if neverRan || !died && call.Steps == 0 {
		return nil
	}
	computing, transferring := call.Steps, 0
	if call.Transfer {
		computing, transferring = 0, call.Steps
	}
	if call.Transfer || computing == 0 && b.Transfers() {
		s.noteFailure(b, wire.Failure{Suspects: transferring}, true, now)
	}
	if b.Role() == wire.Copying {
		return nil
	}
	if b.Role() == wire.Current {
		s.noteRelapse(b, now)
	}
	s.noteFailure(b, wire.Failure{Suspects: computing, Between: computing == 0 && b.Announces()}, false, now)
	return s.afterFailure(g, b.Stage(), now)
}

// noteRelapse counts a loss that makes a stream rebuild, if it has had a token since the last.
func (s *Gateway) noteRelapse(b *owner.Binding, now clock.Time) {
	g := b.Generation()
	copied := slices.ContainsFunc(g.Copies(b.Stage()), func(c *owner.Binding) bool { return c.Ready() && !isRebuild(c) })
	if p := planOf(g); !copied && g.Length() > p.failedAt {
		p.relapses = cmp.Or(p.relapses, new(blame.Record))
		p.relapses.Add(wire.Failure{Instance: at(b).Instance, Stage: b.Stage()}, at(b), now)
	}
}

// inStuckCall reports whether a binding computes in a call that should long have returned.
func (s *Gateway) inStuckCall(b *owner.Binding) bool { return s.hangs(b) && !b.Call().Transfer }

func (s *Gateway) hangs(b *owner.Binding) bool {
	return b.Call().Steps > 0 && !b.Lost() && s.health.Stuck(at(b))
}

// noteHangs records such calls while they last, since the client may retry before the holder exits.
func (s *Gateway) noteHangs(p *place) {
	note := func(b *owner.Binding) {
		if s.hangs(b) && !p.plan.record.LostAt(at(b)) && !p.plan.transfers.LostAt(at(b)) {
			s.noteFailure(b, wire.Failure{Suspects: b.Call().Steps, Hung: true}, b.Call().Transfer, p.now)
		}
	}
	note(p.current)
	for _, b := range p.copies() {
		note(b)
	}
}

// noteFailure completes a failure of a binding's holder, and adds it to one of its generation's records.
func (s *Gateway) noteFailure(b *owner.Binding, f wire.Failure, transfer bool, now clock.Time) {
	g, h := b.Generation(), at(b)
	p := planOf(g)
	f.Instance, f.Host, f.Stage, f.Tag = h.Instance, h.Host, b.Stage(), p.tag
	f.Length, f.Reached, f.Rebuilt = g.Length(), furthestCopy(b), b.Call().Positions.To <= g.Delivered()
	f.Vetted, f.Tail, f.Makers = b.Call().Vetted, g.TailSum(), g.LatestMakers()
	record := s.openRecord(g, transfer, now)
	record.Add(f, h, now)
	// Every loss is a first failure for many generations, and may have been in a transfer of each.
	routine := record.Tries(f.Stage, p.tag) == 1 || transfer && f.Suspects == 0
	if f.Hung || !routine {
		s.share(record)
	}
	if !routine && !transfer && f.Suspects > 0 {
		s.doubtInputs(g, f.Stage, now)
	}
}

// furthestCopy is how far a binding's generation has got or, in a prefill, any copy of its prompt on that holder.
func furthestCopy(b *owner.Binding) int {
	g := b.Generation()
	reached := g.Delivered()
	if !inPrompt(g) {
		return reached
	}
	for _, other := range b.Peer().Bindings() {
		if o := other.Generation(); planOf(o).request == planOf(g).request && inPrompt(o) {
			reached = max(reached, o.Delivered())
		}
	}
	return reached
}

// judge returns the ending of a generation that gets no more tries at a stage. There is none while a
// holder that it seems to have ended may yet answer again.
func (s *Gateway) judge(g *owner.Generation, stage int, now clock.Time) error {
	p := planOf(g)
	switch {
	case s.awaitsInputCheck(g, stage):
	case s.barIfConvicted(&p.records, now):
		return fmt.Errorf("%w at stage %d", owner.ErrPoisonous, stage)
	case s.spent(g, stage, now) && p.record.Certain(stage) && p.relapses.Certain(stage):
		return fmt.Errorf("%w at stage %d, wherever it was tried", owner.ErrModel, stage)
	}
	return nil
}

func (s *Gateway) spent(g *owner.Generation, stage int, now clock.Time) bool {
	p := planOf(g)
	if !p.failed && p.record.Pause(p.tag, now) == 0 { // a retry that has waited its pause out gets a try
		return false
	}
	return max(p.record.Losses(stage, p.tag), p.relapses.Count(stage)) >= blame.MaxLosses || p.record.Spent(stage, p.tag) && !s.provenByCopy(g, stage)
}

// afterFailure is judge just after a failure, before any copy takes over.
func (s *Gateway) afterFailure(g *owner.Generation, stage int, now clock.Time) error {
	if g.Current(stage).Lost() && (s.holdBack(g, stage, now) || s.leavesStandby(placeOf(g, stage, now))) {
		for _, b := range g.Copies(stage) {
			s.Drop(b, now)
		}
	}
	err := s.judge(g, stage, now)
	if err != nil && inPrompt(g) {
		for _, other := range s.Generations() { // its copies that are being tried again
			if p := planOf(other); other != g && p.record == planOf(g).record && p.failed {
				s.Cancel(other, err, now)
			}
		}
	}
	return err
}

// provenByCopy reports whether another generation with the same prompt has got past the failures of this one.
func (s *Gateway) provenByCopy(g *owner.Generation, stage int) bool {
	return slices.ContainsFunc(s.Generations(), func(other *owner.Generation) bool {
		return planOf(other).request == planOf(g).request && planOf(g).record.PassedBy(stage, other.Delivered())
	})
}

// barIfConvicted bars a request if its record shows it to be at fault, and reports whether it does.
func (s *Gateway) barIfConvicted(p *records, now clock.Time) bool {
	if !p.record.Convicts(s.health.Machines()) {
		return false
	}
	if subject := p.subject(false); !s.ledger.Barred(subject, false, now) {
		s.config.Logger.Warn("a request makes the model fail, and is refused from now on", "for", blame.Memory)
		s.ledger.Bar(subject, p.record.Makers(), now)
		s.warn(&wire.Warning{Subject: subject, Barred: true, Makers: p.record.Makers()})
		p.record.Excuse()
	}
	return true
}
