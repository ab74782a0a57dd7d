package sim

import (
	"slices"
	"testing"
	"time"
)

// For a moment one replica is left, and gets every prompt. Their rebuilds would take it over 30 s.
func TestPromptsLeaveACrowdedHeirForPeersThatAreBack(t *testing.T) {
	s := newScript(t, replicas(12), oneStage, func(s *setup) { s.maxPositions = 8192 })
	for range s.replicas {
		s.request(4500, 2)
		s.runFor(10 * time.Millisecond)
	}
	s.runFor(4 * time.Second)
	survivor := s.at(s.clients[0], 0)
	for _, p := range slices.Clone(s.processes) {
		if p.holder != nil && p != survivor {
			s.after(restartDelay, s.crash(p, betweenTurns, false, false))
		}
	}
	s.finish()
}
