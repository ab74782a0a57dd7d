package sim

import (
	"slices"
	"testing"
	"time"

	"fernhollow.example/baton/internal/gateway/cells"
	"fernhollow.example/baton/internal/verify/known"
	"fernhollow.example/baton/internal/wire"
)

func (s *script) expectAllToFinishWithin(limit time.Duration) {
	s.t.Helper()
	s.awaitClients()
	measured(s.t, "a stream waited %v", longestWait(s.clients))
	s.expect(!slices.ContainsFunc(s.clients, func(c *client) bool { return c.err != nil }), "measured: a stream has failed")
	s.expect(longestWait(s.clients) < limit, "want under %v", limit)
}

func (p *process) admits() bool { return p.owner.Admits(p.clock()) == nil }

func TestTheLastGatewayGoesOnWithItsStreamsAndNoDirectory(t *testing.T) {
	t.Parallel()
	for seed := range uint64(6) {
		s := withJuries(t, seed, 3, replicas(1+int(seed)*2))
		s.directory.outage()
		s.runFor(3 * time.Second)
		survivor := s.streaming(10).stream.gateway
		for _, gateway := range s.liveGateways() {
			if gateway != survivor {
				gateway.die(seed%2 == 0)
			}
		}
		s.expectAllToFinishWithin(5 * time.Second)
		s.expect(s.restarts == 1, "measured: %d processes started anew", s.restarts)
		s.expect(s.finish().RedoneSteps == 0, "measured: a step ran twice")
	}
}

// loseGatewaysAndMachines has one gateway of three outlive the others, and a while later some machines of three.
// It returns how many of that gateway's streams fail.
func loseGatewaysAndMachines(t *testing.T, machines int, later time.Duration) (failed int) {
	t.Helper()
	s := withJuries(t, 1, 3, ownMachines)
	s.directory.outage()
	s.runFor(3 * time.Second)
	for range 18 {
		s.newClient(0, 20, 200).request.Resumable = false
	}
	s.runFor(time.Second)
	survivor, first := s.clients[0].stream.gateway, s.at(s.clients[0], 1).info.Replica
	for _, gateway := range slices.DeleteFunc(s.liveGateways(), func(p *process) bool { return p == survivor }) {
		s.crash(gateway, betweenTurns, true, false)
	}
	s.runFor(later)
	for _, p := range s.stagesWhere(func(p *process) bool { return (p.info.Replica-first+3)%3 < machines }) {
		s.crash(p, betweenTurns, true, false)
	}
	s.verdict()
	return int(survivor.owner.Stats().Failed)
}

// To the gateway this may be a split, in which going on would run healthy stages' steps again.
func TestKnownTheLastGatewayHasAStreamOnASilentStage(t *testing.T) {
	t.Parallel()
	expectNil(t, atMost("streams that failed while it still had a lease", loseGatewaysAndMachines(t, 1, 0), 0))
	withMost, atLeaseEnd := loseGatewaysAndMachines(t, 2, 0), loseGatewaysAndMachines(t, 1, 1700*time.Millisecond)
	t.Logf("%d streams failed with most machines, and %d with one at the lease's end", withMost, atLeaseEnd)
	known.Fails(t, "last-gateway-waits-for-silent-stage", atMost("streams that failed", withMost+atLeaseEnd, 0))
}

func TestAGatewayThatWakesFindsTheGuestThatItMissed(t *testing.T) {
	t.Parallel()
	s := withJuries(t, 1, 3, replicas(1))
	s.directory.outage()
	s.runFor(3 * time.Second)
	c := s.streaming(10)
	stage := s.at(c, 0)
	s.freezeFor(c.stream.gateway, betweenTurns, 3*time.Second)
	stage.die(false)
	s.restart(stage)
	s.expectAllToFinishWithin(5 * time.Second)
}

// No other gateway invites the stage, and this one has no lease until every stage has.
func TestTheOnlyGatewayWakesToAStageThatHasRestarted(t *testing.T) {
	t.Parallel()
	for _, silent := range []bool{false, true} {
		s := withJuries(t, 1, 1, replicas(1))
		s.directory.outage()
		s.runFor(3 * time.Second)
		c := s.streaming(10)
		stage := s.at(c, 0)
		s.freezeFor(c.stream.gateway, betweenTurns, 3*time.Second)
		stage.die(silent)
		s.restart(stage)
		s.expectAllToFinishWithin(6 * time.Second)
	}
}

