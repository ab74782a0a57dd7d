package sim

import (
	"slices"
	"testing"
	"time"

	"fernhollow.example/baton/internal/jury"
	"fernhollow.example/baton/internal/record"
	"fernhollow.example/baton/internal/sys/clock"
)

// In all of these, nobody on the stages' side of a cut can know of their successors. The checker judges what they deliver.

func TestARestartedGatewayGetsNoResultOfAnOldEpoch(t *testing.T) {
	t.Parallel()
	s := withJuries(t, 1, 3, replicas(1), oneStage)
	c := s.resumable(300)
	gateway, stage := c.stream.gateway, s.at(c, 0)
	steps := s.count(record.Stepped, stage)
	s.await("a step", func() bool { return s.count(record.Stepped, stage) > steps })
	c.hangUp(time.Minute)
	s.crash(gateway, betweenTurns, false, false)
	began, heal := s.now, s.partFrom(stage)
	s.await("a successor", s.rival(stage).hasItsName)
	s.expect(stage.guest == nil, "the stage is a guest too soon")
	heal()
	c.via = s.restart(gateway)
	heal = s.partFrom(stage, c.via)
	steps = s.count(record.Stepped, stage)
	s.await("the gateway", c.via.admits)
	s.expect(s.count(record.Stepped, stage) == steps && !stage.holder.KeepsResults(), "measured: it serves with its old results")
	c.connect()
	s.awaitClients()
	heal()
	s.reportCut(began, anyStage)
	s.verdict()
}

// splitWithOneGateway cuts the only replica and one gateway off. Spares take the stages' names, and the stages go on as guests.
func (s *script) splitWithOneGateway(host *process) (stages []*process, heal func()) {
	s.t.Helper()
	stages = s.stagesWhere(func(*process) bool { return true })
	inside := func(p *process) bool { // with any successor at a stage's address
		return p == host || slices.ContainsFunc(stages, func(stage *process) bool { return stage.address == p.address })
	}
	s.directory.cuts = []*directoryCut{{inside}}
	began, mend := s.now, s.network.partition(&cut{blocks: func(from, to *process) bool { return inside(from) != inside(to) }})
	for _, p := range stages {
		s.rival(p)
	}
	s.await("guests that have successors", func() bool {
		return !slices.ContainsFunc(stages, func(p *process) bool {
			named := s.directory.leases[p.name]
			return p.guest == nil || named == nil || named.holder == p
		})
	})
	return stages, func() {
		s.directory.cuts = nil
		mend()
		s.reportCut(began, anyStage)
	}
}

func TestGuestsGoOnWithTheStreamsWhoseResultsWereDelivered(t *testing.T) {
	t.Parallel()
	for seed := range uint64(12) {
		s := withJuries(t, seed, 3, replicas(1))
		host := s.gateway()
		for range 6 {
			c := s.newClient(s.upTo(time.Second), 20, 400)
			c.via, c.request.Resumable = host, false
		}
		s.runFor(1500 * time.Millisecond)
		_, heal := s.splitWithOneGateway(host)
		s.awaitClients()
		heal()
		s.verdict()
		s.expect(countFailed(s.clients)+s.stepsAgain() == 0, "measured: seed %d: a stream has failed, or a step ran again", seed)
	}
}

func TestAGuestWithholdsAResultThatNobodyHasAccepted(t *testing.T) {
	t.Parallel()
	failed := 0
	for seed := range uint64(12) {
		s := withJuries(t, seed, 3, replicas(1))
		c := s.resumable(300)
		s.runFor(time.Second + s.upTo(100*time.Millisecond))
		lost := c.stream.gateway
		c.hangUp(time.Hour)
		s.crash(lost, betweenTurns, false, false)
		c.via = s.liveGateways()[0]
		s.restart(lost)
		stages, heal := s.splitWithOneGateway(c.via)
		s.await("the gateway", c.via.admits)
		c.connect()
		s.awaitClients()
		heal()
		measured(t, "seed %d: the stream ended with %v", seed, c.err)
		s.verdict()
		failed += countFailed(s.clients)
		for _, stage := range stages {
			s.expect(s.count(record.Rebuilt, stage) == 0, "measured: seed %d: %v computed its old results again", seed, stage)
		}
		s.expect(s.stepsAgain() == 0, "measured: seed %d: %d steps ran again", seed, s.stepsAgain())
	}
	if measured(t, "%d streams had such a result", failed); failed == 0 {
		t.Error("want some")
	}
}

