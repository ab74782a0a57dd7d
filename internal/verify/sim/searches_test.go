package sim

import (
	"io"
	"slices"
	"testing"
	"time"

	"fernhollow.example/baton/internal/gateway/owner"
	"fernhollow.example/baton/internal/record"
	"fernhollow.example/baton/internal/sys/clock"
)

// cutInAStep leaves a stream whose last stage has a result that no gateway will get.
func (s *script) cutInAStep(c *client) {
	s.next(record.Stepped, s.stages-1)
	c.cutWithNoRest()
}

// cutWithNoRest ends a stream as a hand-off does, so that it leaves no transcript.
func (c *client) cutWithNoRest() {
	cut := c.stream
	c.stream = nil
	cut.gateway.turn(func(now clock.Time) { cut.gateway.owner.Cancel(cut.generation, owner.ErrHandedOff, now) })
}

func (s *script) expectNoStepAgain(c *client, what string) {
	s.t.Helper()
	s.verdict()
	s.expect(c.err == nil && s.stepsAgain() == 0, "measured: %s: it ended with %v, and %d steps ran again", what, c.err, s.stepsAgain())
}

// misname has the cursor name another holder for a stage, as if the client had missed a move from there.
func (c *client) misname(p *process) {
	c.request.Earlier.Holders = slices.Clone(c.request.Earlier.Holders)
	c.request.Earlier.Holders[p.info.Stage] = uint32(p.links.Instance())
}

func threeGateways(s *setup) { s.gateways = 3 }

// After a gateway's own cut, TCP brings each connection back at its own time.
func TestAResumeWaitsForTheLinkThatComesBackLast(t *testing.T) {
	t.Parallel()
	for name, change := range map[string]func(*setup){"no standbys": func(*setup) {}, "standbys": standbys} {
		for _, cursorNamesIt := range []bool{true, false} {
			s := newScript(t, change)
			c := s.streaming(20)
			last := s.at(c, 2)
			s.cutInAStep(c)
			s.runFor(20 * time.Millisecond)
			s.request(20, 200) // so that the gateway misses its holders
			s.after(3*time.Second, s.part(s.gateway(), s.stagesWhere(anyStage)))
			s.after(3900*time.Millisecond, s.part(s.gateway(), []*process{last}))
			s.runFor(3200 * time.Millisecond)
			if !cursorNamesIt {
				c.misname(s.pick(func(p *process) bool { return p.info.Stage == 2 && p != last }))
			}
			c.connect()
			s.expectNoStepAgain(c, name)
		}
	}
}

// The gateway wakes as a new instance, which has heard from nobody.
func TestAStreamThatOutlivesItsGatewaysNameWaitsForItsHolder(t *testing.T) {
	t.Parallel()
	s := newScript(t, threeGateways)
	s.seatJuries()
	s.patient = true
	c := s.streaming(20)
	gateway, last := c.stream.gateway, s.at(c, 2)
	s.next(record.Stepped, 2)
	s.freezeFor(gateway, betweenTurns, 3*time.Second)
	s.after(4400*time.Millisecond, s.part(gateway, []*process{last}))
	s.awaitClients()
	s.expect(s.restarts == 1, "%d processes lost their names", s.restarts)
	s.expectNoStepAgain(c, "after a pause")
}

// The gateway has no work on the lost machines, so only the resume can make it miss them.
func TestAResumeThatHasLostAStageWaitsAsLongAsAnyStream(t *testing.T) {
	t.Parallel()
	for silent, limit := range map[bool]time.Duration{false: 100 * time.Millisecond, true: 300 * time.Millisecond} {
		s := newScript(t, replicas(6), threeGateways, standbys, func(s *setup) { s.ownHosts, s.cost = true, 100*time.Microsecond })
		s.seatJuries()
		c := s.streaming(20)
		zone, gateway := s.zoneOf(s.at(c, 0)), c.stream.gateway
		c.stream = nil
		s.after(5*time.Second, s.directory.outage())
		s.kill(gateway)
		for _, p := range zone {
			s.crash(p, betweenTurns, silent, true)
		}
		since := s.now
		c.connect()
		s.awaitTokens(c, 1)
		measured(t, "silent: %v: the next token took %v", silent, s.now-since)
		s.expect(s.now-since < limit, "want under %v", limit)
		s.finish()
	}
}

