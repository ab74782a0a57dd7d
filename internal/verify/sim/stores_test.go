package sim

import (
	"slices"
	"testing"
	"time"

	"fernhollow.example/baton/internal/gateway/owner"
	"fernhollow.example/baton/internal/record"
	"fernhollow.example/baton/internal/sys/clock"
	"fernhollow.example/baton/internal/wire"
	"fernhollow.example/baton/model"
)

func TestStandbyAdoptsStateThatItsHolderComputed(t *testing.T) {
	s := newScript(t, replicas(2), standbys, func(s *setup) { s.stages, s.gateways, s.disks = 1, 2, true })
	c := s.streaming(100)
	s.runFor(300 * time.Millisecond)
	old, lost := s.at(c, 0), c.stream.gateway
	// The holder never gets the last token, so all that it has is of use to a standby.
	s.next(record.Stepped, 0)
	s.block(lost, old)
	s.awaitTokens(c, 1)
	c.hangUp(time.Hour)
	lost.die(true)
	s.runFor(time.Second)
	// The cursor names the standby as the holder, as it does just before a move. The holder is not heard when it is asked.
	slices.Reverse(c.request.Earlier.Holders)
	heal := s.block(old, s.gateway())
	c.connect()
	s.await("the search", func() bool { return len(c.generations) == 3 })
	heal()
	adopted := s.next(record.Copied, 0)
	heir := s.at(c, 0)
	s.expect(adopted.by == old && adopted.From > 100, "%v copies from %d, want %v to go on from what it had computed", adopted.by, adopted.From, old)
	s.runFor(100 * time.Millisecond)
	s.kill(heir)
	s.awaitTokens(c, 2)
	s.expect(s.at(c, 0) == old && s.finish().Completed == 1, "the stream did not end at the standby")
}

func TestStoredStateLoadsIntoItsOwnMemory(t *testing.T) {
	// With no disk, a stage has room for a generation in its engine or in its store, and not in both.
	tight := func(s *setup) {
		s.stages, s.stateBytes, s.keepTurns = 1, 256, time.Minute
		s.memory = wire.Reservation(model.Spec{Stages: 1, StateBytes: s.stateBytes}, 0, 600)
	}
	s := newScript(t, replicas(2), standbys, tight)
	c := s.request(400, 100)
	s.awaitTokens(c, 50)
	s.kill(s.at(c, 0))
	f := s.finish()
	s.expect(f.Completed == 1 && f.RebuiltPositions < 100, "the standby did not take over: %+v", f)
}

func TestMemoryRunsOutDuringTheLastImport(t *testing.T) {
	s := newScript(t, replicas(1), func(s *setup) {
		s.stages, s.stateBytes, s.cost, s.disks, s.keepTurns = 1, 256, 20*time.Microsecond, true, time.Minute
		s.memory = wire.Reservation(model.Spec{Stages: 1, StateBytes: s.stateBytes}, 0, 700)
	})
	first := s.request(390, 5)
	stage := s.at(first, 0)
	s.awaitClients()
	s.runFor(time.Second)
	turn := first.request
	turn.Prompt, turn.Seen, turn.Earlier, turn.MaxTokens = slices.Concat(turn.Prompt, turn.Seen), nil, owner.Whereabouts{}, 40
	// The next turn's prefix takes two imports, of which the second is slow. A rival, which nothing may
	// refuse, asks for memory while the prefix is read.
	stage.disk.slowness = 100 * time.Millisecond
	s.send(0, turn).follows = first
	turn.Earlier.Generation = 1
	s.send(50*time.Millisecond, turn).follows = first
	s.watch = func(_ *process, e *record.Event) {
		if e.Kind == record.Produced {
			stage.engine.stuckFor, s.watch = 900*time.Millisecond, nil
		}
	}
	f := s.finish()
	waited := stage.holder.Stats().Preemptions > 0 || s.clients[2].endedAt-s.clients[1].endedAt > 30*s.stepDelay
	s.expect(f.ReusedPositions == 2*384 && waited, "want two hits, and too little memory for both: %+v", f)
}

