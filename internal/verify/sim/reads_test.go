package sim

import (
	"slices"
	"testing"
	"time"

	"fernhollow.example/baton/internal/gateway/owner"
	"fernhollow.example/baton/internal/gateway/placement"
	"fernhollow.example/baton/internal/stage/store"
	"fernhollow.example/baton/internal/sys/clock"
	"fernhollow.example/baton/internal/wire"
)

func TestATurnIsRecomputedIfThatIsQuickerThanItsDisk(t *testing.T) {
	s := newScript(t, storing, replicas(1), func(s *setup) { s.stages, s.stateBytes, s.cost = 2, 16<<10, 200*time.Microsecond })
	first := s.request(4000, 2)
	stage := s.at(first, 0)
	s.awaitClients()
	s.runFor(5 * time.Second)
	stage.disk.slowness = 200 * time.Millisecond // so it never stops answering for long
	began := s.now
	s.awaitTokens(s.repeat(first), 1)
	s.expect(s.now-began < 2*time.Second, "the first token took %v", s.now-began)
	s.finish()
}

// crowdOutStandbys leaves each stage for a moment only the memory of what it runs.
func (s *script) crowdOutStandbys() {
	s.t.Helper()
	stages := slices.DeleteFunc(slices.Clone(s.processes), func(p *process) bool { return !p.runsStage() })
	for _, p := range stages {
		p.turn(func(clock.Time) { p.holder.SetMemory(p.holder.Stats().ReservedBytes * 11 / 10) })
		c := s.newClient(0, 1, 1)
		c.request.Resumed, c.request.Earlier = true, owner.Whereabouts{Generation: 1, Holders: []uint32{uint32(p.links.Instance())}}
	}
	s.runFor(2 * time.Second)
	for _, p := range stages {
		stats := p.holder.Stats()
		s.expect(stats.DiskBytes > stats.ReservedBytes*2/3, "%v has only %d bytes on its disk", p, stats.DiskBytes)
		p.turn(func(clock.Time) { p.holder.SetMemory(s.memory) })
	}
}

// killOverDisks returns lateAfterKill for standbys which the engine would take 7 s to compute again.
func killOverDisks(t *testing.T, onDisk bool, slow func(*disk)) error {
	t.Helper()
	s := manyStandbys(t)
	if onDisk {
		s.crowdOutStandbys()
	}
	s.eachDisk(slow)
	return s.lateAfterKill(s.clients[0])
}

func manyStandbys(t *testing.T) *script {
	t.Helper()
	s := newScript(t, replicas(2), standbys, func(s *setup) {
		s.stages, s.disks, s.stateBytes, s.memory, s.maxPositions = 1, true, 64, 40<<20, 4000
		s.cost, s.stepDelay = 60*time.Microsecond, 400*time.Millisecond
	})
	for range 80 {
		s.awaitTokens(s.request(3000, 150), 1)
	}
	s.runFor(2 * time.Second)
	return s
}

func TestAKillCostsUnderFiveSecondsWithStandbysOnASlowDisk(t *testing.T) {
	t.Parallel()
	for name, slow := range map[string]func(*disk){
		"takes 15 ms for reads that overlap": func(d *disk) { d.slowness = 15 * time.Millisecond },
		"takes 1 ms for each in turn":        func(d *disk) { d.readTime = time.Millisecond },
		"takes 3 ms for each in turn":        func(d *disk) { d.readTime = 3 * time.Millisecond },
		"pauses for 600 ms":                  func(d *disk) { d.readsEndAt = d.process.world.now + 600*time.Millisecond },
	} {
		if err := killOverDisks(t, true, slow); err != nil {
			t.Errorf("with a disk that %s, %v", name, err)
		}
	}
}

func TestAKillCostsUnderFiveSecondsWithStandbysOnADiskThatIsSlowerThanTheEngine(t *testing.T) {
	t.Parallel()
	crawl := func(d *disk) { d.readTime = 15 * time.Millisecond }
	if err := killOverDisks(t, false, crawl); err != nil {
		t.Error(err)
	}
}

// The disk would take 30 s and the engine 7.7 s, so even both together could not keep the 5 s.
func TestADiskThatTurnsSlowAtAKillCostsNoMoreThanRebuilds(t *testing.T) {
	t.Parallel()
	s := manyStandbys(t)
	s.crowdOutStandbys()
	s.eachDisk(func(d *disk) { d.readTime = 15 * time.Millisecond })
	rebuilds := time.Duration(s.at(s.clients[0], 0).holder.Live()*3000) * s.cost
	measured(t, "%v, and the rebuilds take %v", s.lateAfterKill(s.clients[0]), rebuilds)
	s.expect(longestWait(s.clients) < rebuilds+s.stepDelay+store.SlowRead, "want only the time to notice the disk on top")
}

// waitAfterImportErrors returns a stream's longest wait, if its heir fails some imports of a position that is on its disk.
func waitAfterImportErrors(t *testing.T, errors, position int) time.Duration {
	t.Helper()
	s, c := crowdedPeer(t)
	other := s.overbook(longHistory, 2)
	s.await("the other request", func() bool { return other.done })
	s.poison(c, 0, position, failsCall).task = importing
	s.kill(s.at(c, 0))
	s.await("the errors", func() bool { return s.poisons[0].strikes >= errors })
	s.poisons = nil
	s.awaitTokens(c, len(c.request.Seen)+3)
	if c.longestWait < 5*time.Second { // which the checker demands too
		s.expect(s.verdict().Failed == 0, "a generation failed")
	}
	return c.longestWait
}

