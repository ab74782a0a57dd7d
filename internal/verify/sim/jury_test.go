package sim

import (
	"io"
	"slices"
	"strings"
	"testing"
	"time"

	"fernhollow.example/baton/internal/jury"
	"fernhollow.example/baton/internal/record"
	"fernhollow.example/baton/internal/roster"
)

var juriesMode = mode{name: "juries", maxFaults: 8, healing: 1, replicas: 2, juries: true, faults: []namedFault{
	{"split", split}, {"split", split}, {"split", split}, {"newcomer", newcomer}, {"newcomer", newcomer}, {"outage", outage}, {"wipe", wipe},
	{"cut from the directory", loseDirectory}, {"isolation", isolate}, {"cut", cutOff}, {"lag", lag}, {"stale view", staleView},
	{"restart in an outage", restartInOutage}, {"restart of a gateway in an outage", toGateway(restartInOutage)},
	{"lost answers", loseAnswers}, {"kill", kill}, {"pause", pause}, {"drain", drain}, {"move", move},
	{"kill of a gateway", toGateway(kill)}, {"pause of a gateway", toGateway(pause)}, {"loss of a gateway's machine", toGateway(loseWithFolder)},
}}

func runJuries(seed uint64, trace io.Writer) Result { return runMode(&juriesMode, seed, trace) }

// newcomer starts a process that waits for a stage's name.
func newcomer(w *world, p *process) func() {
	if p.holder != nil {
		w.startStage(p.info.Replica, p.info.Stage, "", false)
	}
	return nil
}

func loseAnswers(w *world, p *process) func() {
	p.missesAnswers, p.losesChanges = true, w.chance(0.5)
	return w.cutting(through(p), func() { p.missesAnswers, p.losesChanges = false, false })
}

func toGateway(do fault) fault {
	return func(w *world, _ *process) func() {
		if gateway := w.pick(func(p *process) bool { return p.owner != nil }); gateway != nil {
			return do(w, gateway)
		}
		return nil
	}
}

func loseWithFolder(w *world, p *process) func() {
	p.folderLost = true
	return powerCut(w, p)
}

func TestSeedsWithJuriesOnEverySide(t *testing.T) {
	t.Parallel()
	for seed := range uint64(100) {
		if r := runJuries(seed, tracer()); !r.OK() {
			t.Fatal(&r)
		}
	}
}

// withJuries returns once every process has a full jury.
func withJuries(t *testing.T, seed uint64, gateways int, change ...func(*setup)) *script {
	t.Helper()
	s := newSeededScript(t, seed, append(change, func(s *setup) { s.gateways = gateways })...)
	s.await("the juries", func() bool {
		return !slices.ContainsFunc(s.processes, func(p *process) bool { return len(p.lease.jury.Jurors) < min(gateways, jury.MaxJurors) })
	})
	s.runFor(retryEvery)
	return s
}

func (s *script) liveGateways() []*process {
	return slices.DeleteFunc(slices.Clone(s.processes), func(p *process) bool { return p.owner == nil || p.dead })
}

// partFrom cuts some processes from all others, and from the directory.
func (s *script) partFrom(side ...*process) (heal func()) {
	reconnect := forAll(side, func(p *process) func() { return loseDirectory(s.world, p) })
	mend := s.network.partition(&cut{blocks: func(from, to *process) bool { return slices.Contains(side, from) != slices.Contains(side, to) }})
	return func() { reconnect(); mend() }
}

// rival starts a process that waits for a stage's name.
func (s *script) rival(p *process) *process {
	return s.startStage(p.info.Replica, p.info.Stage, "", false)
}

func (p *process) hasItsName() bool {
	return p.lease != nil && p.lease.Name == p.name && p.lease.runs()
}

// expectUnnoticed sends requests for some time, and fails if any stream waits or any state is lost.
func (s *script) expectUnnoticed(over time.Duration) {
	s.t.Helper()
	for range 40 {
		s.newClient(s.upTo(over), 10, 60)
	}
	f := s.finishSmoothly()
	wait := longestWait(s.clients)
	measured(s.t, "the longest wait was %v, and %d processes started again", wait, s.restarts)
	s.expect(wait < 150*time.Millisecond && s.restarts == 0 && f.Generations == len(s.clients), "clients noticed")
}

