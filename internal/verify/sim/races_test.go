package sim

import (
	"errors"
	"slices"
	"testing"
	"time"

	"fernhollow.example/baton/internal/gateway/owner"
	"fernhollow.example/baton/internal/gateway/steer"
	"fernhollow.example/baton/internal/record"
	"fernhollow.example/baton/internal/sys/clock"
	"fernhollow.example/baton/internal/wire"
)

// Races within the protocol. Each test ends with the checker's verdict on its whole record.

func TestNeighboursAreLostTogether(t *testing.T) {
	s := newScript(t)
	c := s.streaming(50)
	s.kill(s.at(c, 0))
	s.kill(s.at(c, 1))
	f := s.finish()
	s.expect(f.Failovers == 2 && f.RedoneSteps <= 2, "want two failovers, and only the token in flight redone: %+v", f)
}

func TestSealOvertakesTheLastOutputOfADrain(t *testing.T) {
	s := newScript(t)
	c := s.streaming(10)
	old, reader := s.at(c, 1), s.at(c, 2)
	heal := s.block(old, reader)
	last := s.next(record.Stepped, 1)
	old.drain()
	s.runFor(800 * time.Millisecond)
	s.expect(s.count(record.Placed, s.gateway()) > 3 && s.at(c, 1) == old, "the switch did not wait for the last output")
	heal()
	current := s.next(record.Current, 1)
	s.expect(current.From == last.From+1, "the heir resumes at %d, after a last step at %d", current.From, last.From)
	s.finishSmoothly()
}

func TestUpstreamFailsWhileAReplacementCatchesUp(t *testing.T) {
	s := newScript(t, func(s *setup) { s.window = 32 })
	c := s.streaming(1000)
	upstream := s.at(c, 0)
	// A draining stage keeps serving while its replacement rebuilds, so the upstream has two readers.
	leaving, gateway := s.at(c, 1), s.gateway()
	gateway.turn(func(now clock.Time) {
		peers := gateway.owner.Peers()
		heir := peers[slices.IndexFunc(peers, func(p *owner.Peer) bool { return p.Stage == 1 && p.Running() == 0 })]
		s.directory.markDraining(leaving.lease)
		gateway.owner.Apply(gateway.view.update(&s.directory), now)
		gateway.owner.AddSpare(c.stream.generation, 1, heir, owner.Spare{}, now)
	})
	spare := s.next(record.Rebuilt, 1).by
	s.freezeFor(upstream, beforeSend, time.Second)
	s.next(record.Current, 0)
	s.expect(s.at(c, 1) != spare, "the replacement had caught up already")
	s.next(record.Current, 1)
	s.expect(s.at(c, 1) == spare, "the replacement did not go on from the new upstream")
	s.finish()
}

func TestStandbyIsAheadOfTheCursor(t *testing.T) {
	s := newScript(t, standbys)
	c := s.streaming(10)
	s.runFor(time.Second)
	old, reader := s.at(c, 1), s.at(c, 2)
	// The reader never gets the next output. A drain makes sure that the standby does.
	s.block(old, reader)
	last := s.next(record.Stepped, 1)
	old.drain()
	for copied := 0; copied <= last.From; {
		e := s.next(record.Copied, 1)
		copied = e.From + e.Count
	}
	s.kill(old)
	current := s.next(record.Current, 1)
	gap := s.next(record.Accepted, 2)
	s.expect(current.From == last.From+1 && gap.From == last.From, "resumed at %d and read on from %d, after a step at %d", current.From, gap.From, last.From)
	s.expect(s.finish().RedoneSteps == 0, "the step that the standby had was run again")
}

