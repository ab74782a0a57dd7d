package sim

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"fernhollow.example/baton/internal/gateway/owner"
	"fernhollow.example/baton/internal/gateway/placement"
	"fernhollow.example/baton/internal/record"
	"fernhollow.example/baton/internal/wire"
)

// More of the rule of exposure_test.go. The runs of histories_test.go found most of these.

// Its report on waking says that its lease is running out, and an idle stage sends no other.
func TestAnIdlePeerThatPausedTakesStandbysAgain(t *testing.T) {
	s := costly(t, func(s *setup) { s.stages = 1 })
	first := s.request(200, 5)
	busy := s.at(first, 0)
	s.awaitClients()
	idle := s.pick(func(p *process) bool { return p.holder != nil && p != busy })
	for range 6 { // at each phase of its renewals
		s.runFor(3100 * time.Millisecond)
		s.freezeFor(idle, betweenTurns, 900*time.Millisecond)
		s.gateway().owner.Poll(s.peerOf(idle), s.gateway().clock())
		s.runFor(6 * time.Second)
		for _, h := range s.gateway().owner.Holders() {
			s.expect(h.State == "serving", "5 s after the pause, %s is %s: %s", h.Name, h.State, h.Reason)
		}
	}
}

// The gateway hears of the drain before the newcomer has answered.
func TestAMoveAmongTwoReplicasKeepsAStreamProtected(t *testing.T) {
	for _, ofStandby := range []bool{true, false} {
		s := costly(t, func(s *setup) { s.stages, s.latency = 1, 5*time.Millisecond })
		c := s.request(longHistory, 600)
		s.awaitTokens(c, 50)
		leaving := s.at(c, 0)
		if ofStandby {
			leaving = s.standbyOf(0)
		}
		stop := s.judgeExposure()
		leaving.drain()
		s.runFor(100 * time.Millisecond)
		move(s.world, leaving)
		s.await("the move's end", func() bool { return leaving.dead })
		s.awaitTokens(c, 2)
		stop()
		s.finishAfterKill(c)
	}
}

// Round trips limit the copy.
func TestAPromptDoesNotOutrunItsStandby(t *testing.T) {
	s := costly(t, func(s *setup) { s.stages, s.stateBytes, s.latency = 1, 16384, 40*time.Millisecond })
	stop := s.judgeExposure()
	c := s.request(longHistory/2, 50)
	s.awaitTokens(c, 1)
	stop()
	s.finishAfterKill(c)
}

// storedOnce returns a conversation whose only store is that of a replica which has since got a peer.
func storedOnce(t *testing.T, change func(*setup)) (s *script, first *client, holder *process) {
	t.Helper()
	s = costly(t, replicas(1), func(s *setup) { s.stages = 1 }, change)
	first = s.request(longHistory, 5)
	holder = s.at(first, 0)
	s.awaitClients()
	s.runFor(20 * time.Second)
	s.startStage(1, 0, "", false)
	s.runFor(time.Second)
	return s, first, holder
}

func TestAFirstTokenWaitsForAsLongAsItsStandbyAdvances(t *testing.T) {
	s, first, holder := storedOnce(t, func(s *setup) { s.stateBytes = 8192 })
	holder.engine.exportCost = 180 * time.Millisecond
	next, began := s.ask(first, 50), s.now
	s.awaitTokens(next, 1)
	s.expect(s.now-began > 30*time.Second, "the copy took only %v", s.now-began)
	s.judgeExposure()()
	s.finishAfterKill(next)
}

func TestALostStoredPromptIsComputedHoweverLongThatTakes(t *testing.T) {
	s, first, holder := storedOnce(t, func(s *setup) { s.cost = 3 * time.Millisecond })
	holder.engine.exportCost = time.Second
	next := s.ask(first, 5)
	s.await("the stored prompt", func() bool { return next.stream != nil && next.stream.generation.Delivered() >= longHistory })
	s.crash(holder, betweenTurns, false, false)
	s.finish()
}

func TestAStageThatCatchesUpKeepsNoRequestAliveThatCannotEnd(t *testing.T) {
	s := costly(t, replicas(1), func(s *setup) { s.cost = 5 * time.Millisecond })
	first := s.request(longHistory, 2)
	last := s.at(first, 1)
	s.awaitClients()
	s.runFor(40 * time.Second)
	s.kill(s.firstStage())
	s.runFor(3 * time.Second)
	s.startStage(0, 0, "", false)
	s.runFor(time.Second)
	next := s.ask(first, 2)
	s.runFor(12 * time.Second)
	s.crash(last, betweenTurns, false, false)
	s.runFor(30 * time.Second)
	s.expect(errors.Is(next.err, owner.ErrStalled), "30 s after its last stage was lost for good, it has ended with: %v", next.err)
}

