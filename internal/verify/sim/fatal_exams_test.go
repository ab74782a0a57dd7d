package sim

import (
	"testing"
	"time"
)

// No request has the fatal token, and no engine has met it before.
func TestAnExamsInputEndsOneProcessAtMost(t *testing.T) {
	s := newChecked(t, 5, slowRestarts, func(s *setup) { s.stages, s.stateIgnoresSampling = 1, true })
	s.request(20, 4000)
	word, _ := s.compute(0, 3, 0, 0)
	s.poisons = append(s.poisons, &poison{word: word, effect: exits})
	if !s.runUntil(time.Hour, func() bool { return s.exits > 0 }) {
		t.Fatal("no exam began with that token")
	}
	s.runFor(time.Second)
	s.expect(s.exits == 1, "%d processes ended", s.exits)
}
