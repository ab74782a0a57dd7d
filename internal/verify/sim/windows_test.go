package sim

import (
	"testing"
	"time"

	"fernhollow.example/baton/internal/stage/holder"
)

// largeModel is a device whose calls take 100 ms and 2,048 positions, with a real model's activations.
func largeModel(s *setup) {
	s.stages, s.gateways, s.stepDelay, s.cost, s.device.callCost = 4, 1, 0, 10*time.Microsecond, 100*time.Millisecond
	s.activationBytes, s.window, s.maxPositions, s.latency = 8<<10, holder.DefaultWindow, 20_000, 100*time.Microsecond
	s.memory, s.device.limits.Positions = 1<<30, 2048
}

func TestALongPromptFillsADevicesCalls(t *testing.T) {
	t.Parallel()
	s := newScript(t, replicas(1), largeModel)
	s.awaitTokens(s.request(3000, 1), 1)
	s.runFor(time.Second)
	began := s.now
	s.awaitTokens(s.request(4*2048, 1), 1)
	took, perfect := s.now-began, (4+3)*(s.device.callCost+2048*s.cost)
	measured(t, "the first token takes %v, and %v in a perfect pipeline", took, perfect)
	s.expect(took < perfect*12/10, "want at most a fifth more")
	s.finish()
}

func TestCopiesOnAThinCableCauseNoFailover(t *testing.T) {
	t.Parallel()
	for _, mbit := range []int{2, 4, 10} {
		failovers := 0
		for run := range uint64(3) {
			file := smallWorkload()
			file.Seed, file.Duration = file.Seed+run, 40
			file.Cluster.StateBytes, file.Cluster.Work, file.Cluster.Machines.Layout, file.Cluster.Machines.Mbit = 4096, 4000, "spread", mbit
			file.Traffic[0].Streams, file.Traffic[0].Prompt, file.Traffic[0].CancelShare = 8, lengths{1000, 0, 1000}, 0
			r := play(t, file, replayOptions{check: true})
			end := r.sampleAt(file.Duration)
			if failovers += end.failovers; end.copied == 0 {
				t.Error("nothing was copied")
			}
			t.Log(mbit, end.failovers, end.copied)
		}
		if failovers > 0 {
			t.Errorf("%d failovers with no fault, on %d Mbit/s", failovers, mbit)
		}
	}
}
