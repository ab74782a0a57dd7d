package sim

import (
	"cmp"
	"slices"
	"strings"
	"testing"
	"time"

	"fernhollow.example/baton/internal/gateway/owner"
	"fernhollow.example/baton/internal/gateway/placement"
	"fernhollow.example/baton/internal/gateway/steer"
	"fernhollow.example/baton/internal/record"
	"fernhollow.example/baton/internal/sys/clock"
	"fernhollow.example/baton/model"
)

// A machine that has come back gets no copy until its probation is over.
func TestADrainWaitsForAPeerOnProbation(t *testing.T) {
	for _, ofStandby := range []bool{true, false} {
		s := costly(t, replicas(3), func(s *setup) { s.stages, s.hosts = 1, 3 })
		c := s.request(longHistory, 1500)
		s.awaitTokens(c, 50)
		leaving, standby := s.at(c, 0), s.standbyOf(0)
		third := s.pick(func(p *process) bool { return p.runsStage() && p != leaving && p != standby })
		if ofStandby {
			leaving = standby
		}
		restart := s.crash(third, betweenTurns, false, false)
		s.runFor(10 * time.Second)
		restart()
		s.runFor(300 * time.Millisecond)
		stop := s.judgeExposure()
		leaving.drain()
		s.await("the drain's end", func() bool { return leaving.dead })
		s.awaitTokens(c, 2)
		stop()
		s.finishAfterKill(c)
	}
}

// At their longest, the notes of one request would take a quarter of a stage. They are a tenth as long.
func TestTwoReplicasTakeTheNotesThatOneCanHold(t *testing.T) {
	s := costly(t, func(s *setup) {
		s.stages, s.notes, s.stateBytes, s.memory, s.cost, s.stepDelay = 1, true, 64, 4<<20, 20*time.Microsecond, 10*time.Millisecond
	})
	sampling := model.Sampling{Seed: 4, Fields: model.Fields(strings.Repeat(" ", 80))}
	for i := range 40 {
		s.send(time.Duration(i)*100*time.Millisecond, owner.Request{Prompt: randomPrompt(s.random, 10), MaxTokens: 1000, Sampling: sampling, NoteBytes: 1024})
	}
	s.runFor(6 * time.Second)
	running := s.gateway().owner.Live()
	s.expect(running >= 12 && running <= 24, "%d run, and about 20 fit half of a stage", running)
	s.kill(s.at(s.clients[0], 0))
	s.awaitClients()
	s.expect(s.lateStreams() == nil, "%v", s.lateStreams())
	for _, c := range s.clients {
		s.expect(c.err == nil || c.refused, "client %d ended with: %v", c.number, c.err)
	}
}

// The long stream cannot be in time, and the short one can.
func TestAShortRepairPassesALongRebuild(t *testing.T) {
	s := costly(t, replicas(1), func(s *setup) { s.stages, s.standby = 1, placement.Never })
	long := s.request(longHistory, 200)
	s.awaitTokens(long, 1)
	short := s.request(300, 100)
	s.startStage(1, 0, "", false)
	s.awaitTokens(short, 30)
	s.expect(s.at(short, 0) == s.at(long, 0), "they are on two holders")
	s.kill(s.at(long, 0))
	s.awaitClients()
	s.expect(short.err == nil && short.longestWait < 5*time.Second, "the short stream waited %v, and has the error %v", short.longestWait, short.err)
	s.expect(long.err == nil, "the long stream ended with: %v", long.err)
}

// cordonBriefly has the gateway begin to move work off one process, and then call that off.
func (s *script) cordonBriefly(p *process) {
	s.t.Helper()
	listing, _ := s.peerOf(p).User.(interface{ Cordon(bool) })
	listing.Cordon(true)
	s.await("the verdict", func() bool {
		s.gateway().owner.Poll(s.peerOf(p), s.gateway().clock())
		s.runFor(20 * time.Millisecond)
		return slices.ContainsFunc(s.gateway().owner.Holders(), func(h steer.HolderView) bool { return h.State == "draining" })
	})
	s.runFor(100 * time.Millisecond)
	listing.Cordon(false)
}

// The only other peer is on the stream's machine.
func TestAStandbyOnATroubledHolderDoesNotMoveToItsStreamsMachine(t *testing.T) {
	s := costly(t, replicas(1), func(s *setup) { s.stages, s.hosts = 1, 2 })
	c := s.request(longHistory, 900)
	s.awaitTokens(c, 1)
	standby := s.startStage(1, 0, "", false)
	s.startStage(2, 0, "", false)
	s.runFor(8 * time.Second)
	stop := s.judgeExposure()
	s.cordonBriefly(standby)
	s.runFor(8 * time.Second)
	stop()
	s.finishAfterKill(c)
}