// The stages wake with no lease, and have no peer to which they could lose their work.
func TestStreamsOutlastAPauseOfAWholeStageWithNoDirectory(t *testing.T) {
	t.Parallel()
	secondStage := func(p *process) bool { return p.owner == nil && p.info.Stage == 1 }
	everything := func(*process) bool { return true }
	for name, test := range map[string]struct {
		gateways int
		pauses   func(*process) bool
	}{
		"one stage": {1, secondStage}, "everything": {1, everything}, "everything, with three gateways": {3, everything},
	} {
		s := withJuries(t, 1, test.gateways)
		s.directory.outage()
		s.runFor(3 * time.Second)
		for round := range 2 { // the second time, they are guests already
			s.crowd(9, 100)
			for _, p := range s.processes {
				if test.pauses(p) {
					s.after(3*time.Second, s.freeze(p, betweenTurns, false))
				}
			}
			s.awaitClients()
			failed, wait := countFailed(s.clients), longestWait(s.clients)
			s.expect(failed == 0 && wait < 7*time.Second, "measured: %s, round %d: %d streams failed, and one waited %v", name, round, failed, wait)
			s.runFor(3 * time.Second)
		}
		s.verdict()
	}
}

func TestASideWithEveryStageServesOnceItsStreamsHaveEnded(t *testing.T) {
	t.Parallel()
	s := withJuries(t, 1, 3)
	gateway := s.crowd(18, 400)[0].stream.gateway
	s.partFrom(slices.DeleteFunc(slices.Clone(s.processes), func(p *process) bool {
		return p != gateway && (p.owner != nil || p.info.Replica != 0)
	})...)
	s.runFor(5 * time.Second)
	s.expect(s.runUntil(35*time.Second, gateway.admits), "measured: it still refuses requests")
}

// The holders beyond the cut have dropped their results by then, so batch work gains nothing by waiting for them.
func TestBatchWorkKeepsASideWithEveryStageDownOnlyWhileResultsLast(t *testing.T) {
	t.Parallel()
	s := withJuries(t, 1, 3)
	for range 18 {
		c := s.newClient(0, 20, 200)
		c.request.Tier, c.request.Resumable = wire.Batch, false
	}
	for _, c := range s.clients {
		s.awaitTokens(c, 1)
	}
	gateway := s.clients[0].stream.gateway
	s.partFrom(slices.DeleteFunc(slices.Clone(s.processes), func(p *process) bool {
		return p != gateway && (p.owner != nil || p.info.Replica != 0)
	})...)
	s.runFor(wire.ResultsTime)
	s.expect(gateway.guest == nil, "measured: it went on while other holders still had results")
	s.expect(s.runUntil(3*time.Second, gateway.admits), "measured: it still refuses requests")
	s.awaitClients()
	s.expect(countFailed(s.clients) == 0, "measured: batch work has failed")
}

// The stages that have become guests meanwhile end their links with it, since it has no lease.
func TestAGatewayThatIsLongStrandedStillFindsItsStages(t *testing.T) {
	t.Parallel()
	s := withJuries(t, 1, 3)
	gateway := s.crowd(18, 400)[0].stream.gateway
	side := slices.DeleteFunc(slices.Clone(s.processes), func(p *process) bool {
		return p != gateway && (p.owner != nil || p.info.Replica != 0)
	})
	s.partFrom(side...)
	heal := s.partFrom(side[0])
	s.runFor(45 * time.Second)
	s.expect(gateway.guest == nil, "it is a guest too soon")
	heal()
	s.expect(s.runUntil(10*time.Second, gateway.admits), "measured: it still refuses requests")
}

func TestStagesThatLoseTheirJuriesServeGatewaysThatHaveTheDirectory(t *testing.T) {
	t.Parallel()
	s := withJuries(t, 1, 3)
	for _, p := range s.processes {
		if p.owner == nil {
			loseDirectory(s.world, p)
		}
	}
	s.runFor(5 * time.Second)
	survivor := s.streaming(10).stream.gateway
	for _, gateway := range s.liveGateways() {
		if gateway != survivor {
			gateway.die(false)
		}
	}
	s.expectAllToFinishWithin(5 * time.Second)
	s.expect(s.finish().RedoneSteps == 0, "measured: a step ran twice")
}

// longestLapse returns how long any of some processes has no lease, in the next five seconds.
func (s *script) longestLapse(of []*process) (longest time.Duration) {
	const look = 10 * time.Millisecond
	lapsed := map[*process]time.Duration{}
	for range 5 * time.Second / look {
		s.runFor(look)
		for _, p := range of {
			if !p.links.Leased(p.clock()) {
				lapsed[p] += look
				longest = max(longest, lapsed[p])
			}
		}
	}
	return longest
}

func TestAGatewayThatBecomesAGuestKeepsItsSeats(t *testing.T) {
	t.Parallel()
	s := withJuries(t, 1, 3)
	s.directory.outage()
	s.runFor(3 * time.Second)
	gateways := s.liveGateways()
	s.freezeFor(gateways[0], betweenTurns, 3*time.Second)
	s.runFor(6 * time.Second)
	s.expect(gateways[0].guest != nil, "the gateway that woke is no guest")
	gateways[1].die(false)
	lapse := s.longestLapse(gateways[2:])
	s.expect(lapse == 0, "measured: with two jurors of three, a gateway had no lease for %v", lapse)
}

