package sim

import (
	"testing"
	"time"
)

// The mechanisms that decide when and how stages move. See mechanisms_test.go.

func TestFailingMachineIsLeftWithoutCopying(t *testing.T) {
	t.Parallel()
	const seeds = 4
	var mean time.Duration
	for seed := range uint64(seeds) {
		file := fleetWorkload("auto", faultPlan{Do: "squeeze", Target: "machine", Duty: 0.9, For: 5})
		file.Cluster.ExportCostMS, file.Seed = 20, file.Seed+seed
		got := expectHarm(t, file, harm{})
		if mean += got.first / seeds; got.failovers > 0 {
			t.Errorf("%d stages lost their work", got.failovers)
		}
	}
	if measured(t, "mean of the worst first tokens %.0f ms", ms(mean)); mean > time.Second {
		t.Error("want at most 1000")
	}
}

func TestBentRoutesComeHomeOnABusyFleet(t *testing.T) {
	t.Parallel()
	file := fleetWorkload("packed", faultPlan{Do: "kill", Target: "random-stage", Count: 4, RestartAfter: 1})
	file.Cluster.Work, file.Traffic[0].Streams, file.Traffic[0].Output, file.Duration = 600, 900, lengths{400, 0.5, 800}, 26
	file.Faults = append(file.Faults, faultPlan{At: 18, Do: "squeeze", Target: "all-machines", Duty: 0.45, For: 8})
	r := play(t, file, replayOptions{})
	before, after := r.sampleAt(file.Faults[0].At), r.sampleAt(file.Duration)
	left, returned := after.failovers-before.failovers, r.waits.moves["rebalancing"]
	measured(t, "%d stages failed over, and %d moved home", left, returned)
	if left == 0 || 2*returned < left {
		t.Error("want at least half to come home")
	}
}

func TestAPromptThatFailedOverHoldsUpNoShorterOne(t *testing.T) {
	s := newScript(t, replicas(2), standbys, func(s *setup) { s.stages, s.cost = 1, 4*time.Millisecond })
	long := s.request(1000, 5)
	s.runFor(time.Second)
	s.freezeFor(s.at(long, 0), betweenTurns, 10*time.Second)
	s.runFor(time.Second)
	short := s.newClient(0, 20, 5)
	s.runFor(time.Second)
	s.expect(short.done && short.err == nil && !long.done, "after a second, the short request is done: %v, with %v", short.done, short.err)
	s.finish()
}
