package link

import "fernhollow.example/baton/internal/sys/clock"

// Proofs are for the name in a connection's latest greeting. This file changes that name and keeps the
// connection, since a whole fleet gets new epochs at once after a wipe, and its handshakes would make it late.

func (s *Session) announceName(now clock.Time) {
	if !s.up { // a hello may be on its way, with the old name
		s.failures = 0
		s.disconnect(now)
		return
	}
	s.sendGreeting(frameWelcome, now)
	s.acknowledge() // with a proof
}

func (s *Session) takeNewName(frame []byte, now clock.Time) {
	t := s.table
	var g greeting
	if g.read(&t.codec, frame); t.codec.Err() != nil {
		s.disconnect(now)
		return
	}
	s.noteName(&g)
	s.peer, s.provenUntil = g.from, 0
}

func (s *Session) noteName(g *greeting) {
	peer := g.from
	if s.disowned.peers = g.disowned; peer.Identity == s.peer.Identity {
		return
	}
	s.provenUntil = 0 // a proof is for one name
	if s.table.court != nil {
		s.table.court.Renamed(s.peer, peer)
	}
}
