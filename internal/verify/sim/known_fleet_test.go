package sim

import (
	"testing"
	"time"

	"fernhollow.example/baton/internal/verify/known"
)

// No request has the fatal token, and no engine has met it before.
func TestKnownAnExamsInputCanEndItsWholePanel(t *testing.T) {
	s := newChecked(t, 5, slowRestarts, func(s *setup) { s.stages, s.stateIgnoresSampling = 1, true })
	s.request(20, 4000)
	word, _ := s.compute(0, 3, 0, 0)
	s.poisons = append(s.poisons, &poison{word: word, effect: exits})
	if !s.runUntil(time.Hour, func() bool { return s.exits > 0 }) {
		t.Fatal("no exam began with that token")
	}
	s.runFor(time.Second)
	known.Fails(t, "check-ends-its-panel", atMost("processes that ended", s.exits, 1))
}
