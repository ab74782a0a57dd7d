package sim

import (
	"slices"
	"testing"
	"time"

	"fernhollow.example/baton/internal/record"
	"fernhollow.example/baton/internal/verify/audit"
	"fernhollow.example/baton/internal/wire"
)

// turnLong has admission expect short answers, and accept long ones. Two do not fit a stage, and a rebuild takes 10 s.
func turnLong(t *testing.T, replicaCount, streams int, change ...func(*setup)) (*script, []*client) {
	t.Helper()
	s := costly(t, append([]func(*setup){replicas(replicaCount), func(s *setup) {
		s.stages, s.memory, s.stepDelay = 1, 40<<20, 10*time.Millisecond
	}}, change...)...)
	for range 100 {
		s.awaitTokens(s.request(10, 2), 2)
	}
	s.runFor(30 * time.Second)
	var long []*client
	for i := range streams {
		long = append(long, s.newClient(time.Duration(i)*8*time.Second, 7000, 4000))
	}
	return s, long
}

func preemptions(clients []*client) (n int) {
	for _, c := range clients {
		n += c.preemptions
	}
	return n
}

func TestLongAnswersThatOutgrowAStageWaitUnderFiveSeconds(t *testing.T) {
	for name, c := range map[string]struct {
		replicas, streams int
		kill              bool
		change            func(*setup)
	}{
		"one replica":          {1, 2, false, func(*setup) {}},
		"two replicas":         {2, 2, false, func(*setup) {}},
		"a loss among five":    {5, 5, true, func(*setup) {}},
		"a loss among four":    {4, 4, true, func(*setup) {}},
		"a loss among three":   {3, 3, true, func(*setup) {}},
		"no cached prefixes":   {1, 2, false, func(s *setup) { s.keepTurns = 0 }},
		"two stages":           {1, 2, false, func(s *setup) { s.stages = 2 }},
		"state follows a seed": {1, 2, false, func(s *setup) { s.stateIgnoresSampling = false }},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s, long := turnLong(t, c.replicas, c.streams, c.change)
			if s.runFor(45 * time.Second); c.kill {
				s.kill(s.at(long[0], 0))
			}
			s.finish()
			measured(t, "%s: the worst wait is %v, with %d preemptions", name, longestWait(long), preemptions(long))
			s.expect(s.lateStreams() == nil && preemptions(long) > 0, "want under 5 s, and some")
		})
	}
}

func TestALossJustAfterAPreemptionCostsNoRebuild(t *testing.T) {
	t.Parallel()
	s, long := turnLong(t, 2, 2)
	s.await("a preemption", func() bool { return preemptions(long) > 0 })
	s.runFor(time.Second)
	s.crash(s.at(long[1], 0), betweenTurns, false, false)
	s.finish()
	measured(t, "the worst wait is %v", longestWait(s.clients))
	s.expect(s.lateStreams() == nil, "want under 5 s")
}

// Two of the four fit. Each stage rebuilds one in about half a second.
func TestRebuildsOfALongPipelineDoNotAddUp(t *testing.T) {
	t.Parallel()
	for _, seed := range []uint64{2, 3, 12} {
		s := newSeededScript(t, seed, replicas(1), func(s *setup) {
			s.stages, s.disks, s.stateBytes, s.activationBytes, s.memory = 16, true, 512, 64, 520<<10
			s.cost, s.stepDelay, s.latency, s.eventLimit = 4*time.Millisecond, 0, 200*time.Microsecond, 10*maxEvents
		})
		for range 4 {
			s.unrefused(s.upTo(time.Second), 130, 200)
		}
		s.expect(s.finish().RedoneSteps == 0, "seed %d: steps were redone", seed)
		measured(t, "seed %d: the worst wait is %v", seed, longestWait(s.clients))
		s.expect(s.lateStreams() == nil, "want under 5 s")
	}
}

// No stage may take a stream's memory while that waits for another's.
func TestStagesAgreeAboutAReturningStream(t *testing.T) {
	t.Parallel()
	s := costly(t, replicas(1), func(s *setup) {
		s.stages, s.memory, s.activationBytes, s.stepDelay = 3, 41_817_600, 64, 3*time.Millisecond
	})
	s.unrefused(0, 7000, 4000)
	s.unrefused(8*time.Second, 7000, 4000)
	s.finish()
	measured(t, "the worst wait is %v", longestWait(s.clients))
	s.expect(s.lateStreams() == nil, "want under 5 s")
}

