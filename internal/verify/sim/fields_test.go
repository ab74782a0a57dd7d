package sim

import (
	"testing"
	"time"
)

// Each heir is sent its request's fields again, 1 MiB for each round trip.
func TestAKillAmongLargeFieldsCostsUnderFiveSeconds(t *testing.T) {
	t.Parallel()
	killAmong := func(fieldBytes int) error {
		s := newScript(t, replicas(2), func(s *setup) {
			s.stages, s.stepDelay, s.cost, s.memory, s.maxGenerations = 1, time.Second, 20*time.Microsecond, 4<<30, 2000
			s.latency = 30 * time.Millisecond
		})
		for i := range 1200 {
			s.withFields(time.Duration(i)*10*time.Millisecond, fieldBytes, 20)
		}
		s.runFor(15 * time.Second)
		live := s.gateway().owner.Live()
		s.expect(live >= min(1200, 64<<20/fieldBytes), "with fields of %d bytes, only %d were accepted", fieldBytes, live)
		return s.lateAfterKill(s.clients[0])
	}
	for _, bytes := range []int{1 << 10, 30 << 10, 250 << 10} {
		if err := killAmong(bytes); err != nil {
			t.Errorf("with fields of %d bytes, %v", bytes, err)
		}
	}
}
