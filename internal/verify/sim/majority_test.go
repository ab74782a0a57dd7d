package sim

import (
	"cmp"
	"fmt"
	"slices"
	"testing"
	"time"
)

// Trouble of all or most machines, in which moving work gains nothing.

func atMost[T cmp.Ordered](what string, got, limit T) error {
	if got > limit {
		return fmt.Errorf("%s: %v, want at most %v", what, got, limit)
	}
	return nil
}

func TestThrottlingEveryMachineMovesLittleWork(t *testing.T) {
	t.Parallel()
	most := 0
	for seed := range uint64(4) {
		file := nineMachines(3, faultPlan{Do: "throttle", Target: "all-machines", Duty: 0.5, For: 5})
		file.Seed, file.Duration = file.Seed+seed, zoneFaultAt+7
		most = max(most, playAll(t, file).waits.moves["it is slow"])
	}
	if measured(t, "%d handovers", most); most > 35 {
		t.Error("want at most 35")
	}
}

func TestAStarvedMajorityLosesItsWork(t *testing.T) {
	t.Parallel()
	var all []time.Duration
	for seed := range uint64(5) {
		file := nineMachines(0, faultPlan{Do: "squeeze", Target: "machine", Count: 6, Duty: 0.9, For: 12})
		file.Seed, file.Duration = file.Seed+seed, zoneFaultAt+13
		r := play(t, file, replayOptions{})
		firsts, _ := r.waits.ofRequestsSent(r.fired[0].at, r.fired[0].until)
		all = append(all, quantile(firsts, 0.99))
	}
	measured(t, "the p99 of first tokens: %v", all)
	if all[0] > 1500*time.Millisecond {
		t.Error("want at most 1.5 s on the seed that first showed the bug")
	}
	if slices.Sort(all); all[2] > 1500*time.Millisecond || all[4] > 3*time.Second {
		t.Error("want at most 1.5 s in most runs, and 3 s in all")
	}
}
