package sim

import (
	"errors"
	"testing"
	"time"

	"fernhollow.example/baton/internal/verify/known"
)

// What a long prompt pays for a cold start, and for a loss on its way.

// The first message on a new link has only a few positions. A call for those would teach the stage that positions are dear.
func TestAColdPipelineSoonFillsItsCalls(t *testing.T) {
	t.Parallel()
	s := newScript(t, replicas(1), largeModel, func(s *setup) { s.latency = time.Millisecond })
	began := s.now
	s.awaitTokens(s.request(4*2048, 1), 1)
	took, perfect := s.now-began, (4+3)*(s.device.callCost+2048*s.cost)
	measured(t, "the first token takes %v, and %v in a perfect pipeline", took, perfect)
	s.expect(took < perfect*3/2, "want at most half as much again")
	s.finish()
}

// loseAPrompt kills the holder of a prompt of 10 s after some time. It returns how much later the first
// token is for that, and the most that the heir had with no copy.
func loseAPrompt(t *testing.T, after, exportPace time.Duration) (delay time.Duration, uncopied int) {
	t.Helper()
	const prompt, call = 10_000, 250
	s := newScript(t, replicas(3), largeModel, overlapping, standbys, func(s *setup) {
		s.stages, s.cost, s.device.limits.Positions, s.stateBytes = 1, 600*time.Microsecond, call, 1<<10
	})
	began, c := s.now, s.request(prompt, 2)
	s.runFor(after)
	heir := s.spareOf(c, 0)
	heir.engine.exportPace = exportPace
	s.kill(s.at(c, 0))
	s.await("the first token", func() bool {
		uncopied = max(uncopied, int(heir.holder.Stats().UncopiedBytes)/s.stateBytes)
		return len(c.request.Seen) > 0
	})
	delay = s.now - began - prompt/call*(s.device.callCost+call*s.cost)
	measured(t, "the first token is %v late, and up to %d positions had no copy", delay, uncopied)
	s.finish()
	return delay, uncopied
}

func TestAnHeirsPromptGoesOnWhileItsNewStandbyGains(t *testing.T) {
	t.Parallel()
	delay, _ := loseAPrompt(t, 5*time.Second, 100*time.Microsecond)
	if delay > 2400*time.Millisecond {
		t.Error("want at most 2.4 s, most of which is exports between the calls")
	}
	var late error
	if delay > 1700*time.Millisecond {
		late = errors.New("the first token is over 1.7 s late")
	}
	known.Fails(t, "heirs-prompt-waits-for-exports", late)
}

func TestAnHeirsPromptWaitsForAStandbyThatDoesNotGain(t *testing.T) {
	t.Parallel()
	if _, uncopied := loseAPrompt(t, 5*time.Second, 2*time.Millisecond); uncopied > 6000 {
		t.Error("want at most the 5,000 of the loss, and a second's more")
	}
}

// Each of the heir's calls has the engine alone, so its exports have to take turns with them.
func TestAPromptThatHasLostAHolderIsStillCopied(t *testing.T) {
	t.Parallel()
	if _, uncopied := loseAPrompt(t, 250*time.Millisecond, 0); uncopied > 600 {
		t.Error("want at most 600, which is under three calls")
	}
}
