package sim

import (
	"fmt"
	"testing"
)

// When loss begins, or only one machine has it, the other machines give the gateway no cause for doubt.
func TestLossyNetworkCausesNoFailover(t *testing.T) {
	t.Parallel()
	for _, loss := range []struct {
		machines, seeds int
		percent         float64
		lasts           seconds
	}{{6, 1, 2, 120}, {6, 30, 5, 2}, {1, 4, 2, 30}, {1, 2, 8, 10}} {
		for seed := range uint64(loss.seeds) {
			t.Run(fmt.Sprintf("%d machines lose %v%% for %v s, seed %d", loss.machines, loss.percent, loss.lasts, seed), func(t *testing.T) {
				t.Parallel()
				file := fleetWorkload("auto", faultPlan{Do: "loss", Target: "machine", Count: loss.machines, Percent: loss.percent, For: loss.lasts})
				file.Seed += seed
				file.Cluster.Work, file.Duration = 20, 17+loss.lasts
				if failovers := expectHarm(t, file, harm{}).failovers; failovers > 0 {
					t.Errorf("%d stages failed over", failovers)
				}
			})
		}
	}
}
