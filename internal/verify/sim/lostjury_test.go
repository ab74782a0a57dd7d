package sim

import (
	"slices"
	"testing"
	"time"
)

// A restarted gateway is in nobody's jury, so every stage's lease lapses. Some have a result that is undelivered.
func TestRestartsOfMostGatewaysWithNoDirectoryRedoNoStep(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		replicas, gateways, killed int
		down, apart                time.Duration
	}{
		"the only one":         {6, 1, 1, 200 * time.Millisecond, 0},
		"that of a full cell":  {20, 1, 1, 200 * time.Millisecond, 0},
		"all":                  {6, 3, 3, 200 * time.Millisecond, 0},
		"all, for a long time": {6, 3, 3, 15 * time.Second, 0},
		"two of three":         {6, 3, 2, 200 * time.Millisecond, 0},
		"one after another":    {6, 3, 3, 200 * time.Millisecond, 4 * time.Second},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			for seed, back := range []func(*registry){nil, func(*registry) {}, (*registry).wipe, (*registry).startEmpty} {
				s := withJuries(t, uint64(seed), test.gateways, replicas(test.replicas))
				heal := s.directory.outage()
				s.runFor(3 * time.Second)
				for i, gateway := range s.liveGateways()[:test.killed] {
					for n := 0; n < 6 && (i == 0 || test.apart > 0); n++ {
						s.resumable(400).refusals -= int(test.down / refusalPause) // it waits for a gateway
					}
					s.crash(gateway, betweenTurns, seed%2 == 1, false)
					s.after(test.down, func() { s.restart(gateway) })
					s.runFor(test.apart)
				}
				if back != nil {
					s.after(test.down+4*time.Second, func() { heal(); back(&s.directory) })
				}
				s.verdict()
				again, wait := s.stepsAgain(), longestWait(s.clients)-test.down
				s.expect(!slices.ContainsFunc(s.clients, func(c *client) bool { return c.err != nil }), "measured: seed %d: a stream has failed", seed)
				s.expect(again == 0 && wait < 5*time.Second, "measured: seed %d: %d steps ran again, and a stream waited %v more", seed, again, wait)
			}
		})
	}
}

func TestAStageThatDrainsWithNoJuryHandsItsWorkOver(t *testing.T) {
	for stage := range 3 {
		s := withJuries(t, 1, 1)
		s.directory.outage()
		for range 6 {
			s.resumable(400)
		}
		leaving, old := s.at(s.clients[0], stage), s.gateway()
		s.crash(old, betweenTurns, false, false)
		s.restart(old)
		s.after(time.Second, leaving.drain)
		s.verdict()
		s.expect(leaving.dead && s.stepsAgain() == 0, "measured: stage %d has left: %v, and %d steps ran again", stage, leaving.dead, s.stepsAgain())
	}
}
