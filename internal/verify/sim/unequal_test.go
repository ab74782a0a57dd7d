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
