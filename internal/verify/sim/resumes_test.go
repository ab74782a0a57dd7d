package sim

import (
	"testing"
	"time"

	"fernhollow.example/baton/internal/verify/audit"
)

// orphan returns a client whose stream of 1,000 positions has standbys and has lost its gateway.
func orphan(t *testing.T) (s *script, c *client, holder *process) {
	t.Helper()
	s = newScript(t, replicas(3), standbys, func(s *setup) { s.gateways = 2 })
	c = s.streaming(1000)
	s.runFor(300 * time.Millisecond)
	holder, lost := s.at(c, 1), c.stream.gateway
	c.hangUp(time.Hour)
	lost.die(true)
	s.runFor(time.Second)
	return s, c, holder
}

func TestAResumeThatLosesAStageFindsTheOldStandby(t *testing.T) {
	for name, await := range map[string]func(*script, *client){
		"before the stage has heard of it": func(*script, *client) {},
		"before its first token":           func(s *script, _ *client) { s.next(audit.Reused, 1) },
		"just after its first token":       func(s *script, c *client) { s.awaitTokens(c, 1) },
	} {
		t.Run(name, func(t *testing.T) {
			s, c, holder := orphan(t)
			c.connect()
			await(s, c)
			s.kill(holder)
			figures := s.finish()
			s.expect(figures.Completed == 1, "the stream did not complete")
			s.expect(figures.RebuiltPositions+figures.OtherRebuiltPositions < 100 && figures.Steps < s.stages*1500,
				"the stage computed its prompt again: %+v", figures)
		})
	}
}