func TestRenewedPermitRevivesNoBinding(t *testing.T) {
	s := newScript(t, replicas(2))
	c := s.streaming(10)
	old := s.at(c, 1)
	// The holder hears nothing of losing the generation, and has an input waiting for a permit.
	heal := s.block(s.gateway(), old)
	s.next(record.Current, 1)
	steps := s.count(record.Stepped, old)
	s.expect(!old.holder.Empty(), "the old binding is gone already")
	heal()
	s.await("the old binding's end", func() bool { return old.live() == 0 })
	s.runFor(s.permit)
	s.expect(s.count(record.Stepped, old) == steps, "the old binding stepped again")
	c.cancel()
	s.runFor(2 * time.Second)
	for range 4 {
		s.request(5, 20)
	}
	s.finish()
	s.expect(s.count(record.Stepped, old) > steps, "the holder got no permit for other generations")
}

func TestRouteReturnsToAHolderUnderTheSameEpoch(t *testing.T) {
	s := newScript(t, replicas(2))
	c := s.streaming(10)
	first, name := s.at(c, 1), c.stream.route[1]
	s.freezeFor(first, beforeSend, 700*time.Millisecond) // past its permit, within its lease
	s.next(record.Current, 1)
	s.runFor(600 * time.Millisecond)
	s.kill(s.at(c, 1))
	s.next(record.Current, 1)
	s.expect(c.stream.route[1] == name, "the route went to %v, and not back to %v", c.stream.route[1], name)
	s.finish()
}

func TestFirewallResetsConnectionsOfALiveHolder(t *testing.T) {
	s := newScript(t)
	c := s.streaming(10)
	for range 50 {
		reset(s.world, s.at(c, 1))
		s.runFor(37 * time.Millisecond)
	}
	s.finishSmoothly()
}

func TestResetsCostNoFailover(t *testing.T) {
	faults := map[string]func(*script, *process){
		"only the holder is told": func(s *script, p *process) { s.network.forget(p) },
		"dials are refused for a moment": func(s *script, p *process) {
			s.after(30*time.Millisecond, s.network.partition(&cut{blocks: around(p), resets: true}))
		},
		"reconnecting outlasts a permit": func(s *script, p *process) {
			s.network.reset(around(p))
			s.after(150*time.Millisecond, s.network.partition(&cut{blocks: around(p)}))
		},
		"the handshakes wait for a core": func(s *script, p *process) {
			s.network.reset(around(p))
			s.freezeFor(p, betweenTurns, 500*time.Millisecond)
		},
	}
	for name, fault := range faults {
		t.Run(name, func(t *testing.T) {
			// With slow steps, a link carries nothing that would show the reset by chance.
			s := newScript(t, func(s *setup) { s.stepDelay = 235 * time.Millisecond })
			c := s.streaming(10)
			for i := range 60 {
				fault(s, s.at(c, i%s.stages))
				s.runFor(2017 * time.Millisecond)
			}
			s.finishSmoothly()
			stats := s.gateway().owner.Stats()
			t.Logf("measured: %d failovers", stats.Failovers)
			s.expect(stats.Failovers+stats.Handovers == 0, "%d failovers and %d handovers", stats.Failovers, stats.Handovers)
		})
	}
}

func TestAHolderThatNeverReturnsFromAResetLosesItsWorkWithinTwoSeconds(t *testing.T) {
	s := newScript(t)
	c := s.streaming(10)
	s.network.reset(around(s.at(c, 1)))
	s.freezeFor(s.at(c, 1), betweenTurns, 10*time.Second)
	s.runFor(1900 * time.Millisecond)
	s.expect(s.gateway().owner.Stats().Evictions == 1, "the frozen stage still has its work")
	s.finish()
}

func TestKillWithNoProofOfExitCostsAsMuchAsAFreeze(t *testing.T) {
	s := newScript(t, func(s *setup) { s.vouches = false })
	c := s.streaming(10)
	s.kill(s.at(c, 1))
	s.runFor(s.permit/2 + s.permit/8 + s.permit + 10*time.Millisecond) // a heartbeat is due, a poll follows, and its time is up
	s.expect(s.gateway().owner.Stats().Evictions == 1, "the dead stage still has its work")
	s.finish()
}

