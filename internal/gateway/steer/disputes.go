package steer

import (
	"slices"

	"fernhollow.example/baton/internal/gateway/vote"
	"fernhollow.example/baton/internal/sys/clock"
	"fernhollow.example/baton/internal/wire"
)

// This file settles an exam whose answers differ. A conviction is for good, so there is none while those that
// have not been heard could turn the vote round. The exam is then adjourned: see adjournments.go.

// settle convicts those that are outvoted.
func (s *Gateway) settle(e *exam, now clock.Time) {
	poll := e.poll(func(t *sitter) bool { return t.firm })
	coming := machinesOf(s.coming(e, now))
	votes, lead := poll.Lead(coming...)
	if lead <= 0 && len(coming) > 0 {
		return
	}
	if lead <= 0 || 2*votes <= panelSize { // no more than half of a full panel, so those outside it matter
		reserves := s.reserves(e, lead == 0 || e.earlier.Answer != 0)
		if _, lead := poll.Lead(append(machinesOf(reserves), coming...)...); lead <= 0 && len(reserves) > 0 {
			if len(coming) == 0 {
				s.seat(e, reserves, len(e.sitters)+panelSize, now)
			}
			return
		}
		if _, lead := poll.Lead(machinesOf(s.unheard(e, votes > 1 && lead > 0, now))...); lead < 0 {
			s.adjourn(e, poll, now)
			return
		}
	}
	right := poll.Winner()
	for _, t := range e.sitters {
		// One machine's word is not enough against a holder that had no chance to repeat its own.
		if differ(t.answer, right.Answer) && (t.firm || votes > 1 || t.conduct.standing == wire.Convicted) {
			s.noteFailedExam(e, right, now)
			s.convict(t.listing, now)
		}
	}
	s.liftSuspensions(e, now)
	if differ(e.earlier.Answer, right.Answer) {
		s.noteFailedExam(e, right, now)
		e.earlier, e.expected = right, right.Answer
	}
}

// poll has the answers of some sitters. Convicts can only back an answer, or they could outvote all who serve.
func (e *exam) poll(counts func(*sitter) bool) vote.Poll {
	poll := vote.Poll{Earlier: []wire.Tally{e.earlier}}
	for _, t := range e.sitters {
		backed := func(other *sitter) bool { return other.answer == t.answer && other.conduct.standing != wire.Convicted }
		if t.votes() && counts(t) && slices.ContainsFunc(e.sitters, backed) {
			poll.Ballots = append(poll.Ballots, t.ballot(t.answer))
		}
	}
	return poll
}

// coming returns the sitters that are about to vote.
func (s *Gateway) coming(e *exam, now clock.Time) (coming []*listing) {
	for _, t := range e.sitters {
		if s.waitsFor(e, t, now) && (t.answer != 0 || !e.late(now)) {
			coming = append(coming, t.listing)
		}
	}
	return coming
}

// reserves returns those that could still be asked. Holders that are out are worth asking before a tie goes to the
// side that has served longest. That is a guess, and a wrong machine would win it against each sound one in turn.
func (s *Gateway) reserves(e *exam, evenIfOut bool) []*listing {
	return slices.DeleteFunc(s.column(e.stage), func(l *listing) bool {
		out := l.conduct.standing == wire.Convicted || l.conduct.awaitsEntry()
		mayJoin := s.maySit(l) || evenIfOut && out && s.mayAnswer(l)
		return !mayJoin || e.sitterOf(l) != nil
	})
}

// unheard returns those that have not voted in this exam, and may yet. A majority waits for none that has exited.
func (s *Gateway) unheard(e *exam, majority bool, now clock.Time) []*listing {
	all := s.column(e.stage)
	for _, voter := range s.checks.courts[e.stage].lostLately(now) {
		all = append(all, voter.listing)
	}
	alive := s.winners(e.stage, now)
	return slices.DeleteFunc(all, func(l *listing) bool {
		t := e.sitterOf(l)
		if t != nil && (t.firm || s.waitsFor(e, t, now)) {
			return t.firm
		}
		if l.untold() {
			return l.outOfReach(now)
		}
		return !l.admitted() || majority && !slices.Contains(alive, l)
	})
}

func machinesOf(holders []*listing) (machines []string) {
	for _, l := range holders {
		machines = append(machines, l.Host)
	}
	return machines
}
