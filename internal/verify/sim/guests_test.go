package sim

import (
	"slices"
	"testing"
	"time"

	"fernhollow.example/baton/internal/record"
)

// restart starts a dead process's successor. A stage's has the same address.
func (w *world) restart(old *process) *process {
	if old.owner != nil {
		return w.startGateway(old.info.Replica)
	}
	return w.startStage(old.info.Replica, old.info.Stage, old.address, false)
}

// restartInOutage kills a process, and starts it again while the directory is away.
func restartInOutage(w *world, p *process) func() {
	heal := outage(w, p)
	p.die(w.chance(0.5))
	w.report(p, w.now, false)
	w.restart(p)
	return heal
}

func (p *process) isLeased() bool { return p.links.Leased(p.clock()) }

func (s *script) allHaveTheirNames() bool {
	return !slices.ContainsFunc(s.processes, func(p *process) bool { return !p.dead && !p.hasItsName() })
}

// There is one replica, so every request needs the guests.
func TestProcessesRestartWithNoDirectory(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		gateways int
		victims  []int
		within   time.Duration
	}{
		"a stage":           {3, []int{1}, time.Second},
		"a gateway":         {3, []int{3}, 3 * time.Second},
		"both":              {3, []int{1, 3}, 3 * time.Second},
		"the only gateway":  {1, []int{3}, 5 * time.Second},
		"the whole cluster": {3, []int{0, 1, 2, 3, 4, 5}, 4 * time.Second},
	} {
		t.Run(name, func(t *testing.T) {
			for seed, back := range []func(*registry){func(*registry) {}, (*registry).wipe, (*registry).startEmpty} {
				s := withJuries(t, uint64(seed), test.gateways, replicas(1), func(s *setup) { s.cost /= 3 })
				heal := s.directory.outage()
				s.runFor(3 * time.Second)
				for _, i := range test.victims {
					s.processes[i].die(seed == 1)
					s.restart(s.processes[i])
				}
				s.runFor(test.within)
				for _, gateway := range s.liveGateways() {
					err := gateway.owner.Admits(gateway.clock())
					s.expect(err == nil && len(gateway.owner.Vacancies(gateway.clock())) == 0, "measured: seed %d: %v lacks a stage: %v", seed, gateway, err)
					s.expect(len(gateway.owner.Peers()) == s.stages, "measured: seed %d: %v still lists the dead", seed, gateway)
				}
				s.restarts = 0
				s.plainStreams(4, 450)
				s.after(2*time.Second, func() {
					heal()
					back(&s.directory)
					s.after(4*time.Second, raise(&s.gateway().view.stale, 1))
				})
				s.expectUnnoticed(10 * time.Second)
				if noneKnewTheFleet := test.gateways != 3 || len(test.victims) > 2; noneKnewTheFleet {
					s.directory.closedUntil = 0 // as by the operator's word
				}
				s.expect(s.runUntil(time.Second, s.allHaveTheirNames), "measured: seed %d: some are still guests", seed)
			}
		})
	}
}

func TestAStageThatOutlastsItsLeaseServesAgainAsANewInstance(t *testing.T) {
	s := withJuries(t, 1, 3)
	s.directory.outage()
	stage := s.at(s.crowd(9, 400)[0], 1)
	for range 2 { // the second time, it is a guest already
		instance := stage.links.Instance()
		s.freezeFor(stage, betweenTurns, 3*time.Second)
		s.runFor(3*time.Second + time.Millisecond)
		s.expect(s.runUntil(40*time.Second, stage.isLeased) && stage.links.Instance() != instance, "measured: it has not started anew")
		s.runFor(time.Second)
	}
	s.finish()
}

// It has lost most of its jury, but not the gateway that invites it.
func TestAStageKeepsItsWorkThoughItIsInvited(t *testing.T) {
	for _, paused := range []bool{false, true} {
		s := withJuries(t, 1, 3, replicas(1))
		c, outage := s.streaming(10), 10*time.Second
		if paused { // it then waits for one lease
			s.freezeFor(s.at(c, 1), betweenTurns, 2500*time.Millisecond)
			outage = 2500*time.Millisecond + s.lease - 2*retryEvery
		}
		s.after(outage, s.directory.outage())
		for _, gateway := range s.liveGateways() {
			if gateway != c.stream.gateway {
				s.after(10*time.Second, s.block(s.at(c, 1), gateway))
			}
		}
		s.awaitClients()
		s.expect(c.err == nil && s.restarts == 0 && s.count(record.Rebuilt, s.processes[1]) == 0, "measured: it has dropped its work")
		s.expect(s.stepsAgain() == 0, "measured: %d steps ran again", s.stepsAgain())
	}
}