func TestNoClientNoticesThatTheDirectoryIsAway(t *testing.T) {
	t.Parallel()
	cutOff := func(every int) func(*script) func() {
		return func(s *script) func() {
			some := slices.DeleteFunc(slices.Clone(s.processes), func(p *process) bool { return p.pid%every != 0 })
			return forAll(some, func(p *process) func() { return raise(&p.cutOff, 1) })
		}
	}
	for name, fault := range map[string]func(*script) (heal func()){
		"no quorum":           func(s *script) func() { return s.directory.outage() },
		"all are cut off":     cutOff(1),
		"half are cut off":    cutOff(2),
		"a wipe":              func(s *script) func() { return s.directory.wipe },
		"members start empty": func(s *script) func() { return s.directory.startEmpty },
		"a late wipe": func(s *script) func() {
			heal := s.directory.outage()
			return func() { heal(); s.directory.wipe() }
		},
		"half find a wipe late": func(s *script) func() {
			s.after(time.Second, s.directory.wipe)
			return cutOff(2)(s)
		},
	} {
		t.Run(name, func(t *testing.T) {
			for _, gateways := range []int{1, 3, 7} {
				s := withJuries(t, uint64(gateways), gateways)
				s.plainStreams(4, 450)
				s.after(10*time.Second, fault(s))
				s.after(9*time.Second, func() { // the idle ones too
					for _, gateway := range s.liveGateways() {
						listed := len(gateway.owner.Peers())
						s.expect(listed == s.stages*s.replicas, "measured: %v lists only %d stages", gateway, listed)
					}
				})
				s.expectUnnoticed(15 * time.Second)
				s.expect(s.now >= s.directory.closedUntil, "the directory is still closed")
			}
		})
	}
}

func TestALossCostsTheSameWithNoDirectory(t *testing.T) {
	t.Parallel()
	for name, fault := range map[string]func(*script, *client){
		"kill":         func(s *script, c *client) { s.kill(s.at(c, 1)) },
		"power loss":   func(s *script, c *client) { s.crash(s.at(c, 1), betweenTurns, true, true) },
		"freeze":       func(s *script, c *client) { s.freezeFor(s.at(c, 1), beforeSend, 3*time.Second) },
		"drain":        func(s *script, c *client) { s.at(c, 1).drain() },
		"gateway dies": func(s *script, c *client) { s.crash(c.stream.gateway, betweenTurns, false, false) },
		"both die": func(s *script, c *client) {
			s.kill(s.at(c, 1))
			s.crash(c.stream.gateway, betweenTurns, false, false)
		},
	} {
		var waits [2]time.Duration
		for i := range 8 {
			s := withJuries(t, uint64(i/2), 3, standbys)
			if i%2 == 1 {
				s.directory.outage()
			}
			s.runFor(5 * time.Second)
			clients := s.crowd(9, 120)
			fault(s, clients[0])
			waits[i%2] = max(waits[i%2], s.longestWaitWhileConnected())
			s.finish()
		}
		measured(t, "%s: %v with the directory, and %v without", name, waits[0], waits[1])
		if waits[1] > waits[0]*11/10+20*time.Millisecond {
			t.Errorf("%s costs more", name)
		}
	}
}

// Its link to one gateway still works, and no directory says that it is gone.
func TestAStageThatLosesItsJuryInAnOutageIsReplaced(t *testing.T) {
	s := withJuries(t, 1, 3)
	s.directory.outage()
	c := s.streaming(10)
	for _, gateway := range s.liveGateways() {
		if gateway != c.stream.gateway {
			s.block(s.at(c, 1), gateway)
		}
	}
	s.reportCut(s.now, anyStage)
	s.awaitClients()
	measured(t, "the stream waited %v", c.longestWait)
	s.expect(c.err == nil && c.longestWait < 2500*time.Millisecond, "it ended with %v", c.err)
}

func TestADeadHoldersNameComesFreeInALease(t *testing.T) {
	s := withJuries(t, 1, 5)
	stage, gateways := s.processes[0], s.liveGateways()
	for _, p := range []*process{stage, gateways[0], gateways[1]} {
		p.die(true)
	}
	s.expect(s.runUntil(s.lease+2*retryEvery, s.rival(stage).hasItsName), "measured: the name is not free")
}