func TestStageReachesNoHolderOfTheNext(t *testing.T) {
	s := newScript(t)
	c := s.streaming(10)
	culprit := s.at(c, 1)
	s.network.partition(&cut{blocks: func(from, to *process) bool { return from == culprit && to.info.Stage == 2 }})
	s.awaitTokens(c, 10)
	s.expect(s.at(c, 1) != culprit, "tokens flow through a stage that reaches nobody")
	s.finish()
}

func TestMachineCutFromItsPeersIsBlamedFirst(t *testing.T) {
	s := newScript(t, replicas(2), func(s *setup) { s.hosts = s.stages })
	var clients []*client
	for range 24 {
		clients = append(clients, s.request(10, 400))
	}
	s.awaitTokens(clients[23], 5)
	// Stage 0 of one replica and stage 2 of the other share a machine. Each has one neighbour.
	s.network.partition(&cut{blocks: func(from, to *process) bool {
		return from.holder != nil && to.holder != nil && (from.info.Host == "0") != (to.info.Host == "0")
	}})
	s.runFor(time.Second)
	var seen []int
	for _, c := range clients {
		seen = append(seen, len(c.request.Seen))
	}
	s.runFor(900 * time.Millisecond)
	for i, c := range clients {
		s.expect(len(c.request.Seen) > seen[i], "client %d waits for a second dead link to be found", i)
	}
	s.finish()
}

func TestDivergentRebuildFailsAndChangesNothing(t *testing.T) {
	s := newScript(t, func(s *setup) { s.whimsy = 1 })
	c := s.streaming(10)
	seen := slices.Clone(c.request.Seen)
	s.crash(s.at(c, 1), betweenTurns, false, false)
	s.verdict()
	s.expect(errors.Is(c.err, owner.ErrDiverged) && slices.Equal(c.request.Seen, seen), "ended with %v and tokens %v, after %v", c.err, c.request.Seen, seen)
}

func TestResumeReusesState(t *testing.T) {
	s := newScript(t, func(s *setup) { s.gateways = 2 })
	c := s.streaming(100)
	c.stream.gateway.die(false)
	f := s.finishSmoothly()
	s.expect(f.ReusedPositions >= 300 && f.Steps < 3*310, "the prompt was run again: %+v", f)
}

func TestResumeKeepsTheTokenUnderWay(t *testing.T) {
	const stepDelay = 100 * time.Millisecond
	for _, alive := range []bool{false, true} {
		for into := 10 * time.Millisecond; into < 3*stepDelay; into += 40 * time.Millisecond {
			s := newScript(t, func(s *setup) { s.gateways, s.stepDelay = 2, stepDelay })
			c := s.streaming(10)
			s.runFor(into)
			lost := c.stream.gateway
			if c.hangUp(time.Second); !alive {
				lost.die(false)
			}
			c.connect()
			s.awaitTokens(c, 1)
			s.expect(c.longestWait < 3*stepDelay+30*time.Millisecond,
				"%v into a token, with the old gateway alive: %v, the wait was %v", into, alive, c.longestWait)
			s.finishSmoothly()
		}
	}
}

func TestResumeFindsStateThatHasJustMoved(t *testing.T) {
	s := newScript(t, replicas(1), func(s *setup) { s.gateways, s.stepDelay = 2, 300*time.Millisecond })
	c := s.streaming(200)
	join(s.world, nil)
	s.runFor(time.Second)
	s.kill(s.at(c, 1)) // the stage goes to the new replica, and comes home when its name has a holder again
	s.awaitTokens(c, 2)
	home := s.startStage(0, 1, "", false)
	s.await("the way home", func() bool { return c.stream.route[1].Name == home.name })
	steps := s.count(record.Stepped, home)
	c.stream.gateway.die(false)
	s.awaitTokens(c, 1)
	s.expect(s.count(record.Reused, home) == 1 && s.count(record.Stepped, home) <= steps+3, "the resume looked for stage 1 in the wrong place")
	s.finish()
}