// The standby was about to take over when its stream's holder recovered.
func TestAStandbyLeavesItsStreamsMachineAfterAMoveIsCalledOff(t *testing.T) {
	s := costly(t, replicas(1), func(s *setup) { s.stages, s.hosts = 1, 2 })
	c := s.request(longHistory, 1200)
	s.awaitTokens(c, 1)
	holder := s.at(c, 0)
	holder.engine.exportCost = 10 * time.Millisecond
	s.startStage(2, 0, "", false)
	s.standbyOf(0)
	s.cordonBriefly(holder)
	s.runFor(8 * time.Second)
	s.expect(s.at(c, 0) == holder, "the stream has moved")
	s.startStage(1, 0, "", false)
	s.runFor(15 * time.Second)
	s.judgeExposure()()
	s.finishAfterKill(c)
}

// With large logs, an earlier stage's standby that is ahead of the next one's cannot feed it.
func TestStandbysStayInStepAfterADrain(t *testing.T) {
	t.Parallel()
	for phase := range 16 {
		s := costly(t, replicas(3), func(s *setup) {
			s.activationBytes, s.cost, s.stepDelay = 3072, 5*time.Millisecond, 200*time.Millisecond
		})
		c := s.request(1500, 40)
		s.awaitTokens(c, 10)
		s.runFor(time.Duration(phase) * 130 * time.Millisecond)
		leaving := s.at(c, 1)
		leaving.drain()
		s.await("the handover", func() bool { return s.at(c, 1) != leaving })
		s.standbyOf(0) // its next copy
		s.crash(s.at(c, 0), betweenTurns, false, false)
		s.finishAfterKill(c)
	}
}

// The holder has used up its patience by the time that two peers come.
func TestADrainThatHasLongLackedPeersStillWaitsForANewCopy(t *testing.T) {
	s := costly(t, oneStage, replicas(1), oneCopy)
	c := s.request(longHistory, 1500)
	s.awaitTokens(c, 5)
	leaving := s.at(c, 0)
	leaving.drain()
	s.runFor(16 * time.Second)
	s.startStage(1, 0, "", false)
	s.startStage(2, 0, "", false)
	s.await("the drain's end", func() bool { return leaving.dead })
	s.finishAfterKill(c)
}

// The only other peer is slow for longer than a drain would wait for it to recover.
func TestADrainLeavesALongStreamACopyEvenOnASlowPeer(t *testing.T) {
	s := costly(t, oneStage, replicas(3), oneCopy)
	c := s.request(longHistory, 4000)
	s.awaitTokens(c, 50)
	holder, leaving := s.at(c, 0), s.standbyOf(0)
	third := s.pick(func(p *process) bool { return p.runsStage() && p != holder && p != leaving })
	other := c
	for s.at(other, 0) != third {
		other = s.request(3000, 1000)
	}
	s.awaitTokens(other, 5)
	// A holder is judged by a stream that it runs, which must not leave.
	third.engine.callCost, third.engine.exportPace = 200*time.Millisecond, 10*time.Millisecond
	s.gateway().turn(func(now clock.Time) { s.gateway().owner.DropSpare(other.stream.generation, 0, now) })
	s.await("the verdict", func() bool {
		return slices.ContainsFunc(s.gateway().owner.Holders(), func(h steer.HolderView) bool { return h.State == "slow" })
	})
	leaving.drain()
	s.await("the drain's end", func() bool { return leaving.dead })
	err := s.exposed(c)
	measured(t, "after the drain: %v", err)
	s.expect(err == nil, "the stream has no copy")
}

// A whole copy takes over 20 s.
func TestADrainWaitsForAsLongAsItsCopiesAdvance(t *testing.T) {
	t.Parallel()
	for _, ofStandby := range []bool{true, false} {
		s := costly(t, replicas(3), func(s *setup) { s.stages, s.stateBytes, s.keepTurns = 1, 8192, 0 }, oneCopy)
		c := s.request(longHistory, 2500)
		s.awaitTokens(c, 50)
		leaving := s.at(c, 0)
		for _, p := range s.processes { // the new copy comes from whichever runs the stream
			p.engine.exportCost = 180 * time.Millisecond
		}
		if ofStandby {
			leaving = s.standbyOf(0)
		}
		stop, began := s.judgeExposure(), s.now
		leaving.drain()
		s.await("the drain's end", func() bool { return leaving.dead })
		s.expect(s.now-began > 20*time.Second, "the drain took only %v", s.now-began)
		stop()
		s.finishAfterKill(c)
	}
}