// The gateways come back for long enough to send their clients away, and are then cut off again.
func TestTheResultsOfAStreamThatWasSentAwayOutlastAnOutageOfAllGateways(t *testing.T) {
	t.Parallel()
	s := newScript(t, twoGateways, replicas(1), smallStages(true))
	c := s.streaming(20)
	first := c.stream
	s.next(record.Stepped, 1)
	c.stream = nil
	heal := s.part(first.gateway, s.stagesWhere(anyStage))
	s.await("its end", func() bool { return first.ended })
	heal()
	s.runFor(6 * time.Second)
	s.crowdOut()
	c.connect()
	s.expectNoRepeatFor(c, "after 12 s")
}

func TestStateThatALongCallHasKeptPastItsTimeIsFreedWithThatCall(t *testing.T) {
	t.Parallel()
	for sinceTick := time.Duration(0); sinceTick < 200*time.Millisecond; sinceTick += 20 * time.Millisecond {
		s := newScript(t, twoGateways)
		c := s.streaming(20)
		stuck, gateway, g := s.at(c, 0), c.stream.gateway, c.stream.generation
		stuck.engine.stuckFor = 17*time.Second + sinceTick
		s.next(record.Stepped, 0)
		c.stream, c.done, c.cutOff = nil, true, true
		gateway.turn(func(now clock.Time) { gateway.owner.Cancel(g, owner.ErrCutOff, now) })
		s.verdict()
	}
}

// A call may end just before the holder's next look at its owners, so several lengths are tried.
func TestASilentGatewaysStateIsFreedWithTheLongCallThatUsesIt(t *testing.T) {
	t.Parallel()
	for i := range 3 {
		s := newScript(t)
		c := s.streaming(20)
		gateway := c.stream.gateway
		s.at(c, 0).engine.stuckFor = 17*time.Second + time.Duration(i)*25*time.Millisecond
		s.next(record.Stepped, 0)
		c.stream, c.done = nil, true
		s.crash(gateway, betweenTurns, true, false)
		s.verdict()
	}
}

func TestAFirstStepThatIsStillUnderWayIsKeptForAResume(t *testing.T) {
	t.Parallel()
	s := newScript(t, twoGateways)
	c := s.request(20, 5)
	gateway, g := c.stream.gateway, c.stream.generation
	s.at(c, 0).engine.stuckFor = 7 * time.Second
	s.next(record.Stepped, 0)
	c.stream, c.cutOff = nil, true
	gateway.turn(func(now clock.Time) { gateway.owner.Cancel(g, owner.ErrCutOff, now) })
	s.runFor(8 * time.Second)
	c.request.Earlier = g.Earlier()
	c.connect()
	s.expectNoStepAgain(c, "after 8 s")
}

// Only two gateways have any business with the stage, and the other one goes on with a larger jury.
func TestAStageOfASmallCellOutlastsTheDirectoryAndAGateway(t *testing.T) {
	s := newCells(t)
	gateways := s.gatewaysOf(1)
	c := s.streamingVia(gateways[0], 400)
	s.after(10*time.Second, s.directory.outage())
	s.runFor(3 * time.Second)
	s.after(5*time.Second, s.freeze(gateways[1], betweenTurns, false))
	s.runFor(4 * time.Second)
	s.expect(len(s.stagesWhere(func(p *process) bool { return p.guest != nil })) == 0, "measured: a stage has lost its lease")
	s.awaitClients()
	moved := slices.ContainsFunc(s.record, func(e recorded) bool { return e.Kind == record.Lost })
	s.expect(!moved && c.longestWait < 200*time.Millisecond, "a stream waited %v; a stage was given up: %v", c.longestWait, moved)
	s.expectNoStepAgain(c, "with a gateway paused")
}

// No stage fails in resumesMode, so only the end of its lease can excuse a step that runs twice.
var resumesMode = mode{name: "resumes", maxFaults: 8, healing: 1, replicas: 2, juries: true, faults: []namedFault{
	gatewayCut, gatewayCut, gatewayDrain, {"kill of a gateway", toGateway(kill)}, {"pause of a gateway", toGateway(pause)},
	{"cut of a gateway from the directory", toGateway(loseDirectory)}, {"stale view", staleView}, {"outage", outage},
	{"resume", resume}, {"resume", resume}, {"resume", resume}, {"move", move}, {"move", move}, {"drain", drain}, {"join", join},
}}

