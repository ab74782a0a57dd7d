package sim

import (
	"testing"
	"time"

	"fernhollow.example/baton/internal/verify/known"
)

// The middle stage has restarted, and so computes the whole prompt. TestAPrefixThatOneStageComputesIsNotCached has no delay.
func TestKnownAMiddleStagesLateWordBillsItsWorkAsCached(t *testing.T) {
	t.Parallel()
	s := newScript(t, storing, replicas(1), func(s *setup) { s.permit, s.cost = time.Second, 20*time.Microsecond })
	first, holders := s.storedPrompt()
	s.kill(holders[1])
	s.replace(holders[1])
	s.runFor(20 * time.Second)
	middle := s.at(s.streaming(10), 1) // so that the stage has a permit
	s.after(900*time.Millisecond, s.block(middle, s.gateway()))
	next := s.askAbout(first, 3000, 20)
	s.awaitTokens(next, 1)
	s.finishSmoothly()
	known.Fails(t, "late-word-bills-work-as-cached", atMost("positions that are billed as cached", next.found, 0))
}