func TestAFleetThatHasLapsedServesAgainWithNoDirectory(t *testing.T) {
	s := withJuries(t, 1, 1)
	heal := s.directory.outage()
	s.freezeFor(s.gateway(), betweenTurns, 3*time.Second)
	s.runFor(8 * time.Second)
	s.restarts = 0
	s.after(3*time.Second, heal)
	s.expectUnnoticed(5 * time.Second)
	s.expect(s.allHaveTheirNames(), "measured: some are still guests")
}

func TestAStageThatLeftBeforeTheOutageIsFoundAgain(t *testing.T) {
	s := withJuries(t, 1, 3, replicas(6))
	left := slices.Clone(s.processes[:15])
	for _, p := range left {
		p.drain()
	}
	s.runFor(5 * time.Second)
	s.directory.outage()
	s.expect(s.runUntil(4*time.Second, s.restart(left[8]).isLeased), "measured: nobody has invited it")
}

func TestAGatewayDropsWhatItRecalledOnceTheDirectoryAnswers(t *testing.T) {
	s := withJuries(t, 1, 3)
	old := s.gateway()
	old.die(false)
	s.processes[0].drain()
	s.runFor(5 * time.Second)
	s.after(4*time.Second, s.directory.outage())
	gateway := s.restart(old)
	s.runFor(7 * time.Second)
	s.expect(len(gateway.owner.Peers()) == 8, "measured: it lists %d stages", len(gateway.owner.Peers()))
}

func TestAGatewayThatIsCutOffKeepsItsGuests(t *testing.T) {
	s := withJuries(t, 1, 1, replicas(1))
	s.after(10*time.Second, s.directory.outage())
	s.processes[1].die(false)
	s.await("a guest", s.restart(s.processes[1]).isLeased)
	s.runFor(time.Second)
	s.after(3*time.Second, s.partFrom(s.streaming(10).stream.gateway))
	s.awaitClients()
	s.expect(!slices.ContainsFunc(s.record, func(e recorded) bool { return e.Kind == record.Lost }), "measured: the guest lost its work")
}

// It has yet to release its temporary name, which it will not claim again.
func TestAWipeJustAfterAMoveLeavesTheDirectoryOpen(t *testing.T) {
	s := withJuries(t, 1, 1)
	heir := s.startStage(0, 1, "", true)
	s.await("its name", heir.hasItsName)
	s.runFor(3 * retryEvery)
	s.after(time.Second, raise(&s.gateway().view.stale, 1))
	s.directory.wipe()
	s.runFor(5 * time.Second)
	s.expect(s.now >= s.directory.closedUntil && s.restarts == 0, "measured: the directory is still closed")
}

func TestAGuestGetsAJuryBeforeGatewaysSeeItsName(t *testing.T) {
	s := withJuries(t, 1, 3, replicas(1))
	s.after(4*time.Second, s.directory.outage())
	s.processes[0].die(false)
	stage := s.restart(s.processes[0])
	s.after(8*time.Second, loseDirectory(s.world, stage))
	s.runFor(8 * time.Second)
	s.after(2*retryEvery, forAll(s.liveGateways(), func(p *process) func() { return raise(&p.view.stale, 1) }))
	s.await("its name", stage.hasItsName)
	named := s.now
	s.await("its jury", func() bool { return len(stage.lease.jury.Jurors) == 3 })
	s.expect(s.now-named < retryEvery, "measured: it had no jury for %v", s.now-named)
	s.expect(!s.runUntil(2*s.lease, func() bool { return len(stage.lease.jury.Jurors) < 3 }), "measured: its roll call has unseated them")
}

func TestTheDirectoryGoesJustAsAGuestGetsItsName(t *testing.T) {
	s := withJuries(t, 1, 3, replicas(1), oneStage)
	heal := s.directory.outage()
	s.processes[0].die(false)
	stage := s.restart(s.processes[0])
	s.runFor(4 * time.Second)
	heal()
	s.await("its name", stage.hasItsName)
	for range 12 {
		s.newClient(0, 10, 400)
	}
	s.directory.outage()
	s.expect(!s.runUntil(2*s.lease, func() bool { return !stage.isLeased() }), "measured: its lease lapsed under its streams")
}

// No report has said that its lease is about to end.
func TestAStageWhoseLeaseEndsUnannouncedIsReplaced(t *testing.T) {
	s := withJuries(t, 1, 3)
	s.directory.outage()
	c := s.streaming(10)
	stage := s.at(c, 1)
	loseRenewals(s.world, stage)
	stage.links.SetName(stage.links.Identity(), stage.clock(), stage.clock())
	s.awaitClients()
	s.expect(c.err == nil && c.longestWait < 2500*time.Millisecond, "measured: it waited %v, and ended with %v", c.longestWait, c.err)
}

