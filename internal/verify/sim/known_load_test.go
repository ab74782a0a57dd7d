package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"
)

// lateStreams is an error if any client has waited over 5 s for a token.
func (s *script) lateStreams() error {
	late, longest := 0, time.Duration(0)
	for _, c := range s.clients {
		if c.longestWait > 5*time.Second {
			late, longest = late+1, max(longest, c.longestWait)
		}
	}
	if late == 0 {
		return nil
	}
	return fmt.Errorf("%d streams waited over 5 s, and one %v", late, longest)
}

// lateAfterKill kills a stream's first stage, and returns lateStreams. None may be late before, or fail.
func (s *script) lateAfterKill(c *client) error {
	s.t.Helper()
	s.expect(s.lateStreams() == nil, "before the kill, %v", s.lateStreams())
	s.kill(s.at(c, 0))
	s.awaitClients()
	for _, c := range s.clients {
		s.expect(c.err == nil || c.refused, "client %d ended with %v", c.number, c.err)
	}
	return s.lateStreams()
}

// Recent answers say nothing of these.
func TestWithNoDiskAKillAmongUnusuallyLongAnswersCostsUnderFiveSeconds(t *testing.T) {
	s := costly(t, func(s *setup) {
		s.stages, s.disks, s.memory, s.cost, s.stepDelay, s.keepTurns = 1, false, 40<<20, 250*time.Microsecond, 8*time.Millisecond, 0
	})
	for range 20 {
		s.request(100, 5)
	}
	s.awaitClients()
	for i := range 36 {
		s.newClient(time.Duration(i)*time.Millisecond, 40, 1200+10*i)
	}
	s.runFor(10 * time.Second)
	s.expect(s.gateway().owner.Live() >= 14, "only %d of 36 were accepted", s.gateway().owner.Live())
	if err := s.lateAfterKill(s.clients[20]); err != nil {
		t.Error(err)
	}
	long := slices.DeleteFunc(slices.Clone(s.clients), func(c *client) bool { return c.longestWait < 3*time.Second })
	s.expect(len(long) < 8, "%d streams waited 3 s, though admission allows for 2.5 s of rebuilds", len(long))
}
