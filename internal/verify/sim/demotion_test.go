package sim

import (
	"testing"
	"time"

	"fernhollow.example/baton/internal/gateway/owner"
	"fernhollow.example/baton/internal/gateway/placement"
	"fernhollow.example/baton/internal/sys/clock"
	"fernhollow.example/baton/internal/wire"
	"fernhollow.example/baton/model"
)

// leftSlow returns a long stream whose last stage has just been moved off a holder that is slow for a while.
func leftSlow(t *testing.T, lasts time.Duration, change ...func(*setup)) (*script, *client) {
	t.Helper()
	s := costly(t, append(change, func(s *setup) { s.keepTurns = 0 })...)
	for range s.replicas { // so that every holder has a speed to compare
		s.request(200, 100)
	}
	c := s.request(8000, 400)
	s.awaitTokens(c, 30)
	slow := s.at(c, 1)
	s.after(lasts, raise(&slow.engine.slowness, 30))
	s.await("a move", func() bool { return s.at(c, 1) != slow })
	return s, c
}

func TestAMoveOffASlowHolderLeavesAStandbyThere(t *testing.T) {
	eachLog(t, func(t *testing.T, change func(*setup)) {
		t.Helper()
		for _, count := range []int{2, 3} {
			for _, after := range []time.Duration{50 * time.Millisecond, 1500 * time.Millisecond} {
				s, c := leftSlow(t, time.Second, change, replicas(count))
				s.runFor(after)
				s.finishAfterKill(c)
			}
		}
	})
}

func TestAStandbyLeavesAHolderThatStaysSlow(t *testing.T) {
	s, c := leftSlow(t, time.Minute, replicas(3))
	left := c.stream.generation.Spare(1).Peer()
	s.await("another standby", func() bool { return c.stream.generation.Spare(1).Peer() != left })
	s.finishAfterKill(c)
}

// Behind other copies, the first standby gets nothing new before it takes over again. A third replica's copy of it
// can then arrive before its Activate, and find nothing to copy yet.
func TestAnEmptyCopyDoesNotReplaceTheStandbyAtASlowHolder(t *testing.T) {
	s := newSeededScript(t, 43, func(s *setup) {
		s.standby, s.disks, s.keepTurns, s.ownHosts, s.stateIgnoresSampling = placement.ByBudget, true, time.Minute, true, true
		s.stateBytes, s.activationBytes, s.maxPositions, s.eventLimit = 128, 512, 1<<14, 10*maxEvents
		s.cost, s.stepDelay, s.latency, s.device.limits = 4*time.Millisecond, 5*time.Millisecond, 200*time.Microsecond, model.Limits{Steps: 2}
	})
	for range 3 {
		s.awaitTokens(s.request(2000, 6000), 1)
	}
	var chat func()
	chat = func() {
		s.newClient(0, 10, 20).refusals = maxRefusals
		s.after(300*time.Millisecond, chat)
	}
	chat()
	c := s.clients[0]
	for _, wait := range []time.Duration{10 * time.Second, 1037732175} {
		s.runFor(wait)
		slow := s.at(c, 1)
		slow.engine.slowness = 60
		s.await("a move", func() bool { return s.at(c, 1) != slow })
		slow.engine.slowness = 1
	}
	s.runFor(300 * time.Millisecond)
	s.crash(s.at(c, 1), betweenTurns, false, false)
	s.awaitTokens(c, 3)
	s.expect(c.longestWait < recoveryTime, "the stream waited %v", c.longestWait)
}

func TestAResumeAfterAMoveOffASlowHolderRedoesNoStep(t *testing.T) {
	for _, after := range []time.Duration{0, time.Millisecond, 40 * time.Millisecond, time.Second} {
		s, c := leftSlow(t, time.Second, func(s *setup) { s.gateways = 2 })
		s.runFor(after)
		c.hangUp(time.Second)
		c.connect()
		s.runFor(2 * time.Second)
		s.finishAfterKill(c)
	}
}

