package sim

import (
	"testing"
	"time"
)

func TestATurnIsRecomputedIfThatIsQuickerThanItsDisk(t *testing.T) {
	s := newScript(t, storing, replicas(1), func(s *setup) { s.stages, s.stateBytes, s.cost = 2, 16<<10, 200*time.Microsecond })
	first := s.request(4000, 2)
	stage := s.at(first, 0)
	s.awaitClients()
	s.runFor(5 * time.Second)
	stage.disk.slowness = 200 * time.Millisecond // so it never stops answering for long
	began := s.now
	s.awaitTokens(s.repeat(first), 1)
	s.expect(s.now-began < 2*time.Second, "the first token took %v", s.now-began)
	s.finish()
}
