package sim

import (
	"slices"
	"testing"
	"time"

	"fernhollow.example/baton/internal/gateway/owner"
	"fernhollow.example/baton/internal/record"
	"fernhollow.example/baton/internal/wire"
)

// Only the last stage has the prompt's beginning stored, and is slow to load it. So the first
// is told to stop at a position that lies ahead, and has the time to pass it.
func TestAPausedPromptStopsInTheMiddleOfASlice(t *testing.T) {
	s := newScript(t, roomFor(1, 2000), storing, func(s *setup) { s.stages, s.cost = 2, 300*time.Microsecond })
	first := s.request(200, 1)
	last := s.at(first, 1)
	s.awaitClients()
	s.runFor(time.Second)
	s.kill(s.firstStage())
	s.runFor(3 * time.Second)
	s.startStage(0, 0, "", false)
	s.runFor(3 * time.Second)

	last.engine.slowness = 200
	job := s.send(0, owner.Request{
		Prompt: slices.Concat(first.request.Prompt, randomPrompt(s.random, 600)), MaxTokens: 2, Sampling: first.request.Sampling, Tier: wire.Batch,
	})
	found := s.next(record.Reused, 1).Count
	s.next(record.Stepped, 0)
	full := s.at(job, 0).holder
	full.SetMemory((full.ClaimedBytes() + wire.Reservation(s.spec, 0, 22)) * 109 / 100) // both fit, with too little slack
	s.unrefused(0, 20, 2)
	s.await("the preemption", func() bool { return job.stream.generation.PreemptedAt().Holders != nil })
	last.engine.slowness = 0
	full.SetMemory(plenty)
	measured(t, "%d steps were redone", s.finishSmoothly().RedoneSteps)
	s.expect(found > 0 && job.preemptions > 0, "%d positions were found, and it had %d preemptions", found, job.preemptions)
}
