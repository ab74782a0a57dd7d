package steer

import (
	"errors"
	"slices"
	"time"

	"fernhollow.example/baton/internal/gateway/health"
	"fernhollow.example/baton/internal/gateway/owner"
	"fernhollow.example/baton/internal/gateway/placement"
	"fernhollow.example/baton/internal/sys/clock"
	"fernhollow.example/baton/internal/wire"
)

// This file limits what a request that may end engines can cost the others, before it is judged.

// suspectWait is how long a suspect that has found the last replica busy waits for a second, before it may have that one while it is idle.
const suspectWait = 20 * time.Second

// lastWait is how long a suspect waits for a second replica if it may well be innocent, or has a standby
// on the last. It then has just the time of a repair left before it would stall.
const lastWait = 24 * time.Second

// inPrompt reports whether a generation has no output yet. All its copies have then computed the same, whatever their seeds.
func inPrompt(g *owner.Generation) bool { return g.Length() == planOf(g).prompt }

// copiesOf returns the other generations that are computing the same prompt, unless one that has
// tokens shows that it can be computed.
func (s *Gateway) copiesOf(g *owner.Generation) []*owner.Generation {
	if !inPrompt(g) {
		return nil
	}
	copies := slices.DeleteFunc(s.Generations(), func(other *owner.Generation) bool {
		return other == g || planOf(other).request != planOf(g).request
	})
	if slices.ContainsFunc(copies, func(other *owner.Generation) bool { return !inPrompt(other) }) {
		return nil
	}
	return copies
}

// trialPassed reports whether a prompt or a copy has got past every position that could explain all its strikes at a stage.
// The strikes stand until it has tokens, but its copies need no longer be tried on one holder.
func (s *Gateway) trialPassed(g *owner.Generation, stage int) bool {
	end := planOf(g).record.SuspectUpTo(stage, planOf(g).prompt)
	return slices.ContainsFunc(append(s.copiesOf(g), g), func(other *owner.Generation) bool { return hasPassed(other, stage, end) })
}

func hasPassed(g *owner.Generation, stage, position int) bool {
	return g.Routed() && g.Delivered() >= position && g.Current(stage).Serving() && !g.Current(stage).Unproven()
}

// holderOfCopy returns where a struck stage is being tried already, or nil. If the prompt is bad, that
// holder is lost anyway.
func (s *Gateway) holderOfCopy(p *place) *health.Holder {
	if !p.current.Lost() || !p.plan.record.FailedAt(p.holder, wire.Computing) && !p.plan.onTrial(p.stage) || p.plan.record.Doubtful(p.stage) {
		return nil
	}
	for _, other := range s.copiesOf(p.g) {
		if !other.Routed() {
			continue
		}
		for _, b := range []*owner.Binding{other.Current(p.stage), other.Spare(p.stage)} {
			if b == nil || !b.Serving() || b.Role() == wire.Copying {
				continue
			}
			if h := holderOf(b.Peer()); h.Verdict <= health.Suspect && !s.need(p).Unwanted(h) {
				return h
			}
		}
	}
	return nil
}

// launchUnlessBarred is for a generation with no route. A copy that it has waited for may have used up their tries.
func (s *Gateway) launchUnlessBarred(g *owner.Generation, now clock.Time) {
	p := planOf(g)
	var bar error
	if inPrompt(g) && len(p.record) > 0 {
		bar = s.barOf(s.charges.of(p.request, now), now)
	}
	// The generation that made the last try may have ended before that could be judged.
	for stage := 0; bar == nil && stage < s.config.Spec.Stages; stage++ {
		if !p.record.Doubtful(stage) {
			bar = s.judge(p.record, stage)
		}
	}
	switch {
	case errors.Is(bar, placement.ErrOverloaded): // it waits until they are gone or back
	case bar != nil:
		s.Cancel(g, bar, now)
	case !s.holdsBack(g, now):
		s.relaunch(g, now)
	}
}

// awaitsStrike reports whether a silent holder may have ended under a generation that is then not to go just anywhere.
func (s *Gateway) awaitsStrike(p *place) bool {
	return !p.current.Lost() && p.holder.Verdict >= health.Suspect &&
		(p.plan.onTrial(p.stage) || inPrompt(p.g) && p.plan.record.Struck(p.stage) > 0 || len(s.copiesOf(p.g)) > 0)
}

