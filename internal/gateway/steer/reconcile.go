package steer

import (
	"time"

	"fernhollow.example/baton/internal/gateway/health"
	"fernhollow.example/baton/internal/gateway/owner"
	"fernhollow.example/baton/internal/sys/clock"
)

// This file gives each stage of a generation the copies that it should have, and hands over when it should.
// It looks only at the present state, so it can be called at any time.

const (
	// dearRebuildAfter is how long stuck calls are waited for, by a stage that could leave only by having earlier ones recompute too.
	dearRebuildAfter = 3 * time.Second
	deadLink         = "a link to its neighbour was dead"
)

// place is one stage of one generation, as it is now.
type place struct {
	g       *owner.Generation
	plan    *plan
	stage   int
	current *owner.Binding
	holder  *health.Holder
	now     clock.Time
}

func placeOf(g *owner.Generation, stage int, now clock.Time) *place {
	current := g.Current(stage)
	return &place{g: g, plan: planOf(g), stage: stage, current: current, holder: holderOf(current.Peer()), now: now}
}

func (p *place) spare() *owner.Binding { return p.g.Spare(p.stage) }

// unchanged reports whether the stage still has the binding that it had when the place was made.
func (p *place) unchanged() bool { return p.g.Routed() && p.g.Current(p.stage) == p.current }

func (s *Gateway) reconcile(g *owner.Generation, now clock.Time) {
	s.effort.Visits++
	s.passFailures(g)
	if g.Resting() {
		s.Rest(g, now)
		return
	}
	if s.seek(g, now) && g.Routed() {
		return
	}
	if !g.Routed() && !g.Ended() && !s.holdLaunch(g, now) {
		s.relaunch(g, now)
	}
	s.tendPreemption(g, now)
	// The last stage first, since a repair needs to know what its reader has.
	for stage := s.config.Spec.Stages - 1; stage >= 0 && g.Routed(); stage-- {
		s.reconcileStage(placeOf(g, stage, now))
	}
	if g.Held() && g.Routed() {
		s.tendHold(g, now)
	}
}

func (s *Gateway) reconcileStage(p *place) {
	p.timeDrains()
	s.noteHangs(p)
	s.sortCopies(p)
	if !p.unchanged() {
		return // a copy has taken over, and the generation is due another look
	}
	switch verdict := p.holder.Verdict; {
	case s.overtaken(p):
		s.giveWay(p)
	case verdict == health.Broken && s.inStuckCall(p.current): // it is waited for, or its steps would run twice
		s.awaitCall(p)
	case p.g.Seeks(p.stage) && (p.current.Lost() || verdict >= health.Suspect): // an heir might pass its state over
	case !p.current.Serving():
		s.replace(p)
	case s.leavesThoughLate(p):
		s.moveWithoutCopy(p)
	case verdict >= health.Suspect:
		if p.holder.LikelyLost() || verdict == health.Gone || p.current.Peer().Revoked() {
			s.prepareHeir(p, false)
		}
	case verdict == health.Broken && s.health.Stuck(p.holder):
		if p.spare() != nil || s.mayRebuildEarly(p) || p.heldUpFor() > dearRebuildAfter {
			s.leaveAtOnce(p, p.holder.Reason)
		}
	case s.cutOff(p):
		s.leaveAtOnce(p, deadLink)
	case isBatch(p.g):
		s.tendBatch(p)
	case s.findsRoom(p):
		s.moveToRoom(p)
	case (verdict == health.Slow || verdict == health.Draining) && (!p.holder.Leaving && s.needsNoCopy(p) || p.plan.pinned()):
		s.moveWithoutCopy(p)
	case p.awaitsRebuild() && s.mayRebuildEarly(p) && !p.plan.isolated(p.stage):
		s.raceRebuild(p)
	case verdict == health.Slow:
		s.awaitHeir(p)
	case verdict == health.Draining:
		s.drain(p)
	case p.plan.isolated(p.stage): // it stays where it is
		s.protect(p)
	default:
		s.reconcileHealthy(p)
	}
}