// rivals starts two streams of which a stage holds one, and whose rebuilds take 8 s. It returns once both have had tokens.
func rivals(t *testing.T, change func(*setup)) *script {
	t.Helper()
	s := costly(t, replicas(1), func(s *setup) {
		s.stages, s.stateBytes, s.memory, s.cost, s.stepDelay = 1, 256, 1_500_000, 3*time.Millisecond, 20*time.Millisecond
	}, change)
	first, second := s.unrefused(0, 2700, 700), s.unrefused(time.Second, 2700, 700)
	first.request.Resumable, second.request.Resumable = true, true
	s.runFor(500 * time.Millisecond)
	second.refusedBy = first.stream.gateway // so it takes another, if there is one
	s.awaitTokens(first, 1)
	s.awaitTokens(second, 1)
	return s
}

// nextVictim returns a client a moment after its preemption.
func (s *script) nextVictim() *client {
	c := s.clients[1]
	before := c.preemptions
	s.await("a preemption", func() bool { return c.preemptions > before })
	s.runFor(300 * time.Millisecond)
	return c
}

func (s *script) finishUnderFiveSeconds() audit.Figures {
	s.t.Helper()
	f := s.verdict()
	measured(s.t, "the worst wait is %v, with %d preemptions", longestWait(s.clients), preemptions(s.clients))
	s.expect(s.lateStreams() == nil && f.Failed == 0, "want under 5 s, and no failure")
	return f
}

// loseVictimsGateway kills the gateway of a stream that waits to return. Its client resumes without some last tokens.
func loseVictimsGateway(t *testing.T, missed int) *script {
	t.Helper()
	s := rivals(t, twoGateways)
	c := s.nextVictim()
	c.request.Seen = c.request.Seen[:len(c.request.Seen)-missed]
	c.resumedFrom = len(c.request.Seen)
	s.crash(c.stream.gateway, betweenTurns, false, false)
	return s
}

func TestAPreemptedStreamOutlastsItsGateway(t *testing.T) {
	t.Parallel()
	for missed := range 3 {
		f := loseVictimsGateway(t, missed).finishUnderFiveSeconds()
		if f.RedoneSteps > 0 {
			t.Errorf("%d steps were redone for a client that had missed %d tokens", f.RedoneSteps, missed)
		}
	}
}

func TestASilentGatewaysVictimTakesNoMemory(t *testing.T) {
	t.Parallel()
	s := rivals(t, twoGateways)
	victim, other := s.nextVictim(), s.clients[0]
	before := other.preemptions
	s.after(6*time.Second, s.freeze(victim.stream.gateway, betweenTurns, false))
	s.runFor(3 * time.Second)
	measured(t, "the other stream was preempted %d times", other.preemptions-before)
	s.expect(other.preemptions == before, "want never")
	s.verdict()
}

// Minutes after a machine has gone, state that it made may no longer be cached for other requests.
func TestAStreamIsSavedThoughItsFirstHolderHasLongGone(t *testing.T) {
	t.Parallel()
	s := rivals(t, func(s *setup) { s.replicas, s.stepDelay = 2, 200*time.Millisecond })
	s.runFor(5 * time.Second)
	s.crash(s.at(s.clients[1], 0), betweenTurns, false, false)
	s.runFor(5 * time.Minute)
	s.nextVictim()
	s.finishUnderFiveSeconds()
}

func TestALongStreamThatLacksMemoryMovesToItsStandby(t *testing.T) {
	t.Parallel()
	s := rivals(t, func(s *setup) { s.stepDelay = 200 * time.Millisecond })
	s.startStage(1, 0, "", false)
	s.runFor(20 * time.Second)
	before := preemptions(s.clients)
	s.finishUnderFiveSeconds()
	s.expect(preemptions(s.clients) == before, "want no more than the %d before the new peer had a copy", before)
}

// Only the second stage is short of memory. At some sizes, the younger stream's step is stuck there when the older asks for room.
func TestAVictimsLastStepPreemptsNobody(t *testing.T) {
	t.Parallel()
	for kibibytes := int64(200); kibibytes < 220; kibibytes++ {
		s := newScript(t, replicas(1), func(s *setup) { s.stages, s.stateBytes, s.cost = 2, 256, 100*time.Microsecond })
		s.pick(func(p *process) bool { return p.info.Stage == 1 }).drain()
		s.memory = kibibytes << 10
		s.startStage(1, 1, "", false)
		s.runFor(time.Second)
		older, younger := s.unrefused(0, 200, 200), s.unrefused(time.Millisecond, 216, 200)
		s.await("a preemption", func() bool { return younger.preemptions > 0 })
		s.runFor(500 * time.Millisecond)
		waited := max(older.longestWait, s.now-older.tokenAt)
		measured(t, "in %d KiB, the older was preempted %d times, and waited %v", kibibytes, older.preemptions, waited)
		s.expect(older.preemptions == 0 && waited < 100*time.Millisecond, "want never, and under 100 ms")
		s.finish()
	}
}

