package sim

import (
	"testing"
	"time"
)

// A killed process is silent until the kernel has freed its memory, so those of a machine are seen to exit in turn.
func TestMachineWhoseProcessesExitInTurnIsGivenUpAsFast(t *testing.T) {
	t.Parallel()
	for first := 100 * time.Millisecond; first < 200*time.Millisecond; first += 20 * time.Millisecond {
		file := zonedWorkload(9, faultPlan{Do: "pause", Target: "zone", For: 2.5})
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
		extra := r.fired[0].worstExtra
		measured(t, "first exit after %v: worst extra wait %.0f ms", first, ms(extra))
		if extra > silentLoss || len(r.problems) > 0 {
			t.Errorf("want at most %v, and no problem: %v", silentLoss, r.problems)
		}
	}
}
