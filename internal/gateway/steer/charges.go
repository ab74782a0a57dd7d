package steer

import (
	"fmt"
	"slices"
	"time"

	"fernhollow.example/baton/internal/base/budget"
	"fernhollow.example/baton/internal/gateway/health"
	"fernhollow.example/baton/internal/gateway/owner"
	"fernhollow.example/baton/internal/gateway/placement"
	"fernhollow.example/baton/internal/sys/clock"
	"fernhollow.example/baton/internal/wire"
	"fernhollow.example/baton/model"
)

// This file makes the strikes against a request outlast its generation, so that a resume or a retry
// at any gateway goes on from them.

const (
	// The strikes against a prompt are remembered for chargeTime.
	chargeTime = 10 * time.Minute
	// relays is how many holders pass a charge on to the other gateways.
	relays = 3
)

// charges are the strikes against each prompt of each client.
type charges struct {
	byRequest map[wire.Key]*charged
	order     []wire.Key
	unsent    []*wire.Charge
	sent      []sentCharges
	left      []leftCall
	// forSilence rations the charges for holders that have only lost their connection, as many do in a shortage of CPU.
	forSilence budget.Budget
}

// sentCharges may not have been passed on, unless one of their relays still answers after some time.
type sentCharges struct {
	charges []*wire.Charge
	relays  []*health.Holder
	by      clock.Time
}

// leftCall is an engine's call that may have been running a generation when it ended. If the call never
// returns, that is a strike against the request.
type leftCall struct {
	plan   *plan
	holder *health.Holder
	length int
	// by is when the holder has surely heard of the ending.
	by clock.Time
}

type charged struct {
	record health.Record
	until  clock.Time
}

func (c *charges) of(request wire.Key, now clock.Time) health.Record {
	if entry := c.byRequest[request]; entry != nil && now < entry.until {
		return entry.record
	}
	return nil
}

// apply adds some strikes to those against a request, or withdraws them. Nothing but time lifts a conviction.
func (c *charges) apply(request wire.Key, strikes health.Record, withdrawn bool, now clock.Time) {
	record := c.of(request, now)
	if withdrawn {
		if len(record) > 0 && !record.Convicted() {
			c.byRequest[request].record = record.Withdraw(strikes)
		}
		return
	}
	for len(c.order) > 0 && (len(c.order) >= maxRemembered || len(c.of(c.order[0], now)) == 0) {
		delete(c.byRequest, c.order[0])
		c.order = c.order[1:]
	}
	if c.byRequest[request] == nil {
		c.order = append(c.order, request)
	}
	c.byRequest[request] = &charged{record.Merge(strikes.Shared()), now + chargeTime}
}

// charge applies strikes here, and has the other gateways told.
func (s *Gateway) charge(request wire.Key, strikes health.Record, withdrawn bool, now clock.Time) {
	s.applyCharge(request, strikes, withdrawn, now)
	s.charges.unsent = append(s.charges.unsent, &wire.Charge{Request: request, Strikes: strikes.Strikes(), Withdrawn: withdrawn})
}

func (s *Gateway) takeCharge(m *wire.Charge, now clock.Time) {
	var strikes health.Record
	for _, strike := range m.Strikes {
		if strike.Stage < s.config.Spec.Stages {
			strikes = strikes.With(strike, s.listedOrLost(strike.Instance), now)
		}
	}
	s.health.Verify(strikes, now)
	s.applyCharge(m.Request, strikes, m.Withdrawn, now)
}

// applyCharge also passes a conviction on to the copies of the request that still run, as one does until its client's hang-up arrives.
func (s *Gateway) applyCharge(request wire.Key, strikes health.Record, withdrawn bool, now clock.Time) {
	s.charges.apply(request, strikes, withdrawn, now)
	if withdrawn {
		s.withdrawShared(request, strikes)
	} else {
		// The survey is kept for all the losses of one instant, and this charge may be for one of them.
		s.losses.unexplained = s.withoutVictims(s.losses.unexplained, request, now)
	}
	if withdrawn || !strikes.Convicted() {
		return
	}
	for _, g := range s.Generations() {
		if p := planOf(g); p.request == request {
			p.record = s.recordOf(g, now)
			s.noteChange(g)
		}
	}
}