// A stream that waits behind another call has an input that it has not computed.
func TestAQueuedStreamLeavesAStandbyAtASlowHolder(t *testing.T) {
	eachLog(t, func(t *testing.T, change func(*setup)) {
		t.Helper()
		for stage := range 2 {
			for _, after := range []time.Duration{0, 300 * time.Millisecond} {
				s := costly(t, change, func(s *setup) {
					s.keepTurns, s.stepDelay, s.device = 0, 0, device{callCost: 10 * time.Millisecond, limits: model.Limits{Steps: 1}}
				})
				c := s.request(7000, 400)
				s.awaitTokens(c, 30)
				for range 8 {
					s.request(20, 300)
				}
				s.runFor(2 * time.Second)
				slow := s.at(c, stage)
				slow.engine.slowness = 200
				s.await("a move", func() bool { return s.at(c, stage) != slow })
				slow.engine.slowness = 1
				s.runFor(after)
				c.longestWait = 0
				s.kill(s.at(c, stage))
				s.awaitTokens(c, len(c.request.Seen)+3)
				s.expect(c.longestWait < recoveryTime, "the stream waited %v for stage %d", c.longestWait, stage)
				s.expect(s.verdict().Failed == 0, "a generation failed")
			}
		}
	})
}

// twoLong returns two streams that are too long to rebuild, each with its standby at the other's holder.
func twoLong(t *testing.T) (s *script, a, b *client) {
	t.Helper()
	s = costly(t, oneStage, func(s *setup) { s.keepTurns = 0 })
	a, b = s.request(7000, 700), s.request(7000, 700)
	s.awaitTokens(a, 100)
	if s.at(a, 0) == s.at(b, 0) {
		t.Fatal("the streams share a holder")
	}
	return s, a, b
}

// callOnce makes the next call of a holder take some time, and returns once that has ended.
func (s *script) callOnce(p *process, takes time.Duration) {
	s.t.Helper()
	s.callOnceFor(p, takes, takes+100*time.Millisecond)
}

// callOnceFor returns some time into that call.
func (s *script) callOnceFor(p *process, takes, wait time.Duration) {
	s.t.Helper()
	steps := p.holder.Stats().Steps
	p.engine.slowness = int(takes / s.cost)
	s.await("a call", func() bool { return p.holder.Stats().Steps > steps })
	s.runFor(time.Millisecond)
	p.engine.slowness = 1
	s.runFor(wait)
}

// sendTo gives the holder of a model of one stage a short request.
func (s *script) sendTo(p *process) {
	c := s.newClient(0, 20, 2)
	c.request.Resumed, c.request.Earlier = true, owner.Whereabouts{Generation: 1, Holders: []uint32{uint32(p.links.Instance())}}
}

func TestOneLongCallLeavesTheStandbysAtItsHolder(t *testing.T) {
	s, a, b := twoLong(t)
	s.callOnce(s.at(b, 0), 1500*time.Millisecond)
	s.finishAfterKill(a)
}

func TestAStreamThatLeavesAStuckHolderLeavesAStandbyThere(t *testing.T) {
	s := costly(t, oneStage, func(s *setup) { s.keepTurns, s.device.limits = 0, model.Limits{Positions: 1} })
	c := s.request(7000, 300)
	s.awaitTokens(c, 30)
	stuck := s.at(c, 0)
	s.runFor(10 * time.Millisecond) // its next step is a step delay away
	s.sendTo(stuck)
	s.callOnce(stuck, 2*time.Second)
	s.expect(s.at(c, 0) != stuck, "the stream has not moved")
	s.finishAfterKill(c)
}

func TestOneLongCallLeavesStreamsTheirStandbysAtASlowHolder(t *testing.T) {
	s, a, b := twoLong(t)
	first, second := s.at(a, 0), s.at(b, 0)
	first.engine.slowness = 20
	s.await("a move", func() bool { return s.at(a, 0) == second })
	first.engine.slowness = 1
	s.runFor(100 * time.Millisecond)
	s.callOnce(second, 2*time.Second)
	s.finishAfterKill(a)
}

