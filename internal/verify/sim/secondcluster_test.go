package sim

import (
	"slices"
	"strings"
	"testing"
	"time"

	"fernhollow.example/baton/internal/record"
)

// besideSecondCluster cuts the fleet off, and has members that all start empty give a stage's name to a twin.
func (s *script) besideSecondCluster(stage *process) (twin *process, heal func()) {
	heal = s.partFrom(s.processes...)
	s.directory.startEmpty()
	twin = s.rival(stage)
	s.await("a second holder", twin.hasItsName)
	s.problems = slices.DeleteFunc(s.problems, func(problem string) bool { return strings.Contains(problem, twoHolders) })
	return twin, heal
}

// The checker is not asked, since the twin has a newer epoch.
func TestAHolderKeepsItsWorkWhenASecondClusterHasItsName(t *testing.T) {
	for seed := range uint64(6) {
		s := withJuries(t, seed, 3)
		clients := s.crowd(9, 300)
		stage := s.at(clients[0], 1)
		twin, heal := s.besideSecondCluster(stage)
		s.after(s.upTo(time.Second), loseDirectory(s.world, oneOf(s.random, stage, clients[0].stream.gateway)))
		heal()
		s.awaitClients()
		s.expect(!slices.ContainsFunc(s.record, func(e recorded) bool { return e.Kind == record.Lost || e.Kind == record.Rebuilt }),
			"measured: seed %d: a stream lost its state", seed)
		twin.drain()
		s.expect(s.runUntil(5*time.Second, stage.hasItsName) && s.restarts == 0, "measured: seed %d: the holder has not got its name back", seed)
		s.expectOneHolder()
	}
}

func TestASecondClusterGetsNoWorkUntilTheFleetHasJoinedIt(t *testing.T) {
	s := withJuries(t, 1, 3)
	twin, heal := s.besideSecondCluster(s.processes[1])
	extra := s.startStage(7, 2, "", false)
	s.await("its name", extra.hasItsName)
	join := loseDirectory(s.world, s.processes[0])
	heal()
	works := func() bool { return s.count(record.Bound, twin)+s.count(record.Bound, extra) > 0 }
	s.runFor(2 * time.Second)
	s.crowd(30, 50)
	s.expect(!works() && len(s.gateway().owner.Peers()) == 9, "measured: a gateway uses both clusters")
	join()
	s.runFor(2 * time.Second)
	s.expect(len(s.gateway().owner.Peers()) == 11, "measured: the newcomers are still kept out")
}

func TestANewEpochCostsNoConnection(t *testing.T) {
	s := withJuries(t, 1, 3, func(s *setup) { s.latency, s.ownHosts = 10*time.Millisecond, true })
	s.crowd(12, 200)
	s.runFor(time.Second)
	reconnects := func() (all uint64) {
		for _, p := range s.processes {
			all += p.links.Stats.Reconnects
		}
		return all
	}
	before := reconnects()
	s.directory.wipe()
	wait := s.longestWaitWhileConnected()
	s.finishSmoothly()
	measured(t, "%d connections were made again, and the longest wait was %v", reconnects()-before, wait)
	s.expect(reconnects() == before, "sessions hung up")
}

// Its successor reports its exit first, while the empty members do not yet know that they should wait for it.
func TestAJurorThatExitedInAWipeKeepsNoNameReserved(t *testing.T) {
	s := withJuries(t, 1, 3)
	old, stage := s.liveGateways(), s.processes[0]
	s.after(6*time.Second, forAll(old, func(p *process) func() { return loseDirectory(s.world, p) }))
	s.directory.startEmpty()
	old[0].die(false)
	s.restart(old[0])
	s.runFor(10 * time.Second)
	stage.die(false)
	s.expect(s.runUntil(3*s.lease, s.rival(stage).hasItsName), "measured: the directory is still closed")
	s.expectOneHolder()
}