func TestStagesThatLoseTheirJuryGoOnAtOnceIfAJurorDoes(t *testing.T) {
	s := newCells(t, func(s *setup) {
		s.replicas, s.gateways, s.cellSize = 64, 7, cells.Size{Stages: 64, Peers: 32, Gateways: 3}
	})
	lost := slices.MinFunc([][]*process{s.gatewaysOf(1), s.gatewaysOf(2)}, func(a, b []*process) int { return len(a) - len(b) })
	s.directory.outage()
	s.runFor(3 * time.Second)
	s.crowd(60, 400)
	for _, gateway := range lost {
		gateway.die(false)
	}
	lapse := s.longestLapse(s.stagesWhere(func(*process) bool { return true }))
	s.expect(lapse < 100*time.Millisecond, "measured: a healthy stage had no lease for %v", lapse)
	s.expectAllToFinishWithin(3 * time.Second)
	redone := s.finish().RedoneSteps
	s.expect(redone == 0, "measured: %d steps ran twice", redone)
}

// Its gateways are three of each of its stages' five jurors.
func TestKnownACellLosesItsGatewaysWithNoDirectory(t *testing.T) {
	s := newCells(t, func(s *setup) { s.replicas, s.cellSize = 64, cells.Size{Stages: 64, Peers: 32, Gateways: 3} })
	lost := s.gatewaysOf(1)
	s.directory.outage()
	s.runFor(3 * time.Second)
	s.crowd(60, 400)
	for _, gateway := range lost {
		gateway.die(false)
	}
	s.expectAllToFinishWithin(3 * time.Second)
	guests := len(s.stagesWhere(func(p *process) bool { return p.guest != nil }))
	known.Fails(t, "cell-loses-its-jury", atMost("healthy stages that lost their leases", guests, 0))
	redone := s.finish().RedoneSteps
	s.expect(redone == 0, "measured: %d steps ran twice", redone)
}

// The resumes come once the stages are guests, which may not deliver what they computed under their old names.
func TestKnownResumesAreLateInACellThatLostItsGatewaysWithNoDirectory(t *testing.T) {
	s := newCells(t, func(s *setup) { s.replicas, s.cellSize = 64, cells.Size{Stages: 64, Peers: 32, Gateways: 3} })
	lost := s.gatewaysOf(1)
	s.directory.outage()
	s.runFor(3 * time.Second)
	for _, c := range s.crowd(20, 400) {
		if slices.Contains(lost, c.stream.gateway) {
			c.hangUp(time.Hour)
			s.after(3*time.Second, c.connect)
		}
	}
	for _, gateway := range lost {
		gateway.die(false)
	}
	s.awaitClients()
	known.Fails(t, "cell-loses-its-jury", atMost("streams that failed", countFailed(s.clients), 0))
	s.expect(s.stepsAgain() == 0, "measured: %d steps ran twice", s.stepsAgain())
	s.verdict()
}

// Only a gateway that has had a lease under its present instance, or that is starting, invites itself.
func TestKnownTheDirectoryGoesJustAsAGatewayStartsAnew(t *testing.T) {
	t.Parallel()
	refusal := func(failsAgain bool) error {
		s := withJuries(t, 1, 3)
		gateway, heal := s.gateway(), s.directory.outage()
		s.runFor(3 * time.Second)
		wake := s.freeze(gateway, betweenTurns, false)
		s.runFor(3 * time.Second)
		heal()
		s.directory.wipe()
		wake()
		s.await("its new instance", func() bool { return s.restarts > 0 })
		if failsAgain {
			s.directory.outage()
		}
		s.runFor(10 * time.Second)
		return gateway.owner.Admits(gateway.clock())
	}
	expectNil(t, refusal(false))
	known.Fails(t, "nameless-gateway-never-visits", refusal(true))
}

// The stages get real names, and so turn its invitations down.
func TestKnownStagesRestartWhileOneGatewayLacksTheDirectory(t *testing.T) {
	t.Parallel()
	refusal := func(lacks bool) error {
		s := withJuries(t, 1, 3, replicas(2))
		gateway := s.gateway()
		if lacks {
			loseDirectory(s.world, gateway)
		}
		s.runFor(3 * time.Second)
		for _, stage := range s.stagesWhere(func(p *process) bool { return p.info.Stage == 1 }) {
			stage.drain()
			s.await("its exit", func() bool { return stage.dead })
			s.await("its successor", s.restart(stage).hasItsName)
			s.runFor(3 * time.Second)
		}
		return gateway.owner.Admits(gateway.clock())
	}
	expectNil(t, refusal(false))
	known.Fails(t, "gateway-misses-restarted-stages", refusal(true))
}
