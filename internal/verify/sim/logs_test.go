package sim

import (
	"testing"
	"time"

	"fernhollow.example/baton/internal/gateway/owner"
	"fernhollow.example/baton/internal/record"
	"fernhollow.example/baton/internal/sys/clock"
)

// wideActivations are 64 times the state.
func wideActivations(s *setup) { s.stateBytes, s.activationBytes, s.disks = 128, 8192, true }

func TestAStageForgetsTheLogThatAStandbyCovers(t *testing.T) {
	s := newScript(t, standbys, wideActivations)
	c := s.streaming(1000)
	s.awaitTokens(c, 100)
	held := s.at(c, 0).holder.Stats().HeldBytes
	s.expect(held < 1000*8192/4, "stage 0 holds %d bytes, and its whole log is %d", held, 1000*8192)
	s.kill(s.at(c, 1))
	f := s.finish()
	s.expect(f.Failovers == 1 && f.RebuiltPositions < 200, "want one failover, to a standby: %+v", f)
}

func TestStandbysWithNoLogsFeedEachOther(t *testing.T) {
	t.Parallel()
	for tokens := 50; tokens < 150; tokens += 7 {
		s := newScript(t, standbys, wideActivations)
		c := s.streaming(1000)
		s.awaitTokens(c, tokens)
		for _, p := range []*process{s.at(c, 0), s.at(c, 1), s.at(c, 2)} {
			s.kill(p)
		}
		f := s.finish()
		s.expect(f.Failovers == 3 && f.RebuiltPositions < 600, "after %d tokens, want three failovers to standbys: %+v", tokens, f)
	}
}

func TestAForgottenLogIsRebuiltForAReaderThatNeedsIt(t *testing.T) {
	s := newScript(t, standbys, wideActivations)
	c := s.streaming(1000)
	s.awaitTokens(c, 100)
	standby := s.pick(func(p *process) bool { return p.holder != nil && p.info.Stage == 1 && p.holder.Stats().Spares > 0 })
	s.kill(s.at(c, 1))
	s.kill(standby)
	f := s.finish()
	s.expect(f.Completed == 1 && f.Failovers == 1 && f.RebuiltPositions+f.OtherRebuiltPositions > 2000, "want one failover, and stage 0 to recompute its log: %+v", f)
}

func TestATurnWithNoLogIsReusedOnlyAsFarAsItsReaderHasIt(t *testing.T) {
	s := newScript(t, replicas(1), wideActivations, func(s *setup) { s.stages, s.keepTurns = 2, time.Minute })
	first := s.request(300, 5)
	last := s.at(first, 1)
	s.awaitClients()
	s.runFor(time.Second)
	second := s.repeat(first)
	s.awaitClients()
	s.expect(second.reused == 256, "the second turn reused %d positions", second.reused)
	last.exit()
	s.runFor(5 * time.Second)
	third := s.repeat(first)
	f := s.finish()
	s.expect(f.Completed == 3 && f.Failovers == 0 && third.reused == 0, "want the third turn to be computed, with no failover: %+v", f)
}

// Stage 1 waits for its reader before it uses a stored turn, and hands back just before that.
func TestAStageThatHasHandedBackUsesNoStoredTurn(t *testing.T) {
	t.Parallel()
	for late := time.Duration(0); late < 5*time.Millisecond; late += 100 * time.Microsecond {
		s := newScript(t, replicas(1), wideActivations, func(s *setup) { s.keepTurns = time.Minute })
		first := s.request(300, 5)
		middle, last := s.at(first, 1), s.at(first, 2)
		s.awaitClients()
		s.runFor(time.Second)
		s.after(late, s.block(last, middle))
		c := s.repeat(first)
		s.await("a route", func() bool { return c.stream != nil && c.stream.route != nil })
		gateway, peer := c.stream.gateway, s.peerOf(middle)
		gateway.turn(func(now clock.Time) {
			gateway.owner.AddSpare(c.stream.generation, 1, peer, owner.Spare{Copy: true, Urgent: true}, now)
			gateway.owner.HandOver(c.stream.generation, 1, "a test", false, now)
		})
		s.expect(s.finishSmoothly().Failovers == 0, "with a reader %v late, a stage was given up", late)
	}
}

// The standby has copied all of its holder's state, and the reader none of the outputs.
func TestAStandbyThatLacksTheLogLosesNoStep(t *testing.T) {
	s := newScript(t, replicas(2), wideActivations, func(s *setup) { s.stages = 2 })
	c := s.request(300, 5)
	old, reader := s.at(c, 0), s.at(c, 1)
	heir := s.pick(func(p *process) bool { return p.holder != nil && p.info.Stage == 0 && p != old })
	s.block(reader, old)
	s.after(400*time.Millisecond, s.block(reader, heir))
	gateway := c.stream.gateway
	gateway.turn(func(now clock.Time) {
		gateway.owner.AddSpare(c.stream.generation, 0, s.peerOf(heir), owner.Spare{Copy: true, Urgent: true}, now)
	})
	s.next(record.Copied, 0)
	s.kill(old)
	s.finish()
	s.expectNoStepTwice(heir)
}

