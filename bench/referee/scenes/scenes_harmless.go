package scenes

// The scenes in which nothing is lost, so that no step may run twice.

import (
	"referee/testbed"
	"time"
)

// longPermit keeps the pauses of a busy computer from being an excuse.
const longPermit = "BATON_PERMIT=1s"

// smooth has calls long enough that most changes come in the middle of one.
func smooth(s *scene) {
	s.harmless = true
	s.prepare(6000)
	s.deploy(s.baton, 3, longPermit, "BATON_CALL_COST=15ms")
	s.load(32)
	slowEngine := func() {
		n := s.victim()
		n.flags = []string{"--call-cost", "1200ms"}
		s.move(n, gatewayDrainLimit)
		s.settle()
		time.Sleep(pastLease)
		n.flags = nil
		s.move(n, gatewayDrainLimit)
	}
	s.shuffled(append(s.plannedChanges(stageDrainLimit), slowEngine)...)
	s.finish()
}

// crowded makes the same changes while generations wait for memory, on the disk or with none.
func crowded(s *scene) {
	s.harmless = true
	s.prepare(3000, 4000)
	s.deploy(s.baton, 2, longPermit, "BATON_MEMORY=4MiB", "BATON_STORE="+pick(s, []string{"memory", "."}))
	s.begin("full memory", atLimit)
	s.load(64)
	s.shuffled(s.plannedChanges(gatewayDrainLimit)...) // a peer with no room leaves a stage to finish its work
	s.finish()
}

func (s *scene) plannedChanges(limit time.Duration) []func() {
	gateway := func() *node { return pick(s, s.role(testbed.Gateway)) }
	return []func(){
		func() { s.restart(s.victim(), limit) },
		func() { s.move(s.victim(), limit) },
		func() { s.restart(gateway(), gatewayDrainLimit) },
		func() { // a whole machine
			g := gateway()
			drains := []func(){func() { s.restart(g, gatewayDrainLimit) }}
			for _, n := range s.replica(s.victim().replica) {
				drains = append(drains, func() { s.restart(n, gatewayDrainLimit) })
			}
			s.together(drains...)
		},
	}
}