func TestAGuestComputesOldOutputsAgainForANewReader(t *testing.T) {
	t.Parallel()
	for lost := 1; lost < 3; lost++ {
		s := withJuries(t, 1, 3, replicas(1))
		c := s.newClient(0, 20, 600)
		c.via, c.request.Resumable = s.gateway(), false
		s.awaitTokens(c, 10)
		stages, heal := s.splitWithOneGateway(c.via)
		s.awaitTokens(c, len(c.request.Seen)+20)
		s.crash(stages[lost], betweenTurns, false, false)
		s.restart(stages[lost])
		s.awaitClients()
		s.expect(c.err == nil && s.count(record.Rebuilt, stages[lost-1]) > 0, "measured: stage %d refilled nothing, or %v", lost-1, c.err)
		heal()
		s.verdict()
	}
}

func TestAGuestDeliversItsOldResultsIfItsNameHadNoOtherHolder(t *testing.T) {
	t.Parallel()
	for seed := range uint64(6) {
		s := withJuries(t, seed, 3, replicas(1))
		c := s.resumable(300)
		s.runFor(time.Second + s.upTo(100*time.Millisecond))
		heal := s.directory.outage()
		c.via = slices.DeleteFunc(s.liveGateways(), func(p *process) bool { return p == c.stream.gateway })[0]
		c.hangUp(time.Hour)
		for _, gateway := range slices.DeleteFunc(s.liveGateways(), func(p *process) bool { return p == c.via }) {
			s.crash(gateway, betweenTurns, false, false)
		}
		s.await("guests", func() bool { return c.via.guest != nil && c.via.admits() })
		c.connect()
		s.after(5*time.Second, heal)
		s.awaitClients()
		s.expect(c.err == nil && s.stepsAgain() == 0, "measured: seed %d: it ended with %v, and %d steps ran again", seed, c.err, s.stepsAgain())
		s.verdict()
	}
}

// A cut holds some outputs up until their stage is a guest, and its name has a successor.
func TestAResultThatIsStillOnItsWayDoesNotOutlastItsEpoch(t *testing.T) {
	t.Parallel()
	for seed := range uint64(8) {
		s := withJuries(t, seed, 3, replicas(1))
		host, from, to := s.gateway(), s.processes[seed%3], s.processes[seed%3+1]
		for range 6 {
			c := s.newClient(s.upTo(time.Second), 20, 400)
			c.via, c.request.Resumable = host, false
		}
		s.runFor(1500 * time.Millisecond)
		if to.owner != nil {
			to = host
		}
		s.after(1100*time.Millisecond, func() { s.after(1200*time.Millisecond, s.block(from, to)) })
		_, heal := s.splitWithOneGateway(host)
		s.awaitClients()
		heal()
		measured(t, "seed %d: %d streams failed", seed, countFailed(s.clients))
		s.verdict()
	}
}

