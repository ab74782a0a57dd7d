package sim

import (
	"testing"
	"time"

	"fernhollow.example/baton/internal/wire"
)

func newCheckedOnOneHost(t *testing.T, replicas int) *script {
	return newChecked(t, replicas, func(s *setup) { s.stages, s.gateways, s.ownHosts, s.cost = 1, 3, false, 50*time.Microsecond })
}

func TestOneProcessRepeatsACheckForItsHost(t *testing.T) {
	s := newCheckedOnOneHost(t, 36)
	exams, asked, repeats := map[uint64]bool{}, 0, 0
	s.overhear = func(m wire.Message) {
		if check, ok := m.(*wire.Check); ok {
			exams[check.Seed] = true
			if asked++; check.Again {
				repeats++
			}
		}
	}
	s.runFor(time.Minute)
	measured(t, "%d exams took %d answers and %d probes", len(exams), asked, asked+repeats)
	s.expect(repeats > 0 && repeats <= len(exams), "%d exams had %d repeats", len(exams), repeats)
}

func TestEveryProcessOfAHostThatGoesWrongIsFound(t *testing.T) {
	s := newCheckedOnOneHost(t, 12)
	s.runFor(time.Second)
	for _, p := range s.processes[:12] {
		s.spoil(p, 1)
	}
	s.runFor(2500 * time.Millisecond)
	for _, p := range s.processes[:12] {
		s.expect(p.guilt.outAt > 0, "%v still serves", p)
	}
}
