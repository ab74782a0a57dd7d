package sim

import (
	"slices"
	"testing"
	"time"

	"fernhollow.example/baton/internal/sys/clock"
)

// The only holder of a stage restarts, and its rebuilds take twice the 5 s.
func TestRebuildsThatCannotAllBeInTimeGoShortestFirst(t *testing.T) {
	t.Parallel()
	s := newScript(t, replicas(1), func(s *setup) { s.stages, s.cost, s.stepDelay = 2, time.Millisecond, 100*time.Millisecond })
	for _, length := range []int{2000, 1600, 1400, 1200, 1000, 800, 400, 300, 200, 200, 100, 100} {
		s.awaitTokens(s.newClient(0, length, 400), 2)
	}
	lost := s.at(s.clients[0], 1)
	lost.die(false)
	s.restart(lost)
	s.awaitClients()
	var waits []clock.Time
	for _, c := range s.clients {
		s.expect(c.err == nil, "a stream ended with %v", c.err)
		waits = append(waits, c.longestWait)
	}
	slices.Sort(waits)
	half, all := waits[len(waits)/2-1], waits[len(waits)-1]
	s.expect(all > 5*time.Second && half < all/2, "measured: half of the streams went on after %v, and all after %v", half, all)
}