func runResumes(seed uint64, trace io.Writer) Result { return runMode(&resumesMode, seed, trace) }

func TestSeededTroubleOfGatewaysRedoesNoStep(t *testing.T) {
	t.Parallel()
	for seed := range uint64(300) {
		if r := runResumes(seed, tracer()); !r.OK() {
			t.Fatal(&r)
		}
	}
}

// The gateway has never heard from the holders of that cell.
func TestAResumeInAnotherCellGivesASilentHolderUpAsSoon(t *testing.T) {
	s := newCells(t, standbys, func(s *setup) { s.ownHosts, s.cost = true, 100*time.Microsecond })
	c := s.streamingVia(s.gatewaysOf(1)[0], 100)
	lost := s.holdersOf(c)
	c.stream, c.via = nil, s.gatewaysOf(3)[0]
	for _, p := range s.gatewaysOf(1) {
		s.kill(p)
	}
	for _, p := range lost {
		s.crash(p, betweenTurns, true, true)
	}
	c.connect()
	since := s.next(record.Began, 0).At
	s.awaitTokens(c, 1)
	measured(t, "the next token came %v after a gateway had taken the resume", s.now-since)
	s.expect(s.now-since < 500*time.Millisecond, "want under 500 ms")
	s.finish()
}

// Witnesses reach that holder, so it is not given up. Only it can say that it is no heir.
func TestAResumeWaitsForAHolderBehindABriefCut(t *testing.T) {
	t.Parallel()
	for _, state := range []string{"in place", "lost", "moved there"} {
		s := newScript(t, replicas(4), func(s *setup) { s.cost = 100 * time.Microsecond })
		c, other := s.streaming(20), s.streaming(20)
		s.runFor(2 * time.Second)
		last := s.at(c, 2)
		late := s.pick(func(p *process) bool { return p.info.Stage == 2 && p != last && p != s.at(other, 2) })
		s.cutInAStep(c)
		s.runFor(20 * time.Millisecond)
		switch state {
		case "lost":
			s.kill(last)
		case "moved there":
			c.misname(late)
			late = last
		}
		s.after(time.Second, s.part(s.gateway(), []*process{late}))
		since := s.now
		c.connect()
		s.awaitTokens(c, 1)
		measured(t, "with its state %s, the next token took %v", state, s.now-since)
		s.expect(s.now-since < 1300*time.Millisecond, "want about one permit after the cut")
		if state == "lost" {
			s.expect(s.finish().RedoneSteps <= 1, "more than the step in flight ran again")
		} else {
			s.expectNoStepAgain(c, state)
		}
	}
}

// The directory goes just after the stage has claimed its name, so the stage never gets a jury.
func TestAStageHandsItsWorkOverBeforeItsLeaseRunsOut(t *testing.T) {
	t.Parallel()
	for name, change := range map[string]func(*setup){"no standbys": func(*setup) {}, "standbys": standbys} {
		s := newScript(t, replicas(2), threeGateways, change, func(s *setup) { s.stages = 1 })
		s.seatJuries()
		newcomer := s.startStage(2, 0, "", false)
		newcomer.losesChanges, newcomer.missesAnswers = true, true
		s.runFor(100 * time.Millisecond)
		s.after(10*time.Second, s.directory.outage())
		for range 12 {
			s.request(20, 400)
		}
		s.runFor(500 * time.Millisecond)
		s.expect(newcomer.holder.Live() > 0, "the newcomer has no work")
		s.await("the end of its lease", func() bool { return newcomer.guest != nil || !newcomer.links.Leased(newcomer.clock()) })
		steps := s.count(record.Stepped, newcomer)
		s.runFor(200 * time.Millisecond)
		s.expect(s.count(record.Stepped, newcomer) == steps, "measured: it still had work then")
		s.awaitClients()
		newcomer.losesChanges, newcomer.missesAnswers = false, false
		measured(t, "%s: a stream waited %v", name, longestWait(s.clients))
		s.expect(longestWait(s.clients) < 500*time.Millisecond, "want under 500 ms")
		s.finishSmoothly()
	}
}

