package sim

import (
	"slices"
	"testing"
	"time"

	"fernhollow.example/baton/internal/gateway/owner"
	"fernhollow.example/baton/internal/record"
	"fernhollow.example/baton/internal/sys/clock"
)

// The rule of exposure_test.go, through resumes and through planned changes that overlap.

func TestARequestResumedBeforeItsFirstTokenStartsProtected(t *testing.T) {
	s, first, _ := storedOnce(t, func(*setup) {})
	s.latency = 30 * time.Millisecond // so a copy takes seconds
	next := s.ask(first, 50)
	s.runFor(time.Second)
	next.request.Earlier = next.stream.where
	next.handOff()
	s.awaitTokens(next, 1)
	s.expect(len(next.generations) == 2, "it was not resumed")
	s.judgeExposure()()
	s.finishAfterKill(next)
}

// A prompt's only cursor is from before it had a standby.
func TestAResumeFindsAStandbyThatItsCursorDoesNotName(t *testing.T) {
	s := costly(t, func(s *setup) { s.stages = 1 })
	c := s.request(longHistory, 20)
	c.request.Earlier = c.stream.where
	s.runFor(9 * time.Second)
	c.handOff()
	s.await("the resume", func() bool { return len(c.generations) == 2 })
	s.runFor(50 * time.Millisecond)
	s.finishAfterKill(c)
}

func TestAStreamThatIsHandedOffTwiceKeepsItsStandby(t *testing.T) {
	for phase := range 4 {
		s := costly(t, func(s *setup) { s.stages = 1 })
		c := s.request(longHistory, 100)
		s.awaitTokens(c, 10+phase)
		for range 2 {
			c.handOff()
			s.awaitTokens(c, 1)
			s.runFor(time.Millisecond)
		}
		s.expect(len(c.generations) == 3, "it had %d generations", len(c.generations))
		s.finishAfterKill(c)
	}
}

// The drain begins before the resume has adopted its standby.
func TestAResumeKeepsItsStandbyThroughADrain(t *testing.T) {
	eachLog(t, func(t *testing.T, logs func(*setup)) {
		for _, ofStandby := range []bool{true, false} {
			s := costly(t, logs, replicas(3), func(s *setup) { s.stepDelay = 200 * time.Millisecond })
			c := s.request(longHistory, 100)
			s.awaitTokens(c, 10)
			leaving := s.at(c, 1)
			if ofStandby {
				leaving = s.standbyOf(1)
			}
			s.awaitTokens(c, 1)
			c.handOff()
			s.next(record.Reused, 1)
			leaving.drain()
			s.runFor(700 * time.Millisecond)
			s.finishAfterKill(c)
		}
	})
}

func TestADrainingGatewayKeepsAStreamWhoseSecondCopyIsCatchingUp(t *testing.T) {
	s := costly(t, replicas(3), func(s *setup) { s.stages = 1 }, oneCopy)
	c := s.request(longHistory, 600)
	s.awaitTokens(c, 50)
	g, leaving := c.stream.generation, s.standbyOf(0)
	leaving.drain()
	s.awaitHalfCopy(g)
	s.await("the hand-off", func() bool {
		c.handOff()
		return g.Ended()
	})
	s.await("the drain's end", func() bool { return leaving.dead })
	s.awaitTokens(c, 5)
	copied := 0
	for _, e := range s.record {
		if e.Kind == record.Copied {
			copied += e.Count
		}
	}
	s.expect(copied < 2*longHistory+500, "%d positions were copied, so the second copy began again", copied)
	s.finishAfterKill(c)
}

// The holder's successor is on the stream's own machine, so it is no standby for the stream.
func TestAStreamStaysProtectedWhileItsHolderAndItsHeirMoveOnTwoMachines(t *testing.T) {
	s := costly(t, func(s *setup) { s.stages, s.hosts = 1, 2 })
	c := s.request(longHistory, 900)
	s.awaitTokens(c, 50)
	leaving := []*process{s.at(c, 0), s.standbyOf(0)}
	stop := s.judgeExposure()
	for _, p := range leaving {
		move(s.world, p)
		s.runFor(500 * time.Millisecond)
	}
	s.await("the moves' end", func() bool { return leaving[0].dead && leaving[1].dead })
	stop()
	s.finishAfterKill(c)
}

func TestAStandbyOutlastsAMoveOfItsReplacementsHolder(t *testing.T) {
	s := costly(t, replicas(3), func(s *setup) { s.stages, s.latency = 1, 5*time.Millisecond })
	c := s.request(longHistory, 900)
	s.awaitTokens(c, 50)
	holder, leaving := s.at(c, 0), s.standbyOf(0)
	third := s.pick(func(p *process) bool { return p.runsStage() && p != holder && p != leaving })
	holder.engine.exportCost = 20 * time.Millisecond
	stop := s.judgeExposure()
	leaving.drain()
	s.runFor(1500 * time.Millisecond)
	move(s.world, third)
	s.await("the drain's end", func() bool { return leaving.dead })
	stop()
	s.finishAfterKill(c)
}

func TestANewStandbyBehindALargeLogOutlastsItsHoldersDrain(t *testing.T) {
	s := costly(t, replicas(3), func(s *setup) { s.activationBytes, s.latency = 3072, 5*time.Millisecond }, oneCopy)
	c := s.request(longHistory, 400)
	s.awaitTokens(c, 20)
	s.at(c, 1).engine.exportCost = 20 * time.Millisecond
	s.crash(s.standbyOf(1), betweenTurns, false, false)
	s.startStage(3, 1, "", false)
	g := c.stream.generation
	s.await("a new standby", func() bool {
		return g.Spare(1) != nil && !g.Spare(1).Ready() && g.Spare(1).Has() > longHistory-2000
	})
	s.standbyOf(1).drain()
	s.runFor(300 * time.Millisecond)
	s.finishAfterKill(c)
}

