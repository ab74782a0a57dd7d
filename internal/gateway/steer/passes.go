package steer

import (
	"fernhollow.example/baton/internal/gateway/health"
	"fernhollow.example/baton/internal/sys/clock"
	"fernhollow.example/baton/internal/wire"
)

// This file tells a holder that it has passed an exam, so that its peers may trust what it computed before.

func (s *Gateway) tellPasses(e *exam, now clock.Time) {
	for _, t := range e.sitters {
		if t.pass == (wire.Passed{}) || !s.passes(e, t, now) {
			continue
		}
		s.Advise(&t.peer, &t.pass, now)
		if t.pass.Parted != 0 {
			s.tellParting(t, now)
		}
		t.pass = wire.Passed{}
	}
}

// passes reports whether most of those that may vote have given a sitter's answer. One that is alone must have repeated it.
func (s *Gateway) passes(e *exam, t *sitter, now clock.Time) bool {
	voters, votes := 0, 0
	for _, other := range e.sitters {
		mayYetAnswer := other.awaited && !e.late(now) && s.stillSits(other)
		if !other.votes() || other.answer == 0 && !mayYetAnswer {
			continue
		}
		if voters++; other.answer == t.answer {
			votes++
		}
	}
	agreed := 2*votes > voters && (votes > 1 || t.firm)
	return agreed && t.answer != 0 && t.conduct.standing == wire.Admitted
}

func (s *Gateway) tellParting(t *sitter, now clock.Time) {
	for _, h := range s.fleet.Column(t.Stage) {
		if h.Verdict != health.Gone && !h.Leaving {
			s.Advise(peerOf(h), &t.pass, now)
		}
	}
}
