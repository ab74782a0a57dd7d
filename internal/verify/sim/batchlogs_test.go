package sim

import (
	"testing"
	"time"

	"fernhollow.example/baton/internal/gateway/owner"
	"fernhollow.example/baton/internal/wire"
)

// The last stage restarts under a batch prompt that fills the first, and has yet to read it again.
// If that was early in the prompt, the first stage must keep most of its outputs, and so has no room.
func TestAPriorityPromptWaitsForNoLogOfBatchWork(t *testing.T) {
	t.Parallel()
	for delivered, fits := range map[int]bool{2700: true, 300: false} {
		s := costly(t, replicas(1), func(s *setup) { s.stateBytes, s.activationBytes, s.memory = 64, 2048, 8<<20 })
		batch := s.send(0, owner.Request{Prompt: randomPrompt(s.random, 3200), MaxTokens: 4, Tier: wire.Batch})
		s.await("the prompt", func() bool { return batch.stream != nil && batch.stream.generation.Delivered() > delivered })
		first := s.at(batch, 0)
		s.crash(s.at(batch, 1), betweenTurns, false, false)
		s.await("the rest", func() bool { return first.holder.Stats().Steps >= 3200 })
		heal := s.block(first, s.startStage(1, 1, "", false))
		s.runFor(400 * time.Millisecond)
		urgent := s.send(0, owner.Request{Prompt: randomPrompt(s.random, 2600), MaxTokens: 4, Tier: wire.Priority})
		s.runFor(300 * time.Millisecond)
		began := first.holder.Stats().Steps > 3200
		s.expect(began == fits && (urgent.refusals == 0) == fits,
			"measured: after %d batch positions, it began: %v; it was refused: %v", delivered, began, urgent.refusal)
		heal()
		s.verdict()
		s.expect(batch.err == nil, "the batch work ended with %v", batch.err)
	}
}
