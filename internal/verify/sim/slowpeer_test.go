package sim

import (
	"testing"
	"time"
)

// starve has a process stopped for two thirds of the time from now on, and waits until its gateway calls it slow.
func (s *script) starve(p *process) {
	s.t.Helper()
	var stutter func()
	stutter = func() {
		s.freezeFor(p, betweenTurns, 20*time.Millisecond)
		s.after(30*time.Millisecond, stutter)
	}
	stutter()
	s.await("a slow verdict", func() bool { return s.seemsSlow(p) })
}

func (s *script) seemsSlow(p *process) bool {
	for _, h := range s.gateway().owner.Holders() {
		if h.Name == p.name {
			return h.State == "slow"
		}
	}
	return false
}

func TestALongStreamGetsAStandbyThoughItsOnlyPeerIsSlow(t *testing.T) {
	s := costly(t, func(s *setup) { s.stages, s.ownHosts = 1, true })
	slow := s.at(s.streaming(20), 0)
	s.starve(slow)
	c := s.request(longHistory, 200)
	s.awaitTokens(c, 100)
	s.expect(s.seemsSlow(slow) && s.at(c, 0) != slow, "the peer is no longer left for being slow")
	s.finishAfterKill(c)
	measured(t, "the stream waited %v", c.longestWait)
}
