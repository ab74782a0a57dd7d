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

func TestKnownASlowNetworkEverywhereCostsFailovers(t *testing.T) {
	t.Parallel()
	file := nineMachines(3, faultPlan{Do: "lag", Target: "all-machines", Delay: 0.4, For: 5})
	file.Duration = zoneFaultAt + 8
	r := play(t, file, replayOptions{})
	if r.waits.between(0, file.Duration).endings[failed] > 0 {
		t.Errorf("requests failed: %v", r.waits.causes)
	}
	known.Fails(t, "slow-network-redoes-steps", atMost("failovers", r.sampleAt(file.Duration).failovers, 0))
}

func TestKnownSuddenLagEverywhereEvictsHealthyStages(t *testing.T) {
	t.Parallel()
	s := newScript(t, replicas(20), func(s *setup) { s.gateways, s.cost, s.stepDelay = 12, 20*time.Microsecond, 200*time.Millisecond })
	for range 24 {
		s.newClient(0, 10, 30)
	}
	s.runFor(5 * time.Second)
	s.after(10*time.Second, raise(&s.network.lag, 1200*time.Millisecond))
	s.finish()
	var evictions uint64
	for _, p := range s.processes {
		if p.owner != nil {
			evictions += p.owner.Counts().Evictions
		}
	}
	known.Fails(t, "slow-network-redoes-steps", atMost("evictions", evictions, 0))
}

func TestKnownAStarvedMajorityKeepsItsWork(t *testing.T) {
	t.Parallel()
	file := nineMachines(0, faultPlan{Do: "squeeze", Target: "machine", Count: 6, Duty: 0.9, For: 12})
	file.Duration = zoneFaultAt + 13
	r := play(t, file, replayOptions{})
	firsts, _ := r.waits.ofRequestsSent(r.fired[0].at, r.fired[0].until)
	known.Fails(t, "starved-majority-keeps-work", atMost("the p99 of first tokens", quantile(firsts, 0.99), 1500*time.Millisecond))
}