func TestOneImportErrorAtATakeoverFromTheDiskCostsUnderFiveSeconds(t *testing.T) {
	t.Parallel()
	for _, c := range []struct{ errors, position int }{{0, 0}, {1, 0}, {1, longHistory / 2}, {1, longHistory}} {
		if waited := waitAfterImportErrors(t, c.errors, c.position); waited >= 5*time.Second {
			t.Errorf("with %+v, the stream waited %v", c, waited)
		}
	}
	waitAfterImportErrors(t, 2, longHistory/2) // it is rebuilt
}

// lateAfterImportErrors kills a long stream's holder as its standby, which is in its engine, fails the last of some imports.
func lateAfterImportErrors(t *testing.T, errors int, change ...func(*setup)) error {
	t.Helper()
	s := costly(t, append(change, func(s *setup) { s.keepTurns, s.device.importCost = 0, 5*time.Millisecond })...)
	c, last := s.request(7000, 900), s.stages-1
	s.awaitTokens(c, 30)
	for i := range errors {
		s.poison(c, last, 7100+300*i, failsCall).task = importing
		s.await("the import", func() bool { return s.poisons[0].strikes > 0 })
		s.poisons = nil
	}
	s.crash(s.at(c, last), betweenTurns, false, false)
	s.finish()
	measured(t, "the stream waited %v", c.longestWait)
	return s.lateStreams()
}

func TestImportErrorsOfALoadedStandbyCostNoRebuild(t *testing.T) {
	eachLog(t, func(t *testing.T, logs func(*setup)) {
		for _, c := range []struct{ stages, errors int }{{1, 1}, {2, 1}, {2, 2}} {
			if err := lateAfterImportErrors(t, c.errors, logs, func(s *setup) { s.stages = c.stages }); err != nil {
				t.Errorf("with %+v, %v", c, err)
			}
		}
	})
}

func TestAnImportErrorWithNoDiskCostsNoRebuild(t *testing.T) {
	if err := lateAfterImportErrors(t, 1, oneStage, func(s *setup) { s.disks = false }); err != nil {
		t.Error(err)
	}
}

// The peer has no room to load the standby, and its disk would take 11 s. A stored turn shows that.
func TestAStandbyLeavesADiskThatIsKnownToBeSlow(t *testing.T) {
	s := costly(t, oneStage, func(s *setup) { s.memory = 32 << 20 })
	c := s.request(longHistory, 1500)
	s.awaitTokens(c, 30)
	peer, g := s.standbyOf(0), c.stream.generation
	first := s.request(700, 2)
	s.expect(s.at(first, 0) == peer && g.Spare(0).Stored(), "the turn is elsewhere, or the standby is loaded")
	s.runFor(4 * time.Second)
	s.expect(s.gateway().owner.Stats().Exposed == 0, "the stream counts as exposed too soon")
	peer.disk.readTime = 900 * time.Microsecond * time.Duration(wire.ChunkPositions(s.spec))
	s.repeat(first)
	s.runFor(3 * time.Second)
	s.expect(s.gateway().owner.Stats().Exposed == 1, "the stream does not count as exposed")
	s.memory, s.disks = plenty, false
	s.startStage(2, 0, "", false)
	s.runFor(15 * time.Second)
	s.finishAfterKill(c)
	measured(t, "the stream waited %v", c.longestWait)
}

func TestStandbysLeaveTheDiskOnceThereIsRoom(t *testing.T) {
	s := manyStandbys(t)
	s.crowdOutStandbys()
	s.runFor(5 * time.Second)
	s.eachDisk(func(d *disk) { d.readTime = 15 * time.Millisecond })
	if err := s.lateAfterKill(s.clients[0]); err != nil {
		t.Error(err)
	}
}

// A call for each chunk would take 6 s in all.
func TestImportsWithAFixedCostGrowBeyondAChunk(t *testing.T) {
	s := costly(t, func(s *setup) {
		s.stages, s.stateBytes, s.cost, s.device.importCost = 1, 64, 20*time.Microsecond, 12*time.Millisecond
		s.standby, s.stepDelay = placement.Always, 200*time.Millisecond
	})
	c := s.request(36_000, 30)
	s.awaitTokens(c, 15)
	s.expect(c.stream.generation.Spare(0).Stored(), "the standby is loaded already")
	s.finishAfterKill(c)
}

func TestHungReadsKeepNoMemoryFromARequest(t *testing.T) {
	s := costly(t, replicas(1), func(s *setup) { s.stages, s.memory, s.cost, s.keepTurns = 1, 32<<20, 20*time.Microsecond, time.Minute })
	for range 28 {
		s.awaitTokens(s.request(520, 2), 2)
	}
	s.runFor(2 * time.Second)
	s.firstStage().disk.readTime = time.Hour
	for _, first := range s.clients {
		s.repeat(first)
	}
	s.awaitClients()
	large := s.request(14_000, 5)
	s.runFor(5 * time.Second)
	s.expect(large.done && large.err == nil, "a request that fits the stage has %d tokens, and the error %v", len(large.request.Seen), large.err)
}
