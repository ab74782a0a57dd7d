package sim

import (
	"slices"
	"testing"
	"time"

	"fernhollow.example/baton/internal/gateway/placement"
	"fernhollow.example/baton/internal/record"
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

// The last stage has the prompts stored, so they count as delivered before the first stage has run them.
func TestARaceOfRebuildsRunsNoNewPositionOfAStoredPrompt(t *testing.T) {
	t.Parallel()
	for _, count := range []int{3, 6} {
		s := costly(t, replicas(1), func(s *setup) { s.standby = placement.Never })
		for range count {
			s.request(longHistory, 2)
			s.awaitClients()
		}
		s.runFor(5 * time.Second)
		s.crash(s.firstStage(), betweenTurns, false, false)
		for replica := 1; replica <= count+1; replica++ {
			s.startStage(replica, 0, "", false)
		}
		s.runFor(3 * time.Second)
		for _, first := range slices.Clone(s.clients) {
			s.ask(first, 2)
			s.runFor(200 * time.Millisecond)
		}
		heir := s.at(s.clients[count], 0)
		for _, p := range slices.Clone(s.processes) {
			if p.runsStage() && p.info.Stage == 0 && p != heir {
				s.after(restartDelay, s.crash(p, betweenTurns, false, false))
			}
		}
		s.runFor(time.Millisecond)
		since := len(s.record)
		s.finish()
		ran := 0
		for _, e := range s.record[since:] {
			if e.Stage == 0 && (e.Kind == record.Rebuilt || e.Kind == record.Stepped) {
				ran += e.Count
			}
		}
		s.expect(ran <= count*(longHistory+51), "live stages ran %d positions for %d prompts of %d", ran, count, longHistory+50)
	}
}