func TestTurnsLeftToAnotherStageAreIgnored(t *testing.T) {
	s := newScript(t, replicas(1), func(s *setup) { s.stages, s.keepTurns = 2, time.Minute })
	leaving, gateway := s.at(s.request(100, 5), 1), s.gateway()
	s.awaitClients()
	stranger := s.startStage(1, 0, "", false)
	s.runFor(time.Second)
	gateway.turn(func(now clock.Time) {
		leaving.holder.Drain(leaving.clock())
		gateway.owner.Advise(s.peerOf(leaving), &wire.SendCache{To: s.peerOf(stranger).Address}, now)
	})
	s.runFor(time.Second)
	kept := stranger.holder.Stats().KeptBytes
	s.expect(leaving.holder.Stats().KeptBytes > 0 && kept == 0, "stage 0 has %d bytes of stage 1's state", kept)
}

// repeat sends a client's prompt again, as a new request.
func (s *script) repeat(c *client) *client {
	turn := c.request
	turn.Seen, turn.Earlier = nil, owner.Whereabouts{}
	next := s.send(0, turn)
	next.follows = c
	return next
}

// With no peer, only saves export, so nothing else corrects what the first one seemed to cost.
func TestOneSlowExportDoesNotEndStoring(t *testing.T) {
	for _, staysSlow := range []bool{false, true} {
		s := newScript(t, replicas(1), func(s *setup) { s.stages, s.cost, s.keepTurns = 1, 20*time.Microsecond, time.Minute })
		stage := s.at(s.request(100, 5), 0)
		stage.engine.exportCost = 100 * time.Millisecond
		s.await("a save", func() bool { return stage.engine.job.copied > 0 })
		if !staysSlow {
			stage.engine.exportCost = 0
		}
		hits := 0
		for second := range 60 {
			first := s.request(1000, 5)
			s.runFor(time.Second / 2)
			next := s.repeat(first)
			s.runFor(time.Second / 2)
			if second >= 40 && next.reused > 0 {
				hits++
			}
		}
		s.finish()
		s.expect(staysSlow && hits <= 2 || !staysSlow && hits == 20, "%d of the last 20 turns were reused; exports stay slow: %v", hits, staysSlow)
	}
}

func TestAMovedStageLeavesAllItsTurnsToItsSuccessor(t *testing.T) {
	s := newScript(t, replicas(1), func(s *setup) {
		s.stages, s.stateBytes, s.cost, s.keepTurns = 1, 1024, 20*time.Microsecond, time.Minute
	})
	s.request(10, 600) // keeps the stage awake
	first := s.request(3000, 5)
	stage := s.at(first, 0)
	s.runFor(5 * time.Second)
	move(s.world, stage)
	s.await("the move", func() bool { return stage.dead })
	s.runFor(time.Second)
	next := s.repeat(first)
	s.finish()
	s.expect(next.reused == 3000/64*64, "the next turn reused %d positions", next.reused)
}

func TestATurnFindsItsPrefixOnAReplicaThatOnlyAnotherGatewayUses(t *testing.T) {
	s := newScript(t, func(s *setup) {
		s.stages, s.gateways, s.cost, s.keepTurns = 1, 2, 20*time.Microsecond, time.Minute
	})
	s.newClient(0, 10, 3000)
	var firsts []*client
	for i := range 12 {
		firsts = append(firsts, s.newClient(time.Duration(i)*100*time.Millisecond, 200, 5))
	}
	s.runFor(3 * time.Second)
	for _, first := range firsts {
		next := s.repeat(first)
		s.runFor(time.Second)
		s.expect(next.reused == 192, "client %d reused %d positions", next.number, next.reused)
	}
	s.finish()
}

