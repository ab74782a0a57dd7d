package sim

import (
	"errors"
	"testing"
	"time"

	"fernhollow.example/baton/internal/gateway/placement"
)

// With every stage restarted, the first stage has all the rebuilds that can run, and the others look idle.
func TestRepairsGoBeforeNewPromptsAfterAMassRestart(t *testing.T) {
	t.Parallel()
	s := newScript(t, replicas(4), func(s *setup) {
		s.cost, s.stepDelay, s.eventLimit = 400*time.Microsecond, 50*time.Millisecond, 10*maxEvents
	})
	var crowd []*client
	for range 80 {
		crowd = append(crowd, s.request(200, 400))
		s.runFor(30 * time.Millisecond)
	}
	s.awaitTokens(crowd[len(crowd)-1], 2)
	for _, p := range s.stagesWhere(anyStage) {
		s.crash(p, betweenTurns, false, false)
		s.restart(p)
	}
	admits := func() error { return s.gateway().owner.Admits(s.gateway().clock()) }
	s.runFor(1500 * time.Millisecond)
	s.expect(errors.Is(admits(), placement.ErrOverloaded), "measured: with most streams waiting, a new request gets %v", admits())
	for _, c := range crowd {
		s.awaitTokens(c, 1)
	}
	s.runFor(300 * time.Millisecond)
	s.expect(admits() == nil, "after the repairs, a new request gets %v", admits())
}
