package sim

import (
	"testing"
	"time"
)

func newCheckedOnOneHost(t *testing.T, replicas int) *script {
	return newChecked(t, replicas, func(s *setup) { s.stages, s.gateways, s.ownHosts, s.cost = 1, 3, false, 50*time.Microsecond })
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