// Stage 0 has forgotten its log, and stage 1 loses the standby that made that safe while its answer is late.
func TestAFalseAlarmCostsNoStageItsLargeLog(t *testing.T) {
	s := newScript(t, standbys, wideActivations)
	c := s.streaming(1000)
	s.awaitTokens(c, 100)
	gateway, wake := s.gateway(), s.freeze(s.at(c, 1), betweenTurns, true)
	s.await("a suspicion", func() bool { return gateway.owner.Stats().Suspicions > 0 })
	gateway.turn(func(now clock.Time) { gateway.owner.DropSpare(c.stream.generation, 1, now) })
	s.after(30*time.Millisecond, wake)
	s.expect(s.finishSmoothly().Failovers == 0, "a stage was given up")
}

// Stage 1 has begun from a stored turn, so stage 0 has no log of that part.
func TestASlowStageCostsNoStageItsLargeLog(t *testing.T) {
	s := newScript(t, replicas(2), wideActivations, func(s *setup) { s.stages, s.keepTurns, s.cost = 2, time.Minute, 200*time.Microsecond })
	s.crowd(30, 20) // so that every holder has a speed to compare
	first := s.request(300, 5)
	slow := s.at(first, 1)
	s.awaitClients()
	s.runFor(time.Second)
	slow.engine.slowness = 200
	second := s.repeat(first)
	f := s.finishSmoothly()
	s.expect(f.Failovers == 0 && s.gateway().owner.Stats().Handovers > 0 && second.reused > 0, "want a handover only: %+v", f)
}

// expectNoStepTwice goes by what a process's engine did, whatever the record gives as the cause.
func (s *script) expectNoStepTwice(p *process) {
	s.t.Helper()
	type stageStep struct {
		generation uint64
		position   int
	}
	first := map[stageStep]*process{}
	for _, e := range s.record {
		for position := e.From; e.Kind == record.Stepped && e.Stage == p.info.Stage && position < e.From+e.Count; position++ {
			if first[stageStep{e.Generation, position}] == p {
				s.t.Errorf("%v ran position %d again, which %v had run", e.by, position, p)
				return
			}
			first[stageStep{e.Generation, position}] = e.by
		}
	}
}

// The streams have begun from a stored prompt, so no stage has a log of that part.
func TestAKillRedoesNoStepOfTheStagesBeforeIt(t *testing.T) {
	for late := time.Duration(0); late < 40*time.Millisecond; late += 4 * time.Millisecond {
		s := newScript(t, wideActivations, func(s *setup) { s.keepTurns = time.Minute })
		first := s.request(300, 100)
		s.awaitClients()
		s.runFor(time.Second)
		c := s.repeat(first)
		s.awaitTokens(c, 10)
		s.runFor(late)
		healthy := []*process{s.at(c, 0), s.at(c, 1)}
		s.kill(s.at(c, 2))
		f := s.finish()
		s.expect(c.reused > 0 && f.Failovers == 1, "want a stored prompt, and one failover: %+v", f)
		for _, p := range healthy {
			s.expectNoStepTwice(p)
		}
	}
}

// The stream is not in the slow call, and could leave at once only by having stage 0 recompute the stored prompt.
func TestOneSlowCallCostsNoStageItsLargeLog(t *testing.T) {
	s := newScript(t, replicas(1), wideActivations, func(s *setup) { s.stages, s.keepTurns = 2, time.Minute })
	first := s.request(300, 100)
	s.awaitClients()
	s.runFor(time.Second)
	c := s.repeat(first)
	s.awaitTokens(c, 10)
	other := s.repeat(first)
	s.awaitTokens(other, 1)
	s.join(1)
	s.runFor(200 * time.Millisecond)
	s.at(c, 1).engine.stuckFor = 2 * time.Second
	f := s.finishSmoothly()
	s.expect(f.RebuiltPositions+f.OtherRebuiltPositions == 0, "want no rebuild: %+v", f)
}

func TestADrainLeavesTheLaterStandbysUsable(t *testing.T) {
	s := newScript(t, replicas(2), standbys, wideActivations, func(s *setup) { s.cost, s.stepDelay = 200*time.Microsecond, 50*time.Millisecond })
	c := s.streaming(3000)
	s.awaitTokens(c, 20)
	drained := s.at(c, 0)
	drained.drain()
	s.await("the drain", func() bool { return drained.dead })
	s.runFor(300 * time.Millisecond)
	s.kill(s.at(c, 1))
	s.kill(s.at(c, 2))
	f := s.finish()
	s.expect(f.RebuiltPositions+f.OtherRebuiltPositions < 100, "want failovers to the standbys: %+v", f)
}

// Every stage but the last has a large log, and its heir has none of it. The last is lost before its new standby has caught up.
func TestANewStandbyBehindALargeLogSavesWhatItHas(t *testing.T) {
	t.Parallel()
	for stages := 2; stages <= 3; stages++ {
		s := costly(t, replicas(3), func(s *setup) { s.stages, s.activationBytes = stages, 3072 })
		c := s.request(longHistory, 400)
		s.awaitTokens(c, 20)
		for stage := range stages {
			s.kill(s.at(c, stage))
		}
		s.awaitTokens(c, 2)
		last, g := stages-1, c.stream.generation
		s.await("a new standby", func() bool { return g.Spare(last) != nil && g.Spare(last).Has() > longHistory-2000 })
		s.expect(!g.Spare(last).Ready(), "it has caught up")
		s.finishAfterKill(c)
	}
}
