package sim

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"fernhollow.example/baton/internal/verify/known"
)

// Each stage has a disk, and the memory for about four of the six streams.
func TestAKillAfterResumesInTightMemoryCostsUnderFiveSeconds(t *testing.T) {
	type run struct{ kibibytes, latencyMs, killAfterMs int }
	runs := []run{{7100, 5, 5}} // few runs fill the memory just as a standby is handed on
	for i := range 72 {
		runs = append(runs, run{6300 + 200*(i%36/6), 3 + i%6, 10 + 10*(i/36)})
	}
	for _, run := range runs {
		t.Run(fmt.Sprint(run), func(t *testing.T) {
			t.Parallel()
			s := costly(t, replicas(3), func(s *setup) {
				s.gateways, s.stateBytes, s.activationBytes, s.ownHosts = 2, 128, 64, true
				s.memory, s.latency = int64(run.kibibytes)<<10, time.Duration(run.latencyMs)*time.Millisecond
			})
			first := s.request(6500, 3000)
			s.awaitTokens(first, 1)
			for range 5 {
				s.ask(first, 3000)
			}
			s.await("standbys", func() bool { return !slices.ContainsFunc(s.clients, lacksStandby) })
			for _, c := range s.clients {
				c.hangUp(0)
				c.connect()
			}
			s.runFor(time.Duration(run.killAfterMs) * time.Millisecond)
			s.crash(s.at(s.clients[5], 0), betweenTurns, false, false)
			s.runFor(10 * time.Second)
			s.expect(longestWait(s.clients) < 5*time.Second, "a stream waited %v", longestWait(s.clients))
			for _, c := range s.clients {
				s.expect(c.err == nil && (c.done || s.now-c.tokenAt < 5*time.Second), "client %d still waits, or ended with %v", c.number, c.err)
			}
		})
	}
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
	if !s.runUntil(5*time.Minute, func() bool { return !slices.ContainsFunc(s.clients, func(c *client) bool { return !c.done }) }) {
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
