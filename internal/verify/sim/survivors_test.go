package sim

import (
	"testing"
	"time"
)

// The mechanisms that follow a machine's loss. See mechanisms_test.go.

func TestMachineThatReturnsShakyGetsNoWork(t *testing.T) {
	s := newScript(t, replicas(6), func(s *setup) { s.stages, s.hosts, s.cost = 1, 6, 20*time.Microsecond })
	for i := range 2000 {
		s.newClient(time.Duration(i)*10*time.Millisecond, 10, 100)
	}
	s.runFor(time.Second)
	lost := s.at(s.clients[0], 0)
	lost.die(true)
	s.runFor(4 * time.Second)
	s.replace(lost)
	returned, before := s.processes[len(s.processes)-1], s.gateway().owner.Stats().Failovers
	for range 4 {
		s.runFor(1500 * time.Millisecond)
		s.after(300*time.Millisecond, pause(s.world, returned))
	}
	s.runFor(time.Second)
	failovers := s.gateway().owner.Stats().Failovers - before
	s.runFor(5 * time.Second)
	measured(t, "%d failovers while it stalled; it runs %d generations 5 s later", failovers, returned.holder.Live())
	s.expect(failovers == 0 && returned.holder.Live() > 0, "want none, and then some")
	s.finish()
}

// One survivor has all the orphans, since the others come a moment late.
func TestSurvivorsShareALargeLoss(t *testing.T) {
	s := newScript(t, replicas(2), func(s *setup) { s.stages, s.cost, s.stepDelay = 1, 200*time.Microsecond, 50*time.Millisecond })
	for _, prompt := range []int{3600, 3600, 1000, 1000, 1000, 1000, 1000, 1000, 1000, 1000, 1000, 1000} {
		s.awaitTokens(s.request(prompt, 400), 1)
	}
	for _, c := range s.clients {
		c.longestWait = 0
	}
	lost := s.at(s.clients[0], 0)
	s.kill(lost)
	s.runFor(200 * time.Millisecond)
	for replica := 2; replica < 6; replica++ {
		s.startStage(replica, 0, "", false)
	}
	s.finish()
	measured(t, "worst wait %.0f ms, and %.0f ms for the longest rebuild", ms(longestWait(s.clients)), ms(s.clients[0].longestWait))
	s.expect(longestWait(s.clients) < 2*time.Second, "the other survivors did not help")
	s.expect(s.clients[0].longestWait < 1200*time.Millisecond, "the longest rebuild, of 720 ms, did not start first")
}
