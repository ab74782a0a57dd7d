package steer

import (
	"cmp"
	"slices"

	"fernhollow.example/baton/internal/gateway/vote"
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

// sameRequest allows for holders that have cut a prompt into other calls.
func sameRequest(a, b wire.Specimen) bool {
	common := min(len(a.Inputs), len(b.Inputs))
	a.Inputs, b.Inputs = a.Inputs[:common], b.Inputs[:common]
	return a == b
}

// untried reports whether no engine is known to have replayed the exam's specimen. A replay is not quite the call
// that has worked, since it also exports, so only one engine at a time gets such a specimen.
func (e *exam) untried() bool {
	return e.specimen.Exists() && cmp.Or(e.earlier, e.precedent).Answer == 0 && !e.hasPanel
}

// latestSpecimen returns none if the engine that first replayed it has not been heard of since.
func (s *Gateway) latestSpecimen(stage int) wire.Specimen {
	c := &s.checks.courts[stage]
	if e := c.fatal; e != nil && sameRequest(e.specimen, c.specimen) && s.seemsFatal(e) {
		return wire.Specimen{}
	}
	return c.specimen
}

func (s *Gateway) seemsFatal(e *exam) bool { return e.untried() && !s.mayAnswer(e.sitters[0].listing) }

func (s *Gateway) takePrecedent(l *listing, m *wire.Precedent) {
	l.conduct.precedent = *m
	l.conduct.firstReplay = *m
	s.checks.keepSpecimen(l.Stage, m.Specimen)
}

// specimenFor gives a newcomer one that a peer has already answered, so that it can be compared though all are silent.
func (s *Gateway) specimenFor(subject *listing, now clock.Time) (specimen wire.Specimen, answer wire.Tally) {
	specimen = s.latestSpecimen(subject.Stage)
	var peers []*listing
	if subject.conduct.awaitsEntry() || !specimen.Exists() {
		peers = s.winners(subject.Stage, now)
		if last := s.checks.courts[subject.Stage].crashed; len(peers) == 0 && last != nil && last.admitted() {
			peers = append(peers, last)
		}
		peers = slices.DeleteFunc(peers, func(l *listing) bool { return l.conduct.precedent.Answer == 0 })
	}
	if len(peers) == 0 {
		return specimen, answer
	}
	peer := peers[s.config.Random.IntN(len(peers))]
	return peer.conduct.precedent.Specimen, peer.alone(peer.conduct.precedent.Answer)
}

// alone returns the tally of an answer that only this holder has given.
func (l *listing) alone(answer uint64) wire.Tally {
	return vote.Poll{Ballots: []vote.Ballot{l.ballot(answer)}}.Winner()
}

// admitIfNoSpecimen lets a new fleet take its first request. Each holder asks for a check once it has begun one.
func (s *Gateway) admitIfNoSpecimen(l *listing, now clock.Time) {
	if specimen, _ := s.specimenFor(l, now); !specimen.Exists() && l.conduct.standing == wire.Unjudged && !s.awaitsElder(l, now) {
		s.rule(l, wire.Admitted, now)
	}
}

// awaitsElder reports whether an older peer may be alive, and has yet to say whether it has a specimen.
func (s *Gateway) awaitsElder(l *listing, now clock.Time) bool {
	untold := func(peer *listing) bool { return peer.joined() < l.joined() && peer.untold() }
	silent := func(peer *listing) bool { return !s.mayAnswer(peer) }
	return slices.ContainsFunc(s.column(l.Stage), untold) || slices.ContainsFunc(s.winners(l.Stage, now), silent)
}