func TestARebuildTakesNoTokenFromALongerTurn(t *testing.T) {
	s := newScript(t, replicas(2), func(s *setup) { s.stages, s.cost, s.keepTurns = 1, 20*time.Microsecond, time.Minute })
	longer := s.newClient(0, 200, 5)
	for range 30 { // so that both replicas store it
		s.repeat(longer)
	}
	s.awaitClients()
	s.runFor(time.Second)
	turn := longer.request
	turn.Prompt, turn.Seen, turn.Earlier, turn.MaxTokens = turn.Prompt[:128], nil, owner.Whereabouts{}, 40
	c := s.send(0, turn)
	c.follows = longer
	s.awaitTokens(c, 10)
	s.kill(s.at(c, 0))
	reused := s.next(record.Reused, 0)
	s.finish()
	s.expect(c.err == nil && reused.Count == 64, "it ended with %v, after a rebuild that reused %d positions", c.err, reused.Count)
}

func TestAStandbyWithNoRoomToLoadStaysOnTheDisk(t *testing.T) {
	s := newScript(t, replicas(2), standbys, func(s *setup) {
		s.stages, s.disks, s.stateBytes = 1, true, 256
		s.memory = wire.Reservation(model.Spec{Stages: 1, StateBytes: s.stateBytes}, 0, 1200)
	})
	c, other := s.streaming(700), s.overbook(700, 200)
	s.awaitTokens(other, 5)
	s.watchStores()
	g := c.stream.generation
	s.await("a standby", func() bool { return g.Spare(0) != nil && g.Spare(0).Ready() })
	s.expect(s.at(c, 0) != s.at(other, 0) && g.Spare(0).Stored(), "the standby is not stored beside the other stream")
	gateway := c.stream.gateway
	gateway.turn(func(now clock.Time) { gateway.owner.Load(g.Spare(0), wire.CatchingUp, now) })
	s.finishSmoothly()
}

// A move to that standby would recompute the turn.
func TestStandbyOfAStoredTurnIsNotReadyWhileItIsEmpty(t *testing.T) {
	s := newScript(t, replicas(2), func(s *setup) { s.stages, s.disks, s.keepTurns = 1, true, time.Minute })
	first := s.request(300, 5)
	warm := s.at(first, 0)
	s.awaitClients()
	s.runFor(time.Second)
	warm.disk.slowness = 20 * time.Millisecond
	c := s.repeat(first)
	s.next(record.Reused, 0)
	g, gateway := c.stream.generation, c.stream.gateway
	peer := s.peerOf(s.pick(func(p *process) bool { return p.holder != nil && p != warm }))
	gateway.turn(func(now clock.Time) { gateway.owner.AddSpare(g, 0, peer, owner.Spare{Copy: true, Urgent: true}, now) })
	s.await("the standby", func() bool { return g.Spare(0).Ready() })
	s.expect(slices.ContainsFunc(s.record, func(e recorded) bool { return e.Kind == record.Copied && e.From+e.Count >= 256 }), "it was ready without the turn")
	s.finishSmoothly()
}

// A second copy keeps the second turn from being saved. The third comes just before that is given up.
func TestATurnKeepsTheSaveThatItStartsFrom(t *testing.T) {
	s := costly(t, replicas(1), oneStage, func(s *setup) { s.device.importCost = 10 * time.Millisecond })
	first := s.request(longHistory, 2)
	holder := s.at(first, 0)
	s.awaitClients()
	s.runFor(8 * time.Second)
	s.awaitTokens(s.request(2*longHistory, 1500), 1)
	s.startStage(1, 0, "", false)
	s.runFor(10 * time.Second)
	s.startStage(2, 0, "", false)
	second := s.ask(first, 100)
	s.awaitTokens(second, 60)
	holder.engine.exportPace = 300 * time.Microsecond
	s.pick(func(p *process) bool { return p.holder != nil && p.info.Replica == 1 }).drain()
	s.await("the second turn", func() bool { return second.done })
	s.runFor(4900 * time.Millisecond)
	third := s.ask(second, 2)
	s.await("the third turn", func() bool { return third.done })
	holder.engine.exportPace = 0
	s.finishSmoothly()
}