// A prompt's copy never has all that its source has.
func TestASaferCopyOfAPromptOutlastsItsHoldersMove(t *testing.T) {
	s := costly(t, func(s *setup) { s.stages, s.hosts = 1, 1 })
	c := s.request(longHistory, 50)
	s.runFor(5 * time.Second)
	s.hosts = 3
	safer := s.startStage(2, 0, "", false)
	s.await("a safer copy", func() bool {
		return s.exposures.worst(s.at(c, 0), s.exposures.lacking) < time.Second && s.count(record.Copied, safer) > 0
	})
	stop := s.judgeExposure()
	move(s.world, safer)
	s.await("the move's end", func() bool { return safer.dead })
	stop()
	s.finishSmoothly()
}

func TestAPromptThatHasLostAStageTwiceGetsAStandby(t *testing.T) {
	s := costly(t, replicas(4), func(s *setup) { s.stages = 1 })
	c := s.request(2*longHistory, 2)
	for range 2 {
		s.runFor(3 * time.Second)
		s.crash(s.at(c, 0), betweenTurns, false, false)
	}
	s.runFor(10 * time.Second)
	s.judgeExposure()()
	s.finishAfterKill(c)
}

// killTwice makes a long prompt a suspect, each time after it has run for a while, and waits for the holders to be back.
func (s *script) killTwice(c *client, after time.Duration) {
	for range 2 {
		s.runFor(after)
		s.after(restartDelay, s.crash(s.at(c, 0), betweenTurns, false, false))
	}
	s.runFor(2 * time.Second)
}

func TestCopiesDoNotStallBehindALongSuspect(t *testing.T) {
	t.Parallel()
	for _, after := range []time.Duration{2 * time.Second, 20 * time.Second} {
		s := costly(t, replicas(6), func(s *setup) { s.stages, s.gateways, s.stateBytes = 1, 1, 64 })
		c := s.request(5*longHistory, 2)
		s.killTwice(c, after)
		late := s.retry(c, c.request.Sampling.Seed+1)
		s.awaitClients()
		s.expect(c.err == nil && late.err == nil, "kills after %v: they ended with %v and %v", after, c.err, late.err)
	}
}

func TestCopiesOfAPromptThatHasLostAStageTwiceGetStandbys(t *testing.T) {
	s := costly(t, replicas(6), func(s *setup) { s.stages, s.gateways, s.stateIgnoresSampling = 1, 1, false })
	c := s.request(2*longHistory, 100)
	s.retry(c, c.request.Sampling.Seed+1)
	s.killTwice(c, 2*time.Second)
	s.awaitTokens(c, 3)
	s.finishAfterKill(c)
}

// Its standby takes over only while it has tries left.
func TestALongPromptThatEndsEnginesEndsNoMoreForItsStandby(t *testing.T) {
	s := costly(t, replicas(8), func(s *setup) { s.stages = 1 })
	c := s.request(longHistory, 2)
	s.poison(c, 0, longHistory/2, exits)
	s.awaitClients()
	ended := slices.DeleteFunc(slices.Clone(s.processes), func(p *process) bool { return !p.dead })
	s.expect(len(ended) <= 4 && c.err != nil, "it ended %d processes, and has the error %v", len(ended), c.err)
}

func TestADrainHandsALongPromptOverOnceItsCopyIsLevel(t *testing.T) {
	s := costly(t, replicas(3), func(s *setup) { s.stages = 1 })
	c := s.request(3*longHistory, 5)
	s.runFor(time.Second)
	stop, leaving := s.judgeExposure(), s.at(c, 0)
	leaving.drain()
	s.expect(s.runUntil(10*time.Second, func() bool { return leaving.dead }), "the drain is not over")
	s.runFor(2 * time.Second)
	stop()
	s.finishSmoothly()
}

// The gateway hears of the drain, and then from the first stage, before the second has said that it has the state.
func TestAResumeKeepsItsStandbyThroughADrainThatBeganFirst(t *testing.T) {
	s := costly(t, replicas(3), func(s *setup) { s.stepDelay = 200 * time.Millisecond })
	c := s.request(longHistory, 100)
	s.awaitTokens(c, 10)
	leaving := s.at(c, 1)
	c.handOff()
	s.await("the resume", func() bool { return len(c.generations) == 2 })
	leaving.drain()
	s.after(5*time.Millisecond, s.block(s.gateway(), leaving))
	s.runFor(700 * time.Millisecond)
	s.finishAfterKill(c)
}

// The rebuild is left from a race, and gets no further.
func TestADrainHandsNothingToARebuildThatHasBeenPassed(t *testing.T) {
	s := costly(t, replicas(3), func(s *setup) { s.stages = 1 })
	c := s.request(3*longHistory, 5)
	s.runFor(4 * time.Second)
	g, leaving, peer := c.stream.generation, s.at(c, 0), s.standbyOf(0)
	leaving.drain()
	s.runFor(100 * time.Millisecond)
	gateway := s.gateway()
	gateway.turn(func(now clock.Time) {
		gateway.owner.DropSpare(g, 0, now)
		gateway.owner.AddSpare(g, 0, s.peerOf(peer), owner.Spare{}, now)
	})
	figures := s.finish()
	s.expect(figures.RebuiltPositions+figures.OtherRebuiltPositions < 2500, "%d positions were rebuilt", figures.RebuiltPositions+figures.OtherRebuiltPositions)
}
