package steer

import (
	"cmp"
	"math"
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

// exposure is the time to compute again what a spare lacks, or at most wire.SecuredEvery more. It may be nil.
// Behind a large log one counts only once it has caught up, since every earlier stage would compute the same positions.
func (s *Gateway) exposure(p *place, spare *owner.Binding) time.Duration {
	lacking := p.g.Offered()
	if spare != nil && (spare.Ready() || p.stage == 0 || wire.CopiesLog(s.config.Spec, p.stage-1)) {
		lacking -= spare.Secured()
	}
	return placement.RebuildTime(p.holder, lacking)
}

// overexposed reports whether a stage breaks the rule of package placement, and more copying would help.
func (s *Gateway) overexposed(p *place) bool {
	exposure := s.exposure(p, p.spare())
	return s.reducible(p, exposure) && !s.fleet.Bears(p.holder, exposure) || p.awaitsLoad()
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

// staysProtected reports whether a stage that is being drained would keep the rule at its heir, or never
// could. Otherwise it has a reserve made, which the drain waits for.
func (s *Gateway) staysProtected(p *place) bool {
	heir, reserve := holderOf(p.spare().Peer()), p.g.Reserve(p.stage)
	exposure := s.exposure(p, reserve)
	if reserve != nil && p.g.Fresh() && p.spare().Loaded() && min(reserve.Secured(), p.spare().Secured()) > 0 {
		exposure = placement.RebuildTime(p.holder, p.spare().Secured()-reserve.Secured()) // the rest of a prompt is not computed yet
	}
	// A reserve is waited for until it has caught up. Otherwise many would stop at once, each just within the limit.
	exposed := p.holder.Leaving && s.reducible(p, exposure) && (reserve != nil && !reserve.Sealed() || reserve == nil && !s.fleet.Takes(heir, exposure))
	if !exposed && s.SealReserve(p.g, p.stage, p.now) {
		return true
	}
	if !p.holder.Leaving { // it is in trouble, and waits for no seal
		return true
	}
	waited := stalledWait(p.holder, p)
	if waited > maxHold { // what the reserve has by now is still worth keeping
		return s.SealReserve(p.g, p.stage, p.now) || waited > maxHold+FirstAnswerTime
	}
	if reserve != nil {
		return false
	}
	need := s.need(p)
	unwanted := need.Unwanted
	need.Away, need.Bytes = heir, 0
	need.Unwanted = func(h *health.Holder) bool { return unwanted(h) || s.health.Dead(p.holder, h, p.now) }
	to := s.fleet.Partner(need, p.g.ID(), p.now)
	if to == nil || !p.mayCopy() || s.mayFindSafer(p.holder, heir, to, p.now) {
		return !s.mayGetPeer(p.holder, heir, math.MaxInt, p.now)
	}
	if p.current.Peer().Copies() < maxMoves && !p.plan.rests(p.stage, p.now) {
		s.AddReserve(p.g, p.stage, peerOf(to), p.now)
	}
	return false
}

// losesWork reports whether a holder still has its state, and is having everything moved off it.
func (s *Gateway) losesWork(h *health.Holder) bool {
	return h.Verdict == health.Slow || h.Verdict == health.Draining || h.Verdict == health.Broken && s.health.Stuck(h)
}

// awaitsRelief reports whether a standby on such a holder is kept until tendStandby has replaced it. It is if the
// stage would break the rule without it, and either that holder stays, or another could have a copy, now or soon.
func (s *Gateway) awaitsRelief(p *place, spare *owner.Binding) bool {
	at, exposure := holderOf(spare.Peer()), s.exposure(p, nil)
	if spare.Role() != wire.Copying || p.holder.Verdict > health.Draining && at.Verdict != health.Slow {
		return false
	}
	if at.Verdict == health.Broken && (at.Leaving || spare.Call().Steps > 0 || p.g.Held()) { // it may be the cause, or be waited for
		return false
	}
	if !spare.Ready() && !spare.Adopted() && !p.g.Held() && spare.Secured() == 0 { // it has nothing, and keeps no first token back
		return false
	}
	if at.Leaving && stalledWait(at, p) > maxHold {
		return false
	}
	if p.g.Reserve(p.stage) != nil {
		return true
	}
	if at.Leaving && p.holder.Verdict == health.Serving && drainWait(at, p.now) < turnOf(p.holder) {
		return true
	}
	if !s.reducible(p, exposure) {
		return false
	}
	if s.fleet.Takes(p.holder, exposure) {
		p.holder.Report.Exposed += exposure // so that the next standby is judged without this one
		return false
	}
	if !at.Leaving && !p.holder.Leaving && p.holder.Verdict != health.Draining {
		return true
	}
	return p.mayCopy() && (s.standbyHolder(p, false) != nil || s.mayGetPeer(at, p.holder, math.MaxInt, p.now))
}

// mayFindSafer reports whether a copy of what one holder runs would be at risk on another, while a safer one may yet show itself.
func (s *Gateway) mayFindSafer(leaving, from, to *health.Holder, now clock.Time) bool {
	risk := s.fleet.Risk(from, to)
	return risk > s.fleet.Risk(from, leaving) && s.mayGetPeer(leaving, from, risk, now)
}

// mayGetPeer reports whether a leaving holder should wait for a place, at less than some risk, for a copy of what another runs.
// Its successor may yet answer, or that of a reserve's holder, or a peer get over its trouble or its probation.
func (s *Gateway) mayGetPeer(leaving, from *health.Holder, risk int, now clock.Time) bool {
	if !leaving.Leaving {
		return false
	}
	mayRecover := func(h *health.Holder) bool {
		return h != from && !h.Leaving && h.Verdict > health.Serving && h.Verdict <= health.Suspect && s.fleet.Risk(from, h) < risk
	}
	waited := drainWait(leaving, now)
	return min(waited, now-listingOf(peerOf(leaving)).relievedAt) <= FirstAnswerTime || waited <= maxHold/2 && slices.ContainsFunc(s.fleet.Column(leaving.Stage), mayRecover)
}

// turnOf is how long a holder's standbys stay on one that has begun to drain. If all were replaced at once, and
// beside those of the heirs, the copies would fill the network before any rate had heard of the queue.
func turnOf(h *health.Holder) time.Duration {
	return time.Duration(h.Instance % uint64(2*owner.RoundTime))
}

// drainWait is how long a holder that is leaving has been kept waiting for reserves.
func drainWait(h *health.Holder, now clock.Time) time.Duration {
	l := listingOf(peerOf(h))
	l.heldSince = cmp.Or(l.heldSince, now)
	return now - l.heldSince
}

// stalledWait is the part of a drainWait since a reserve that it is for last gained ground. Like a first token,
// a drain waits for at most heldPositions times maxHold in all.
func stalledWait(h *health.Holder, p *place) time.Duration {
	l, waited := listingOf(peerOf(h)), drainWait(h, p.now)
	if reserve := p.g.Reserve(p.stage); reserve != nil && !reserve.Sealed() { // behind a large log, one that is ready may be far behind
		l.relievedAt = max(l.relievedAt, reserve.SecuredAt())
	}
	return max(p.now-max(l.heldSince, l.relievedAt), waited-(heldPositions-1)*maxHold)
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
		if s.overexposed(p) && (p.spare() != nil || p.mayCopy() && s.standbyHolder(p, false) != nil) {
			return true
		}
	}
	return false
}

// isExposed reports whether some stage should have a standby, and has none that is ready, near enough and well placed.
func (s *Gateway) isExposed(g *owner.Generation, now clock.Time) bool {
	for stage := 0; stage < s.config.Spec.Stages && g.Routed(); stage++ {
		p := placeOf(g, stage, now)
		if !s.wantsStandby(g, p.holder) {
			continue
		}
		if spare := p.spare(); spare == nil || !spare.Ready() || !g.Fresh() && s.overexposed(p) || s.saferHolder(p) != nil {
			return true
		}
	}
	return false
}