func TestAResumeWhoseCursorIsOlderThanAMoveFindsTheStandbyThatItLeft(t *testing.T) {
	eachLog(t, func(t *testing.T, change func(*setup)) {
		t.Helper()
		for _, count := range []int{2, 3} {
			s, c := leftSlow(t, time.Second, change, replicas(count))
			c.hangUp(0)
			c.connect()
			s.runFor(time.Second)
			s.finishAfterKill(c)
		}
	})
}

// A false alarm has a standby loaded, and one at the stream's home then takes over.
func TestAStreamThatGoesHomeLeavesAStandby(t *testing.T) {
	s, c := leftSlow(t, time.Second)
	away := s.at(c, 1)
	s.runFor(2 * wire.Probation)
	s.gateway().turn(func(now clock.Time) { s.gateway().owner.Load(c.stream.generation.Spare(1), wire.AtOnce, now) })
	s.await("a move home", func() bool { return s.at(c, 1) != away })
	s.finishAfterKill(c)
}

// killDuringCall kills a long stream's holder some time into a call of its standby's engine, and returns the stream's longest wait.
func killDuringCall(t *testing.T, takes, after time.Duration, stage int, change ...func(*setup)) time.Duration {
	t.Helper()
	s := costly(t, append(change, replicas(3), func(s *setup) { s.keepTurns, s.device.limits = 0, model.Limits{Positions: 1} })...)
	c := s.request(7000, 300)
	s.awaitTokens(c, 30)
	standby := s.standbyOf(stage)
	short := s.newClient(0, 20, 2)
	short.request.Resumed, short.request.Earlier = true, owner.Whereabouts{Generation: 1, Holders: make([]uint32, s.stages)}
	short.request.Earlier.Holders[stage] = uint32(standby.links.Instance())
	s.callOnceFor(standby, takes, after)
	s.kill(s.at(c, stage))
	s.awaitClients()
	s.expect(c.err == nil, "the stream ended with %v", c.err)
	return c.longestWait
}

func TestAKillDuringALongCallAtTheStandbyCostsUnderFiveSeconds(t *testing.T) {
	eachLog(t, func(t *testing.T, change func(*setup)) {
		t.Helper()
		for _, takes := range []time.Duration{2 * time.Second, 4 * time.Second} {
			for _, at := range [][2]int{{0, 1}, {0, 2}, {1, 2}} {
				if waited := killDuringCall(t, takes, 1200*time.Millisecond, at[0], change, func(s *setup) { s.stages = at[1] }); waited >= 5*time.Second {
					t.Errorf("with a call of %v at stage %d of %d, the stream waited %v", takes, at[0], at[1], waited)
				}
			}
		}
	})
}

// The rebuild takes 7 s.
func TestAStreamDoesNotWaitForACallAtItsStandbyThatNeverReturns(t *testing.T) {
	if waited := killDuringCall(t, time.Minute, 1200*time.Millisecond, 0, oneStage); waited >= 9*time.Second {
		t.Errorf("the stream waited %v", waited)
	}
}

func TestAStandbyLeavesAHungEngineEvenForItsStreamsMachine(t *testing.T) {
	if waited := killDuringCall(t, time.Minute, 6*time.Second, 0, oneStage, func(s *setup) { s.hosts = 2 }); waited >= time.Second {
		t.Errorf("the stream waited %v", waited)
	}
}

// killDuringVeryLongCall returns a stream's longest wait. The call has 7 s left, and the rebuild takes as long.
func killDuringVeryLongCall(t *testing.T, count int, change ...func(*setup)) time.Duration {
	t.Helper()
	s := costly(t, append(change, oneStage, replicas(count), func(s *setup) { s.keepTurns = 0 })...)
	c := s.request(7000, 300)
	s.awaitTokens(c, 30)
	standby := s.standbyOf(0)
	s.sendTo(standby)
	standby.engine.slowness = 2000
	s.runFor(10 * time.Millisecond)
	standby.engine.slowness = 1
	s.runFor(1200 * time.Millisecond)
	measured(t, "late after the kill: %v", s.lateAfterKill(c))
	return c.longestWait
}

