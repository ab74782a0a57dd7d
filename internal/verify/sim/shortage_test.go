package sim

import (
	"testing"
	"time"
)

// What a cluster sends when everything is late. If that grows, it keeps a cluster that is short of CPU so for ever.

func TestControlTrafficDoesNotGrowWithLatenessOrTheFleet(t *testing.T) {
	t.Parallel()
	for _, size := range []int{20, 60} {
		s := newScript(t, replicas(size), func(s *setup) { s.gateways, s.cost, s.stepDelay = 12, 20*time.Microsecond, 200*time.Millisecond })
		for range 24 {
			s.newClient(0, 10, 30)
		}
		s.runFor(3 * time.Second)
		rate := func(seconds int) int {
			before := s.network.sent
			s.runFor(time.Duration(seconds) * time.Second)
			return (s.network.sent - before) / seconds
		}
		usual := rate(2)
		heal := raise(&s.network.lag, 1200*time.Millisecond)
		late := rate(10)
		heal()
		s.verdict()
		measured(t, "%d replicas: %d frames a second, and %d while all are late", size, usual, late)
		s.expect(late < 2*usual, "want under twice as many")
		for _, c := range s.clients {
			s.expect(c.err == nil, "client %d ended with: %v", c.number, c.err)
		}
	}
}

// No new request uses the link meanwhile, so only the stage that reads can mend it.
func TestStreamsGoOnSoonAfterALongCutBetweenStages(t *testing.T) {
	for _, mend := range []string{"heals", "gets a replica beside it"} {
		s := newScript(t, replicas(1))
		c := s.streaming(10)
		source, reader := s.at(c, 0), s.at(c, 1)
		heal := s.network.partition(&cut{blocks: func(from, to *process) bool {
			return from == source && to == reader || from == reader && to == source
		}})
		s.runFor(17 * time.Second)
		if mend == "heals" {
			heal()
		} else {
			s.join(1)
		}
		mendedAt := s.now
		s.await("a token", func() bool { return c.done || s.now-mendedAt > 5*time.Second })
		s.expect(len(c.request.Seen) > 20, "the link %s, and 5 s later the stream has %d tokens", mend, len(c.request.Seen))
		heal()
		s.finish()
	}
}