// The gateway cannot see the exit, and witnesses do not reach that process.
func TestAnExitBehindACutLinkCostsItsNeighboursNoWork(t *testing.T) {
	t.Parallel()
	for stage := range 3 {
		s := newScript(t, func(s *setup) { s.ownHosts = true })
		c := s.streaming(20)
		machine := s.holdersOf(c)
		s.after(time.Second, s.part(s.gateway(), machine))
		s.kill(machine[stage])
		s.finish()
		lost := s.gateway().owner.Stats().Evictions
		s.expect(lost == 1, "measured: %d stages lost their work with stage %d", lost, stage)
	}
}

// Nothing but the search makes the gateway miss that holder, and the directory is slow to drop it.
func TestASearchForMovedStateHasASilentHolderJudged(t *testing.T) {
	t.Parallel()
	s := newScript(t, func(s *setup) { s.cost, s.lease = 100*time.Microsecond, longLease })
	c := s.streaming(20)
	last := s.at(c, 2)
	c.hangUp(0)
	s.runFor(100 * time.Millisecond)
	s.crash(last, betweenTurns, true, true)
	c.misname(s.pick(func(p *process) bool { return p.info.Stage == 2 }))
	since := s.now
	c.connect()
	s.awaitTokens(c, 1)
	measured(t, "the next token took %v", s.now-since)
	s.expect(s.now-since < 400*time.Millisecond, "want under 400 ms")
	s.finish()
}

// The first gateway is cut off together with the heirs that it has chosen.
func TestAResumeWaitsForAnHeirOnAnIsland(t *testing.T) {
	t.Parallel()
	s := newScript(t, twoGateways, func(s *setup) { s.stages, s.lease = 1, longLease })
	c := s.newClient(0, 20, 800)
	c.request.Resumable = false // or its gateway would send it away
	s.awaitTokens(c, 5)
	unheard, first := c.stream, s.at(c, 0)
	other := s.pick(func(p *process) bool { return p.owner != nil && p != unheard.gateway })
	busy := s.at(s.streamingVia(other, 800), 0)
	s.runFor(1800 * time.Millisecond)
	heir := s.pick(func(p *process) bool { return p.holder != nil && p != first && p != busy })
	c.stream, c.via = nil, other
	island := func(p *process) bool { return p == unheard.gateway || p == heir }
	s.after(1500*time.Millisecond, s.part(unheard.gateway, []*process{busy}))
	s.after(1500*time.Millisecond, s.network.partition(&cut{blocks: func(from, to *process) bool {
		return island(from) != island(to) && !around(busy)(from, to) // so a witness reaches the heir
	}}))
	s.await("steps on the island", func() bool { return s.count(record.Stepped, heir) > 2 })
	c.connect()
	s.runFor(20 * time.Second)
	s.awaitClients()
	for range 12 { // so that the heir shows that it still works
		s.request(20, 20)
	}
	redone := s.finish().RedoneSteps
	s.expect(redone <= 1, "measured: %d steps ran again, though only the first holder was given up", redone)
}

// After a slow renewal, a holder turns to its jury later.
func TestTheOutageOfASlowDirectoryMovesNoWork(t *testing.T) {
	t.Parallel()
	s := newScript(t, replicas(3), threeGateways)
	s.seatJuries()
	for _, p := range s.processes {
		if p.holder != nil && p.info.Replica > 0 {
			p.answerDelay = 200 * time.Millisecond
		}
	}
	for range 12 {
		s.request(20, 400)
	}
	s.runFor(1500 * time.Millisecond)
	since := len(s.record)
	s.after(10*time.Second, s.directory.outage())
	s.runFor(2 * time.Second)
	s.expect(!s.clients[0].done, "the streams ended too soon")
	moves := len(slices.DeleteFunc(slices.Clone(s.record[since:]), func(e recorded) bool { return e.Kind != record.Current }))
	measured(t, "%d stages of streams moved", moves)
	s.expect(moves == 0, "want none")
	s.finishSmoothly()
}

