package sim

import (
	"slices"
	"testing"
	"time"
)

// No stage has measured a position until its engine has finished two calls.
func TestAColdEngineAcceptsOnlyWhatItCanServe(t *testing.T) {
	for _, engine := range []struct {
		name             string
		served, unwarmed bool
		most             int
	}{{"it has served", true, false, 3}, {"it has warmed up", false, false, 3}, {"it has never run", false, true, 5}} {
		s := costly(t, replicas(1), func(s *setup) {
			s.stateBytes, s.cost, s.keepTurns, s.unwarmed = 4, 10*time.Millisecond, 0, engine.unwarmed
		})
		if engine.served {
			s.request(200, 2)
			s.awaitClients()
		}
		before := len(s.clients)
		for range 40 {
			s.newClient(0, 500, 2) // 5 s at each stage
		}
		s.runFor(time.Minute)
		accepted := slices.DeleteFunc(slices.Clone(s.clients[before:]), func(c *client) bool { return c.refused })
		if len(accepted) == 0 || len(accepted) > engine.most {
			t.Errorf("if %s, %d requests are accepted", engine.name, len(accepted))
		}
		if slices.ContainsFunc(accepted, func(c *client) bool { return len(c.request.Seen) == 0 }) {
			t.Errorf("if %s, an accepted request has no token after a minute", engine.name)
		}
	}
}