// The copy is so slow that it shows no progress, so the drain does not wait for it.
func TestACopyThatOutlastsADrainGoesOn(t *testing.T) {
	t.Parallel()
	for _, ofStandby := range []bool{true, false} {
		s := costly(t, replicas(3), func(s *setup) { s.stages, s.stateBytes, s.keepTurns, s.window = 1, 16384, 0, 8192 })
		c := s.request(longHistory, 1500)
		s.awaitTokens(c, 50)
		leaving := s.at(c, 0)
		s.paceExports(100 * time.Millisecond)
		if ofStandby {
			leaving = s.spareOf(c, 0)
		}
		leaving.drain()
		s.await("the drain's end", func() bool { return leaving.dead })
		spare := c.stream.generation.Spare(0)
		s.expect(spare != nil && !spare.Ready(), "the copy has not outlasted the drain")
		s.paceExports(0)
		s.finishSmoothly()
		begun := 0
		for _, e := range s.record {
			if e.Kind == record.Copied && e.From == 0 {
				begun++
			}
		}
		s.expect(begun == 2 && spare.Ready(), "%d copies were begun, so one began again", begun)
	}
}

func (s *script) paceExports(pace time.Duration) {
	for _, p := range s.processes {
		p.engine.exportPace = pace
	}
}

// Behind a large log, a standby goes no further than that of any reader, and a silent one never leaves by itself.
func TestASilentLossDoesNotStopTheEarlierStagesStandby(t *testing.T) {
	s := costly(t, replicas(3), func(s *setup) { s.activationBytes, s.cost, s.stepDelay = 3072, 10*time.Millisecond, time.Millisecond })
	c := s.request(200, 1200)
	s.awaitTokens(c, 5)
	s.crash(s.at(c, 1), betweenTurns, true, true)
	s.awaitTokens(c, 50)
	stop := s.judgeExposure()
	s.awaitTokens(c, 600)
	stop()
	s.finish()
}

// The heir is lost in the handover, or after it while its new standby is half made.
func TestALostHeirCostsADrainNoCopy(t *testing.T) {
	for _, inHandover := range []bool{false, true} {
		s := costly(t, replicas(4), func(s *setup) { s.stages = 1 }, oneCopy)
		c := s.request(longHistory, 600)
		s.awaitTokens(c, 50)
		heir, g := s.standbyOf(0), c.stream.generation
		s.at(c, 0).drain()
		s.await("the handover", func() bool { return !g.Current(0).Serving() })
		var half *owner.Binding
		if !inHandover {
			half = s.awaitHalfCopy(g)
		}
		s.kill(heir)
		s.runFor(time.Second)
		s.expect(inHandover || g.CopyAt(half.Peer()) == half || g.Current(0) == half, "the new copy was thrown away")
		s.finish()
		measured(t, "the stream waited %v", c.longestWait)
		s.expect(c.longestWait < time.Second, "want under a second")
	}
}

// The link between the two is judged dead first, while the holder still serves.
func TestAStandbyThatIsCutOffFromItsHolderIsKeptUntilItIsReplaced(t *testing.T) {
	eachLog(t, func(t *testing.T, logs func(*setup)) {
		for _, count := range []int{2, 3} {
			s := costly(t, logs, replicas(count), oneCopy)
			c := s.request(longHistory, 300)
			s.awaitTokens(c, 30)
			holder, standby := s.at(c, 1), s.standbyOf(1)
			s.after(5*time.Second, s.block(holder, standby))
			s.after(5*time.Second, s.block(standby, holder))
			s.await("a complaint", func() bool { return s.gateway().owner.Stats().Complaints > 0 })
			s.runFor(1200 * time.Millisecond)
			s.finishAfterKill(c)
			measured(t, "with %d replicas, the stream waited %v", count, c.longestWait)
		}
	})
}