// A pause that outlasts a stage's lease costs the results that it holds, and no others.
func TestResumesKeepNoStageFromBecomingAGuest(t *testing.T) {
	for run := range uint64(9) {
		s, paused, holdsNone := withJuries(t, 1+run/3, 1, replicas(1)), run%3 > 0, run%3 == 2
		s.directory.outage()
		s.crowd(12, 300)
		s.await("the stage's results to be taken", func() bool {
			_, untaken := s.tallySteps()
			return !holdsNone || untaken[1] == 0
		})
		old := s.gateway()
		s.crash(old, betweenTurns, false, false)
		s.restart(old)
		held := 0
		if paused {
			s.freezeFor(s.processes[1], betweenTurns, 2100*time.Millisecond)
			_, untaken := s.tallySteps()
			held = untaken[1]
		}
		s.runFor(3500 * time.Millisecond) // before a paused one has waited a lease, and starts anew in any case
		s.expect(!slices.ContainsFunc(s.processes[:3], func(p *process) bool { return !p.isLeased() }), "measured: a stage still has no lease")
		s.awaitClients()
		s.expect(!slices.ContainsFunc(s.clients, func(c *client) bool { return c.err != nil }), "measured: a stream has failed")
		s.expect(s.stepsAgain() <= held, "measured: %d steps ran again, and the stage held %d results", s.stepsAgain(), held)
	}
}

func TestAGatewayThatOutlastsItsLeaseGoesOnAsAGuest(t *testing.T) {
	for seed := range uint64(3) {
		s := withJuries(t, seed, 3)
		s.after(15*time.Second, s.directory.outage())
		s.runFor(3 * time.Second)
		s.freezeFor(s.crowd(9, 200)[0].stream.gateway, betweenTurns, 3*time.Second)
		s.awaitClients()
		measured(t, "seed %d: a stream waited %v", seed, longestWait(s.clients))
		s.expect(longestWait(s.clients) < 5*time.Second, "want under 5 s")
		s.expect(s.finish().RedoneSteps == 0, "measured: a step ran twice")
	}
}

// Its stages lapse with it, since it is their whole jury. They are still asking when it wakes.
func TestALoneGatewayThatPausesGoesOnWithItsStreams(t *testing.T) {
	for seed := range uint64(5) {
		s := withJuries(t, seed, 1)
		s.directory.outage()
		s.runFor(3 * time.Second)
		s.freezeFor(s.crowd(9, 200)[0].stream.gateway, betweenTurns, 3*time.Second)
		s.awaitClients()
		measured(t, "seed %d: a stream waited %v", seed, longestWait(s.clients))
		s.expect(longestWait(s.clients) < 5*time.Second, "want under 5 s")
		s.expect(!slices.ContainsFunc(s.clients, func(c *client) bool { return c.err != nil }), "measured: a stream has failed")
		s.expect(!slices.ContainsFunc(s.record, func(e recorded) bool { return e.Kind == record.Lost }), "measured: a stream lost its state")
		s.expect(s.restarts == 1, "measured: %d processes started anew", s.restarts)
		s.expect(s.finish().RedoneSteps == 0, "measured: a step ran twice")
	}
}

// Its stages have paused with it, so only the directory can renew them. It has one lease for that.
func TestALoneGatewayWithWorkWaitsForTheDirectory(t *testing.T) {
	s := withJuries(t, 1, 1)
	c := s.streaming(10)
	s.after(3*time.Second+s.lease-2*retryEvery, s.directory.outage())
	for _, p := range s.processes {
		s.freezeFor(p, betweenTurns, 3*time.Second)
	}
	s.awaitClients()
	s.expect(c.err == nil && s.restarts == 0, "measured: %d processes started anew, and the stream ended with %v", s.restarts, c.err)
	s.expect(s.stepsAgain() == 0, "measured: %d steps ran again", s.stepsAgain())
}

