package steer

import (
	"fernhollow.example/baton/internal/gateway/owner"
	"fernhollow.example/baton/internal/gateway/relay"
	"fernhollow.example/baton/internal/sys/clock"
	"fernhollow.example/baton/internal/wire"
)

// This file finds out whether the cell's holders know of an earlier try of a request. The question also stops
// that try, and makes them refuse it if it comes later.

// scout is a search that only reports what it finds. Scouts end in order, as their questions are answered.
type scout struct {
	search *search
	found  []relay.Sighting
	report func(found []relay.Sighting, now clock.Time)
}

func (s cell) Find(tag wire.Tag, report func(found []relay.Sighting, now clock.Time), now clock.Time) {
	if len(s.scouts) == maxRemembered {
		s.endScout() // its request is refused, if it has not been already
	}
	pending := s.searchOf(s.Scout(tag, now))
	pending.scout = &scout{search: pending, report: report}
	s.scouts = append(s.scouts, pending.scout)
	for stage := range s.config.Spec.Stages {
		s.ask(pending, stage)
	}
}

func (s cell) Stages() int { return s.config.Spec.Stages }

func (c *scout) note(p *owner.Peer, m *wire.Answer) {
	seen := relay.Sighting{Stage: p.Stage, Length: m.Length, Holder: uint32(p.Address.Instance)}
	if m.Transcribed {
		seen.Length = max(seen.Length, 1)
	}
	c.found = append(c.found, seen)
}

func (s *Gateway) tendScouts(now clock.Time) {
	for len(s.scouts) > 0 && !s.awaitsAnswers(s.scouts[0].search) {
		done := s.endScout()
		done.report(done.found, now)
	}
	if len(s.scouts) > 0 {
		s.tickBy(now+tickEvery, now)
	}
}

func (s *Gateway) endScout() *scout {
	first := s.scouts[0]
	s.scouts[0], s.scouts = nil, s.scouts[1:]
	s.endSearch(first.search.generation)
	return first
}