// The first gateway hears neither the hang-up nor its holder, and the resume has not asked the newcomer.
func TestANewcomerRefusesAStreamThatHasBeenResumed(t *testing.T) {
	t.Parallel()
	s := newScript(t, twoGateways, oneStage, replicas(1))
	c := s.request(20, 400)
	s.awaitTokens(c, 5)
	first := c.stream.gateway
	s.after(3*time.Second, s.block(s.at(c, 0), first))
	c.hangUp(1900 * time.Millisecond)
	c.via = s.pick(func(p *process) bool { return p.owner != nil && p != first })
	c.connect()
	s.awaitTokens(c, 3)
	s.join(1)
	s.awaitClients()
	s.expect(c.err == nil && len(s.problems) == 0, "it ended with %v: %q", c.err, s.problems)
	expectNil(t, atMost("steps that ran again", s.stepsAgainSince(0), 0))
}

func TestAResumeWaitsForAnHeirThatItsClientNeverHeardOf(t *testing.T) {
	t.Parallel()
	for name, lose := range map[string]func(*script, *process){
		"killed": (*script).kill,
		"paused": func(s *script, p *process) { s.freezeFor(p, betweenTurns, 400*time.Millisecond) }, // so it answers with old results
	} {
		s := newScript(t, twoGateways, replicas(4))
		s.runFor(3 * time.Second)
		c := s.streaming(20)
		unheard, before := c.stream, c.stream.route[2]
		other := s.pick(func(p *process) bool { return p.owner != nil && p != unheard.gateway })
		s.streamingVia(other, 900)
		s.runFor(2 * time.Second)
		lose(s, s.at(c, 2))
		c.stream = nil
		s.await("the failover", func() bool { return unheard.route[2] != before })
		s.runFor(400 * time.Millisecond)
		s.next(record.Stepped, 2)
		c.stream = unheard
		heir, again := s.at(c, 2), s.stepsAgain()
		c.hangUp(0)
		s.after(400*time.Millisecond, s.part(other, []*process{heir}))
		c.via = other
		c.connect()
		s.verdict()
		s.expect(c.err == nil && s.stepsAgain() == again, "measured: %s: it ended with %v, and %d steps ran again", name, c.err, s.stepsAgain()-again)
	}
}

func TestAResumeAsksTheGuestOfAnotherGateway(t *testing.T) {
	t.Parallel()
	s := newScript(t, threeGateways, replicas(2))
	s.seatJuries()
	host, old := s.gateway(), s.pick(func(p *process) bool { return p.holder != nil && p.info.Stage == 2 })
	loseDirectory(s.world, host)
	s.runFor(3 * time.Second)
	old.die(false)
	guest := s.restart(old)
	loseDirectory(s.world, guest)
	s.runFor(3 * time.Second)
	c := s.streamingVia(host, 400)
	for s.at(c, 2) != guest {
		c = s.streamingVia(host, 400)
	}
	steps := s.count(record.Stepped, guest)
	s.await("a step", func() bool { return s.count(record.Stepped, guest) > steps })
	c.hangUp(0)
	c.via = s.pick(func(p *process) bool { return p.owner != nil && p != host })
	c.connect()
	s.awaitClients()
	s.expect(c.err == nil && len(s.problems)+s.stepsAgain() == 0, "measured: it ended with %v, and %d steps ran again: %q", c.err, s.stepsAgain(), s.problems)
}

func TestAWokenGatewayFindsTheHolderOfItsResults(t *testing.T) {
	t.Parallel()
	for _, lag := range []time.Duration{0, 500 * time.Millisecond, 1500 * time.Millisecond} {
		for _, drains := range []bool{false, true} {
			s := newScript(t, replicas(6))
			c := s.streaming(20)
			last := s.at(c, 2)
			s.patient = true
			s.next(record.Stepped, 0)
			s.after(4*time.Second, pause(s.world, s.gateway()))
			s.after(4*time.Second+lag, s.part(s.gateway(), []*process{last}))
			if drains {
				s.after(100*time.Millisecond, func() { last.drainWithin(time.Second) })
			}
			s.awaitClients()
			s.expect(c.err == nil && s.stepsAgain() == 0, "measured: lag %v, drain %v: it ended with %v, and %d steps ran again", lag, drains, c.err, s.stepsAgain())
		}
	}
}