// sendCharges gives the news to a few holders. If none answers, it keeps it for later.
func (s *Gateway) sendCharges(now clock.Time) {
	unsent, listed := s.charges.unsent, s.view.listed
	if len(unsent) == 0 || len(listed) == 0 {
		return
	}
	start, sent := s.config.Random.IntN(len(listed)), sentCharges{charges: unsent}
	for i := 0; i < len(listed) && len(sent.relays) < relays; i++ {
		if l := listed[(start+i)%len(listed)]; l.Verdict <= health.Broken {
			sent.relays, sent.by = append(sent.relays, &l.Holder), max(sent.by, now+s.health.Permit(&l.Holder))
			for _, m := range unsent {
				s.Advise(&l.peer, m, now)
			}
		}
	}
	if len(sent.relays) > 0 {
		s.charges.unsent, s.charges.sent = nil, append(s.charges.sent, sent)
	}
}

// resendCharges sends the news again if all its relays have been lost, as they may be to the same request.
func (s *Gateway) resendCharges(now clock.Time) {
	c := &s.charges
	c.sent = slices.DeleteFunc(c.sent, func(sent sentCharges) bool {
		switch {
		case now-sent.by > chargeTime, slices.ContainsFunc(sent.relays, func(h *health.Holder) bool { return h.HeardAt > sent.by }):
			return true
		case slices.ContainsFunc(sent.relays, func(h *health.Holder) bool { return h.Verdict < health.Unreachable }):
			return false
		}
		for _, m := range sent.charges {
			if !m.Withdrawn { // some of its strikes may have been withdrawn since
				m = &wire.Charge{Request: m.Request, Strikes: c.of(m.Request, now).Strikes()}
			}
			c.unsent = append(c.unsent, m)
		}
		return true
	})
}

// streamOf is as in wire.Strike.
func streamOf(sampling model.Sampling) uint64 { return wire.Key{}.Next(fmt.Append(nil, sampling))[0] }

// priorStrikes returns the record that a request begins with, or an error if that bars it. A new request
// answers for all with its prompt, since a retry has another seed. One that was accepted answers only for itself,
// and so does any for its transfers, which give no reason to retry.
func (s *Gateway) priorStrikes(r *owner.Request, now clock.Time) (health.Record, error) {
	record := s.charges.of(r.Names.Request, now).Where(func(strike wire.Strike) bool {
		alike, ofCopy := strike.Stream == streamOf(r.Sampling), countsForCopies(strike, len(r.Prompt))
		return !wasAccepted(r) && ofCopy || alike && (ofCopy || strike.Tag == r.Tag[0] || strike.Task != wire.Computing)
	}).From(len(r.Prompt) + len(r.Seen))
	return record, s.barOf(record, now)
}

// countsForCopies reports whether a strike counts against other streams with a prompt of some length.
// While the stream that met it runs on, it must be in that prompt, and unlikely to be chance.
func countsForCopies(strike wire.Strike, prompt int) bool {
	return strike.Task == wire.Computing && (strike.Left || strike.Convicts || strike.Length == prompt && !strike.Doubtful)
}

func wasAccepted(r *owner.Request) bool {
	return r.Resumed || r.Earlier.Generation != 0 || len(r.Seen) > 0
}

// barOf returns the error of a request that its record bars, or nil. It is ErrOverloaded while the bar rests on
// holders that may yet come back.
func (s *Gateway) barOf(record health.Record, now clock.Time) error {
	switch {
	case record.Convicted():
		return fmt.Errorf("%w, as it did a short while ago", owner.ErrPoisonous)
	case !record.Barred():
		return nil
	case record.WithoutSilent().Barred():
		return fmt.Errorf("%w wherever this request was tried, a short while ago", owner.ErrModel)
	}
	s.health.Verify(record, now)
	return &placement.OverloadedError{Cause: "the stages that last ran this request do not answer", RetryAfter: time.Second}
}

// recordOf returns the strikes against a generation. If its client has resumed it, some may have been
// made elsewhere since it began here.
func (s *Gateway) recordOf(g *owner.Generation, now clock.Time) health.Record {
	p := planOf(g)
	elsewhere := s.charges.of(p.request, now).Where(func(strike wire.Strike) bool {
		ofCopy := !strike.Doubtful && countsForCopies(strike, p.prompt)
		return strike.Stream == streamOf(p.sampling) && (ofCopy || strike.Tag == p.tag || strike.Task != wire.Computing)
	})
	if elsewhere.Convicted() {
		return p.record.Merge(elsewhere) // or its own older details would lift that
	}
	return elsewhere.Withdraw(p.record).From(g.Length()).Merge(p.record.Ahead(g.Length()))
}

// dropPassedStrikes withdraws the strikes that a generation has got past.
func (s *Gateway) dropPassedStrikes(g *owner.Generation, now clock.Time) {
	p := planOf(g)
	if len(p.record) == 0 {
		return
	}
	record := p.record
	p.record = record.Ahead(g.Length()).Where(func(strike wire.Strike) bool { return !copiedAgain(g, strike) })
	s.withdraw(p, record.Without(p.record), now)
	for stage := range p.stages {
		if p.record.Struck(stage) == 0 {
			p.stages[stage].excused = nil
		}
	}
}

