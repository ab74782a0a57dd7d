package sim

import (
	"testing"
	"time"
)

// The pause outlasts the lease, so the gateway wakes as a new instance with no links. Its clients cannot resume.
func TestStreamsGoOnSoonAfterTheirGatewayWakes(t *testing.T) {
	t.Run("all answer", func(t *testing.T) { wakeGateway(t, 0) })
	t.Run("one holder is late", func(t *testing.T) { wakeGateway(t, 200*time.Millisecond) })
}

func wakeGateway(t *testing.T, late time.Duration) {
	t.Helper()
	t.Parallel()
	s := newScript(t, replicas(12), func(s *setup) { s.hosts, s.cost, s.maxPositions = 12, 20*time.Microsecond, 2000 })
	for range 60 {
		s.request(100, 400)
	}
	s.runFor(time.Second)
	lateToAnswer := s.at(s.clients[0], 0)
	thaw := s.freeze(s.gateway(), betweenTurns, false)
	s.runFor(4 * time.Second)
	thaw()
	s.freezeFor(lateToAnswer, betweenTurns, late)
	woke, had := s.now, map[*client]int{}
	for _, c := range s.clients {
		had[c] = len(c.request.Seen)
	}
	for _, c := range s.clients { // one token may have been on its way
		s.await("new tokens", func() bool { return len(c.request.Seen) > had[c]+1 })
	}
	took := s.now - woke
	measured(t, "the last stream went on %v after the pause", took)
	s.expect(took < late+150*time.Millisecond, "want half of the 300 ms that real processes get")
	figures := s.finish()
	s.expect(figures.Generations == 2*len(s.clients), "%d streams took %d routes, want one before the pause and one after", len(s.clients), figures.Generations)
}
