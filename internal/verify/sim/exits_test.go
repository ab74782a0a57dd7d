package sim

import (
	"testing"
	"time"
)

// A killed process is silent until the kernel has freed its memory, so those of a machine are seen to exit in turn.
func TestMachineWhoseProcessesExitInTurnIsGivenUpAsFast(t *testing.T) {
	t.Parallel()
	for _, target := range []string{"zone", "machine"} {
		limit := min(silentLoss, waitWithExits(t, target, time.Second)+40*time.Millisecond)
		for first := 100 * time.Millisecond; first < 200*time.Millisecond; first += 20 * time.Millisecond {
			if waitWithExits(t, target, first) > limit {
				t.Errorf("want at most %v", limit)
			}
		}
	}
}

// waitWithExits returns the worst extra wait, if all but one process of each silent machine exit after some time.
func waitWithExits(t *testing.T, target string, first time.Duration) time.Duration {
	t.Helper()
	file := zonedWorkload(9, faultPlan{Do: "pause", Target: target, For: 2.5})
	file.Cluster.Replicas *= 2
	file.Traffic[0].Streams *= 2
	r := newReplay(file, replayOptions{check: true, trace: tracer()})
	r.at(file.Faults[0].At+seconds(first.Seconds()), func() {
		slowest := map[*host]*process{}
		for _, p := range r.processes {
			if slowest[p.host] == nil {
				slowest[p.host] = p
			} else if p.paused {
				p.die(false)
			}
		}
	})
	r.run()
	measured(t, "a %s's first exit after %v: worst extra wait %.0f ms", target, first, ms(r.fired[0].worstExtra))
	if len(r.problems) > 0 {
		t.Errorf("want no problem: %v", r.problems)
	}
	return r.fired[0].worstExtra
}
