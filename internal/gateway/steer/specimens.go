package steer

import (
	"slices"

	"fernhollow.example/baton/internal/sys/clock"
	"fernhollow.example/baton/internal/wire"
)

// This file finds inputs for holders whose engines must get no made-up ones. Such a holder has no first answer in its
// record, so it takes an exam on a request that a peer has computed.

func (c *checks) keepSpecimen(stage int, specimen wire.Specimen) {
	if specimen.Exists() {
		c.courts[stage].specimen = specimen
	}
}

func (s *Gateway) takePrecedent(l *listing, m *wire.Precedent) {
	l.conduct.precedent = *m
	s.checks.keepSpecimen(l.Stage, m.Specimen)
}

// specimenFor gives a newcomer one that a peer has already answered, so that it can be compared though all are silent.
func (s *Gateway) specimenFor(subject *listing, now clock.Time) (specimen wire.Specimen, answer uint64) {
	var peers []*listing
	if subject.conduct.awaitsEntry() {
		peers = slices.DeleteFunc(s.winners(subject.Stage, now), func(l *listing) bool { return l.conduct.precedent.Answer == 0 })
	}
	if len(peers) == 0 {
		return s.checks.courts[subject.Stage].specimen, 0
	}
	p := peers[s.config.Random.IntN(len(peers))].conduct.precedent
	return p.Specimen, p.Answer
}

// admitIfNoSpecimen lets a new fleet take its first request. Each holder asks for a check once it has begun one.
func (s *Gateway) admitIfNoSpecimen(l *listing, now clock.Time) {
	if !s.checks.courts[l.Stage].specimen.Exists() && l.conduct.standing == wire.Unjudged && !s.awaitsElder(l) {
		s.rule(l, wire.Admitted, now)
	}
}

// awaitsElder reports whether an older peer is listed, and has yet to say whether it has a specimen.
func (s *Gateway) awaitsElder(l *listing) bool {
	return slices.ContainsFunc(s.column(l.Stage), func(peer *listing) bool { return peer.joined() < l.joined() && peer.untold() })
}
