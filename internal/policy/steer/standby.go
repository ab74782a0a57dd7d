package steer

import (
	"fernhollow.example/baton/internal/policy/health"
	"fernhollow.example/baton/internal/policy/placement"
	"fernhollow.example/baton/internal/protocol/owner"
	"fernhollow.example/baton/internal/protocol/wire"
)

// This file gives a stage its standby. Asking for one costs nothing, since the stages pace the bytes.

func (s *Gateway) wantsStandby(g *owner.Generation, h *health.Holder) bool {
	return s.config.Standby.Wants(g.Length(), listingOf(peerOf(h)).allowance)
}

func (s *Gateway) isExposed(g *owner.Generation) bool {
	for stage := 0; stage < s.config.Spec.Stages && g.Routed(); stage++ {
		if spare := g.Spare(stage); (spare == nil || !spare.Ready()) && s.wantsStandby(g, holderOf(g.Current(stage).Peer())) {
			return true
		}
	}
	return false
}

func (s *Gateway) addStandby(p *place) {
	// Resumes come in a crowd, so their standbys wait for the first token. A loss meanwhile finds the old one.
	if p.g.Fresh() && s.earlierStandby(p) != nil || s.adoptStandby(p, false) {
		return
	}
	// The kernel shares cores equally, so rebuilds get them first only if no copy starts beside them.
	// What the five-second promise needs still goes.
	to := s.standbyHolder(p, false)
	if to != nil && (s.fleet.RebuildWait(p.holder, p.now)+s.fleet.RebuildWait(to, p.now) == 0 || !movable(p.g, p.holder)) {
		s.startCopy(p, to, owner.Spare{Stored: !s.fleet.KeepsLoaded(p.holder, to, p.g.Length())})
	}
}

// standbyHolder returns a holder for the stage's copy, or nil.
func (s *Gateway) standbyHolder(p *place, toRun bool) *health.Holder {
	need := s.need(p)
	if unwanted := need.Unwanted; !toRun {
		need.Bytes = 0 // a standby can wait in the store
		need.Unwanted = func(h *health.Holder) bool { return unwanted(h) || s.health.Dead(p.holder, h, p.now) }
	}
	return s.fleet.Partner(need, p.g.ID(), p.now)
}

// startCopy replaces a stage's spare by a copy on a holder, if there is one.
func (s *Gateway) startCopy(p *place, to *health.Holder, kind owner.Spare) {
	if to == nil || p.plan.rests(p.stage, p.now) || !p.mayCopy() {
		return
	}
	bytes := wire.Reservation(s.config.Spec, p.stage, p.g.Length())
	if kind.Urgent {
		placement.Charge(to, bytes, 0)
	} else if !kind.Stored {
		to.Report.Held += bytes
	}
	kind.Copy = true
	s.DropSpare(p.g, p.stage, p.now)
	s.AddSpare(p.g, p.stage, peerOf(to), kind, p.now)
}
