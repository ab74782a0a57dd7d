package steer

import (
	"fmt"
	"time"

	"fernhollow.example/baton/internal/gateway/health"
	"fernhollow.example/baton/internal/gateway/owner"
	"fernhollow.example/baton/internal/sys/clock"
	"fernhollow.example/baton/internal/wire"
)

// This file decides what a lost binding says about its generation, and when a generation is given up.

const (
	// maxDivergences is how often a stage's rebuild may fail to match before the generation fails.
	maxDivergences = 2
	// maxExcused is how many holders may end before a trial's calls, until its canaries stop. A new
	// engine's canary is made up, and may be what ends it.
	maxExcused = 4
	// retryAfter spaces out the tries of a holder that has declined or dropped a stage.
	retryAfter = 100 * time.Millisecond
)

func (s policy) Lost(b *owner.Binding, how owner.Loss, now clock.Time) error {
	g, h, m := b.Generation(), holderOf(b.Peer()), how.Dropped
	if m == nil {
		inCall := b.Call().Steps > 0
		if inCall || how.Died {
			s.strikeTransfer(b, s.unfinished(b), now)
		}
		if how.Died && b.Role() == wire.Current && !inPrompt(g) {
			s.stagePlan(g, b.Stage()).deaths++
		}
		// Each call of a trial is announced, so a death outside one is not this generation's doing.
		if b.Role() == wire.Copying || !inCall && (!how.Died || b.Tried()) {
			if !how.Died || !b.Tried() {
				return nil
			}
			s.excuse(b, now)
		} else {
			s.strike(b, s.unfinished(b), now)
		}
		s.chargeExcused(g, b.Stage(), now)
		return s.judge(planOf(g).record, b.Stage())
	}
	if m.Cause == wire.Missing || m.Cause == wire.Forked { // neither says anything of the holder or the model
		return nil
	}
	stage := s.stagePlan(g, b.Stage())
	stage.retryAt = now + retryAfter
	if m.Cause == wire.ModelFailed {
		s.strikeTransfer(b, wire.Strike{Call: m.Call}, now)
	}
	if m.Cause == wire.ModelFailed && b.Role() != wire.Copying {
		s.health.Failed(h, now)
		s.strike(b, wire.Strike{Call: m.Call, Alone: m.Alone, Positions: m.Positions, Panicked: m.Panicked}, now)
		return s.judge(planOf(g).record, b.Stage())
	}
	stage.refused = h
	if m.Cause == wire.Diverged && b.Role() == wire.Current {
		stage.diverged++
	}
	if stage.diverged >= maxDivergences {
		return owner.ErrDiverged
	}
	return nil
}

func errEverywhere(stage int) error {
	return fmt.Errorf("%w at stage %d, wherever it was tried", owner.ErrModel, stage)
}

// unfinished is the strike for a call that has not returned.
func (s *Gateway) unfinished(b *owner.Binding) wire.Strike {
	call := b.Call()
	strike := wire.Strike{Alone: call.Steps == 1 && !call.Transfer, Stuck: call.Steps > 0 && s.health.Stuck(holderOf(b.Peer()))}
	switch g := b.Generation(); {
	case call.Steps > 0:
		strike.Positions, strike.InCall = call.Positions, true
	case b.Role() == wire.Current && !b.Unproven() && !g.Reusing() && wire.CopiesLog(s.config.Spec, b.Stage()): // it had nothing to recompute
		strike.Positions = wire.Span{From: g.Delivered(), To: s.config.Spec.MaxPositions}
	}
	return strike
}

// transferOf returns the transfer that a binding's engine may be in, or wire.Computing if there is none.
func transferOf(b *owner.Binding) wire.Task {
	switch call := b.Call(); {
	case call.Steps > 0 && !call.Transfer:
		return wire.Computing
	case b.Role() == wire.Copying && !b.Stored(), b.Copied().Length > 0 && b.Unproven():
		return wire.Importing
	case call.Transfer, b.Exported():
		return wire.Exporting
	}
	return wire.Computing
}

