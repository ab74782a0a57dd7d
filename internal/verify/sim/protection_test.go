package sim

import (
	"testing"
	"time"
)

// These pin what the seeded runs of histories_test.go have found.

// Its report on waking says that its lease is running out, and an idle stage sends no other.
func TestAnIdlePeerThatPausedTakesStandbysAgain(t *testing.T) {
	s := costly(t, func(s *setup) { s.stages = 1 })
	first := s.request(200, 5)
	busy := s.at(first, 0)
	s.awaitClients()
	idle := s.pick(func(p *process) bool { return p.holder != nil && p != busy })
	for range 6 { // at each phase of its renewals
		s.runFor(3100 * time.Millisecond)
		s.freezeFor(idle, betweenTurns, 900*time.Millisecond)
		s.gateway().owner.Poll(s.peerOf(idle), s.gateway().clock())
		s.runFor(6 * time.Second)
		for _, h := range s.gateway().owner.Holders() {
			s.expect(h.State == "serving", "5 s after the pause, %s is %s: %s", h.Name, h.State, h.Reason)
		}
	}
}
