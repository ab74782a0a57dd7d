package sim

import (
	"fmt"
	"testing"
	"time"

	"fernhollow.example/baton/internal/gateway/owner"
	"fernhollow.example/baton/internal/record"
	"fernhollow.example/baton/internal/sys/clock"
)

// These tests are of one rule: a result outlives its binding, its gateway and its stage's drain, for as long as the proxy may resume.

// proxyPatience is the proxy's, and the time that it may take to notice a loss.
const proxyPatience = 33 * time.Second

// leftStreams are the ways in which a client comes to lack some tokens that the stages have computed.
var leftStreams = map[string]func(s *script) *client{
	"its end is lost": finishUnheard,
	"its client hangs up": func(s *script) *client {
		c := s.resumable(200)
		s.next(record.Stepped, s.stages-1)
		c.hangUp(0)
		return c
	},
	"it is cut": func(s *script) *client {
		c := s.resumable(200)
		s.cutInAStep(c)
		return c
	},
	"its gateway is killed": func(s *script) *client {
		return s.loseGatewayInAStep(func(gateway *process) { s.crash(gateway, betweenTurns, false, false) })
	},
	"its gateway's drain times out": func(s *script) *client {
		return s.loseGatewayInAStep(func(gateway *process) {
			gateway.turn(func(now clock.Time) { gateway.links.Retire(now) })
			s.runFor(50 * time.Millisecond)
			s.crash(gateway, betweenTurns, false, false)
		})
	},
}

func (s *script) loseGatewayInAStep(lose func(gateway *process)) *client {
	c := s.resumable(200)
	s.next(record.Stepped, s.stages-1)
	gateway := c.stream.gateway
	c.stream, c.refusedBy = nil, gateway
	lose(gateway)
	return c
}

// expectNoRepeat also counts the steps whose results had reached the gateway, but not the client.
func (s *script) expectNoRepeat(c *client, what string) {
	s.t.Helper()
	s.verdict()
	s.expect(c.err == nil && s.stepsAgainSince(0) == 0, "measured: %s: it ended with %v, and %d steps ran again", what, c.err, s.stepsAgainSince(0))
}

func TestALateResumeRedoesNoStep(t *testing.T) {
	t.Parallel()
	for name, leave := range leftStreams {
		s := newScript(t, twoGateways)
		c := leave(s)
		s.runFor(proxyPatience)
		c.connect()
		s.expectNoRepeat(c, name)
	}
}

func TestResultsOutliveADrain(t *testing.T) {
	t.Parallel()
	for name, leave := range leftStreams {
		for _, timeout := range []time.Duration{time.Millisecond, time.Hour} {
			for _, after := range []time.Duration{0, 15 * time.Second} {
				s := newScript(t, twoGateways, replicas(2))
				c := leave(s)
				s.runFor(after)
				leaving := s.pick(func(p *process) bool { return p.info.Stage == 2 && s.count(record.Stepped, p) > 0 })
				leaving.drainWithin(timeout)
				s.runFor(15 * time.Second)
				what := fmt.Sprintf("%s, and a drain of %v follows after %v", name, timeout, after)
				s.expect(leaving.dead, "%s: the stage has not left", what)
				c.connect()
				s.expectNoRepeat(c, what)
			}
		}
	}
}

func TestADrainWithNoPeerWaitsForTheResumeOfACutStream(t *testing.T) {
	t.Parallel()
	for _, name := range []string{"it is cut", "its gateway is killed", "its gateway's drain times out"} {
		s := newScript(t, twoGateways, replicas(1))
		c := leftStreams[name](s)
		leaving := s.pick(func(p *process) bool { return p.holder != nil && p.info.Stage == 2 })
		leaving.drain()
		s.runFor(25 * time.Second)
		s.join(1)
		s.runFor(2 * time.Second)
		c.connect()
		s.expectNoRepeat(c, name)
		s.expect(leaving.dead, "%s: the stage has not left", name)
	}
}

func TestAFullHolderGivesAResumeItsResults(t *testing.T) {
	t.Parallel()
	s := newScript(t, replicas(1), func(s *setup) { s.stages, s.memory, s.stateBytes, s.cost = 2, 256<<10, 256, 10*time.Microsecond })
	c := s.send(0, owner.Request{Prompt: randomPrompt(s.random, 500), MaxTokens: 60, Resumable: true})
	s.awaitTokens(c, 5)
	s.cutInAStep(c)
	s.runFor(100 * time.Millisecond)
	s.awaitTokens(s.send(0, owner.Request{Prompt: randomPrompt(s.random, 500), MaxTokens: 200}), 1)
	for replica := 1; replica <= 3; replica++ {
		s.join(replica)
	}
	s.runFor(time.Second)
	c.unsigned = true
	c.connect()
	redone := s.finish().RedoneSteps
	s.expect(redone == 0, "measured: %d steps ran again", redone)
}

func TestTheResultsOfManyHangUpsLeaveRoomForALargeRequest(t *testing.T) {
	t.Parallel()
	s := newScript(t, replicas(1), func(s *setup) { s.stages, s.memory, s.stateBytes, s.cost = 1, 256<<10, 256, 10*time.Microsecond })
	for range 50 {
		s.resumable(20).cancel()
		s.runFor(10 * time.Millisecond)
	}
	kept := s.firstStage().holder.ResultBytes()
	s.expect(kept > 0 && kept < 20<<10, "their results take %d bytes", kept)
	s.runFor(freeLimit)
	c := s.send(0, owner.Request{Prompt: randomPrompt(s.random, 750), MaxTokens: 2})
	s.expect(s.runUntil(time.Second, func() bool { return c.done }), "measured: a large request still waits")
	s.finish()
}

// The gateway hears the other stages, so it is right to give this one up. No peer takes over.
func TestAHolderThatIsItsOwnHeirRedoesNoStep(t *testing.T) {
	t.Parallel()
	s := newScript(t, replicas(1))
	c := s.streaming(20)
	last := s.next(record.Stepped, 2).by
	s.after(time.Second, s.block(last, s.gateway()))
	s.gateway().turn(func(clock.Time) { s.gateway().owner.Revoke(s.peerOf(last), "it stopped answering") })
	s.expectNoRepeat(c, "after the cut")
}

func TestAFailedCallKeepsTheResultsOfEarlierOnes(t *testing.T) {
	t.Parallel()
	s := newScript(t, func(s *setup) { s.stages, s.window = 2, 1 })
	c := s.request(400, 5)
	first := s.at(c, 0)
	s.at(c, 1).engine.slowness = 3
	s.await("half of the prompt", func() bool { return s.furthest(record.Produced, first) >= 200 })
	first.engine.failsNext = true
	s.await("the failure", func() bool { return first.holder.Stats().FailedCalls > 0 })
	failed := s.furthest(record.Stepped, first) - s.furthest(record.Produced, first)
	redone := s.finish().RedoneSteps
	s.expect(redone <= failed, "measured: %d steps ran again, and the call that failed had %d", redone, failed)
}
