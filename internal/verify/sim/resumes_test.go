package sim

import (
	"slices"
	"testing"
	"time"

	"fernhollow.example/baton/internal/gateway/owner"
	"fernhollow.example/baton/internal/record"
	"fernhollow.example/baton/internal/sys/clock"
	"fernhollow.example/baton/internal/wire"
)

// orphan returns a client whose stream of 1,000 positions has standbys and has lost its gateway.
func orphan(t *testing.T) (s *script, c *client, holder *process) {
	t.Helper()
	s = newScript(t, replicas(3), standbys, func(s *setup) { s.gateways = 2 })
	c = s.streaming(1000)
	s.runFor(300 * time.Millisecond)
	holder, lost := s.at(c, 1), c.stream.gateway
	c.hangUp(time.Hour)
	lost.die(true)
	s.runFor(time.Second)
	return s, c, holder
}

func TestAResumeThatLosesAStageFindsTheOldStandby(t *testing.T) {
	for name, await := range map[string]func(*script, *client){
		"before the stage has heard of it": func(*script, *client) {},
		"before its first token":           func(s *script, _ *client) { s.next(record.Reused, 1) },
		"just after its first token":       func(s *script, c *client) { s.awaitTokens(c, 1) },
	} {
		t.Run(name, func(t *testing.T) {
			s, c, holder := orphan(t)
			c.connect()
			await(s, c)
			s.kill(holder)
			figures := s.finish()
			s.expect(figures.Completed == 1, "the stream did not complete")
			s.expect(figures.RebuiltPositions+figures.OtherRebuiltPositions < 100 && figures.Steps < s.stages*1500,
				"the stage computed its prompt again: %+v", figures)
		})
	}
}

func slowCalls(s *setup) { s.gateways, s.device.callCost = 2, 50*time.Millisecond }

func TestAResumeTakesOverTheCallInFlight(t *testing.T) {
	cuts := map[string]func(*script, *client){
		"its gateway drains": func(_ *script, c *client) { c.handOff() },
		"its gateway and its stages drain": func(s *script, c *client) {
			leaving := []*process{s.at(c, 0), s.at(c, 1), s.at(c, 2)}
			c.handOff()
			for _, p := range leaving {
				p.drain()
			}
		},
		"its gateway freezes": func(s *script, c *client) {
			s.freezeFor(c.stream.gateway, betweenTurns, 100*time.Millisecond)
			c.hangUp(0)
			c.connect()
		},
		"its gateway dies with three tokens unsent": func(_ *script, c *client) {
			lost := c.stream.gateway
			c.hangUp(time.Hour)
			lost.die(false)
			c.request.Seen = c.request.Seen[:len(c.request.Seen)-3]
			c.connect()
		},
	}
	// An output of this size fills a block, so logs forget all that a standby covers.
	wide := func(s *setup) { s.stateBytes, s.activationBytes = 128, 64<<10 }
	for name, cut := range cuts {
		for shape, change := range map[string]func(*setup){"whole logs": func(*setup) {}, "large logs": wide} {
			t.Run(name+", with "+shape, func(t *testing.T) {
				for stage := range 3 {
					s := newScript(t, slowCalls, standbys, change)
					c := s.request(20, 40)
					s.awaitTokens(c, 15)
					s.next(record.Stepped, stage)
					cut(s, c)
					f := s.finishSmoothly()
					s.expect(len(c.generations) == 2 && f.Steps == s.stages*c.positions(),
						"cut in a call of stage %d: %d generations ran %d steps, want 2 and %d", stage, len(c.generations), f.Steps, s.stages*c.positions())
				}
			})
		}
	}
}

func TestAResumeDoesNotUseAStateThatAFailedCallSpoilt(t *testing.T) {
	for name, await := range map[string]func(*script, *process){
		"the call was in flight": func(s *script, p *process) {
			s.await("the failing call", func() bool { return !p.engine.failsNext })
		},
		"the call comes next": func(*script, *process) {},
	} {
		t.Run(name, func(t *testing.T) {
			s := newScript(t, replicas(2), slowCalls, func(s *setup) { s.stages, s.stateBytes, s.device.exportCost = 2, 4096, 2*time.Millisecond })
			c := s.streaming(1000)
			holder := s.at(c, 1)
			holder.engine.failsNext = true
			await(s, holder)
			c.hangUp(time.Second)
			c.connect()
			s.expect(s.finish().Completed == 1 && s.failedCalls[c.seed()] == 1, "want one failed call, and the stream to complete")
		})
	}
}

