package sim

import (
	"slices"
	"testing"
	"time"

	"fernhollow.example/baton/model"
)

// eachFullEngine has streams keep every call of two replicas at a limit of their engines.
func eachFullEngine(t *testing.T, test func(*script)) {
	t.Helper()
	for name, limits := range map[string]model.Limits{"steps": {Steps: 4}, "positions": {Positions: 8}} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s := newScript(t, replicas(2), oneStage, func(s *setup) {
				s.stepDelay, s.cost, s.maxPositions, s.eventLimit = 0, 100*time.Microsecond, 4000, 10*maxEvents
				s.device = device{callCost: 10 * time.Millisecond, limits: limits}
			})
			for range 40 {
				s.request(3, 2000)
				s.runFor(10 * time.Millisecond)
			}
			s.runFor(time.Second)
			test(s)
		})
	}
}

func TestPromptsGetATurnThoughTokensFillEveryCall(t *testing.T) {
	eachFullEngine(t, func(s *script) {
		s.expect(!slices.ContainsFunc(s.clients, func(c *client) bool { return len(c.request.Seen) == 0 }), "a request has no token yet")
	})
}

func TestRebuildsGetATurnThoughTokensFillEveryCall(t *testing.T) {
	eachFullEngine(t, func(s *script) {
		s.kill(s.at(s.clients[0], 0))
		s.runFor(recoveryTime)
		for _, c := range s.clients {
			s.expect(len(c.request.Seen) == 0 || s.now-c.tokenAt < time.Second, "client %d has had no token for %v", c.number, s.now-c.tokenAt)
		}
	})
}
