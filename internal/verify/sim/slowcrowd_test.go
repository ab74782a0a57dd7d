package sim

import (
	"testing"
	"time"
)

// A machine that keeps a twentieth of its CPU takes a tenth of a second for each answer. Its streams must leave in a few of
// those, so none may stop to wait for a copy from it. Just after a ramp, many of their standbys have little.
func TestACrowdOfStreamsLeavesAStarvedMachineWithoutWaitingForItsCopies(t *testing.T) {
	t.Parallel()
	seeds := []uint64{1, 2}
	var mean time.Duration
	for _, seed := range seeds {
		file, err := loadWorkload(workloadPath("slow-machine"))
		if err != nil {
			t.Fatal(err)
		}
		file.Seed, file.Duration, file.Traffic[0].Ramp = seed, 7, 3
		file.Faults = []faultPlan{{At: 5, Do: "squeeze", Target: "machine", Duty: 0.95, For: 2}}
		r := newReplay(file, replayOptions{trace: tracer()})
		r.run()
		worst := r.fired[0].worstExtra
		measured(t, "seed %d: the worst extra wait was %.0f ms; moves %v", seed, ms(worst), r.waits.moves)
		if mean += worst / time.Duration(len(seeds)); r.waits.moves["it is slow"] == 0 {
			t.Error("no stage left the slow machine")
		}
	}
	if mean > 750*time.Millisecond {
		t.Errorf("the mean of the worst waits is %v, want at most 750 ms", mean)
	}
}