func TestAPromptOnTrialHoldsNoRebuildUp(t *testing.T) {
	s := costly(t, replicas(4), func(s *setup) { s.stages, s.cost = 1, 2*time.Millisecond })
	suspect := s.request(longHistory, 2)
	for range 2 {
		s.runFor(time.Second)
		s.crash(s.at(suspect, 0), betweenTurns, false, false)
	}
	s.runFor(time.Second)
	c := s.request(300, 200)
	s.awaitTokens(c, 20)
	s.expect(s.at(c, 0) != s.at(suspect, 0), "both are on one holder")
	s.kill(s.at(c, 0))
	s.await("the stream's end", func() bool { return c.done })
	s.expect(c.err == nil && c.longestWait < 5*time.Second, "the stream waited %v, and ended with: %v", c.longestWait, c.err)
}

func TestAResumedPromptHoldsNoRebuildUp(t *testing.T) {
	s := costly(t, func(s *setup) { s.stages, s.gateways, s.standby = 1, 1, placement.Never })
	resumed := s.request(longHistory, 2)
	s.runFor(time.Second)
	c := s.streaming(1000)
	resumed.request.Earlier = resumed.stream.where
	resumed.handOff()
	s.runFor(time.Second)
	s.expect(len(resumed.generations) == 2 && s.at(c, 0) != s.at(resumed, 0), "the prompt was not resumed at the stream's peer")
	s.finishAfterKill(c)
}

// Each of its calls has had one position or two, since its source is no quicker.
func TestALaterStageKnowsWhatARebuildWouldCost(t *testing.T) {
	s := costly(t, func(s *setup) { s.cost, s.latency = 6*time.Millisecond, 2*time.Millisecond })
	least := time.Hour
	s.overhear = func(m wire.Message) {
		if r, ok := m.(*wire.Report); ok && r.Bulk > 0 {
			least = min(least, r.Bulk)
		}
	}
	s.request(1500, 20)
	s.finishSmoothly()
	s.expect(least > s.cost/2, "a stage took a position of %v to cost %v", s.cost, least)
}

// The engine finishes its call meanwhile, so that seems to have taken no time.
func TestAFreezeDoesNotMakeARebuildLookCheap(t *testing.T) {
	for after := 5 * time.Millisecond; after < 200*time.Millisecond; after += 15 * time.Millisecond {
		s := costly(t, replicas(1), func(s *setup) { s.stages, s.cost = 1, 5*time.Millisecond })
		least := time.Hour
		s.overhear = func(m wire.Message) {
			if r, ok := m.(*wire.Report); ok && r.Bulk > 0 {
				least = min(least, r.Bulk)
			}
		}
		s.request(200, 5)
		s.runFor(after)
		s.freezeFor(s.firstStage(), betweenTurns, time.Second)
		s.awaitClients()
		s.expect(least > s.cost/10, "frozen after %v, a stage took a position of %v to cost %v", after, s.cost, least)
	}
}

func TestAStreamStaysProtectedWhileItsHolderAndItsStandbyBothDrain(t *testing.T) {
	s := costly(t, replicas(4), func(s *setup) { s.stages = 1 })
	c := s.request(longHistory, 900)
	s.awaitTokens(c, 50)
	leaving := []*process{s.at(c, 0), s.standbyOf(0)}
	stop := s.judgeExposure()
	for _, p := range leaving {
		p.drain()
	}
	s.await("the drains' end", func() bool { return leaving[0].dead && leaving[1].dead })
	stop()
	s.finishAfterKill(c)
}

// Its store has come from its predecessor.
func TestAnEngineThatHasNeverRunStartsNoStreamExposed(t *testing.T) {
	s, first, holder := storedOnce(t, func(s *setup) { s.stateBytes = 4096 })
	move(s.world, holder)
	s.await("the move's end", func() bool { return holder.dead })
	s.latency = 30 * time.Millisecond // so a copy takes seconds
	s.runFor(time.Second)
	stop := s.judgeExposure()
	next := s.ask(first, 100)
	s.awaitTokens(next, 5)
	stop()
	s.latency = 200 * time.Microsecond
	s.expect(next.found > longHistory/2, "the turn found only %d positions", next.found)
	s.finishAfterKill(next)
}