// strikeTransfer is strike for a failure that a transfer may have caused, which tokens do not disprove.
func (s *Gateway) strikeTransfer(b *owner.Binding, strike wire.Strike, now clock.Time) {
	strike.Task = transferOf(b)
	if strike.Task == wire.Computing {
		return
	}
	s.strike(b, strike, now)
	if planOf(b.Generation()).record.Pinned() {
		s.config.Logger.Warn("engines fail when a request's state is copied, so it goes on without standbys", "stage", b.Stage())
	}
}

// judge returns the ending of a generation that has had all its tries at a stage. There is none while
// a holder that it seems to have ended may yet answer again.
func (s *Gateway) judge(record health.Record, stage int) error {
	if !record.Certain().Spent(stage) {
		return nil
	}
	record.Excuse()
	if !s.health.Convict(record, stage) {
		return errEverywhere(stage)
	}
	s.config.Logger.Warn("a request makes the model fail, and is refused from now on", "for", chargeTime)
	return fmt.Errorf("%w at stage %d", owner.ErrPoisonous, stage)
}

// strike holds the failure of a binding's holder against its generation.
func (s *Gateway) strike(b *owner.Binding, strike wire.Strike, now clock.Time) {
	g, h := b.Generation(), holderOf(b.Peer())
	p := planOf(g)
	s.dropPassedStrikes(g, now) // or those that have been shared would come back as new
	strike.Instance, strike.Stage, strike.Stream, strike.Length = h.Instance, b.Stage(), streamOf(p.sampling), g.Length()
	strike.Tag, p.record = p.tag, s.recordOf(g, now)
	strike.Doubtful = strike.Task == wire.Computing && !strike.Panicked && (s.amidChance(p.record, h, now) || s.passedByCopy(g, strike.Positions))
	p.record = p.record.With(strike, h, now)
	for _, other := range s.copiesOf(g) {
		planOf(other).record = planOf(other).record.Merge(p.record.Where(func(s wire.Strike) bool { return countsForCopies(s, p.prompt) }).Shared())
		p.shared, planOf(other).shared = true, true
	}
	if p.record.Serious(b.Stage()) {
		s.charge(p.request, p.record, false, now)
	}
}

// inStuckCall reports whether a binding computes in a call that should long have returned. That is a strike
// for as long as it lasts, since the client may retry before the holder exits. So is a stuck transfer,
// but that runs no step, and need not be waited for.
func (s *Gateway) inStuckCall(b *owner.Binding, now clock.Time) bool {
	h := holderOf(b.Peer())
	if b.Call().Steps == 0 || b.Lost() || !s.health.Stuck(h) {
		return false
	}
	strike := s.unfinished(b)
	strike.Task = transferOf(b)
	if !planOf(b.Generation()).record.FailedAt(h, strike.Task) {
		s.strike(b, strike, now)
	}
	return strike.Task == wire.Computing
}

func (s policy) Trial(g *owner.Generation, stage int) wire.Trial {
	record := s.recordOf(g, s.tickedAt)
	trial := record.Trial(stage)
	if p := planOf(g); p.stages != nil && len(p.stages[stage].excused) >= maxExcused {
		trial.Checked = false
	}
	// Streams that share a call with the cause of a stuck one fail, but those that had no call in time would all fail.
	if trial.Alone && record.Struck(stage) == 1 && !inPrompt(g) {
		trial.Within = max(g.ProgressAt()+promptWait-s.tickedAt, 1)
	}
	// A token's own call slows a failover, so it has one only when the next loss would leave one replica.
	if inPrompt(g) && record.Struck(stage) > 0 || record.Deaths(stage) > 0 && len(s.working(record, stage)) == 2 {
		trial.Watched = g.Length()
	}
	return trial
}