func TestAKillDuringAVeryLongCallAtTheStandbyCostsNoRebuild(t *testing.T) {
	if waited := killDuringVeryLongCall(t, 3); waited > 5*time.Second {
		t.Errorf("the stream waited %v", waited)
	}
}

// No other engine is left, so no token can come before that call ends.
func TestAKillDuringAVeryLongCallAtTheOnlyPeerCostsOnlyThatCall(t *testing.T) {
	if waited := killDuringVeryLongCall(t, 2); waited > 7*time.Second {
		t.Errorf("the stream waited %v", waited)
	}
}

// loseHeirInHandover kills a long stream's heir once its holder, which is in a slow call, has been asked to hand back.
func loseHeirInHandover(t *testing.T, leave func(*script, *process), change ...func(*setup)) error {
	t.Helper()
	s := costly(t, append(change, func(s *setup) { s.keepTurns, s.stepDelay = 0, time.Millisecond })...)
	for range s.replicas {
		s.request(200, 100)
	}
	c := s.request(7000, 600)
	s.awaitTokens(c, 30)
	leaving := s.at(c, 1)
	leaving.engine.slowness = 300
	leave(s, leaving)
	s.await("a handover", func() bool { return !c.stream.generation.Current(1).Serving() })
	leaving.engine.slowness = 1
	heir := c.stream.generation.Spare(1).Peer().Address.Instance
	s.crash(s.pick(func(p *process) bool { return p.holder != nil && p.links.Instance() == heir }), betweenTurns, false, false)
	s.verdict()
	return s.lateStreams()
}

func TestAStreamGoesBackToItsSlowHolderIfItsHeirIsLostDuringTheHandover(t *testing.T) {
	eachLog(t, func(t *testing.T, change func(*setup)) {
		t.Helper()
		for _, count := range []int{2, 3} {
			if err := loseHeirInHandover(t, func(*script, *process) {}, change, replicas(count)); err != nil {
				t.Errorf("with %d replicas, %v", count, err)
			}
		}
	})
}

func TestAStreamGoesBackToItsDrainingHolderIfItsHeirIsLostDuringTheHandover(t *testing.T) {
	eachLog(t, func(t *testing.T, change func(*setup)) {
		t.Helper()
		for _, slowness := range []int{1, 300} {
			leave := func(s *script, p *process) { p.engine.slowness = slowness; drain(s.world, p) }
			if err := loseHeirInHandover(t, leave, change); err != nil {
				t.Errorf("with calls %d times as long, %v", slowness, err)
			}
		}
	})
}

func TestAnHeirThatIsLostDuringADrainCostsNoRebuild(t *testing.T) {
	if err := loseHeirInHandover(t, func(s *script, p *process) { drain(s.world, p) }, replicas(3)); err != nil {
		t.Error(err)
	}
}

// The stream has no copy yet, so it leaves for a rebuild of 7 s.
func TestAStreamGoesBackToAHolderWhoseLongExportHasEnded(t *testing.T) {
	s := costly(t, oneStage, replicas(1), func(s *setup) { s.keepTurns = 0 })
	c := s.request(7000, 600)
	s.awaitTokens(c, 30)
	holder := s.at(c, 0)
	s.startStage(1, 0, "", false)
	s.standbyOf(0)
	holder.engine.exportCost = 1600 * time.Millisecond
	s.await("a move", func() bool { return s.at(c, 0) != holder })
	holder.engine.exportCost = 0
	s.finish()
	measured(t, "the stream waited %v", c.longestWait)
	s.expect(c.longestWait < 3*time.Second, "want under 3 s")
}

func TestASlowEngineIsLeftForAPeerThatHasRunNothing(t *testing.T) {
	eachLog(t, func(t *testing.T, change func(*setup)) {
		t.Helper()
		s := newScript(t, replicas(2), change)
		c := s.request(500, 300)
		s.awaitTokens(c, 20)
		slow := s.at(c, 1)
		slow.engine.callCost = 100 * time.Millisecond
		s.expect(s.runUntil(2*time.Second, func() bool { return s.at(c, 1) != slow }), "the stream stays on the slow engine")
		s.expect(s.finish().RedoneSteps == 0, "a step ran again")
	})
}