// holdsBack reports whether a generation that has no route must wait for one.
func (s *Gateway) holdsBack(g *owner.Generation, now clock.Time) bool {
	p := planOf(g)
	for stage := 0; stage < s.config.Spec.Stages && len(p.record) > 0; stage++ {
		onTrial := func(other *owner.Generation) bool { return other.Routed() && planOf(other).onTrial(stage) }
		waits := p.onTrial(stage) && slices.ContainsFunc(s.copiesOf(g), onTrial) && !s.trialPassed(g, stage)
		// Its last try may still be under way at another gateway, which has yet to see its client hang up.
		spent := p.record.Spent(stage) && !p.record.Doubtful(stage)
		if waits || spent || s.sparesLast(g, stage, now) {
			return true
		}
	}
	return false
}

// sparesLast reports whether a generation is kept off a stage's only working holder, which it might end too.
func (s *Gateway) sparesLast(g *owner.Generation, stage int, now clock.Time) bool {
	p := planOf(g)
	danger := p.record.Danger(stage, inPrompt(g) && g.Earlier().Generation == 0, advancedAt(g))
	if danger == health.Harmless {
		return false
	}
	working := s.working(p.record, stage)
	if len(working) != 1 {
		return len(working) == 0
	}
	p.suspect = true
	if danger == health.Possible && now-g.ProgressAt()+placement.RebuildTime(working[0], g.Length()) >= lastWait {
		return false
	}
	busy := servesInnocents(working[0])
	p.heldBack = p.heldBack || busy
	return busy || p.heldBack && now-g.ProgressAt() < suspectWait
}

// Withholds gives the others time to finish, or a second replica time to come, before a suspect's standby takes over.
func (s policy) Withholds(g *owner.Generation, stage int, now clock.Time) bool {
	spent := func() bool { return planOf(g).onTrial(stage) && s.recordOf(g, now).Spent(stage) } // it is about to be judged
	withholds := g.Current(stage).Lost() && (spent() || now-g.ProgressAt() < lastWait && s.sparesLast(g, stage, now) || followsStreams(g, stage, now))
	planOf(g).withheld = planOf(g).withheld || withholds
	return withholds
}

// refuseSuspect returns the refusal of a new request that would be kept off a last replica or behind a copy, and might stall.
func (s *Gateway) refuseSuspect(r *owner.Request, record health.Record) error {
	for stage := 0; stage < s.config.Spec.Stages && len(record) > 0 && !wasAccepted(r); stage++ {
		if working := s.working(record, stage); record.Danger(stage, true, 0) == health.Likely && len(working) == 1 && servesInnocents(working[0]) {
			return &placement.OverloadedError{Cause: "engines have just failed under this prompt, and only one replica is left", RetryAfter: 5 * time.Second}
		}
		if record.Trial(stage).Positions > 0 && s.inLongTrial(r, stage, record.SuspectUpTo(stage, len(r.Prompt))) {
			return &placement.OverloadedError{Cause: "engines have just failed under this prompt, and it is being tried again", RetryAfter: 5 * time.Second}
		}
	}
	return nil
}

// inLongTrial reports whether a copy of a request is on trial, and may need more than half of its time to pass a position.
func (s *Gateway) inLongTrial(r *owner.Request, stage, position int) bool {
	return slices.ContainsFunc(s.Generations(), func(g *owner.Generation) bool {
		p := planOf(g)
		if p.request != r.Names.Request || !g.Routed() || !inPrompt(g) || !p.onTrial(stage) || hasPassed(g, stage, position) {
			return false
		}
		return placement.RebuildTime(holderOf(g.Current(stage).Peer()), max(position, g.Delivered())) > promptWait/2
	})
}

// working returns the holders of a stage that a request with some record has not ended, and that could run it.
func (s *Gateway) working(record health.Record, stage int) []*health.Holder {
	return slices.DeleteFunc(slices.Clone(s.fleet.Column(stage)), func(h *health.Holder) bool {
		return h.Verdict > health.Broken || s.health.Stuck(h) || record.EndedAt(h)
	})
}

func servesInnocents(h *health.Holder) bool {
	innocent := func(b *owner.Binding) bool { return b.Role() == wire.Current && !planOf(b.Generation()).suspect }
	return h.Report.Others > 0 || slices.ContainsFunc(peerOf(h).Bindings(), innocent)
}

// advancedAt is when the generation last got further, or 0 if it has got nowhere on its route.
func advancedAt(g *owner.Generation) clock.Time {
	if !g.Routed() || g.Delivered() == 0 {
		return 0
	}
	return g.ProgressAt()
}