// copiedAgain reports whether a copy that began after a strike in a transfer has done all that may have failed.
func copiedAgain(g *owner.Generation, strike wire.Strike) bool {
	if strike.Task == wire.Computing || !g.Routed() {
		return false
	}
	return slices.ContainsFunc([]*owner.Binding{g.Spare(strike.Stage), g.Current(strike.Stage)}, func(b *owner.Binding) bool {
		return b != nil && b.Copied().Length > strike.Length && (b.Copied().Imported || b.Copied().Whole && strike.Task == wire.Exporting)
	})
}

func (s *Gateway) withdraw(p *plan, strikes health.Record, now clock.Time) {
	switch {
	case len(strikes) == 0:
	case len(s.charges.of(p.request, now)) > 0:
		s.charge(p.request, strikes, true, now)
	case p.shared:
		s.withdrawShared(p.request, strikes)
	}
}

// withdrawShared frees running copies of a request from what one of them has disproved. They would
// otherwise hand it on to newer copies, so that a popular prompt collected every loss in the cluster.
func (s *Gateway) withdrawShared(request wire.Key, strikes health.Record) {
	for i := range s.Live() {
		if p := planOf(s.Generation(i)); len(p.record) > 0 && p.request == request {
			p.record = p.record.WithdrawShared(strikes)
		}
	}
}

// Unrouted leaves the strikes of a generation that did not complete for its resume or its retry.
func (s policy) Unrouted(g *owner.Generation, completed bool, now clock.Time) {
	p := planOf(g)
	s.endSearch(g)
	s.dropPassedStrikes(g, now)
	if completed {
		if !p.record.Pinned() {
			// The last token may have been on its way when a stage was lost, and then shows nothing of its heirs.
			redone := func(strike wire.Strike) bool {
				b := g.Current(strike.Stage)
				return strike.Task != wire.Computing || !b.Lost() && !b.Unproven()
			}
			s.withdraw(p, s.recordOf(g, now).Where(redone).From(s.config.Spec.MaxPositions), now)
		}
		return
	}
	if len(p.record) > 0 {
		s.charge(p.request, p.record.Left(), false, now)
	}
	for stage := range s.config.Spec.Stages {
		running := []*owner.Binding{g.Current(stage)}
		// Only an heir counts. Any other spare would let one fault, such as a wiped directory, strike twice.
		verdict := holderOf(running[0].Peer()).Verdict
		if running[0].Lost() || verdict >= health.Suspect && verdict != health.Gone {
			running = append(running, g.Spare(stage))
		}
		for _, b := range running {
			if b == nil || b.Lost() || b.Role() == wire.Copying {
				continue
			}
			h := holderOf(b.Peer())
			left := leftCall{p, h, g.Length(), now + 2*s.health.Permit(h)}
			settled := s.settleLeftCall(left, now) // its resume may come before the next tick
			if !settled {
				s.charges.left = append(s.charges.left, left)
			}
		}
	}
}

func (s *Gateway) followLeftCalls(now clock.Time) {
	s.charges.left = slices.DeleteFunc(s.charges.left, func(c leftCall) bool { return s.settleLeftCall(c, now) })
}

// settleLeftCall charges a request with a holder that fails just as its client hangs up. It returns false if it is too early to tell.
func (s *Gateway) settleLeftCall(c leftCall, now clock.Time) bool {
	h, p := c.holder, c.plan
	stuck := h.Report.Running > wire.LongCall
	switch {
	case h.FreeAt() > c.by || h.Leaving || now-c.by > wire.HopelessCall:
		return true
	case !stuck && h.Verdict != health.Gone && (h.Verdict < health.Suspect || !peerOf(h).SeemsDead() || !s.charges.forSilence.Take(now)):
		return false // mere silence would strike every stream that ends while a cluster is overloaded
	}
	strike := wire.Strike{
		Instance: h.Instance, Stage: h.Stage, Stream: streamOf(p.sampling), Tag: p.tag, Length: c.length,
		Alone: p.record.Trial(h.Stage).Alone, Stuck: stuck, Left: true, Doubtful: s.amidChance(p.record, h, now),
	}
	if !p.record.FailedAt(h, wire.Computing) {
		strikes := health.Record{}.With(strike, h, now)
		strike.Task, strike.Doubtful = wire.Exporting, false // or it was storing the turn
		s.charge(p.request, strikes.With(strike, h, now), false, now)
	}
	return true
}