// The directory returns after the lease for which a paused stage waits.
func TestAStreamOutlastsAPauseAndALateDirectory(t *testing.T) {
	t.Parallel()
	for name, play := range map[string]func(*script, *client){
		"its only replica pauses": func(s *script, c *client) {
			s.after(10*time.Second, s.directory.outage())
			s.after(2500*time.Millisecond, s.freeze(s.at(c, 1), betweenTurns, false))
			for _, gateway := range s.liveGateways() {
				if gateway != c.stream.gateway {
					s.after(10*time.Second, s.block(s.at(c, 1), gateway))
				}
			}
		},
		"everything pauses": func(s *script, _ *client) {
			s.after(15*time.Second, s.directory.outage())
			for _, p := range s.processes {
				s.after(3*time.Second, s.freeze(p, betweenTurns, false))
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			var s *script
			if name == "everything pauses" {
				s = withJuries(t, 1, 1)
			} else {
				s = withJuries(t, 1, 3, replicas(1))
			}
			c := s.streaming(10)
			play(s, c)
			s.awaitRightAnswer(c)
			s.verdict()
			expectNil(t, atMost("steps that ran again", s.stepsAgain(), 0))
			expectNil(t, atMost("its longest wait", c.longestWait, 7*time.Second))
		})
	}
}

func TestAGatewayThatIsCutOffDoesNotBecomeAGuest(t *testing.T) {
	for _, gateways := range []int{3, 1} {
		s := withJuries(t, 1, gateways)
		s.directory.outage()
		gateway := s.crowd(9, 200)[0].stream.gateway
		s.after(40*time.Second, isolate(s.world, gateway))
		s.runFor(10 * time.Second)
		s.expect(gateway.guest == nil, "measured: with %d gateways, it serves as a guest of nobody", gateways)
		s.runFor(40 * time.Second)
		err := gateway.owner.Admits(gateway.clock())
		s.expect(err == nil, "measured: with %d gateways, it does not serve after the cut: %v", gateways, err)
	}
}

// The stage was down when the gateway last saved its view.
func TestARestartedGatewayFindsAGuestThatItsViewLacks(t *testing.T) {
	s := withJuries(t, 1, 3)
	stage, gateway := s.processes[0], s.gateway()
	stage.drain()
	s.runFor(5 * time.Second)
	s.directory.outage()
	s.await("a guest", s.restart(stage).isLeased)
	for range 2 { // the second time, a guest has saved the view
		gateway.die(false)
		gateway = s.restart(gateway)
		s.runFor(8 * time.Second)
		s.expect(len(gateway.owner.Peers()) == 9, "measured: it lists %d of 9 stages", len(gateway.owner.Peers()))
	}
}

// The guest's claim is late, and only a gateway that still lacks the directory has invited it.
func TestAGatewayFindsAGuestOnceTheDirectoryIsBack(t *testing.T) {
	t.Parallel()
	for peers := range 2 {
		s := withJuries(t, 1, 3, replicas(1+peers), oneStage)
		host, other := s.liveGateways()[0], s.liveGateways()[1]
		heal := s.directory.outage()
		s.runFor(3 * time.Second)
		s.processes[0].die(false)
		s.after(3*time.Second, loseDirectory(s.world, host))
		heal()
		s.runFor(time.Second)
		stage := s.restart(s.processes[0])
		s.after(3*time.Second, loseDirectory(s.world, stage))
		s.await("a guest", stage.isLeased)
		for _, peer := range s.processes[1 : 1+peers] {
			peer.die(false)
		}
		s.runFor(700 * time.Millisecond)
		s.expect(!stage.hasItsName() && host.owner.Admits(host.clock()) == nil, "it is not the first gateway's guest")
		refuses := func() bool { return other.owner.Admits(other.clock()) != nil }
		s.expect(!s.runUntil(4*time.Second, refuses), "measured: with %d peers, the other gateway refuses requests", peers)
		s.expect(stage.hasItsName(), "it is still a guest")
	}
}

func TestAGatewayThatHasTheDirectoryMakesNoGuest(t *testing.T) {
	s := withJuries(t, 1, 3, replicas(1), oneStage)
	s.processes[0].die(false)
	stage := s.restart(s.processes[0])
	loseDirectory(s.world, stage)
	s.expect(!s.runUntil(5*time.Second, stage.isLeased), "measured: it serves as a guest")
}

// Such a guest would have the gateway hold back every stage that joins the new directory.
func TestAGatewayOfANewDirectoryTakesNoGuestOfTheOld(t *testing.T) {
	s := withJuries(t, 1, 3, replicas(1), oneStage)
	host, other := s.liveGateways()[0], s.liveGateways()[1]
	heal := s.directory.outage()
	s.runFor(3 * time.Second)
	s.processes[0].die(false)
	loseDirectory(s.world, host)
	heal()
	s.directory.startEmpty()
	s.runFor(time.Second)
	stage := s.restart(s.processes[0])
	loseDirectory(s.world, stage)
	s.await("a guest", stage.isLeased)
	s.expect(!s.runUntil(2*time.Second, func() bool { return other.owner.Admits(other.clock()) == nil }), "measured: it uses the guest")
}