// The owner may yet learn from the directory that the old name is gone, and would then run such steps again elsewhere.
func TestAGuestStartsNoStepUntilItsOwnerHasHeardOfIt(t *testing.T) {
	t.Parallel()
	for seed := range uint64(8) {
		s := withJuries(t, seed, 3, replicas(1), oneStage)
		host, stage := s.gateway(), s.processes[0]
		for range 6 {
			c := s.newClient(s.upTo(time.Second), 20, 2000)
			c.via, c.request.Resumable = host, false
		}
		s.runFor(1500 * time.Millisecond)
		invitation := jury.Invitation{Incarnation: stage.lease.Epoch.Incarnation, Lease: s.lease}
		loseDirectory(s.world, stage)
		for _, gateway := range slices.DeleteFunc(s.liveGateways(), func(p *process) bool { return p == host }) {
			s.block(stage, gateway)
		}
		s.await("the lease's last moments", func() bool { return stage.leaseEnd-stage.clock() < 50*time.Millisecond })
		s.newClient(0, 20, 10).via = host // which gives it work to do
		release := s.block(host, stage)   // with a permit in it
		s.await("its end", func() bool { return !stage.hasItsName() })
		steps := s.count(record.Stepped, stage)
		s.block(stage, host)
		stage.turn(func(now clock.Time) { s.expect(stage.visit(invitation, now), "seed %d: it is no guest", seed) })
		release()
		s.runFor(time.Second)
		s.expect(s.count(record.Stepped, stage) == steps, "measured: seed %d: it has stepped unheard", seed)
	}
}

// resumeAtGuestsWithFreedNames has a stream's gateway die, and cuts its stages off with another until the directory has freed their
// names. The stream resumes there, and then the cut heals.
func (s *script) resumeAtGuestsWithFreedNames(meanwhile func(stages []*process)) *client {
	s.t.Helper()
	c := s.resumable(300)
	s.runFor(time.Second + s.upTo(100*time.Millisecond))
	lost, stages := c.stream.gateway, s.stagesWhere(func(*process) bool { return true })
	c.hangUp(time.Hour)
	s.crash(lost, betweenTurns, false, false)
	c.via = s.liveGateways()[0]
	s.restart(lost)
	began, heal := s.now, s.partFrom(append(stages, c.via)...)
	s.await("guests whose names were freed", func() bool {
		return c.via.guest != nil && c.via.admits() && !slices.ContainsFunc(stages, func(p *process) bool {
			return p.guest == nil || s.directory.leases[p.name] != nil
		})
	})
	c.connect()
	s.runFor(time.Second)
	meanwhile(stages)
	heal()
	s.reportCut(began, anyStage)
	s.awaitClients()
	return c
}

func TestAGuestDeliversItsOldResultsIfNobodyTookItsFreedName(t *testing.T) {
	t.Parallel()
	for seed := range uint64(8) {
		s := withJuries(t, seed, 3, replicas(1))
		c := s.resumeAtGuestsWithFreedNames(func([]*process) {})
		s.expect(c.err == nil && s.stepsAgain() == 0, "measured: seed %d: it ended with %v, and %d steps ran again", seed, c.err, s.stepsAgain())
		s.verdict()
	}
}

// In odd seeds the successors have left again, so the guests get their names back. In half of those they then lose
// and regain them once more, which proves nothing of the first time.
func TestAStreamFailsAndRepeatsNoStepIfItsGuestsNameHadASuccessor(t *testing.T) {
	t.Parallel()
	var failed [4]int
	for seed := range uint64(16) {
		s := withJuries(t, seed, 3, replicas(1))
		c := s.resumeAtGuestsWithFreedNames(func(stages []*process) {
			for _, stage := range stages {
				rival := s.rival(stage)
				if s.await("a successor", rival.hasItsName); seed%2 == 1 {
					rival.drain()
					s.await("its exit", func() bool { return rival.dead })
				}
			}
			if seed%4 == 3 {
				s.after(6*time.Second, func() { s.after(6*time.Second, s.partFrom(append(stages, s.clients[0].via)...)) })
			}
		})
		measured(t, "seed %d: the stream ended with %v", seed, c.err)
		s.expect(s.stepsAgain() == 0, "seed %d: %d steps ran again", seed, s.stepsAgain())
		s.verdict()
		failed[seed%4] += countFailed(s.clients)
	}
	if slices.Contains(failed[:], 0) {
		t.Errorf("%v streams had a result that nobody had accepted, want some of each kind", failed)
	}
}