// Each stage is slower than the one before, so each has its own queue of overdue prompts.
func TestAPromptIsNotPassedOverAgainAtEachStage(t *testing.T) {
	s := costly(t, replicas(1), func(s *setup) { s.stages, s.stateBytes, s.keepTurns, s.cost = 4, 4, 0, 20*time.Microsecond })
	s.awaitTokens(s.request(200, 2000), 1)
	for range 6 {
		s.request(5000, 1)
	}
	for _, p := range s.processes {
		p.engine.slowness = 200 + 40*p.info.Stage
	}
	s.runFor(70 * time.Second)
	late := s.request(60_000, 1)
	s.runFor(35 * time.Second)
	s.expect(late.err == nil, "the last prompt ended with: %v", late.err)
}

// It started within the limit, before its standby had caught up.
func TestAResumeKeepsAStandbyThatIsStillCatchingUp(t *testing.T) {
	s, first, holder := storedOnce(t, func(s *setup) { s.stateBytes = 8192 })
	holder.engine.exportCost = 50 * time.Millisecond
	next := s.ask(first, 100)
	s.awaitTokens(next, 2)
	s.expect(!next.stream.generation.Spare(0).Ready(), "the standby has caught up already")
	next.handOff()
	s.awaitTokens(next, 2)
	s.expect(len(next.generations) == 2, "it was not resumed")
	s.finishAfterKill(next)
}

// Behind a large log, a standby keeps in step with that of the next stage, whatever a second copy there has.
func TestASecondCopyDoesNotSpeakForTheStandby(t *testing.T) {
	s := costly(t, replicas(3), func(s *setup) { s.activationBytes = 3072 })
	c := s.request(longHistory, 100)
	first := s.next(record.Stepped, 0).Binding
	reader := s.next(record.Stepped, 1).Binding
	s.awaitTokens(c, 20)
	leaving := s.standbyOf(1)
	s.overhear = func(m wire.Message) {
		if m, ok := m.(*wire.Secured); ok && m.Pair == (wire.Pair{Reader: reader, Source: first}) && m.Length < longHistory-500 {
			s.problem("the first stage was told that only %d positions are secured", m.Length)
		}
	}
	leaving.drain()
	s.finishSmoothly()
}

// crowdedPeer returns a long stream whose standby is in its peer's engine, and leaves no room there for another.
func crowdedPeer(t *testing.T) (*script, *client) {
	t.Helper()
	s := costly(t, func(s *setup) { s.stages, s.keepTurns, s.memory = 1, 0, 40<<20 })
	c := s.request(longHistory, 1000)
	s.awaitTokens(c, 5)
	return s, c
}

func TestABusyHolderRefusesWhatWouldDisplaceAStandby(t *testing.T) {
	s, c := crowdedPeer(t)
	short := s.newClient(0, 20, 600)
	short.request.Resumed, short.request.Earlier = true, owner.Whereabouts{Generation: 1, Holders: []uint32{uint32(s.standbyOf(0).links.Instance())}}
	s.runFor(time.Second)
	stop := s.judgeExposure()
	s.newClient(0, longHistory, 2)
	s.runFor(5 * time.Second)
	stop()
	s.finishAfterKill(c)
}

// exposed is an error if the loss of a stream's first stage would now cost too much, for whatever reason.
func (s *script) exposed(c *client) error {
	if worst := s.exposures.worst(s.at(c, 0), s.exposures.lacking); worst > mostExposed {
		return fmt.Errorf("a loss would cost the stream %v", worst)
	}
	return nil
}

// The old standby may have the position whose token the client has not seen, so only a binding with no source can take it over.
func TestAFreezeJustAfterAResumeFindsTheOldStandby(t *testing.T) {
	for after := time.Duration(0); after < 8*time.Second; after += 500 * time.Millisecond {
		s := costly(t, standbys, func(s *setup) { s.cost, s.stepDelay = 20*time.Millisecond, time.Second })
		c := s.request(400, 12)
		s.awaitTokens(c, 2)
		frozen := s.at(c, 0)
		s.runFor(after)
		c.handOff()
		s.await("the resume", func() bool { return len(c.generations) == 2 })
		s.runFor(10 * time.Millisecond)
		s.freezeFor(frozen, betweenTurns, 3*time.Second)
		rebuilt := s.finish().RebuiltPositions
		s.expect(rebuilt < 50, "resumed after %v, it rebuilt %d positions", after, rebuilt)
	}
}

// spareOf returns the holder of the copy that would take a stage over. A long stream has a second, for which no drain waits.
func (s *script) spareOf(c *client, stage int) *process {
	return s.byAddress[c.stream.generation.Spare(stage).Peer().Address.Address]
}