// The other stream takes the memory before the resume comes. Only the holder knows the names under which it has saved the state.
func TestAResumeFindsTheStateThatWasSavedAfterItsCut(t *testing.T) {
	t.Parallel()
	for _, after := range []time.Duration{0, 300 * time.Millisecond, 600 * time.Millisecond} {
		s := rivals(t, twoGateways)
		s.nextVictim()
		s.runFor(after)
		c := s.clients[0]
		s.next(record.Stepped, 0)
		c.cutWithNoRest()
		s.awaitTokens(s.clients[1], 5)
		since := len(s.record)
		c.connect()
		s.awaitTokens(c, 5)
		s.expect(!s.computesFromTheStart(since), "measured: after %v, its state was rebuilt", after)
	}
}

// The heir is preempted while its standby is still on the disk.
func TestAnHeirThatIsPreemptedBeforeItHasLoadedKeepsItsState(t *testing.T) {
	t.Parallel()
	s := costly(t, oneStage, standbys, func(s *setup) {
		s.stateBytes, s.memory, s.cost, s.readTime = 256, 900_000, 3*time.Millisecond, 10*time.Millisecond
	})
	c := s.streaming(2700)
	s.runFor(time.Second)
	s.expect(c.stream.generation.Spare(0).Stored(), "its standby is in the engine")
	s.crash(s.at(c, 0), betweenTurns, false, false)
	s.next(record.Current, 0)
	since := len(s.record)
	s.askForMemory(c, 0)
	s.verdict()
	s.expect(len(c.generations) > 1, "it was not preempted")
	s.expect(!s.computesFromTheStart(since), "measured: its state was rebuilt")
}

func TestAStreamThatIsPreemptedWhileItWaitsToReturnWaitsNoLonger(t *testing.T) {
	t.Parallel()
	for _, transferCost := range []time.Duration{0, 100 * time.Millisecond} {
		waits := map[bool]time.Duration{}
		for _, again := range []bool{false, true} {
			s := rivals(t, func(s *setup) { s.device.importCost, s.device.exportCost = transferCost, transferCost })
			c := s.nextVictim()
			if s.runFor(time.Second); again {
				s.askForMemory(c, 0)
			}
			last := c.tokenAt
			s.awaitTokens(c, 1)
			waits[again] = s.now - last
		}
		if measured(t, "it waited %v, and %v if it was preempted again", waits[false], waits[true]); waits[true] > waits[false]+100*time.Millisecond {
			t.Error("want at most 100 ms more")
		}
	}
}

// The stages have the old launch's bindings, which are still being saved, beside those of the next.
func TestAResumeTakesOverAVictimsNextLaunch(t *testing.T) {
	t.Parallel()
	s := rivals(t, func(s *setup) {
		s.gateways, s.stages, s.device.importCost, s.device.exportCost = 2, 2, 100*time.Millisecond, 100*time.Millisecond
	})
	c := s.clients[1]
	before := len(c.generations)
	s.await("its next launch", func() bool { return len(c.generations) > before })
	s.runFor(20 * time.Millisecond)
	s.crash(c.stream.gateway, betweenTurns, false, false)
	s.awaitTokens(c, 2)
	launches := len(c.generations) - before - 1
	s.expect(launches <= 2, "measured: the resume took %d launches", launches) // its search may correct its first route
}

// askForMemory has a stage ask for a stream's preemption, as it does when an older one lacks room.
func (s *script) askForMemory(c *client, stage int) {
	s.sendAs(s.at(c, stage), c.stream.gateway, &wire.Preempt{Ref: wire.Ref{Binding: s.bindingAt(c, stage)}})
}

func (s *script) computesFromTheStart(since int) bool {
	return slices.ContainsFunc(s.record[since:], func(e recorded) bool { return (e.Kind == record.Stepped || e.Kind == record.Rebuilt) && e.From == 0 })
}
