package sim

import "testing"

func TestStreamsComeHomeSoonAfterAStagesRestart(t *testing.T) {
	t.Parallel()
	file := fleetWorkload("packed", faultPlan{Do: "kill", Target: "random-stage", Count: 2, RestartAfter: 1})
	file.Faults[0].At, file.Duration = 16, 21 // once the fleet's own warm-up is over
	file.Traffic[0].Streams, file.Traffic[0].Output = 400, lengths{1500, 0.1, 2000}
	r, returned := newReplay(file, replayOptions{}), 0
	first := len(r.processes)
	r.at(file.Duration, func() {
		for _, successor := range r.processes[first:] {
			returned += successor.live()
		}
	})
	r.run()
	left := r.sampleAt(file.Duration).failovers
	measured(t, "%d stages failed over, and %d were home 5 s later", left, returned)
	if left == 0 || 2*returned <= left || len(r.problems) > 0 {
		t.Errorf("want most, and no problems: %v", r.problems)
	}
}
