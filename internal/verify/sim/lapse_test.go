package sim

import (
	"testing"
	"time"
)

// Leases that lapse while the directory is away.

func (s *script) stallNetwork(d time.Duration) {
	s.after(d, s.network.partition(&cut{blocks: func(_, _ *process) bool { return true }}))
}

func TestAFleetWithNoDirectoryGoesOnAfterAStall(t *testing.T) {
	t.Parallel()
	const lasts = 3 * time.Second
	for name, stall := range map[string]func(*script){
		"the network": func(s *script) { s.stallNetwork(lasts) },
		"all gateways": func(s *script) {
			for _, gateway := range s.liveGateways() {
				s.after(lasts, s.freeze(gateway, betweenTurns, false))
			}
		},
	} {
		for _, gateways := range []int{1, 2, 3, 7} {
			s := withJuries(t, uint64(gateways), gateways)
			s.directory.outage()
			s.plainStreams(4, 200)
			s.runFor(s.upTo(3 * time.Second))
			stall(s)
			s.finishSmoothly()
			measured(t, "%s, with %d gateways: the longest wait was %v", name, gateways, longestWait(s.clients))
			s.expect(longestWait(s.clients) < lasts+1500*time.Millisecond, "that is too long")
		}
	}
}

func TestALeaseThatLapsesInAChangeWaitsForTheDirectory(t *testing.T) {
	s := withJuries(t, 1, 1)
	stage := s.processes[0]
	s.directory.outage()
	stage.turn(func(now time.Duration) { stage.beginChange(stage.lease, now) })
	s.stallNetwork(3 * time.Second)
	s.runFor(6 * time.Second)
	s.expect(!stage.lease.runs() && s.processes[1].lease.runs(), "measured: its lease runs, or its peer's does not")
}

// Its asks still arrive.
func TestAHolderThatHearsNothingLosesItsName(t *testing.T) {
	s := withJuries(t, 1, 3)
	stage := s.processes[0]
	loseDirectory(s.world, stage)
	for _, gateway := range s.liveGateways() {
		s.block(gateway, stage)
	}
	s.expect(s.runUntil(2*s.lease+2*retryEvery, s.rival(stage).hasItsName), "measured: the name is not free")
}
