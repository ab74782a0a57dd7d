package sim

import (
	"testing"

	"fernhollow.example/baton/internal/sys/clock"
)

// The old binding becomes a copy. If it stayed in line for memory, it would be dropped to make way for itself.
func TestAHandoverOfAStreamThatWaitsForMemoryLeaksNone(t *testing.T) {
	t.Parallel()
	handOverWhileWaiting(t, true)
	handOverWhileWaiting(t, false) // its copy keeps no results, and so goes at once
}

func handOverWhileWaiting(t *testing.T, resumable bool) {
	t.Helper()
	s := newScript(t, replicas(1), standbys, func(s *setup) { s.stages, s.stateBytes = 1, 256 })
	s.request(30, 100)
	c := s.newClient(0, 10, 100)
	c.request.Resumable = resumable
	s.await("a route", func() bool { return c.stream != nil && c.stream.route != nil })
	full := s.at(c, 0)
	s.join(1)
	s.awaitTokens(c, 54) // its first chunk is full
	full.holder.SetMemory(full.holder.ClaimedBytes() * 9 / 8)
	s.await("a wait for memory", func() bool { return s.now-c.tokenAt > 3*s.stepDelay/2 })
	s.gateway().turn(func(now clock.Time) { s.gateway().owner.HandOver(c.stream.generation, 0, "it was slow", true, now) })
	s.verdict()
	s.expect(full.holder.ClaimedBytes() == 0, "measured: %d bytes are lost", full.holder.ClaimedBytes())
}