// The two clients take the state from each other, until one is further on than the other could follow.
func TestTwoClientsThatResumeOneStreamBothComplete(t *testing.T) {
	s := newScript(t, slowCalls)
	first := s.streaming(20)
	second := s.send(time.Hour, first.request)
	second.request.Tag, second.request.Seen = first.request.Tag, first.request.Seen[:2:2]
	second.generations = first.generations[:1:1]
	second.connect()
	s.expect(s.finish().Completed == 2, "both streams should complete")
}

func TestAResumeThatIsCutOffWhileItReplaysMovesOn(t *testing.T) {
	s := newScript(t, slowCalls)
	c := s.streaming(20)
	s.block(s.at(c, 0), s.at(c, 1))
	c.request.Seen = c.request.Seen[:2]
	c.handOff()
	s.expect(s.finish().Completed == 1 && c.longestWait < 5*time.Second, "the stream waited %v", c.longestWait)
}

// Stage 1 waits for its reader before it uses a stored turn, and then has all that a seal waits for.
func TestAStageThatStartsFromAStoredTurnAnswersAnEarlierSeal(t *testing.T) {
	s := newScript(t, replicas(1), wideActivations, func(s *setup) { s.keepTurns = time.Minute })
	first := s.request(300, 5)
	route := []*process{s.at(first, 0), s.at(first, 1), s.at(first, 2)}
	s.awaitClients()
	route[0].exit() // its successor has no turn, and starts at once
	s.runFor(5 * time.Second)
	s.after(100*time.Millisecond, s.block(route[2], route[1]))
	c := s.repeat(first)
	s.next(record.Produced, 0)
	gateway, peer := c.stream.gateway, s.peerOf(s.at(c, 0))
	gateway.turn(func(now clock.Time) {
		gateway.owner.HandOver(c.stream.generation, 0, "a test", true, now)
		gateway.owner.AddSpare(c.stream.generation, 0, peer, owner.Spare{Force: true}, now)
	})
	s.expect(s.finish().Completed == 2, "the second turn did not complete")
}

func TestAResumeTakesTheBindingThatRanAndNotASpareBesideIt(t *testing.T) {
	s := newScript(t, replicas(1), slowCalls)
	c := s.streaming(20)
	gateway, peer := c.stream.gateway, s.peerOf(s.at(c, 1))
	gateway.turn(func(now clock.Time) { gateway.owner.AddSpare(c.stream.generation, 1, peer, owner.Spare{}, now) })
	s.awaitTokens(c, 2)
	s.next(record.Stepped, 1)
	c.handOff()
	s.finishSmoothly()
	s.expect(len(c.generations) == 2, "it was not handed off")
}

// The stage's holder is lost as the stream is handed off, so all that is left is a standby in the store.
func TestAResumeThatTakesOverAStoredStandbyLoadsItBeforeItHandsBack(t *testing.T) {
	for late := time.Duration(0); late < 3*time.Millisecond; late += 200 * time.Microsecond {
		s := newScript(t, replicas(2), standbys, func(s *setup) {
			s.stages, s.disks, s.stepDelay, s.device.exportCost = 2, true, 500*time.Millisecond, 20*time.Millisecond
		})
		c := s.request(200, 5)
		s.awaitTokens(c, 2)
		s.runFor(100 * time.Millisecond)
		gateway, holder := c.stream.gateway, s.at(c, 1)
		c.handOff()
		s.crash(holder, betweenTurns, false, false)
		s.await("the end of the resume's search", func() bool {
			return len(c.generations) > 1 && c.stream.generation.Routed() && !c.stream.generation.Asking()
		})
		s.runFor(late)
		gateway.turn(func(now clock.Time) { gateway.owner.HandOver(c.stream.generation, 1, "a test", false, now) })
		from := s.next(record.Current, 1).From
		s.expect(from > 0, "after %v, the heir took the stored positions for new steps", late)
		s.verdict()
	}
}

