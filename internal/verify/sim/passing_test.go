package sim

import (
	"testing"
	"time"
)

// The small requests end before they have repaid their prefills, so none of them can be preempted.
func TestSmallRequestsDoNotKeepPassingALargeOne(t *testing.T) {
	t.Parallel()
	for _, gap := range []time.Duration{100 * time.Millisecond, 150 * time.Millisecond} {
		s := newScript(t, replicas(1), func(s *setup) {
			s.stages, s.disks, s.stateBytes, s.activationBytes, s.memory = 1, true, 2048, 64, 2<<20
			s.cost, s.stepDelay = 500*time.Microsecond, 50*time.Millisecond
		})
		for at := time.Duration(0); at < 10*time.Second; at += gap {
			s.newClient(at, 150, 4).request.Resumed = true // so that admission lets it in
		}
		large := s.newClient(time.Second, 850, 4)
		large.request.Resumed = true
		sentAt := s.now + time.Second
		s.finish()
		took := large.tokenAt - sentAt
		measured(t, "a request every %v: the large one took %v", gap, took)
		s.expect(took < 5*time.Second, "want under 5 s")
	}
}
