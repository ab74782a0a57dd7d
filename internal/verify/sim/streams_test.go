package sim

import (
	"errors"
	"slices"
	"testing"
	"time"

	"fernhollow.example/baton/internal/gateway/owner"
	"fernhollow.example/baton/internal/record"
	"fernhollow.example/baton/internal/sys/clock"
	"fernhollow.example/baton/internal/verify/audit"
)

// These tests have several streams of one completion meet at a stage.

func twoGateways(s *setup) { s.gateways = 2 }

func (s *script) expectEachStepOnce(c *client) {
	s.t.Helper()
	s.verdict()
	steps := 0
	for _, e := range s.record {
		if e.Kind == record.Stepped {
			steps += e.Count
		}
	}
	s.expect(c.err == nil && steps == s.stages*c.positions(), "%d steps ran, want %d; it ended with %v", steps, s.stages*c.positions(), c.err)
}

// The old gateway wakes without its name, and launches its stream again before it hears the hang-up.
func TestAGatewayThatWakesYieldsToAnyLaterResume(t *testing.T) {
	for name, play := range map[string]func(s *script, c *client, freeze func()){
		"the second": func(s *script, c *client, freeze func()) {
			freeze()
			c.connect()
			s.awaitTokens(c, 5)
			c.hangUp(0)
			c.connect()
		},
		"one that followed its own, which had no token yet": func(_ *script, c *client, freeze func()) {
			c.hangUp(0)
			c.connect()
			freeze()
			c.connect()
		},
		"one that has completed": func(s *script, c *client, freeze func()) {
			freeze()
			c.connect()
			s.awaitClients()
		},
	} {
		t.Run(name, func(t *testing.T) {
			s := newScript(t, replicas(1), twoGateways)
			c := s.request(20, 200)
			s.awaitTokens(c, 5)
			var wake func()
			play(s, c, func() {
				old := c.stream
				s.after(3*time.Second, s.freeze(old.gateway, betweenTurns, false))
				s.await("the loss of its route", func() bool { return !old.generation.Routed() })
				wake = s.freeze(old.gateway, betweenTurns, false)
				c.hangUp(15 * time.Second)
			})
			s.runFor(100 * time.Millisecond)
			wake()
			s.runFor(6 * time.Second)
			s.expect(!c.sentAway, "the newest stream was cut")
			s.expectEachStepOnce(c)
		})
	}
}

func TestAResumeWhoseOrdersComeLateCutsNoNewerOne(t *testing.T) {
	s := newScript(t, replicas(1), twoGateways)
	c := s.streaming(20)
	last := s.at(c, 2)
	c.hangUp(0)
	c.connect()
	slow := c.stream.gateway
	heal := s.block(slow, last)
	s.runFor(30 * time.Millisecond)
	c.hangUp(time.Second)
	c.refusedBy = slow
	c.connect()
	s.runFor(30 * time.Millisecond)
	heal()
	s.expectEachStepOnce(c)
	s.expect(!c.sentAway, "the newer stream was cut")
}

// The gateway launches the stream again, with a longer history than the client's cursor has.
func TestAResumeTakesOverAStreamThatWasLaunchedAgain(t *testing.T) {
	s := newScript(t, replicas(1), twoGateways, func(s *setup) { s.notes = true })
	request := owner.Request{Prompt: randomPrompt(s.random, 20), MaxTokens: 200, Resumable: true}
	request.Sampling.Seed = 1
	c := s.send(0, request)
	s.awaitTokens(c, 5)
	unheard := c.stream
	c.stream = nil
	s.runFor(500 * time.Millisecond)
	s.after(2500*time.Millisecond, s.freeze(unheard.gateway, betweenTurns, false))
	s.await("a second launch", func() bool { return len(c.generations) == 2 })
	s.runFor(200 * time.Millisecond)
	c.connect()
	s.expectEachStepOnce(c)
}

