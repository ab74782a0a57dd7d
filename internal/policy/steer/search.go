package steer

import (
	"cmp"
	"maps"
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
	found             map[int]*owner.Peer
	best              map[int]wire.Located
	asked, unanswered []*owner.Peer
	// since is when it took on its latest stage, and until when the last to be asked has had its time.
	since, until clock.Time
}

// seek reports whether a resume has lost a stage before it had found its state. It then asks that stage's
// holders, and recalls the generation when all have answered, or have had a permit's time to. That includes
// those that the gateway has yet to hear of: see news.go.
func (s *Gateway) seek(g *owner.Generation, now clock.Time) bool {
	for stage := 0; stage < s.config.Spec.Stages && g.Routed(); stage++ {
		if g.Seeks(stage) && g.Current(stage).Lost() {
			s.beginSearch(g, stage, now)
		}
	}
	pending := s.searches[g.ID()]
	if pending == nil {
		return false
	}
	awaitsNews := false
	for stage := range s.config.Spec.Stages {
		if _, sought := pending.found[stage]; sought {
			s.ask(pending, stage, now)
			awaitsNews = s.awaitsNews(pending, stage, now) || awaitsNews
		}
	}
	pending.unanswered = slices.DeleteFunc(pending.unanswered, func(p *owner.Peer) bool { return !mayAnswer(p) })
	if !awaitsNews && (len(pending.unanswered) == 0 || now >= pending.until) {
		delete(s.searches, g.ID()) // Recall does nothing if a late answer has brought the state after all
		s.Recall(g, pending.found, now)
	}
	return true
}

func mayAnswer(p *owner.Peer) bool { return holderOf(p).Verdict <= health.Suspect && !p.Revoked() }

func (s *Gateway) beginSearch(g *owner.Generation, stage int, now clock.Time) {
	pending := s.searches[g.ID()]
	if pending == nil {
		pending = &search{generation: g, found: map[int]*owner.Peer{}, best: map[int]wire.Located{}}
		s.searches[g.ID()] = pending
	}
	if _, sought := pending.found[stage]; !sought {
		pending.found[stage], pending.since, pending.until = nil, now, max(pending.until, now+2*s.config.Permit)
	}
}

// ask puts the question to each holder of a stage once, as soon as it may answer.
func (s *Gateway) ask(pending *search, stage int, now clock.Time) {
	for _, h := range s.fleet.Column(stage) {
		if p := peerOf(h); mayAnswer(p) && !slices.Contains(pending.asked, p) {
			s.Locate(pending.generation, p, now)
			pending.asked = append(pending.asked, p)
			pending.unanswered, pending.until = append(pending.unanswered, p), max(pending.until, now+2*s.health.Permit(h))
		}
	}
}

// tendSearches has each look again, since it may wait for a time or for a holder.
func (s *Gateway) tendSearches() {
	if len(s.searches) == 0 {
		return
	}
	for _, id := range slices.Sorted(maps.Keys(s.searches)) {
		s.noteChange(s.searches[id].generation)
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