// A middle stage copies only what the last one's standby has.
func lateAfterDrainAndLoss(t *testing.T, between time.Duration) (late error) {
	t.Helper()
	for phase := range 16 {
		s := costly(t, replicas(3), func(s *setup) {
			s.stages, s.stateBytes, s.activationBytes, s.cost, s.stepDelay = 3, 4096, 6144, 6*time.Millisecond, 200*time.Millisecond
		})
		c := s.request(1500, 30)
		s.awaitTokens(c, 5)
		s.runFor(time.Duration(phase) * 330 * time.Millisecond)
		leaving := s.at(c, 1)
		leaving.drain()
		s.await("the handover", func() bool { return s.at(c, 1) != leaving })
		s.runFor(between)
		s.crash(s.at(c, 0), betweenTurns, false, false)
		s.crash(s.at(c, 1), betweenTurns, false, false)
		s.awaitClients()
		s.expect(c.err == nil, "the stream ended with: %v", c.err)
		late = cmp.Or(late, s.lateStreams())
	}
	return late
}

func TestCopiesAreInStepSoonAfterAHandover(t *testing.T) {
	t.Parallel()
	if err := lateAfterDrainAndLoss(t, 450*time.Millisecond); err != nil {
		t.Error(err)
	}
}

func TestTwoStagesLostWithinAStepOfAHandover(t *testing.T) {
	t.Parallel()
	if err := lateAfterDrainAndLoss(t, 100*time.Millisecond); err != nil {
		t.Error(err)
	}
}

// The only peer begins to drain before it has any of a stored prompt.
func TestAFirstTokenIsHeldThroughAMoveOfItsStandby(t *testing.T) {
	s, first, holder := storedOnce(t, func(s *setup) { s.latency = 5 * time.Millisecond })
	leaving := s.pick(func(p *process) bool { return p.runsStage() && p != holder })
	holder.engine.exportCost = 30 * time.Millisecond
	next := s.ask(first, 50)
	s.next(record.Reused, 0)
	leaving.drain()
	s.runFor(700 * time.Millisecond)
	move(s.world, leaving)
	s.awaitTokens(next, 1)
	s.judgeExposure()()
	s.finishAfterKill(next)
}

// The first stage computes for a minute what only the second's standby has found stored, and that takes over meanwhile.
func TestAPromptThatCatchesUpSurvivesTheLossOfALaterStage(t *testing.T) {
	s := costly(t, replicas(1), func(s *setup) { s.cost, s.activationBytes = 5*time.Millisecond, 3072 })
	first := s.request(longHistory, 2)
	last := s.at(first, 1)
	s.awaitClients()
	s.runFor(40 * time.Second)
	s.kill(s.firstStage())
	s.runFor(3 * time.Second)
	s.startStage(0, 0, "", false)
	other := s.startStage(1, 1, "", false)
	s.runFor(time.Second)
	s.freezeFor(last, betweenTurns, 900*time.Millisecond)
	s.gateway().owner.Poll(s.peerOf(last), s.gateway().clock())
	s.runFor(600 * time.Millisecond)
	next := s.ask(first, 2)
	s.runFor(10 * time.Second)
	s.expect(s.at(next, 1) == other, "it runs where it is stored")
	s.kill(other)
	s.awaitClients()
	s.expect(next.err == nil, "it ended with: %v", next.err)
	s.finish()
}

// The stages after the first have passed the whole prompt on within seconds, though only one has it stored.
func TestAPromptThatOnlyAMiddleStageHasStoredIsNotStalled(t *testing.T) {
	s := costly(t, replicas(1), func(s *setup) { s.stages, s.cost = 3, 200*time.Microsecond })
	first := s.request(longHistory, 2)
	lost := []*process{s.at(first, 0), s.at(first, 2)}
	s.awaitClients()
	s.runFor(40 * time.Second)
	for _, p := range lost {
		s.kill(p)
	}
	s.runFor(3 * time.Second)
	slow := s.startStage(0, 0, "", false)
	s.startStage(0, 2, "", false)
	s.runFor(time.Second)
	slow.engine.slowness = 25
	next := s.ask(first, 2)
	s.finish()
	s.expect(next.err == nil, "the next turn ended with: %v", next.err)
}
