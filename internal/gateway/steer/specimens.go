package steer

import (
	"fernhollow.example/baton/internal/gateway/health"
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

func (s *Gateway) takePrecedent(l *listing, m *wire.Precedent) {
	l.conduct.precedent = *m
	s.checks.keepSpecimen(l.Stage, m.Specimen)
}

// specimenFor gives a newcomer one that a peer has already answered, so that it can be compared though all are silent.
func (s *Gateway) specimenFor(subject *listing) (specimen wire.Specimen, answer uint64) {
	var precedents []*wire.Precedent
	for _, h := range s.fleet.Column(subject.Stage) {
		if c := &listingOf(peerOf(h)).conduct; c.standing == wire.Admitted && c.precedent.Answer != 0 && h.Verdict != health.Gone {
			precedents = append(precedents, &c.precedent)
		}
	}
	if len(precedents) == 0 || !subject.conduct.awaitsEntry() {
		return s.checks.specimens[subject.Stage], 0
	}
	p := precedents[s.config.Random.IntN(len(precedents))]
	return p.Specimen, p.Answer
}

// admitIfNoSpecimen lets a new fleet take its first request. Each holder asks for a check once it has begun one.
func (s *Gateway) admitIfNoSpecimen(l *listing, now clock.Time) {
	if _, exists := s.checks.specimens[l.Stage]; !exists && l.conduct.standing == wire.Unjudged {
		s.rule(l, wire.Admitted, now)
	}
}

// judgeEntry rules on a newcomer that no voter contradicts. One that is contradicted waits for countExam.
func (s *Gateway) judgeEntry(e *exam, closed bool, now clock.Time) {
	newcomer := e.sitters[0]
	if !newcomer.conduct.awaitsEntry() || newcomer.awaited {
		return
	}
	backed := e.expected != 0 && newcomer.answer == e.expected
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
	// It is not proven right by outliving those that outvoted it. A silent peer has no vote, so one that
	// differs only from an earlier answer stays unjudged, until a peer speaks or none is left.
	unopposed := newcomer.conduct.standing == wire.Unjudged && e.expected == 0
	if backed || closed && unopposed {
		s.rule(newcomer.listing, wire.Admitted, now)
	}
}
