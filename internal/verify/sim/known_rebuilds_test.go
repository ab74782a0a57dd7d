package sim

import (
	"fmt"
	"testing"
	"time"

	"fernhollow.example/baton/internal/verify/known"
)

// This open bug rebuilds state, and runs no step twice.

// Every stream has lost its state by the end of the outage, so all are rebuilt at once.
func TestKnownStreamsComeBackSlowlyAfterAnOutage(t *testing.T) {
	const length = 8
	for _, outage := range []faultPlan{
		{At: 16, Do: "kill", Target: "gateway-machine", Count: 2, RestartAfter: length},
		{At: 16, Do: "pause", Target: "all-machines", For: length},
	} {
		t.Run(outage.Do, func(t *testing.T) {
			t.Parallel()
			file := smallWorkload(outage)
			file.Duration, file.Cluster.StepDelayMS = 40, 160
			file.Traffic = []trafficClass{{Streams: 400, Ramp: 15, Prompt: lengths{400, 1, 4000}, Output: lengths{160, 0.8, 1000}}}
			var verdict error
			if after := play(t, file, replayOptions{}).fired[0].worstExtra - length*time.Second; after > 5*time.Second {
				verdict = fmt.Errorf("a stream went on only %v after the outage", after)
			}
			known.Fails(t, "outage-rebuilds-every-stream", verdict)
		})
	}
}
