package sim

import (
	"testing"
	"time"
)

// No request has the fatal token, and no engine has met it before.
func TestAFatalInputEndsOnlyTheProcessThatDrewIt(t *testing.T) {
	s := newChecked(t, 5, slowRestarts, func(s *setup) { s.stages, s.stateIgnoresSampling, s.cost = 1, true, 50*time.Microsecond })
	word, _ := s.compute(0, 4, 0, 0)
	s.poisons = append(s.poisons, &poison{word: word, effect: exits})
	fatal := map[uint32]int{}
	s.died = func(p *process) { fatal[p.guilt.lastProbed]++ }
	s.runFor(10 * time.Minute)
	exits := s.exits
	s.expect(exits > 0 && len(fatal) == exits, "%d inputs ended %d processes", len(fatal), exits)
	s.runFor(10 * time.Minute)
	s.expect(s.exits == exits, "the book is written, and yet %d more processes ended", s.exits-exits)
}
