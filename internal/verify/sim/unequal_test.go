package sim

import (
	"testing"
	"time"
)

func TestASlowMachineDoesNotSlowTheFleet(t *testing.T) {
	run := func(slowness ...int) period {
		file := crowdedWorkload(30, trafficClass{Streams: 60, Ramp: 3, Prompt: lengths{20, 0.3, 50}, Output: lengths{100, 0.3, 200}})
		c := &file.Cluster
		c.Replicas, c.Machines.Count, c.Machines.Slowness = len(slowness), len(slowness), slowness
		c.Stages, c.Work, c.CallCostMS, c.StepDelayMS = 1, 6000, 10, 0
		return play(t, file, replayOptions{}).waits.between(20, 30)
	}
	two, three := run(1, 1), run(1, 1, 4)
	before, after := two.extras.quantile(0.9), three.extras.quantile(0.9)
	measured(t, "%d tokens, nine in ten within %v; with the slow machine %d, within %v", two.tokens, before, three.tokens, after)
	if three.tokens < two.tokens*95/100 || after > before+5*time.Millisecond {
		t.Error("want about as many, about as soon")
	}
}

func TestAZonesLossLeavesMostStreamsAlone(t *testing.T) {
	// A third of the machines freeze for too short a time to lose their work.
	stalled := func(regroups bool) (streams int) {
		file := smallWorkload(faultPlan{At: 5, Do: "pause", Target: "zone", For: 0.1})
		file.Cluster.Replicas, file.Cluster.Stages, file.Cluster.StepDelayMS, file.Cluster.Work = 6, 4, 5, 20
		file.Cluster.Machines = &machineShape{Count: 6, Cores: 4, Zones: 3, Layout: "auto", GatewayMachines: 1, GatewayCores: 2}
		file.Duration, file.regroups, file.Traffic = 6, regroups, []trafficClass{{Streams: 90, Ramp: 1, Prompt: lengths{20, 0, 20}, Output: lengths{900, 0, 900}}}
		r := newReplay(file, replayOptions{})
		r.at(5.09, func() {
			for _, c := range r.running {
				if r.elapsed()-c.tokenAt > 50*time.Millisecond {
					streams++
				}
			}
		})
		r.run()
		return streams
	}
	byPlace, byName := stalled(true), stalled(false)
	measured(t, "of 90 streams %d stalled, and %d if replicas go by names", byPlace, byName)
	if byPlace == 0 || byPlace > 40 || byName < 55 {
		t.Error("want about a third, and most")
	}
}
