package steer

import (
	"cmp"

	"fernhollow.example/baton/internal/policy/health"
	"fernhollow.example/baton/internal/protocol/owner"
)

// This file gives a resume the standbys of its earlier self.

// earlierStandby returns the holder of that standby if it could be used, and otherwise nil.
func (s *Gateway) earlierStandby(p *place) *health.Holder {
	_, h := s.earlierHolders(p.g.Earlier(), p.stage)
	if p.plan.stages != nil && p.plan.stages[p.stage].standby.holder != p.holder { // a cursor may be out of date, or name a shorter copy
		h = cmp.Or(p.plan.stages[p.stage].standby.holder, h)
	}
	if h == nil || h == p.holder || h.Verdict > health.Suspect || s.health.Stuck(h) || p.plan.avoids(h) || p.plan.record.Pinned() || s.unreachable(p, h) {
		return nil
	}
	return h
}

// adoptStandby reports whether it has made that standby the stage's spare. It has nearly everything
// already, so this is no new copy and needs no budget. awaited means that a stream waits for it, or soon will.
func (s *Gateway) adoptStandby(p *place, awaited bool) bool {
	if !p.g.MayAdopt(p.stage) {
		return false
	}
	h := s.earlierStandby(p)
	if h == nil || !awaited && h.Verdict > health.Draining {
		return false
	}
	stored := !awaited && !s.fleet.KeepsLoaded(p.holder, h, p.g.Length())
	s.AddSpare(p.g, p.stage, peerOf(h), owner.Spare{Copy: true, Adopt: true, Stored: stored, Force: p.current.Lost()}, p.now)
	return true
}

// adoptsInTime reports whether it has adopted that standby, or waits until the resume has caught up with it.
func (s *Gateway) adoptsInTime(p *place) bool {
	waits := (p.g.Seeks(p.stage) || p.g.Replays(p.stage)) && s.earlierStandby(p) != nil && p.now-p.plan.launchedAt < 3*resumeTime
	return waits || s.adoptStandby(p, false)
}
