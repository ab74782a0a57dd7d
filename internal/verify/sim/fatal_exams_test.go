package sim

import (
	"maps"
	"testing"
	"time"

	"fernhollow.example/baton/internal/wire"
)

// No request has the fatal token, and no engine has met it before. Two exams may both begin with it.
func TestAnExamsInputEndsOneProcessAtMost(t *testing.T) {
	s := newChecked(t, 5, slowRestarts, func(s *setup) { s.stages, s.stateIgnoresSampling = 1, true })
	s.request(20, 4000)
	word, _ := s.compute(0, 3, 0, 0)
	s.poisons = append(s.poisons, &poison{word: word, effect: exits})
	askedOnce := map[uint64]bool{}
	s.overhear = func(m wire.Message) {
		if check, ok := m.(*wire.Check); ok {
			_, asked := askedOnce[check.Seed]
			askedOnce[check.Seed] = !asked // only an input that one engine has survived may go to a second
		}
	}
	if !s.runUntil(time.Hour, func() bool { return s.exits > 0 }) {
		t.Fatal("no exam began with that token")
	}
	s.runFor(time.Second)
	maps.DeleteFunc(askedOnce, func(_ uint64, once bool) bool { return !once })
	s.expect(s.exits == len(askedOnce), "%d inputs ended %d processes", len(askedOnce), s.exits)
}
