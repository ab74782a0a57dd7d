package sim

import (
	"testing"
	"time"

	"fernhollow.example/baton/internal/gateway/owner"
	"fernhollow.example/baton/internal/gateway/placement"
	"fernhollow.example/baton/internal/sys/clock"
)

func TestAStreamThatIsSentElsewhereHasNotFailed(t *testing.T) {
	t.Parallel()
	s := newScript(t, twoGateways)
	c := s.request(20, 50)
	s.awaitTokens(c, 5)
	gateway, g := c.stream.gateway, c.stream.generation
	c.stream, c.cutOff = nil, true
	gateway.turn(func(now clock.Time) { gateway.owner.Cancel(g, owner.ErrCutOff, now) })
	stats := gateway.owner.Stats()
	s.expect(stats.Failed == 0 && stats.Cancelled == 1, "%d failed, and %d were cancelled", stats.Failed, stats.Cancelled)
}

func TestShortAnswersWhoseCopiesAreUnderWayAreNotExposed(t *testing.T) {
	t.Parallel()
	s := costly(t, func(s *setup) { s.standby = placement.Always })
	most := 0
	for range 100 {
		s.request(20, 2)
		s.runFor(50 * time.Millisecond)
		most = max(most, s.gateway().owner.Stats().Exposed)
	}
	s.expect(most == 0, "up to %d streams counted as exposed", most)
}