// The second binding is one that its owner has given up, and whose orders come late, as on a session that was closed.
func TestAResumeTakesTheBindingThatGotFurthest(t *testing.T) {
	for _, secondStays := range []bool{false, true} {
		s := newScript(t, replicas(1), slowCalls)
		c := s.streaming(20)
		s.next(record.Stepped, 1)
		gateway, id := c.stream.gateway, c.stream.generation.ID()
		session, coder := c.stream.generation.Current(1).Peer().Session(), new(wire.Coder)
		gateway.turn(func(clock.Time) {
			coder.Send(session, &wire.Bind{Binding: 1, Generation: id, Stage: 1, Role: wire.Rebuilding, Tag: c.request.Tag, Prompt: 20, Known: 20, Positions: 220})
			coder.Send(session, &wire.Activate{Binding: 1})
			coder.Send(session, &wire.Unbind{Ref: wire.Ref{Binding: 1}, Linger: secondStays})
		})
		c.handOff()
		s.finishSmoothly()
		s.expect(len(c.generations) == 2, "it was not handed off")
	}
}

// The standby has its positions only in the store, and its engine will never load them.
func TestAnAdoptedStandbyLeavesAnEngineThatHangs(t *testing.T) {
	s := newScript(t, replicas(2), standbys, func(s *setup) { s.stages, s.disks, s.cost = 1, true, 50*time.Microsecond })
	untimed := func(p *process) bool { return p.holder != nil && p.holder.Stats().Batches == 0 }
	for size := 4; size <= 64 && slices.ContainsFunc(s.processes, untimed); size *= 2 {
		s.crowd(size, 20) // so that both engines have timed their calls
		s.awaitClients()
	}
	c := s.streaming(20)
	s.awaitTokens(c, 20)
	c.hangUp(0)
	c.connect()
	s.awaitTokens(c, 20)
	holder := s.at(c, 0)
	peer := s.pick(func(p *process) bool { return p.holder != nil && p != holder })
	peer.engine.hangsNext = true
	for range 4 {
		s.newClient(0, 20, 20)
	}
	s.await("a hung call", peer.hung)
	s.after(restartDelay, s.crash(holder, betweenTurns, false, false))
	s.awaitClients()
	s.expect(c.err == nil && c.longestWait < 5*time.Second, "it waited %v, and ended with %v", c.longestWait, c.err)
}

func TestAResumeRunsNoStepAgainWhateverItsCursorMissed(t *testing.T) {
	drain := func(s *script, stream *stream, stage int) {
		leaving := s.at(&client{stream: stream}, stage)
		leaving.drain()
		s.await("the drain", func() bool { return leaving.dead })
	}
	// Each plays while the client hears nothing of its stream.
	for name, play := range map[string]func(s *script, c *client, unheard *stream){
		"nothing, and the hang-up never arrives": func(*script, *client, *stream) {},
		"a drain":                                func(s *script, _ *client, unheard *stream) { drain(s, unheard, 1) },
		"a drain of every stage": func(s *script, _ *client, unheard *stream) {
			for stage := range s.stages {
				drain(s, unheard, stage)
			}
		},
		"a resume from the same cursor": func(_ *script, c *client, _ *stream) {
			cursor := c.request.Earlier
			c.connect()
			c.hangUp(300 * time.Millisecond)
			c.request.Earlier = cursor
		},
	} {
		for shape, change := range map[string]func(*setup){"no standbys": func(*setup) {}, "standbys": standbys, "large logs": wideActivations} {
			t.Run(name+", with "+shape, func(t *testing.T) {
				s := newScript(t, change, func(s *setup) { s.gateways, s.allFaults = 2, true })
				c := s.streaming(100)
				unheard := c.stream
				c.stream = nil
				play(s, c, unheard)
				s.runFor(time.Second)
				c.connect()
				f := s.finish()
				s.expect(c.err == nil && f.Steps == s.stages*c.positions(), "%d steps ran, want %d; the client got %v", f.Steps, s.stages*c.positions(), c.err)
			})
		}
	}
}

// The gateway wakes without its name. The resume reaches it before it has launched the old stream again, and the hang-up after.
func TestAGatewayThatWakesDoesNotComputeAStreamThatWasResumed(t *testing.T) {
	for seed := range uint64(20) {
		s := newSeededScript(t, seed, replicas(1))
		c := s.request(20, 200)
		s.awaitTokens(c, 5)
		wake := s.freeze(c.stream.gateway, betweenTurns, false)
		s.runFor(3 * time.Second)
		wake()
		s.await("the loss of its route", func() bool { return !c.stream.generation.Routed() })
		c.hangUp(time.Second)
		s.runFor(time.Duration(seed) * 5 * time.Millisecond)
		c.connect()
		f := s.verdict()
		s.expect(c.err == nil && f.Steps == s.stages*c.positions(), "seed %d: %d steps ran, want %d; it ended with %v", seed, f.Steps, s.stages*c.positions(), c.err)
	}
}
