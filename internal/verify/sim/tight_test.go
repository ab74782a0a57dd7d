package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"fernhollow.example/baton/internal/wire"
)

// waitAfterResumesAndKill returns the longest wait of up to six streams that resume, and lose a stage some time later. Each stage has a disk.
// It also reports whether the two survivors have room for all that were accepted.
func waitAfterResumesAndKill(t *testing.T, kibibytes, least int, latency, later time.Duration) (waited time.Duration, fit bool) {
	t.Helper()
	s := costly(t, replicas(3), func(s *setup) {
		s.gateways, s.stateBytes, s.activationBytes, s.ownHosts = 2, 128, 64, true
		s.memory, s.latency = int64(kibibytes)<<10, latency
	})
	first := s.request(6500, 3000)
	s.awaitTokens(first, 1)
	for range 5 {
		s.ask(first, 3000)
	}
	var accepted []*client
	s.await("standbys", func() bool {
		accepted = slices.DeleteFunc(slices.Clone(s.clients), func(c *client) bool { return c.refused })
		return !slices.ContainsFunc(accepted, lacksStandby)
	})
	s.expect(len(accepted) >= least, "only %d requests were accepted", len(accepted))
	for _, c := range accepted {
		c.hangUp(0)
		c.connect()
	}
	s.runFor(later)
	s.crash(s.at(accepted[len(accepted)-1], 0), betweenTurns, false, false)
	s.runFor(10 * time.Second)
	for _, c := range accepted {
		waited = max(waited, c.longestWait, s.now-c.tokenAt)
	}
	each := s.memory * 15 / 16 / wire.Reservation(s.spec, 0, 6800)
	return waited, int64(len(accepted)) <= 2*each
}

// A stage has the memory for about four of the streams.
func TestAKillAfterResumesInTightMemoryCostsUnderFiveSeconds(t *testing.T) {
	for seed := range 72 {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			latency, later := time.Duration(3+seed%6)*time.Millisecond, time.Duration(10+10*(seed/36))*time.Millisecond
			if waited, _ := waitAfterResumesAndKill(t, 6300+200*(seed%36/6), 6, latency, later); waited >= 5*time.Second {
				t.Errorf("a stream waited %v", waited)
			}
		})
	}
}

// A stage has the memory for two or three, so a lost one's streams may not fit the survivor that has their standbys.
// The requests come at one moment, to two gateways.
func TestStreamsThatDoNotFitTheirHeirMoveOnInTime(t *testing.T) {
	t.Parallel()
	var worst time.Duration
	for seed := range 24 {
		latency := time.Duration(3+seed%6) * time.Millisecond
		waited, fit := waitAfterResumesAndKill(t, 3900+500*(seed/6), 3, latency, 5*time.Millisecond)
		if worst = max(worst, waited); !fit {
			t.Errorf("seed %d: more were accepted than the survivors hold", seed)
		}
	}
	measured(t, "the worst wait is %v", worst)
	if worst == 0 || worst >= 5*time.Second {
		t.Error("want under 5 s")
	}
}

// The last token before a preemption is lost on its way to the client, which resumes while the stream waits.
func TestAResumeAfterAPreemptionRedoesNoStep(t *testing.T) {
	s := newScript(t, replicas(1), func(s *setup) {
		s.stages, s.stateBytes, s.memory, s.cost, s.latency, s.stepDelay = 2, 256, 200<<10, 4*time.Millisecond, 10*time.Millisecond, 30*time.Millisecond
	})
	s.request(5, 400)
	c := s.unrefused(time.Millisecond, 15, 400)
	s.awaitTokens(c, 1)
	first := c.stream.generation.ID()
	s.await("its preemption", func() bool { return c.stream.generation.ID() != first })
	s.runFor(100 * time.Millisecond)
	c.hangUp(0)
	c.request.Seen = c.request.Seen[:len(c.request.Seen)-1]
	c.connect()
	redone := s.verdict().RedoneSteps
	s.expect(redone == 0, "%d steps ran again", redone)
}

func lacksStandby(c *client) bool {
	for stage := range c.world.stages {
		if len(c.request.Seen) < 3 || c.stream.generation.Spare(stage) == nil || !c.stream.generation.Spare(stage).Ready() {
			return true
		}
	}
	return false
}
