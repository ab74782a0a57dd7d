package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"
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

// With this much loss, witnesses often fail to get through too. The gateway gets 2 s to see a first gap.
func TestMachineThatLosesManyPacketsSeldomLosesItsWork(t *testing.T) {
	t.Parallel()
	expectFewFailoversFromLoss(t, 6, 15, 10)
}

func TestLossyMachineThatCannotBeLeftSeldomLosesItsWork(t *testing.T) {
	t.Parallel()
	expectFewFailoversFromLoss(t, 2, 25, 4) // there are 10 if the witnesses are believed
}

func expectFewFailoversFromLoss(t *testing.T, machines int, percent float64, most int) {
	t.Helper()
	const runs = 20
	failovers := 0
	for run := range uint64(runs) {
		file := zonedWorkload(machines, faultPlan{Do: "loss", Target: "machine", Percent: percent, For: 10})
		file.Seed, file.Duration = file.Seed+run, 15
		r := play(t, file, replayOptions{})
		failovers += r.sampleAt(file.Duration).failovers - r.sampleAt(file.Faults[0].At+2).failovers
	}
	measured(t, "%d failovers in %d runs", failovers, runs)
	if failovers > most {
		t.Errorf("want at most %d", most)
	}
}

// A lost packet holds a heartbeat up for longer than the usual permit, and steps would wait for the next.
func TestPermitsGrowWhileMostMachinesLosePackets(t *testing.T) {
	t.Parallel()
	file := smallWorkload(faultPlan{At: 2, Do: "loss", Target: "machine", Count: 3, Percent: 5, For: 30})
	file.Duration = 30
	r := newReplay(file, replayOptions{})
	var permits []time.Duration
	for at := 15 * time.Second; at < 30*time.Second; at += time.Second {
		r.after(at, func() {
			for _, h := range r.fronts[0].process.owner.Holders() {
				permits = append(permits, h.Permit)
			}
		})
	}
	r.run()
	slices.Sort(permits)
	median := permits[len(permits)/2]
	measured(t, "the median permit was %v", median)
	if median < 2*firstTimeout {
		t.Errorf("want one that outlasts a heartbeat and its repair, %v", 2*firstTimeout)
	}
}
