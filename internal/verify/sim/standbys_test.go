package sim

import (
	"slices"
	"testing"
	"time"

	"fernhollow.example/baton/internal/gateway/owner"
	"fernhollow.example/baton/internal/record"
)

func TestResumeFindsTheOldStandbyOfAStageThatFrozeWithItsGateway(t *testing.T) {
	for _, after := range []time.Duration{0, 50 * time.Millisecond, 150 * time.Millisecond, 400 * time.Millisecond} {
		for stage := range 3 {
			s := newScript(t, replicas(3), standbys, func(s *setup) { s.gateways = 2 })
			c := s.streaming(1000)
			s.runFor(300 * time.Millisecond)
			s.freezeFor(s.at(c, stage), betweenTurns, 3*time.Second)
			lost := c.stream.gateway
			c.hangUp(time.Hour)
			lost.die(false)
			s.runFor(after)
			c.connect()
			f := s.finish()
			s.expect(f.Completed == 1 && f.RebuiltPositions+f.OtherRebuiltPositions < 100 && f.Steps < s.stages*1300,
				"stage %d, resumed after %v, computed its prompt again: %+v", stage, after, f)
		}
	}
}

func TestStandbysOutlastAnIdleLink(t *testing.T) {
	s := newScript(t, replicas(2), standbys, func(s *setup) { s.stages, s.stepDelay = 1, 100*time.Millisecond })
	c := s.request(500, 3000)
	s.runFor(5 * time.Minute)
	s.finishSmoothly()
	s.expect(c.err == nil && s.count(record.Placed, s.gateway()) == 2, "the gateway made %d bindings, want one and its standby", s.count(record.Placed, s.gateway()))
}

// A standby's holder probes a quiet link, and gets no answer. Its clock's lead must not count as a round trip.
func TestClockDriftDoesNotMakeAQuietLinkDead(t *testing.T) {
	s := newScript(t, replicas(2), standbys, func(s *setup) { s.stepDelay, s.cost = 100*time.Millisecond, 20*time.Microsecond })
	c := s.request(200, 600)
	for _, p := range s.processes {
		if p.holder != nil && p.info.Replica != s.at(c, 0).info.Replica {
			p.setDrift(maxDriftPPM)
		} else {
			p.setDrift(-maxDriftPPM)
		}
	}
	s.runFor(150 * time.Second)
	for stage := range s.stages {
		s.expect(c.stream.generation.Spare(stage) != nil, "stage %d has lost its standby", stage)
	}
	s.finishSmoothly()
}

// setDrift changes the rate of a process's clock, and keeps its reading.
func (p *process) setDrift(ppm int64) {
	before := p.clock()
	p.ppm = ppm
	p.offset += before - p.clock()
}

// The stream's second copy lacks far more than the prompt's standby does, and takes many seconds to make.
func TestASecondCopyDoesNotHoldUpTheCopyOfAPrompt(t *testing.T) {
	s := costly(t, replicas(3), oneStage, func(s *setup) { s.keepTurns = 0 })
	c := s.request(4*longHistory, 1000)
	leaving := s.at(c, 0)
	s.awaitTokens(c, 50)
	prompt := s.newClient(0, longHistory, 2)
	prompt.request.Resumed, prompt.request.Earlier = true, owner.Whereabouts{Generation: 1, Holders: []uint32{uint32(leaving.links.Instance())}}
	s.runFor(2 * time.Second)
	s.expect(s.at(prompt, 0) == leaving, "the prompt runs elsewhere")
	leaving.engine.exportPace = 100 * time.Microsecond
	stop := s.judgeExposure()
	leaving.drain()
	s.await("the drain", func() bool { return leaving.dead })
	stop()
	s.finishSmoothly()
}

// awaitHalfCopy returns a copy of a first stage that has over half of a long history, and has yet to catch up.
func (s *script) awaitHalfCopy(g *owner.Generation) *owner.Binding {
	s.t.Helper()
	half := func(b *owner.Binding) bool { return !b.Kept() && !b.Ready() && b.Has() > longHistory/2 }
	s.await("half a copy", func() bool { return slices.ContainsFunc(g.Copies(0), half) })
	return g.Copies(0)[slices.IndexFunc(g.Copies(0), half)]
}

