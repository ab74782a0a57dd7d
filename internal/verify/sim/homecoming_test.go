package sim

import "testing"

func TestStreamsComeHomeSoonAfterAStagesRestart(t *testing.T) {
	t.Parallel()
	file := fleetWorkload("packed", faultPlan{Do: "kill", Target: "random-stage", Count: 2, RestartAfter: 1})
	file.Faults[0].At, file.Duration = 16, 21 // once the fleet's own warm-up is over
	file.Traffic[0].Streams, file.Traffic[0].Output = 400, lengths{1500, 0.1, 2000}
	r := play(t, file, replayOptions{})
	before, after := r.sampleAt(file.Faults[0].At), r.sampleAt(file.Duration)
	left, returned := after.failovers-before.failovers, after.handovers-before.handovers
	measured(t, "%d stages failed over, and %d were home 5 s later", left, returned)
	if left == 0 || 4*returned < 3*left {
		t.Error("want three quarters")
	}
}
