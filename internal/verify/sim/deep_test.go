package sim

import (
	"testing"
	"time"

	"fernhollow.example/baton/internal/gateway/placement"
)

// With large logs, each heir needs the one before it to have recomputed, so their calls add up.
func TestLosingADeepReplicaCostsUnderFiveSeconds(t *testing.T) {
	lose := func(stages int) error {
		s := newScript(t, replicas(2), func(s *setup) {
			s.stages, s.stepDelay, s.cost, s.device.callCost = stages, 0, 100*time.Microsecond, 30*time.Millisecond
			s.standby, s.disks, s.activationBytes, s.stateBytes, s.maxPositions = placement.ByBudget, true, 4096, 64, 1000
		})
		c := s.request(450, 8)
		s.awaitTokens(c, 4)
		s.expect(s.lateStreams() == nil, "before the loss, %v", s.lateStreams())
		var replica []*process
		for stage := range stages {
			replica = append(replica, s.at(c, stage))
		}
		for _, p := range replica {
			s.kill(p)
		}
		s.awaitClients()
		s.expect(c.err == nil, "the stream ended with %v", c.err)
		return s.lateStreams()
	}
	for _, stages := range []int{16, 80} {
		if err := lose(stages); err != nil {
			t.Errorf("with %d stages, %v", stages, err)
		}
	}
}

// The heir's own rebuild is short, but every earlier stage has to compute the same positions first.
func TestAKillJustAfterADrainOfADeepStageCostsUnderFiveSeconds(t *testing.T) {
	const stages = 48
	s := newScript(t, func(s *setup) {
		s.stages, s.stepDelay, s.device.callCost, s.device.exportPace = stages, 0, 20*time.Millisecond, 200*time.Microsecond
		s.standby, s.disks, s.activationBytes, s.stateBytes, s.maxPositions = placement.ByBudget, true, 512, 128, 2000
	})
	c := s.request(1500, 12)
	s.awaitTokens(c, 4)
	leaving := s.at(c, stages-2)
	drain(s.world, leaving)
	s.await("the drain's end", func() bool { return leaving.dead })
	s.kill(s.at(c, stages-2))
	s.awaitClients()
	s.expect(c.err == nil && s.lateStreams() == nil, "the stream ended with %v, and %v", c.err, s.lateStreams())
}
