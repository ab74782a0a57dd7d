package sim

import (
	"slices"
	"testing"
	"time"

	"fernhollow.example/baton/internal/record"
	"fernhollow.example/baton/internal/sys/clock"
	"fernhollow.example/baton/internal/wire"
	"fernhollow.example/baton/model"
)

// unrefused makes a request that admission lets through, as it does a resume.
func (s *script) unrefused(delay time.Duration, prompt, tokens int) *client {
	c := s.newClient(delay, prompt, tokens)
	c.request.Resumed = true
	return c
}

// roomFor leaves one replica, whose stages hold some streams of a length.
func roomFor(streams, positions int) func(*setup) {
	return func(s *setup) {
		s.replicas, s.stateBytes, s.cost, s.eventLimit = 1, 256, 100*time.Microsecond, 10*maxEvents
		spec := model.Spec{Stages: 2, StateBytes: s.stateBytes, ActivationBytes: max(s.activationBytes, wordBytes)}
		s.memory = int64(streams) * wire.Reservation(spec, 0, positions) * 11 / 10
	}
}

func (s *script) allEnded() bool {
	return !slices.ContainsFunc(s.clients, func(c *client) bool { return !c.done })
}

// Their prompts have the oldest outgrow its memory first. The seeds give the gateways other clocks and ids.
func TestTheYoungestOfAllGatewaysIsPreemptedAtEveryStage(t *testing.T) {
	for seed := range uint64(12) {
		s := newSeededScript(t, seed, twoGateways, roomFor(3, 192))
		for i := range 3 {
			s.unrefused(time.Duration(i)*300*time.Millisecond, 160-10*i, 56)
		}
		f := s.finishSmoothly()
		got := []int{s.clients[0].preemptions, s.clients[1].preemptions, s.clients[2].preemptions}
		measured(t, "seed %d: preemptions by age %v, and %d launches", seed, got, f.Generations)
		s.expect(slices.Equal(got, []int{0, 0, 1}) && f.Generations == 4, "want the youngest to be launched again, once")
	}
}

// Each answer takes over a minute, and half of them fit.
func TestPreemptedStreamsGoOnBesideTheOldest(t *testing.T) {
	s := newScript(t, twoGateways, roomFor(4, 512), func(s *setup) { s.stepDelay = 100 * time.Millisecond })
	for i := range 8 {
		s.unrefused(time.Duration(i)*50*time.Millisecond, 250, 250)
	}
	s.watchStores()
	f := s.finish()
	oldest := s.clients[0].preemptions
	measured(t, "the worst wait is %v, in %d launches; the oldest was preempted %d times", longestWait(s.clients), f.Generations, oldest)
	s.expect(s.lateStreams() == nil && oldest+f.RedoneSteps == 0, "want under 5 s, never, and no step redone")
}

// A rebuild takes several seconds, at two positions to a round trip.
func TestStreamsWithSlowRebuildsDoNotCrawl(t *testing.T) {
	for _, pace := range []struct{ cost, latency time.Duration }{
		{4 * time.Millisecond, 19 * time.Millisecond},
		{time.Millisecond, 30 * time.Millisecond}, // the engine's time is a small part of a rebuild's
	} {
		s := newScript(t, replicas(1), func(s *setup) {
			s.window, s.memory, s.stateBytes, s.eventLimit = 1, 200<<10, 256, 10*maxEvents
			s.cost, s.latency, s.stepDelay = pace.cost, pace.latency, 8*time.Millisecond
		})
		for range 4 {
			s.unrefused(0, 20, 420)
		}
		s.runUntil(10*time.Minute, s.allEnded)
		took, f := s.now, s.verdict()
		measured(t, "%d of 4 completed in %v, with %d launches", f.Completed, took, f.Generations)
		s.expect(f.Completed == 4 && took < 4*time.Minute, "want all, in under four minutes")
	}
}

func TestAStreamThatLacksMemoryMovesToANewPeer(t *testing.T) {
	s := newScript(t, roomFor(2, 192), func(s *setup) { s.stepDelay = 100 * time.Millisecond })
	s.unrefused(0, 180, 200)
	young := s.unrefused(100*time.Millisecond, 150, 200)
	s.await("a preemption", func() bool { return young.preemptions > 0 })
	s.runFor(400 * time.Millisecond)
	for stage := range s.stages {
		s.startStage(1, stage, "", false)
	}
	s.finishSmoothly()
	measured(t, "it waited %v, and the older one was preempted %d times", young.longestWait, s.clients[0].preemptions)
	s.expect(s.lateStreams() == nil && s.clients[0].preemptions == 0, "want under 5 s, and never")
}

func TestAFrozenGatewayKeepsNoMemoryFromAnOlderStream(t *testing.T) {
	s := newScript(t, twoGateways, roomFor(2, 192))
	old := s.unrefused(0, 160, 100)
	s.awaitTokens(old, 1)
	young := s.unrefused(0, 130, 100)
	young.refusedBy = old.stream.gateway
	s.awaitTokens(young, 15)
	s.after(2900*time.Millisecond, s.freeze(young.stream.gateway, betweenTurns, false))
	s.runFor(3 * time.Second)
	s.finishSmoothly()
	measured(t, "the older stream waited %v", old.longestWait)
	s.expect(old.longestWait < 1200*time.Millisecond, "want a second at most, for all stages together")
}

// The young prompt's outputs fill the first stage, and the old stream has the second, which is smaller.
func TestOutputsThatWaitForAnOlderStreamsStageDoNotBlockIt(t *testing.T) {
	s := newScript(t, func(s *setup) { s.stages, s.activationBytes = 2, 256 }, roomFor(2, 512))
	last := s.pick(func(p *process) bool { return p.holder != nil && p.info.Stage == 1 })
	last.turn(func(clock.Time) { last.holder.SetMemory(286_000) })
	s.awaitTokens(s.unrefused(0, 370, 530), 1)
	young := s.unrefused(0, 560, 2)
	s.next(record.Stepped, 0)
	s.awaitClients()
	measured(t, "the older stream waited %v, and ended with %v; the younger with %v", s.clients[0].longestWait, s.clients[0].err, young.err)
	s.finishSmoothly()
}

// Each takes over half of the stage, and the older one runs for another minute.
func TestTheOldestYieldsToAStreamThatCannotFitBesideIt(t *testing.T) {
	s := newScript(t, roomFor(1, 1100), func(s *setup) { s.stepDelay = 50 * time.Millisecond })
	s.unrefused(0, 400, 480)
	s.unrefused(time.Second, 400, 480)
	s.finishSmoothly()
	measured(t, "the worst wait is %v", longestWait(s.clients))
	s.expect(s.lateStreams() == nil, "want under 5 s")
}

// The two prompts share only the second stage. The older is held up at its first, halfway through.
func TestAPromptThatIsHeldUpElsewhereGivesItsMemoryUp(t *testing.T) {
	s := newScript(t, roomFor(1, 600), func(s *setup) { s.stages, s.cost = 2, time.Millisecond })
	old := s.request(500, 2)
	s.runFor(250 * time.Millisecond)
	s.at(old, 0).engine.stuckFor = 20 * time.Second
	s.startStage(1, 0, "", false)
	s.runFor(3 * time.Second)
	young, began := s.unrefused(0, 250, 2), s.now
	s.finish()
	measured(t, "the younger took %v", young.endedAt-began)
	s.expect(young.endedAt-began < 5*time.Second, "want under 5 s")
}
