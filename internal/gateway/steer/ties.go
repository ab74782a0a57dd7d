package steer

import (
	"slices"

	"fernhollow.example/baton/internal/gateway/health"
	"fernhollow.example/baton/internal/sys/clock"
	"fernhollow.example/baton/internal/wire"
)

// This file seeks another machine's word before an exam's tie goes to the side that has served longest.
// That is a guess, and a wrong machine that wins it once would win it against each sound one in turn.

// recallConvict asks a holder that is already out, since it may only have lost an earlier tie.
// It reports whether there was one.
func (s *Gateway) recallConvict(e *exam, now clock.Time) bool {
	for _, h := range s.fleet.Column(e.stage) {
		if l := listingOf(peerOf(h)); l.conduct.standing == wire.Convicted && s.mayAnswer(l) && !e.hasMachineOf(l) {
			e.sitters = append(e.sitters, &sitter{listing: l, awaited: true, recalled: true})
			s.Advise(&l.peer, e.check(false), now)
			return true
		}
	}
	return false
}

// missesVoter reports whether a later exam may have a machine that has not voted in this one.
func (s *Gateway) missesVoter(e *exam, now clock.Time) bool {
	if at, lost := s.checks.lostAt[e.stage]; lost && now-at < examTime {
		return true
	}
	return slices.ContainsFunc(s.fleet.Column(e.stage), func(h *health.Holder) bool {
		l := listingOf(peerOf(h))
		return l.conduct.standing == wire.Admitted && !slices.ContainsFunc(e.sitters, func(t *sitter) bool { return t.firm && t.Together(h) })
	})
}

func (c *checks) noteDelisted(l *listing, now clock.Time) {
	if l.Leaving || l.conduct.standing != wire.Admitted {
		return
	}
	if c.lostAt == nil {
		c.lostAt = map[int]clock.Time{}
	}
	c.lostAt[l.Stage] = now
}
