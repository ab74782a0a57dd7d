package steer

import (
	"cmp"

	"fernhollow.example/baton/internal/gateway/health"
	"fernhollow.example/baton/internal/gateway/owner"
	"fernhollow.example/baton/internal/gateway/placement"
)

// This file gives a resume the standbys of its earlier self, and the results that it could not reach at first.

// earlierStandby returns the holder of that standby if it could be used, and otherwise nil.
func (s *Gateway) earlierStandby(p *place) *health.Holder {
	_, h := s.earlierHolders(p.g.Earlier(), p.stage)
	if p.plan.stages != nil && p.plan.stages[p.stage].standby.holder != p.holder { // a cursor may be out of date, or name a shorter copy
		h = cmp.Or(p.plan.stages[p.stage].standby.holder, h)
	}
	if h == nil || h == p.holder || h.Verdict > health.Suspect || s.health.Stuck(h) || p.plan.avoids(h) || p.plan.transfers.Pins() || s.unreachable(p, h) {
		return nil
	}
	return h
}

// noteFoundCopy keeps the longest copy that a resume's questions find. Of two that are level it keeps the one that
// was the standby, since those are spread evenly.
func (s *Gateway) noteFoundCopy(g *owner.Generation, h *health.Holder, length int) {
	found := &s.stagePlan(g, h.Stage).standby
	_, named := s.earlierHolders(g.Earlier(), h.Stage)
	lead := placement.RebuildTime(h, length-found.length)
	better := length > found.length
	switch {
	case found.holder == nil:
	case named == h:
		better = lead >= -level
	case named == found.holder:
		better = lead > level
	}
	if better {
		*found = foundCopy{h, length}
	}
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

// noteUnreached remembers the earlier holder of a stage that is to go on elsewhere, if that could not be asked.
func (s *Gateway) noteUnreached(g *owner.Generation, stage int) {
	if h, _ := s.earlierHolders(g.Earlier(), stage); h != nil && (h.Verdict >= health.Suspect || h.Link.Revoked()) {
		s.stagePlan(g, stage).unreached = h
	}
}

// holderOfResults returns that holder if it can be used while it may still have the results, and otherwise nil. It counts as slow by then.
func (s *Gateway) holderOfResults(p *place, need placement.Need) *health.Holder {
	if p.plan.stages == nil || p.now-p.plan.launchedAt > NewsPatience {
		return nil
	}
	h := p.plan.stages[p.stage].unreached
	switch {
	case h == nil || h == p.holder || h.Verdict > health.Slow || s.health.Machines() && h.Together(p.holder):
	case !need.Unwanted(h) && placement.HasRoom(h, need.Bytes) && placement.CanHold(h, need.Most):
		return h
	}
	return nil
}
