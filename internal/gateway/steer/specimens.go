package steer

import (
	"fernhollow.example/baton/internal/sys/clock"
	"fernhollow.example/baton/internal/wire"
)

// This file admits holders whose engines must get no made-up input. Such a holder has no first answer in its
// record, so it takes an exam on a request that a peer has computed.

// awaitsEntry reports whether the holder has yet to pass that exam.
func (c conduct) awaitsEntry() bool { return c.replays && c.standing < wire.Admitted }

func (c *checks) keepSpecimen(stage int, specimen wire.Specimen) {
	if !specimen.Exists() {
		return
	}
	if c.specimens == nil {
		c.specimens = map[int]wire.Specimen{}
	}
	c.specimens[stage] = specimen
}

func (s *Gateway) takeCheckDue(l *listing, m *wire.CheckDue, now clock.Time) {
	s.checks.keepSpecimen(l.Stage, m.Specimen)
	s.examine(l, now)
}

// admitIfNoSpecimen lets a new fleet take its first request. Each holder asks for a check once it has begun one.
func (s *Gateway) admitIfNoSpecimen(l *listing, now clock.Time) {
	if _, exists := s.checks.specimens[l.Stage]; !exists && l.conduct.standing == wire.Unjudged {
		s.rule(l, wire.Admitted, now)
	}
}

// judgeEntry rules on a newcomer that no voter contradicts. One that is contradicted waits for countExam.
func (s *Gateway) judgeEntry(e *exam, closed bool, now clock.Time) {
	newcomer, backed := e.sitters[0], false
	if !newcomer.conduct.awaitsEntry() || newcomer.awaited {
		return
	}
	for _, t := range e.sitters[1:] {
		switch {
		case t.answer == 0 || t.conduct.miscomputes():
		case newcomer.answer == 0:
			s.rule(newcomer.listing, wire.KeptOut, now)
			return
		case newcomer.answer != t.answer:
			return
		default:
			backed = true
		}
	}
	// It is not proven right by outliving those that it disagreed with.
	if backed || closed && newcomer.conduct.standing == wire.Unjudged {
		s.rule(newcomer.listing, wire.Admitted, now)
	}
}
