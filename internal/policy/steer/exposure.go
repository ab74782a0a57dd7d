package steer

import (
	"time"

	"fernhollow.example/baton/internal/policy/health"
	"fernhollow.example/baton/internal/policy/placement"
	"fernhollow.example/baton/internal/protocol/owner"
	"fernhollow.example/baton/internal/protocol/wire"
	"fernhollow.example/baton/internal/runtime/clock"
)

// This file measures what a loss would cost a generation, and starts no stream that it would cost too much.

// maxHold is how long a drain, or a first token whose prompt is done, waits for copies. Neither may take 30 s.
const maxHold = 15 * time.Second

// exposure is the time to compute again what a spare lacks, or at most wire.SecuredEvery more. It may be nil.
// One that has never caught up is of no use behind a large log, which has forgotten what it lacks.
func (s *Gateway) exposure(p *place, spare *owner.Binding) time.Duration {
	lacking := p.g.Length()
	if spare != nil && (spare.Ready() || p.stage == 0 || wire.CopiesLog(s.config.Spec, p.stage-1)) {
		lacking -= spare.Secured()
	}
	return placement.RebuildTime(p.holder, lacking)
}

// overexposed reports whether a stage breaks the rule of package placement, and more copying would help.
func (s *Gateway) overexposed(p *place) bool {
	exposure := s.exposure(p, p.spare())
	return s.reducible(p, exposure) && !s.fleet.Bears(p.holder, exposure)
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
	exposed := p.holder.Leaving && s.reducible(p, exposure) && !s.fleet.Takes(heir, exposure)
	if !exposed && s.SealReserve(p.g, p.stage, p.now) {
		return true
	}
	if !s.mayHoldDrain(p, p.current) {
		return true
	}
	if reserve != nil {
		return false
	}
	need := s.need(p)
	unwanted := need.Unwanted
	need.Away, need.Bytes = heir, 0
	need.Unwanted = func(h *health.Holder) bool { return unwanted(h) || s.health.Dead(p.holder, h, p.now) }
	to := s.fleet.Partner(need, p.g.ID(), p.now)
	if to == nil || !p.mayCopy() {
		return true
	}
	if p.current.Peer().Copies() < maxMoves && !p.plan.rests(p.stage, p.now) {
		s.AddReserve(p.g, p.stage, peerOf(to), p.now)
	}
	return false
}

// losesWork reports whether a holder still works, and is having everything moved off it.
func losesWork(h *health.Holder) bool {
	return h.Verdict == health.Slow || h.Verdict == health.Draining
}

// awaitsRelief reports whether a standby on such a holder is kept until tendStandby has replaced it.
// It is if the stage would break the rule without it, and another holder could have a copy.
func (s *Gateway) awaitsRelief(p *place, spare *owner.Binding) bool {
	if p.holder.Verdict != health.Serving || spare.Role() != wire.Copying || spare.Urgent() || !spare.Ready() {
		return false
	}
	if holderOf(spare.Peer()).Leaving && !s.mayHoldDrain(p, spare) {
		return false
	}
	if p.g.Reserve(p.stage) != nil {
		return true
	}
	exposure := s.exposure(p, nil)
	if !s.reducible(p, exposure) {
		return false
	}
	if s.fleet.Takes(p.holder, exposure) {
		p.holder.Report.Exposed += exposure // so that the next standby is judged without this one
		return false
	}
	return p.mayCopy() && s.saferHolder(p) != nil
}

// mayHoldDrain reports whether a binding has kept its holder waiting for a reserve for no more than maxHold.
func (s *Gateway) mayHoldDrain(p *place, b *owner.Binding) bool {
	stage := s.stagePlan(p.g, p.stage)
	if stage.reserving != b {
		stage.reserving, stage.reservingSince = b, p.now
	}
	return p.now-stage.reservingSince <= maxHold
}

// awaitsStandby reports whether a held first token should go on waiting.
func (s *Gateway) awaitsStandby(g *owner.Generation, now clock.Time) bool {
	for stage := 0; stage < s.config.Spec.Stages && now-g.ProgressAt() < maxHold; stage++ {
		if p := placeOf(g, stage, now); s.overexposed(p) && (p.spare() != nil || p.mayCopy() && s.standbyHolder(p, false) != nil) {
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
