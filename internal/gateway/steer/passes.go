package steer

import (
	"slices"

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
		t.pass, t.conduct.passedAt = wire.Passed{}, max(t.conduct.passedAt, t.askedAt)
	}
}

// passes reports whether a sitter's answer wins, whatever the rest of the panel says. One that is alone must have repeated it.
func (s *Gateway) passes(e *exam, t *sitter, now clock.Time) bool {
	if t.answer == 0 || !t.admitted() || s.checks.courts[e.stage].adjourned {
		return false
	}
	poll := e.poll(func(other *sitter) bool { return other.answer != 0 })
	unanswered := slices.DeleteFunc(s.coming(e, now), func(l *listing) bool { return e.sitterOf(l).answer != 0 })
	votes, lead := poll.Lead(machinesOf(unanswered)...)
	return lead > 0 && (votes > 1 || t.firm) && poll.Winner().Answer == t.answer
}

func (s *Gateway) tellParting(t *sitter, now clock.Time) {
	for _, h := range s.fleet.Column(t.Stage) {
		if h.Verdict != health.Gone && !h.Leaving {
			s.Advise(peerOf(h), &t.pass, now)
		}
	}
}
