package sim

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"fernhollow.example/baton/internal/verify/known"
)

// waitAfterResumesAndKill returns the longest wait of six streams that resume, and lose a stage some time later. Each stage has a disk.
func waitAfterResumesAndKill(t *testing.T, kibibytes int, latency, later time.Duration) time.Duration {
	t.Helper()
	s := costly(t, replicas(3), func(s *setup) {
		s.gateways, s.stateBytes, s.activationBytes, s.ownHosts = 2, 128, 64, true
		s.memory, s.latency = int64(kibibytes)<<10, latency
	})
	first := s.request(6500, 3000)
	s.awaitTokens(first, 1)
	for range 5 {
		s.ask(first, 3000).request.Resumed = kibibytes < 6000 // or else some would be refused
	}
	s.await("standbys", func() bool { return !slices.ContainsFunc(s.clients, lacksStandby) })
	for _, c := range s.clients {
		c.hangUp(0)
		c.connect()
	}
	s.runFor(later)
	s.crash(s.at(s.clients[5], 0), betweenTurns, false, false)
	s.runFor(10 * time.Second)
	return longestWait(s.clients)
}

// A stage has the memory for about four of the streams.
func TestAKillAfterResumesInTightMemoryCostsUnderFiveSeconds(t *testing.T) {
	for seed := range 72 {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			latency, later := time.Duration(3+seed%6)*time.Millisecond, time.Duration(10+10*(seed/36))*time.Millisecond
			if waited := waitAfterResumesAndKill(t, 6300+200*(seed%36/6), latency, later); waited >= 5*time.Second {
				t.Errorf("a stream waited %v", waited)
			}
		})
	}
}

// A stage has the memory for two or three.
func TestKnownStreamsThatTakeTurnsAtAnHeirWaitOverFiveSeconds(t *testing.T) {
	t.Parallel()
	var verdict error
	for seed := 0; seed < 24 && verdict == nil; seed++ {
		latency := time.Duration(3+seed%6) * time.Millisecond
		if waited := waitAfterResumesAndKill(t, 3900+500*(seed/6), latency, 5*time.Millisecond); waited >= 5*time.Second {
			verdict = fmt.Errorf("a stream waited %v", waited)
		}
	}
	known.Fails(t, "turns-at-heir-wait", verdict)
}

// Streams each hold one of three stages, and lose it before their token has passed the others.
func TestKnownTurnsWithNoDiskCrawl(t *testing.T) {
	t.Parallel()
	s := newScript(t, replicas(1), func(s *setup) {
		s.window, s.memory, s.stateBytes, s.eventLimit = 1, 200<<10, 256, 10*maxEvents
		s.cost, s.latency, s.stepDelay = 4*time.Millisecond, 19*time.Millisecond, 8*time.Millisecond
	})
	for range 4 {
		s.newClient(0, 20, 420).request.Resumed = true // so it is not refused
	}
	var verdict error
	if !s.runUntil(10*time.Minute, func() bool { return !slices.ContainsFunc(s.clients, func(c *client) bool { return !c.done }) }) {
		verdict = errors.New("four short answers take over ten minutes")
	}
	known.Fails(t, "diskless-turns-crawl", verdict)
}

// The last token of a turn is lost on its way to the client, which resumes before the stream's next turn.
func TestAResumeBetweenTurnsRedoesNoStep(t *testing.T) {
	s := twoInTurns(t, func(s *setup) { s.stages = 2 })
	c := s.clients[0]
	s.awaitTokens(c, 1)
	first := c.stream.generation.ID()
	s.await("the end of a turn", func() bool { return c.stream.generation.ID() != first })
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