func TestDeadJurorsAreReplaced(t *testing.T) {
	s := withJuries(t, 1, 7)
	for _, gateway := range s.liveGateways()[:6] {
		gateway.die(gateway.pid%2 == 0)
		s.runFor(13 * time.Second)
	}
	s.directory.outage()
	s.expectUnnoticed(5 * time.Second)
}

func TestAPausePastTheLeaseIsFencedWithNoDirectory(t *testing.T) {
	for seed := range uint64(20) {
		s := withJuries(t, seed, 3)
		s.network.lag = 100 * time.Millisecond // so that vouchers are often on their way
		s.directory.outage()
		s.runFor(3*time.Second + s.upTo(time.Second))
		stage := s.processes[0]
		wake := s.freeze(stage, betweenTurns, false)
		s.await("the lease's end", func() bool { return !stage.lease.runs() })
		wake()
		s.expect(!s.runUntil(3*time.Second, stage.lease.runs), "measured: seed %d: the lease runs again", seed)
	}
}

func TestAFleetThatLosesItsJuriesTooPausesWithItsState(t *testing.T) {
	s := withJuries(t, 1, 3)
	c := s.streaming(10)
	s.after(10*time.Second, s.directory.outage())
	for _, gateway := range s.liveGateways() {
		if gateway != c.stream.gateway {
			gateway.die(true)
		}
	}
	f := s.finishSmoothly()
	s.expect(c.longestWait < 3*time.Second && s.restarts == 1, "it waited %v, and %d processes started again", c.longestWait, s.restarts)
	s.expect(f.RedoneSteps == 0 && !slices.ContainsFunc(s.record, func(e recorded) bool { return e.Kind == record.Rebuilt }), "it has lost its state")
}

func TestAWholeClusterServesAgainAsSoonAsItsLeasesHaveEnded(t *testing.T) {
	for _, foldersLost := range []bool{false, true} {
		s := withJuries(t, 1, 3)
		for range 3 {
			old := slices.DeleteFunc(slices.Clone(s.processes), func(p *process) bool { return p.dead })
			for _, p := range old {
				p.folderLost = foldersLost
				p.die(true)
			}
			for _, p := range old {
				s.replace(p)
			}
			s.runFor(s.lease + 6*retryEvery)
			for _, p := range s.processes[len(s.processes)-len(old):] {
				s.expect(p.links.Leased(p.clock()) && p.hasItsName() != foldersLost, "measured: %v goes by %q", p, p.links.Identity().Name)
			}
			s.seatJuries()
		}
		s.expectUnnoticed(time.Second)
	}
}

func TestAGuestTakesItsNameWithNoStreamNoticing(t *testing.T) {
	s := withJuries(t, 1, 1, replicas(1), func(s *setup) { s.cost /= 3 }) // for the load of three replicas
	old := slices.Clone(s.processes)
	for _, p := range old {
		p.folderLost = true
		p.die(true)
		s.replace(p)
	}
	s.runFor(2 * s.lease)
	s.plainStreams(4, 200)
	old[len(old)-1].folderLost = false
	s.expectUnnoticed(5 * time.Second)
	s.expect(s.gateway().hasItsName() && s.processes[len(old)].hasItsName(), "they are still guests")
}

func TestADirectoryThatHasForgottenWaitsForTheFleet(t *testing.T) {
	s := withJuries(t, 1, 3)
	stage, dead := s.processes[0], s.processes[1]
	heal := s.partFrom(append(s.liveGateways()[:2], stage)...)
	dead.die(true)
	wipe(s.world, nil)
	rival, heir := s.rival(stage), s.rival(dead)
	s.runFor(time.Minute)
	s.expect(stage.hasItsName() && !rival.hasItsName() && rival.lease != nil, "measured: the rival goes by %q", rival.links.Identity().Name)
	heal()
	s.expect(s.runUntil(10*time.Second, heir.hasItsName) && stage.hasItsName() && s.restarts == 0, "measured: the directory has not opened")
	s.verdict()
}

