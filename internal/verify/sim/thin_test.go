package sim

import (
	"fmt"
	"testing"

	"fernhollow.example/baton/internal/verify/known"
)

// promptsOnCable has prompts of 1.6 MB each go between machines with a thin cable, and no fault.
func promptsOnCable(mbit, streams int, run uint64) *workload {
	file := smallWorkload()
	file.Seed += run
	file.Duration = 60
	file.Cluster.ActivationBytes, file.Cluster.Machines.Layout, file.Cluster.Machines.Mbit = 4096, "spread", mbit
	file.Traffic[0].Streams, file.Traffic[0].Prompt, file.Traffic[0].CancelShare = streams, lengths{400, 0, 400}, 0
	return file
}

// copiesOnCable has only copies, of 2 MB each, go between such machines.
func copiesOnCable(mbit int, run uint64) *workload {
	file := smallWorkload()
	file.Seed, file.Duration = file.Seed+run, 60
	file.Cluster.Work, file.Cluster.StateBytes, file.Cluster.Machines.Mbit = 60000, 4096, mbit
	file.Traffic[0] = trafficClass{Streams: 2 + 2*int(run%3), Ramp: 1, Prompt: lengths{400, 0, 400}, Output: lengths{100, 0, 100}}
	return file
}

// falseAlarms counts the failovers in a run of promptsOnCable.
func falseAlarms(t *testing.T, mbit, streams int, run uint64) int {
	t.Helper()
	file := promptsOnCable(mbit, streams, run)
	r := play(t, file, replayOptions{check: true})
	if f := r.checker.Finish(r.now).Figures; r.waits.between(0, 60).endings[completed] == 0 || f.Failed > 0 && mbit > 1 {
		t.Errorf("of %d streams on %d Mbit/s, %d requests completed and %d failed", streams, mbit, f.Completed, f.Failed)
	}
	return r.sampleAt(file.Duration).failovers
}

func TestBulkDataOnAThinCableCausesNoFailover(t *testing.T) {
	t.Parallel()
	for _, c := range []struct{ mbit, streams int }{{2, 4}, {4, 4}, {4, 12}, {4, 14}, {10, 12}, {10, 14}} {
		if failovers := falseAlarms(t, c.mbit, c.streams, 0); failovers > 0 {
			t.Errorf("%d failovers with no fault, among %d streams on %d Mbit/s", failovers, c.streams, c.mbit)
		}
	}
}

// The first flights of three links fill this cable for most of a second, and the smallest ones for longer than a permit.
func TestKnownBulkDataOnACableOfOneMegabitCausesFailovers(t *testing.T) {
	t.Parallel()
	var verdict error
	failovers := 0
	for run := range uint64(15) {
		failovers += falseAlarms(t, 1, 1+int(run%3), run/3)
	}
	if failovers > 0 {
		verdict = fmt.Errorf("%d failovers with no fault", failovers)
	}
	known.Fails(t, "thin-cable-redoes-steps", verdict)
}

// alarmsFromCopies is falseAlarms for six runs of copiesOnCable.
func alarmsFromCopies(t *testing.T, mbit int) error {
	t.Helper()
	failovers := 0
	for run := range uint64(6) {
		file := copiesOnCable(mbit, run)
		failovers += play(t, file, replayOptions{}).sampleAt(file.Duration).failovers
	}
	if failovers > 0 {
		return fmt.Errorf("%d failovers with no fault", failovers)
	}
	return nil
}

func TestCopiesOnAThinCableCauseNoFailover(t *testing.T) {
	t.Parallel()
	for _, mbit := range []int{7, 50} {
		if err := alarmsFromCopies(t, mbit); err != nil {
			t.Errorf("at %d Mbit/s: %v", mbit, err)
		}
	}
}

// As with activations, the first flights of several links fill this cable for longer than a permit.
func TestKnownCopiesOnACableOfTwoMegabitsCauseFailovers(t *testing.T) {
	t.Parallel()
	known.Fails(t, "thin-cable-redoes-steps", alarmsFromCopies(t, 2))
}
