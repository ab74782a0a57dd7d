package steer

import (
	"slices"

	"fernhollow.example/baton/internal/gateway/vote"
	"fernhollow.example/baton/internal/sys/clock"
)

// This file keeps an exam open while absent voters could turn it round. Those that are not ahead in it get no work
// meanwhile. No other exam clears them, since a fault may show only on some inputs.

const whySuspended = "it disagrees with its peers, and the vote waits for others that are away"

// adjourn suspends the sitters that are behind, or both sides of a tie.
func (s *Gateway) adjourn(e *exam, poll vote.Poll, now clock.Time) {
	votes, lead := poll.Lead()
	ahead := poll.Winner()
	for _, t := range e.sitters {
		if disputed := differ(t.answer, ahead.Answer) || t.firm && lead == 0; !disputed {
			s.liftSuspension(e, t, now)
		} else if t.admitted() && t.conduct.suspendedBy == nil {
			t.conduct.suspendedBy = e
			s.config.Logger.Error("not using a stage", "stage", t.Name, "because", whySuspended)
			s.health.Bar(&t.Holder, whySuspended, now)
			if votes > 1 && lead > 0 {
				s.noteFailedExam(e, ahead, now)
				s.Doubt(&t.peer, now)
			}
		}
	}
}

func (e *exam) adjourned() bool {
	return slices.ContainsFunc(e.sitters, func(t *sitter) bool { return t.conduct.suspendedBy == e && t.admitted() })
}

func (s *Gateway) liftSuspensions(e *exam, now clock.Time) {
	for _, t := range e.sitters {
		s.liftSuspension(e, t, now)
	}
}

func (s *Gateway) liftSuspension(e *exam, t *sitter, now clock.Time) {
	if t.conduct.suspendedBy != e {
		return
	}
	if t.conduct.suspendedBy = nil; t.admitted() {
		s.health.Bar(&t.Holder, "", now)
	}
}

// askAgain is for sitters that were away, or too busy to answer.
func (s *Gateway) askAgain(e *exam, now clock.Time) {
	if !e.late(now) {
		return
	}
	for _, t := range e.sitters {
		if !t.firm && s.stillSits(t) {
			e.began, t.awaited = now, true
			s.Advise(&t.peer, e.check(t.repeated), now)
		}
	}
}
