package sim

import (
	"slices"
	"testing"
	"time"

	"fernhollow.example/baton/internal/gateway/owner"
	"fernhollow.example/baton/internal/record"
	"fernhollow.example/baton/internal/verify/known"
)

func TestKnownAConvictionRepeatsTheEarlierStagesOfACachedPrompt(t *testing.T) {
	t.Parallel()
	stepsAgain := func(cached int) (again int) {
		s := newScript(t, ownMachines, cachesForLong, func(s *setup) { s.checked = true })
		first := s.streaming(700)
		prompt := slices.Concat(first.request.Prompt[:cached], randomPrompt(s.random, 3900-cached))
		c := s.send(0, owner.Request{Prompt: prompt, MaxTokens: 20, Sampling: first.request.Sampling, Resumable: true})
		c.follows = first
		s.runFor(200 * time.Millisecond)
		s.expect(c.stream.generation.Reusing() == (cached > 0), "with %d shared tokens, reuse is %t", cached, cached == 0)
		first.cancel()
		bad := s.at(c, 2)
		s.spoil(bad, 1)
		s.awaitConviction(bad)
		s.awaitRightAnswer(c)
		computed := make([]int, s.stages)
		for _, e := range s.record {
			if (e.Kind == record.Stepped || e.Kind == record.Rebuilt) && e.Stage < 2 && slices.Contains(c.generations, e.Generation) {
				again += max(min(e.From+e.Count, computed[e.Stage])-e.From, 0)
				computed[e.Stage] = max(computed[e.Stage], e.From+e.Count)
			}
		}
		return again
	}
	expectNil(t, atMost("steps that sound stages ran again with nothing cached", stepsAgain(0), 0))
	known.Fails(t, "conviction-restarts-cached-prompt", atMost("steps that sound stages ran again", stepsAgain(640), 0))
}