func TestResumeWithOtherTokensReusesNothing(t *testing.T) {
	s := newScript(t, func(s *setup) { s.gateways = 2 })
	c := s.streaming(10)
	c.stream.gateway.die(false)
	r := &c.request
	r.Seen[0]++
	c.want = append(slices.Clone(r.Seen), s.reference(slices.Concat(r.Prompt, r.Seen), r.MaxTokens-len(r.Seen), uint32(r.Sampling.Seed))...)
	s.finish()
}

// unsteered is a gateway whose policy does nothing.
type unsteered struct{ *steer.Gateway }

func (u unsteered) Tick(now clock.Time)  { u.Owner.Tick(now) }
func (u unsteered) Deadline() clock.Time { return u.Owner.Deadline() }

func TestSpareIsDroppedWhileItsSealIsAwaited(t *testing.T) {
	s := newScript(t)
	c := s.streaming(10)
	gateway, g := s.gateway(), c.stream.generation
	deaf := s.pick(func(p *process) bool { return p.holder != nil && p.info.Stage == 2 && p != s.at(c, 2) })
	heir := s.pick(func(p *process) bool { return p.holder != nil && p.info.Stage == 1 && p != s.at(c, 1) })
	s.block(gateway, deaf)
	gateway.machine = unsteered{gateway.owner}
	gateway.turn(func(now clock.Time) {
		gateway.owner.AddSpare(g, 2, s.peerOf(deaf), owner.Spare{}, now)
		gateway.owner.AddSpare(g, 1, s.peerOf(heir), owner.Spare{}, now)
		gateway.owner.HandOver(g, 1, "a test", false, now)
	})
	s.runFor(100 * time.Millisecond)
	s.expect(s.at(c, 1) != heir, "the handover did not wait for the spare that reads its stage")
	gateway.turn(func(now clock.Time) { gateway.owner.DropSpare(g, 2, now) })
	s.expect(s.at(c, 1) == heir, "the handover still waits")
	gateway.machine = gateway.owner
	s.finish()
}

// Two stages are lost in a prefill. The second's heir is behind its other copy, which takes over while the first's heir still works.
func TestACopyThatIsAheadOfItsHeirCountsAsAReader(t *testing.T) {
	s := newScript(t, standbys)
	c := s.request(2000, 2)
	g, holders, gateway := c.stream.generation, s.holdersOf(c), s.gateway()
	s.await("a standby", func() bool { return g.Spare(1) != nil })
	ahead := s.spareOf(c, 1)
	behind := s.pick(func(p *process) bool { return p.info.Stage == 1 && p != holders[1] && p != ahead })
	prefer := func(p *process, now clock.Time) { gateway.owner.Prefer(g.CopyAt(s.peerOf(p)), now) }
	s.block(holders[1], holders[2])
	s.runFor(250 * time.Millisecond)
	for _, p := range []*process{s.spareOf(c, 0), holders[0], holders[1]} {
		s.crash(p, betweenTurns, false, false)
	}
	s.overhear = func(m wire.Message) { // too late for the policy to choose better
		if _, sealed := m.(*wire.Sealed); sealed && g.Current(1).Lost() {
			gateway.owner.AddSpare(g, 1, s.peerOf(behind), owner.Spare{}, gateway.clock())
			prefer(behind, gateway.clock())
		}
	}
	s.await("both heirs", func() bool { return !s.at(c, 0).dead && s.at(c, 1) == behind })
	gateway.turn(func(now clock.Time) {
		prefer(ahead, now)
		gateway.owner.HandOver(g, 1, meddled, true, now)
	})
	s.await("the handover", func() bool { return s.at(c, 1) == ahead })
	measured(t, "%d steps were redone", s.finish().RedoneSteps)
}
