package steer

import (
	"slices"
	"time"

	"fernhollow.example/baton/internal/gateway/health"
	"fernhollow.example/baton/internal/gateway/owner"
	"fernhollow.example/baton/internal/gateway/placement"
	"fernhollow.example/baton/internal/sys/clock"
	"fernhollow.example/baton/internal/wire"
)

// This file measures what a loss would cost a generation, and starts no stream that it would cost too much.

// maxHold is how long a drain or a first token waits for copies that do not advance. Neither may take 30 s.
const maxHold = 15 * time.Second

// heldPositions is the most that a hold keeps back of a prompt. Each lets it last for another maxHold.
const heldPositions = 16

// unknownWait stands for a wait whose end nothing shows.
const unknownWait = time.Hour

// timeToServe is how long a stream would wait for a copy to take over, or at most wire.SecuredEvery more.
// With no copy, it is the time for a rebuild.
func (s *Gateway) timeToServe(p *place, b *owner.Binding) time.Duration {
	if b == nil {
		return placement.RebuildTime(p.holder, p.g.Offered())
	}
	wait := s.catchUpTime(p, b)
	if b.Stored() {
		wait += s.fleet.LoadTime(p.holder, at(b), b.Has())
	}
	switch h := at(b); {
	case s.blocked(p, h):
		wait += unknownWait
	case h.Verdict == health.Suspect:
		wait += FirstAnswerTime
	}
	return wait
}

// catchUpTime is the time to compute what a copy lacks. Behind a large log, every earlier stage computes those
// positions too, unless the copy has been keeping up.
func (s *Gateway) catchUpTime(p *place, b *owner.Binding) time.Duration {
	lacking := max(p.g.Offered()-b.Has(), 0)
	if !b.Ready() && s.behindLargeLog(p) {
		lacking = min(lacking*(p.stage+1), p.g.Offered())
	}
	return placement.RebuildTime(p.holder, lacking)
}

func (s *Gateway) behindLargeLog(p *place) bool {
	return p.stage > 0 && !wire.CopiesLog(s.config.Spec, p.stage-1)
}

// blocked reports whether a holder could not run a stage now. If it only cannot reach a neighbour, a long stream
// that has lost its own holder still goes there, and the neighbour moves.
func (s *Gateway) blocked(p *place, h *health.Holder) bool {
	if h.Verdict > health.Suspect || s.health.Stuck(h) {
		return true
	}
	cutOff := h.Verdict == health.Isolated || s.unreachable(p, h)
	return cutOff && (!p.current.Lost() || movable(p.g, p.holder))
}

// overexposed reports whether a stage breaks the rule of package placement, and more copying would help.
func (s *Gateway) overexposed(p *place) bool {
	exposure := s.timeToServe(p, p.spare())
	uncopied := exposure
	if b := p.spare(); b != nil && !s.blocked(p, at(b)) {
		uncopied = s.catchUpTime(p, b)
	}
	return s.reducible(p, uncopied) && !s.fleet.Bears(p.holder, exposure) || p.awaitsLoad()
}

// awaitsLoad reports whether a standby is among more than its holder could bring into the engine in time.
func (p *place) awaitsLoad() bool {
	spare := p.spare()
	return spare != nil && !spare.Stored() && !movable(p.g, p.holder) && !placement.LoadsInTime(holderOf(spare.Peer()))
}

// reducible reports whether a standby that keeps up would leave a stage with less than some exposure.
func (s *Gateway) reducible(p *place, exposure time.Duration) bool {
	return s.config.Standby != placement.Never && exposure > placement.RebuildTime(p.holder, listingOf(p.current.Peer()).allowance)+2*wire.SecuredEvery
}

// tendHold releases a held first token, or else one more position of its prompt if that is due to make progress.
func (s *Gateway) tendHold(g *owner.Generation, now clock.Time) {
	switch idle := now-g.ProgressAt() >= maxHold; {
	case idle && now-g.SecuredAt() >= maxHold || !s.awaitsStandby(g, now):
		s.Release(g, g.Length())
	case idle:
		s.Release(g, g.Delivered()+1)
	}
}

// awaitsStandby reports whether a held first token should go on waiting.
func (s *Gateway) awaitsStandby(g *owner.Generation, now clock.Time) bool {
	for stage := range s.config.Spec.Stages {
		p := placeOf(g, stage, now)
		// What a load takes shows only once the stream's own holders have loaded the same positions.
		if p.spare() != nil && placement.RebuildTime(p.holder, g.Consumed(stage)-g.Delivered()) > maxMovedRebuild {
			return true
		}
		if s.overexposed(p) && s.mayGainCopy(p) {
			return true
		}
	}
	return false
}

// mayGainCopy reports whether a stage has a copy that can advance, or could get one.
func (s *Gateway) mayGainCopy(p *place) bool {
	advances := func(b *owner.Binding) bool { return !s.fallsBehind(p, at(b)) }
	return slices.ContainsFunc(p.copies(), advances) || p.mayCopy() && s.betterPlace(p) != nil
}

// safelyAwaitsCopy reports whether a stage's first copy is under way, and a rebuild would be quick meanwhile.
func (s *Gateway) safelyAwaitsCopy(p *place) bool {
	underWay := p.spare() != nil && !p.spare().Ready()
	return underWay && movable(p.g, p.holder) && s.fleet.Bears(p.holder, s.timeToServe(p, nil))
}

// isExposed reports whether some stage should have a standby, and has none that is ready, near enough and well placed.
func (s *Gateway) isExposed(g *owner.Generation, now clock.Time) bool {
	for stage := 0; stage < s.config.Spec.Stages && g.Routed(); stage++ {
		p := placeOf(g, stage, now)
		if !s.wantsStandby(g, p.holder) || s.onlyIfLoaded(p) || s.safelyAwaitsCopy(p) {
			continue
		}
		spare := p.spare()
		outranks := func(b *owner.Binding) bool {
			return b != spare && s.site(p, at(b)).Rank() < s.site(p, at(spare)).Rank()
		}
		if spare == nil || !spare.Ready() || slices.ContainsFunc(p.copies(), outranks) {
			return true
		}
		if s.onSlowDisk(p, at(spare)) {
			return true
		}
		if !g.Fresh() && s.overexposed(p) || s.betterPlace(p) != nil {
			return true
		}
	}
	return false
}
