package steer

import (
	"cmp"
	"slices"

	"fernhollow.example/baton/internal/policy/health"
	"fernhollow.example/baton/internal/protocol/owner"
	"fernhollow.example/baton/internal/protocol/wire"
	"fernhollow.example/baton/internal/runtime/clock"
)

// This file looks for the state of a resume that has moved since its cursor was sent. Without it, the
// steps that ran meanwhile would run again.

// search is the questions of one generation, on one route.
type search struct {
	generation *owner.Generation
	// found has the best holder so far for each stage that was asked about, or nil, and best what that has.
	found      map[int]*owner.Peer
	best       map[int]wire.Located
	unanswered []*owner.Peer
	until      clock.Time
}

// seek reports whether a resume has lost a stage before it had found its state. It then asks that stage's
// holders, and recalls the generation when all have answered, or have had a permit's time to.
func (s *Gateway) seek(g *owner.Generation, now clock.Time) bool {
	for stage := 0; stage < s.config.Spec.Stages && g.Routed(); stage++ {
		if g.Seeks(stage) && g.Current(stage).Lost() {
			s.ask(g, stage, now)
		}
	}
	pending := s.searches[g.ID()]
	if pending == nil {
		return false
	}
	pending.unanswered = slices.DeleteFunc(pending.unanswered, func(p *owner.Peer) bool { return !mayAnswer(p) })
	if len(pending.unanswered) == 0 || now >= pending.until {
		delete(s.searches, g.ID()) // Recall does nothing if a late answer has brought the state after all
		s.Recall(g, pending.found, now)
	}
	return true
}

func mayAnswer(p *owner.Peer) bool { return holderOf(p).Verdict <= health.Suspect && !p.Revoked() }

func (s *Gateway) ask(g *owner.Generation, stage int, now clock.Time) {
	pending := s.searches[g.ID()]
	if pending == nil {
		pending = &search{generation: g, found: map[int]*owner.Peer{}, best: map[int]wire.Located{}}
		s.searches[g.ID()] = pending
	}
	if _, asked := pending.found[stage]; asked {
		return
	}
	pending.found[stage] = nil
	for _, h := range s.fleet.Column(stage) {
		if p := peerOf(h); mayAnswer(p) {
			s.Locate(g, p, now)
			pending.unanswered, pending.until = append(pending.unanswered, p), max(pending.until, now+2*s.health.Permit(h))
		}
	}
}

func (s *Gateway) takeLocated(p *owner.Peer, m *wire.Located) {
	pending := s.searches[m.Generation]
	if pending == nil {
		return
	}
	best := pending.best[p.Stage]
	if m.Length > 0 && (best.Length == 0 || cmp.Or(cmp.Compare(best.Role, m.Role), m.Length-best.Length) > 0) {
		pending.found[p.Stage], pending.best[p.Stage] = p, *m
	}
	pending.unanswered = slices.DeleteFunc(pending.unanswered, func(other *owner.Peer) bool { return other == p })
	s.noteChange(pending.generation)
}