// oneCopy is for tests of how a long stream's only copy is replaced. With no disks and no idle memory, it gets no second.
func oneCopy(s *setup) { s.disks, s.memory = false, int64(4*longHistory*s.stateBytes) }

func TestALongStreamOutlastsTheLossOfItsHolderAndItsStandby(t *testing.T) {
	eachLog(t, func(t *testing.T, logs func(*setup)) {
		for _, apart := range []time.Duration{0, 300 * time.Millisecond} {
			for _, silent := range []bool{false, true} {
				s := costly(t, logs, replicas(4), func(s *setup) { s.ownHosts = true })
				c := s.request(7000, 400)
				s.awaitTokens(c, 150)
				copies := c.stream.generation.Copies(1)
				s.expect(len(copies) == 2 && copies[1].Stored(), "it has %d copies, or the second takes memory", len(copies))
				standby := s.pick(func(p *process) bool { return p.runsStage() && s.peerOf(p) == copies[0].Peer() })
				s.crash(s.at(c, 1), betweenTurns, silent, false)
				s.runFor(apart)
				s.crash(standby, betweenTurns, silent, false)
				s.finish()
				measured(t, "with losses %v apart, silent: %v, the stream waited %v", apart, silent, c.longestWait)
				s.expect(c.longestWait < 3*time.Second, "want under 3 s")
			}
		}
	})
}

// A prompt keeps the engine in calls of 100 ms, and a copy gets it only in between.
func TestAnExposedStreamIsSoonCopiedBesideALongPrompt(t *testing.T) {
	s := costly(t, oneStage, replicas(1), func(s *setup) { s.cost, s.device.callCost = 5*time.Millisecond, 50*time.Millisecond })
	c := s.request(3000, 300)
	s.awaitTokens(c, 5)
	s.request(4000, 2)
	s.startStage(1, 0, "", false)
	joined, g := s.now, c.stream.generation
	s.await("a standby", func() bool { return g.Spare(0) != nil && g.Spare(0).Has() > 2200 })
	measured(t, "a loss would cost under 4 s after %v", s.now-joined)
	s.expect(s.now-joined < 5*time.Second, "want under 5 s")
}

// The short stream takes half a second to rebuild, and the long one 12 s.
func TestACheapCopyDoesNotWaitForAPeersRebuilds(t *testing.T) {
	s := costly(t, oneStage, replicas(1), func(s *setup) { s.stateBytes = 32 })
	s.awaitTokens(s.request(longHistory, 500), 2)
	short := s.request(500, 300)
	s.awaitTokens(short, 2)
	s.crash(s.at(short, 0), betweenTurns, false, false)
	s.startStage(1, 0, "", false)
	s.awaitTokens(short, 10)
	s.startStage(2, 0, "", false)
	s.runFor(2 * time.Second)
	s.expect(short.stream.generation.Spare(0) != nil, "measured: the short stream has no standby")
}

// The network is so slow that the standby could leave before its owner hears of the drain.
func TestAStandbyWhoseDrainTimesOutWaitsForAnOrderToTakeOver(t *testing.T) {
	t.Parallel()
	chosen := 0
	for later := time.Duration(0); later < 300*time.Millisecond; later += 3 * time.Millisecond {
		s := newScript(t, standbys, func(s *setup) { s.stages, s.latency = 1, 40*time.Millisecond })
		c := s.streaming(20)
		s.await("a standby", func() bool { return !lacksStandby(c) })
		holder, heir := s.at(c, 0), s.spareOf(c, 0)
		holder.drainWithin(time.Millisecond)
		s.after(later, func() { heir.drainWithin(time.Millisecond) })
		s.await("the takeover", func() bool { return s.at(c, 0) != holder })
		if s.at(c, 0) == heir {
			chosen++
			s.expect(s.finish().Failovers == 0, "measured: with its drain %v later, the heir was lost", later)
		}
	}
	if chosen < 20 {
		t.Errorf("the standby was chosen only %d times", chosen)
	}
}
