package steer

import (
	"fernhollow.example/baton/internal/gateway/health"
)

// This file says which end of a dead link should move.

// neighbour returns the holder of a stage beside this one, or nil at either end.
func (s *Gateway) neighbour(p *place, offset int) *health.Holder {
	if stage := p.stage + offset; stage >= 0 && stage < s.config.Spec.Stages {
		return holderOf(p.g.Current(stage).Peer())
	}
	return nil
}

// unreachable reports whether a holder could not take this place, for a dead link to a neighbour that stays.
// An isolated one is expected to go. But the next stage is tended first, so if it still serves on another
// machine, it has nowhere to go.
func (s *Gateway) unreachable(p *place, h *health.Holder) bool {
	for _, stage := range []int{p.stage - 1, p.stage + 1} { // a neighbour may be moving at the same time
		moves := stage >= 0 && stage < s.config.Spec.Stages && !p.g.Current(stage).Serving() && p.g.Spare(stage) != nil
		if moves && s.health.Dead(h, holderOf(p.g.Spare(stage).Peer()), p.now) {
			return true
		}
	}
	if up := s.neighbour(p, -1); up != nil && up.Verdict != health.Isolated && s.health.Dead(h, up, p.now) {
		return true
	}
	down := s.neighbour(p, +1)
	if down == nil || !s.health.Dead(h, down, p.now) {
		return false
	}
	return down.Verdict != health.Isolated || p.g.Current(p.stage+1).Serving() && !down.Together(p.holder)
}

// cutOff reports whether this is the end of a dead link that should go: the one that is blamed,
// or else the reader, if it has somewhere to go.
func (s *Gateway) cutOff(p *place) bool {
	if p.holder.Verdict == health.Isolated {
		for stage := range s.config.Spec.Stages {
			if h := holderOf(p.g.Current(stage).Peer()); stage != p.stage && (!s.health.Machines() || !h.Together(p.holder)) {
				return true
			}
		}
	}
	if up := s.neighbour(p, -1); up != nil && up.Verdict != health.Isolated && s.health.Dead(up, p.holder, p.now) {
		return true
	}
	return s.undeliverable(p)
}

// undeliverable reports whether the link to this stage's reader is dead, and the reader has nowhere to go. It is
// tended first, so it would have left by now, unless its peer has just declined it and is yet to be asked again.
func (s *Gateway) undeliverable(p *place) bool {
	down := s.neighbour(p, +1)
	return down != nil && s.health.Dead(p.holder, down, p.now) && p.g.Current(p.stage+1).Serving() && !p.plan.rests(p.stage+1, p.now)
}
