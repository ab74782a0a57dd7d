package steer

import (
	"fmt"
	"slices"

	"fernhollow.example/baton/internal/gateway/vote"
	"fernhollow.example/baton/internal/sys/clock"
	"fernhollow.example/baton/internal/wire"
)

// This file settles an exam whose answers differ. A conviction is for good, so there is none while those that
// have not been heard could turn the vote round. The exam is then adjourned: see adjournments.go.

// settle convicts those that are outvoted, unless the vote on the reference could still go against the winners.
func (s *Gateway) settle(e *exam, now clock.Time) {
	poll := e.poll(func(t *sitter) bool { return t.firm })
	coming := machinesOf(s.coming(e, now))
	votes, lead := poll.Lead(coming...)
	if lead <= 0 && len(coming) > 0 {
		return
	}
	final := !slices.ContainsFunc(e.sitters, s.defiesReference) && poll.Final(s.unheard(e, now)) && !s.lacksQuorum(e, poll.Winner(), now)
	reserves := s.reserves(e, lead == 0 || e.earlier.Answer != 0 || !final)
	if _, lead := poll.Lead(append(machinesOf(reserves), coming...)...); (lead <= 0 || !final) && len(reserves) > 0 {
		if len(coming) == 0 {
			s.seat(e, reserves, len(e.sitters)+max(panelSize, len(reserves)/2), now)
		}
		return
	}
	right := poll.Winner()
	if right.Answer == 0 || right.Answer != e.earlier.Answer && !final { // a ruling stands meanwhile
		if len(coming) == 0 {
			s.adjourn(e, poll, now)
		}
		return
	}
	ruled := s.adjourned(e) || differ(e.earlier.Answer, right.Answer)
	for _, t := range e.sitters {
		// One machine's word is not enough against a holder that had no chance to repeat its own.
		if differ(t.answer, right.Answer) && (t.firm || votes > 1 || t.conduct.standing == wire.Convicted) {
			ruled = true
			s.convict(t.listing, now)
		}
	}
	if ruled { // after the convictions, since it ends an adjournment at every gateway
		s.noteRuling(e, right, now)
		s.suspendIfAdjourned(e.stage, now)
	}
	if differ(e.earlier.Answer, right.Answer) {
		e.earlier = right
	}
}

// lacksQuorum reports whether a side has under half of the panel that its stage once filled, and an opponent
// that may be alive. The machines that have gone might all have backed that one, however long ago they went.
func (s *Gateway) lacksQuorum(e *exam, ahead wire.Tally, now clock.Time) bool {
	c := &s.checks.courts[e.stage]
	if 2*ahead.Machines >= min(c.findings.Machines, panelSize) {
		return false
	}
	opposes := func(t *sitter) bool {
		hasSay := !t.conduct.lost || slices.ContainsFunc(c.lostLately(now), func(v lostVoter) bool { return v.listing == t.listing })
		return hasSay && differ(t.answer, ahead.Answer) && (t.admitted() || s.adjourned(e) && t.conduct.standing != wire.Convicted)
	}
	return slices.ContainsFunc(e.sitters, opposes) || s.adjourned(e) && len(s.unheard(e, now)) > 0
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

// unheard returns a blank ballot for each that has a say in this exam, and has not voted.
func (s *Gateway) unheard(e *exam, now clock.Time) (blank []vote.Ballot) {
	c := &s.checks.courts[e.stage]
	all := slices.DeleteFunc(s.column(e.stage), func(l *listing) bool { return l.conduct.lost })
	present := slices.DeleteFunc(slices.Clone(all), func(l *listing) bool {
		t := e.sitterOf(l)
		return !l.admitted() && (t == nil || !t.firm)
	})
	for _, voter := range c.absentees(present, now) {
		all = append(all, voter.listing)
	}
	for _, l := range all {
		ballot, hasSay := l.ballot(0), l.admitted()
		if l.untold() || l.conduct.lost && !l.conduct.told { // other gateways may have admitted it, and before all others
			ballot.Since, hasSay = -clock.Never, true
		}
		if t := e.sitterOf(l); t == nil && hasSay || t != nil && !t.firm && (hasSay || s.waitsFor(e, t, now)) {
			blank = append(blank, ballot)
		}
	}
	// A gateway that has just started never saw those that left before.
	if now-c.metAt < examTime {
		seen := slices.DeleteFunc(s.column(e.stage), func(l *listing) bool { return l.conduct.standing < wire.Admitted && !l.untold() })
		for _, voter := range c.lost {
			seen = append(seen, voter.listing)
		}
		for i := countMachines(seen); i < c.findings.Machines; i++ {
			blank = append(blank, vote.Ballot{Machine: fmt.Sprint("unseen ", i), Since: -clock.Never})
		}
	}
	return blank
}

func sitting(sitters []*sitter) (holders []*listing) {
	for _, t := range sitters {
		holders = append(holders, t.listing)
	}
	return holders
}

func countMachines(holders []*listing) int {
	return len(slices.Compact(slices.Sorted(slices.Values(machinesOf(holders)))))
}

func machinesOf(holders []*listing) (machines []string) {
	for _, l := range holders {
		machines = append(machines, l.Host)
	}
	return machines
}