// Members that all start empty cannot know of the fleet, so this is the one way for a name to have two holders.
func TestASecondHolderEndsTheFirstOnceJurorsSeeIt(t *testing.T) {
	s := withJuries(t, 1, 3)
	stage := s.processes[0]
	loseDirectory(s.world, stage)
	heal := s.partFrom(s.processes...)
	s.directory.startEmpty()
	s.await("a second holder", s.rival(stage).hasItsName)
	s.expect(len(s.problems) == 1 && strings.Contains(s.problems[0], twoHolders), "the simulator saw %q", s.problems)
	heal()
	s.runFor(s.lease + 2*retryEvery)
	s.expect(!stage.lease.runs(), "measured: the first holder's lease still runs")
}

func TestAJuryExtendsALeaseForSixHoursAndNoLonger(t *testing.T) {
	t.Parallel()
	s := withJuries(t, 1, 1, replicas(1), oneStage)
	stage := s.processes[0]
	stage.offset, stage.ppm = stage.offset+s.now*time.Duration(stage.ppm+maxDriftPPM)/1e6+1, -maxDriftPPM
	s.partFrom(s.processes...)
	s.runFor(jury.RideOut - 3*time.Minute)
	s.expect(stage.hasItsName(), "measured: the lease has ended early")
	rival := s.rival(stage)
	s.runFor(4 * time.Minute)
	s.expect(rival.hasItsName() && len(s.problems) == 0, "measured: %s is not the rival's alone: %q", roster.PublicName(rival.name), s.problems)
}

// loseRenewals keeps a process from the directory and from its jury, and leaves its links alone.
func loseRenewals(w *world, p *process) (undo func()) {
	p.court.Hold(nil)
	reconnect := loseDirectory(w, p)
	return func() {
		p.court.Hold(p.lease.tenure)
		reconnect()
	}
}

// longestWaitWhileConnected runs the clients to their end. It leaves out the time that one takes to resume, which is random.
func (s *script) longestWaitWhileConnected() (longest time.Duration) {
	s.await("the clients", func() bool {
		done := true
		for _, c := range s.clients {
			if !c.done && c.stream != nil && !c.stream.gateway.dead {
				longest = max(longest, s.now-max(c.tokenAt, c.connectedAt))
			}
			done = done && c.done
		}
		return done
	})
	return longest
}

func (s *script) expectOneHolder() {
	s.t.Helper()
	s.expect(len(s.problems) == 0, "measured: %q", s.problems)
}

// forgettings are the two ways in which the directory stops listing a holder that it does not hear.
var forgettings = map[string]func(*script){"marked": func(*script) {}, "wiped": func(s *script) { s.directory.wipe() }}

func TestNoNameIsFreedWhileAVoucherRuns(t *testing.T) {
	for name, forget := range forgettings {
		for seed := range uint64(8) {
			s := withJuries(t, seed, 1)
			stage, gateway := s.processes[0], s.gateway()
			loseDirectory(s.world, stage)
			rival := s.rival(stage)
			s.runFor(time.Second + s.upTo(time.Second))
			forget(s)
			s.after(2*s.lease, raise(&gateway.view.stale, 1))
			s.runFor(3 * s.lease)
			s.expect(stage.hasItsName(), "measured: %s, seed %d: the lease has not been extended", name, seed)
			release := s.block(gateway, stage)
			s.runFor(renewEvery) // so that the last voucher arrives late
			s.block(stage, gateway)
			if release(); seed%2 == 1 {
				gateway.die(false)
				s.replace(gateway)
			}
			s.await("the name", rival.hasItsName)
			s.expectOneHolder()
		}
	}
}

// The holder loses one juror of three, and when that is back, another.
func TestAJurorThatHasGivenItsWordVouchesNoMore(t *testing.T) {
	for _, forget := range forgettings {
		s := withJuries(t, 1, 3)
		stage := s.processes[0]
		loseDirectory(s.world, stage)
		forget(s)
		rival := s.rival(stage)
		for _, gateway := range s.liveGateways() {
			s.after(6*time.Second, s.block(stage, gateway))
			s.runFor(12 * time.Second)
		}
		s.expect(rival.hasItsName(), "measured: the name is not free")
		s.expectOneHolder()
	}
}

