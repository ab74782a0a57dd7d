package sim

import (
	"cmp"
	"fmt"
	"testing"
	"time"

	"fernhollow.example/baton/internal/verify/known"
)

// Trouble of all or most machines, in which moving work gains nothing.

func atMost[T cmp.Ordered](what string, got, limit T) error {
	if got > limit {
		return fmt.Errorf("%s: %v, want at most %v", what, got, limit)
	}
	return nil
}

func TestKnownThrottlingEveryMachineMovesWork(t *testing.T) {
	t.Parallel()
	most := 0
	for seed := range uint64(4) {
		file := nineMachines(3, faultPlan{Do: "throttle", Target: "all-machines", Duty: 0.5, For: 5})
		file.Seed, file.Duration = file.Seed+seed, zoneFaultAt+7
		most = max(most, playAll(t, file).waits.moves["it is slow"])
	}
	known.Fails(t, "throttled-fleet-moves-work", atMost("handovers", most, 35))
}

func TestKnownAStarvedMajorityKeepsItsWork(t *testing.T) {
	t.Parallel()
	file := nineMachines(0, faultPlan{Do: "squeeze", Target: "machine", Count: 6, Duty: 0.9, For: 12})
	file.Duration = zoneFaultAt + 13
	r := play(t, file, replayOptions{})
	firsts, _ := r.waits.ofRequestsSent(r.fired[0].at, r.fired[0].until)
	known.Fails(t, "starved-majority-keeps-work", atMost("the p99 of first tokens", quantile(firsts, 0.99), 1500*time.Millisecond))
}
