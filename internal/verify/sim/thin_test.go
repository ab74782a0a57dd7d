package sim

import (
	"fmt"
	"testing"

	"fernhollow.example/baton/internal/verify/known"
)

// falseAlarms runs prompts of 1.6 MB each between machines with a thin cable, and no fault. It counts failovers.
func falseAlarms(t *testing.T, mbit, streams int) int {
	t.Helper()
	file := smallWorkload()
	file.Duration = 60
	file.Cluster.ActivationBytes, file.Cluster.Machines.Layout, file.Cluster.Machines.Mbit = 4096, "spread", mbit
	file.Traffic[0].Streams, file.Traffic[0].Prompt, file.Traffic[0].CancelShare = streams, lengths{400, 0, 400}, 0
	r := play(t, file, replayOptions{check: true})
	if r.waits.between(0, 60).endings[completed] == 0 {
		t.Errorf("no request completed on %d Mbit/s", mbit)
	}
	return r.sampleAt(file.Duration).failovers
}

// A warning can itself be late, so the limit is on how often. There were about a hundred in each run.
func TestHeartbeatsBehindBulkDataAreSeldomTakenForAFailure(t *testing.T) {
	if failovers := falseAlarms(t, 10, 12) + falseAlarms(t, 10, 14); failovers > 15 {
		t.Errorf("%d failovers with no fault", failovers)
	}
	var verdict error
	if failovers := falseAlarms(t, 4, 12) + falseAlarms(t, 4, 14); failovers > 0 {
		verdict = fmt.Errorf("%d failovers with no fault", failovers)
	}
	known.Fails(t, "thin-cable-redoes-steps", verdict)
}