// A jury of one grows to three. The holder cannot tell which of the two the directory has, and then reaches most of only the other.
func TestAChangeOfJuryNeedsBoth(t *testing.T) {
	for _, landed := range []bool{true, false} {
		s := withJuries(t, 1, 1)
		stage, first := s.processes[0], s.gateway()
		s.await("a renewal", func() bool { return stage.leaseEnd-stage.clock() > s.lease-retryEvery/2 })
		stage.missesAnswers, stage.losesChanges = true, !landed
		lost := []*process{s.startGateway(1), s.startGateway(2)}
		s.seatJuries()
		loseDirectory(s.world, stage)
		if !landed {
			lost = []*process{first}
		}
		for _, gateway := range lost {
			s.block(stage, gateway)
		}
		s.await("the name", s.rival(stage).hasItsName)
		s.expectOneHolder()
	}
}

func TestAMarkedHolderThatHasLapsedNeverReturns(t *testing.T) {
	s := withJuries(t, 1, 1)
	stage := s.processes[0]
	before := stage.lease.Epoch
	loseDirectory(s.world, s.gateway()) // so the name stays marked
	s.freezeFor(stage, betweenTurns, 3*time.Second)
	s.runFor(4 * time.Second)
	s.expect(stage.hasItsName() && stage.lease.Epoch != before, "measured: it had epoch %v, and has %v", before, stage.lease.Epoch)
}

// There are three sides, and the directory is on side 0.
func TestEveryPartitionLeavesANameWithTheRightHolder(t *testing.T) {
	for layout := range 3 * 3 * 3 * 3 * 3 {
		s := withJuries(t, uint64(layout), 3, replicas(1), oneStage)
		holder := s.processes[0]
		rival := s.rival(holder)
		side, jurorsOn, digits := map[*process]int{}, [3]int{}, layout
		for _, p := range s.processes {
			side[p], digits = digits%3, digits/3
			if p.cutOff = side[p]; p.owner != nil {
				jurorsOn[side[p]]++
			}
		}
		s.network.partition(&cut{blocks: func(from, to *process) bool { return side[from] != side[to] }})
		s.runFor(3 * s.lease)
		stays := side[holder] == 0 || jurorsOn[side[holder]] >= 2
		passes := !stays && side[rival] == 0 && jurorsOn[0] >= 2
		s.expect(holder.hasItsName() == stays && rival.hasItsName() == passes,
			"measured: on sides %v, the holder has the name: %v, and its rival: %v", side, holder.hasItsName(), rival.hasItsName())
		s.expectOneHolder()
	}
}

func TestASilentGatewayKeepsNoNewcomerFromItsJury(t *testing.T) {
	s := withJuries(t, 1, 3)
	s.gateway().die(true)
	newcomer := s.startGateway(3)
	s.runFor(4 * retryEvery)
	s.directory.outage()
	s.runFor(2 * s.lease)
	s.expect(newcomer.hasItsName(), "its lease has lapsed")
}

// A roll call's frames are not sent again by the link, and every session greets again after a wipe.
func TestNoNewConnectionCostsAJurorItsSeat(t *testing.T) {
	for seed := range uint64(20) {
		s := withJuries(t, seed, 3, func(s *setup) { s.latency = 20 * time.Millisecond })
		s.crowd(6, 100)
		s.directory.wipe()
		for range 3 {
			s.after(s.upTo(time.Second), func() { reset(s.world, s.gateway()) })
		}
		short := func(p *process) bool { return len(p.lease.jury.Jurors) < 3 }
		s.expect(!s.runUntil(4*time.Second, func() bool { return slices.ContainsFunc(s.processes, short) }), "measured: seed %d: a jury is short", seed)
	}
}

func TestAJurorThatIsOnlyBehindIsNotDialed(t *testing.T) {
	t.Parallel()
	s := withJuries(t, 1, 3)
	s.crowd(40, 3000)
	sessions := func() (all int) {
		for _, gateway := range s.liveGateways() {
			all += gateway.links.Sessions()
		}
		return all
	}
	before := sessions()
	s.directory.outage()
	for range 30 {
		s.network.lag += 10 * time.Millisecond
		s.runFor(50 * time.Millisecond)
	}
	s.runFor(3 * time.Second)
	measured(t, "the gateways had %d sessions, and then %d", before, sessions())
	s.expect(sessions() <= before, "late vouchers brought new sessions")
}
