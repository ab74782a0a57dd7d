package sim

import (
	"testing"
	"time"

	"fernhollow.example/baton/internal/record"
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

// Tokens keep the engine in calls, so an export gets it only ten times a second.
func TestACopyKeepsUpBetweenLongCalls(t *testing.T) {
	t.Parallel()
	const prompt = 2048
	s := newScript(t, replicas(2), largeModel, standbys, func(s *setup) { s.stages, s.stateBytes = 1, 8<<10 })
	c := s.request(prompt, 100)
	lag := func() error {
		missing := prompt
		for _, e := range s.record {
			if e.Kind == record.Copied {
				missing -= e.Count
			}
		}
		return atMost("positions of the prompt that the standby lacks", missing, 0)
	}
	s.awaitTokens(c, 20) // 2 s
	s.expect(lag() == nil, "measured: 2 s after the first token: %v", lag())
	s.finish()
}