// twoStreams returns a client whose stream has got 20 tokens further than an older one of its completion, which lingers on
// the other replica. Its cursor names that replica for all stages but the first.
func twoStreams(s *script) *client {
	c := s.streaming(20)
	old, cursor := c.stream, c.request.Earlier
	c.stream, c.request.Earlier = nil, owner.Whereabouts{}
	s.after(150*time.Millisecond, func() {
		old.gateway.turn(func(now clock.Time) { old.gateway.owner.Cancel(old.generation, owner.ErrCancelled, now) })
	})
	for tries := 0; c.stream == nil || c.stream.route[1] == old.route[1]; tries++ {
		if tries == 20 {
			s.t.Fatal("both streams are on one replica")
		}
		c.hangUp(0)
		c.request.Tag[0] -= 1 << 32 // it is the same completion, which finds no state
		c.connect()
	}
	s.awaitTokens(c, 20)
	c.hangUp(0)
	c.request.Earlier.Holders = slices.Clone(c.request.Earlier.Holders)
	copy(c.request.Earlier.Holders[1:3], cursor.Holders[1:3])
	return c
}

func TestAResumeLooksPastWhatAnOlderStreamHasLeft(t *testing.T) {
	s := newScript(t, replicas(2), func(s *setup) { s.waived = audit.FreshStarts }) // which is how it gets two streams
	c := twoStreams(s)
	want := len(c.request.Prompt) + len(c.request.Seen) - 1
	c.connect()
	s.finish()
	s.expect(c.reused == want, "it reused %d positions, want %d", c.reused, want)
}

// The two streams have gone different ways, and only the older one's last stages are left.
func TestAResumeOfAnInexactModelJoinsNoTwoForks(t *testing.T) {
	s := newScript(t, replicas(2), func(s *setup) { s.whimsy, s.inexact = 1, true })
	c := twoStreams(s)
	for _, p := range s.processes {
		if p.holder != nil && p.info.Stage > 0 && p.holder.Live() > 0 {
			s.crash(p, betweenTurns, false, false)
		}
	}
	s.runFor(50 * time.Millisecond)
	c.connect()
	s.awaitTokens(c, 1)
	s.expect(c.reused == 0, "its next token rests on %d positions of two forks", c.reused)
	s.awaitClients()
	s.expect(c.err == nil, "it ended with %v", c.err)
}

func TestAnAnswerIsNotFinishedByAnotherBuild(t *testing.T) {
	for name, goOn := range map[string]func(*client){
		"in a resume":                   (*client).connect,
		"in an inexact model's rebuild": nil,
	} {
		t.Run(name, func(t *testing.T) {
			s := newScript(t, replicas(0), func(s *setup) { s.inexact = goOn == nil })
			old := s.joinBuild(0, "old")
			c := s.streaming(20)
			seen := len(c.request.Seen)
			if goOn != nil {
				c.hangUp(0)
			}
			for _, p := range old {
				s.crash(p, betweenTurns, false, false)
			}
			s.joinBuild(1, "new")
			s.runFor(3 * time.Second)
			if goOn != nil {
				goOn(c)
			}
			s.verdict()
			s.expect(errors.Is(c.err, owner.ErrOtherBuild) && len(c.request.Seen) <= seen+1, "it ended with %v, after %d more tokens", c.err, len(c.request.Seen)-seen)
		})
	}
}

// The order to free the binding that has handed back waits for company, so the cursor still leads to it.
func TestAResumeJustAfterAHandoverTakesTheHeir(t *testing.T) {
	for late := time.Duration(0); late < 60*time.Millisecond; late += 10 * time.Millisecond {
		s := newScript(t, twoGateways)
		c := s.streaming(20)
		unheard := c.stream
		leaving := s.at(c, 1)
		c.stream, c.refusedBy = nil, unheard.gateway
		leaving.drain()
		s.await("the handover", func() bool { return s.at(&client{stream: unheard}, 1) != leaving })
		s.runFor(late)
		c.connect()
		s.expectEachStepOnce(c)
	}
}
