package steer

import (
	"cmp"
	"slices"

	"fernhollow.example/baton/internal/gateway/health"
	"fernhollow.example/baton/internal/gateway/vote"
	"fernhollow.example/baton/internal/roster"
	"fernhollow.example/baton/internal/sys/clock"
	"fernhollow.example/baton/internal/wire"
)

// This file admits holders. Each has its answer to the same first input in its record, so that mostly waits for no
// engine. A newcomer takes an exam if it has no such answer (see specimens.go), and one on each input
// on which its peers have differed.

// awaitsEntry reports whether the holder has yet to pass that exam.
func (c *conduct) awaitsEntry() bool { return (c.replays || c.retakes) && c.standing < wire.Admitted }

// recount holds a stage's vote on first answers, and rules on the holders that answer.
func (s *Gateway) recount(stage int, now clock.Time) {
	c := &s.checks.courts[stage]
	s.dropLapsedFindings(stage, now)
	alive := slices.DeleteFunc(s.column(stage), func(l *listing) bool { return l.Verdict == health.Gone })
	present := slices.DeleteFunc(slices.Clone(alive), func(l *listing) bool {
		return !l.conduct.told || l.outOfReach(now)
	})
	found, decided := s.countFirstAnswers(stage, alive, present)
	if !decided {
		return
	}
	loses := func(l *listing) bool { return l.conduct.losesTo(found.First) }
	found.Contested = found.Contested || slices.ContainsFunc(present, func(l *listing) bool { return loses(l) && !s.refused(l) })
	moving := func(l *listing) bool { return l.Leaving || l.Name == roster.Incoming(roster.PublicName(l.Name)) }
	found.Machines = max(found.Machines, countMachines(slices.DeleteFunc(s.admitted(stage), moving)))
	c.findings = found
	s.tellFindings(stage, now)
	// The losers go first, so that a gateway which hears of a winner has heard of them.
	for _, l := range present {
		if loses(l) {
			s.shutOut(l, now)
		}
	}
	for _, l := range present {
		if !loses(l) && l.conduct.standing < wire.Admitted {
			s.letEnter(l, now)
		}
	}
	s.seekReference(stage)
	c.open = slices.ContainsFunc(alive, func(l *listing) bool { return loses(l) || l.conduct.told && l.conduct.standing < wire.Admitted })
}

// countFirstAnswers decides nothing that hangs on a silent holder, which may be dead, or only cut off from this gateway.
func (s *Gateway) countFirstAnswers(stage int, alive, present []*listing) (found wire.Docket, decided bool) {
	known := s.knownFindings(stage)
	winnerAmong := func(holders []*listing) wire.Tally {
		var poll vote.Poll
		for _, f := range known {
			poll.Earlier = append(poll.Earlier, f.First)
		}
		for _, l := range holders {
			if s.castsFirstAnswer(l) {
				poll.Ballots = append(poll.Ballots, l.ballot(l.conduct.first))
			}
		}
		return poll.Winner()
	}
	found.First = winnerAmong(alive)
	right := found.First.Answer
	for _, f := range known {
		if f.First.Answer == right {
			found = found.With(f)
		}
	}
	backs := func(l *listing) bool { return l.conduct.first == right }
	switch {
	case winnerAmong(present).Answer != right:
		return found, false
	case slices.ContainsFunc(present, func(l *listing) bool { return backs(l) && l.admitted() }):
		return found, true
	case slices.ContainsFunc(alive, func(l *listing) bool { return s.castsFirstAnswer(l) && !backs(l) && l.untold() }):
		return found, false // it may have won an earlier vote
	}
	return found, right == 0 || found.Contested || slices.ContainsFunc(present, backs)
}

func (s *Gateway) castsFirstAnswer(l *listing) bool {
	return l.conduct.first != 0 && l.conduct.standing != wire.Convicted && !s.refused(l)
}

// refused reports whether a holder is about to be refused the name that it came to take over. It is no part of the vote.
func (s *Gateway) refused(l *listing) bool {
	predecessor := s.view.byName[roster.PublicName(l.Name)]
	return !l.admitted() && predecessor != nil && predecessor.info.Contradicts(l.info)
}

// losesTo reports whether the outcome of a vote on first answers goes against the holder.
// One that was admitted with no first answer is left to the exams of its peers.
func (c *conduct) losesTo(first wire.Tally) bool {
	switch {
	case !c.checked || c.standing == wire.Convicted:
		return false
	case first.Machines == 0:
		return c.standing == wire.KeptOut
	case c.first == 0:
		return c.standing != wire.Admitted
	}
	return c.first != first.Answer
}

func (s *Gateway) shutOut(l *listing, now clock.Time) {
	l.conduct.retakes = false
	if l.admitted() {
		s.convict(l, now)
	} else if l.conduct.standing == wire.Unjudged {
		s.rule(l, wire.KeptOut, now)
	}
}

// letEnter is for a holder against which the first answers show nothing.
func (s *Gateway) letEnter(l *listing, now clock.Time) {
	_, hasExam := s.disputeFor(l)
	switch {
	case !hasExam && l.conduct.replays:
		s.admitIfNoSpecimen(l, now)
	case !hasExam:
		s.admitIfAllHaveTold(l, now)
	case !l.conduct.awaitsEntry(): // it asks for any further exam itself
		l.conduct.retakes = true
		s.examine(l, now)
	}
}

// disputeFor returns the latest dispute that suits a holder's engine, and in which it has yet to give the right answer.
func (s *Gateway) disputeFor(l *listing) (d wire.Dispute, exists bool) {
	for _, d := range slices.Backward(s.checks.courts[l.Stage].findings.Disputes) {
		if l.suits(d) && (d.Open() || l.conduct.upheld[d.Seed] != d.Right.Answer) {
			return d, true
		}
	}
	return d, false
}

func (l *listing) suits(d wire.Dispute) bool {
	return d.Specimen.Exists() == l.conduct.replays && (d.Only == "" || d.Only == l.Host)
}

// noteUpheld spares the sitters that have the winning answer from taking the exam again.
func (s *Gateway) noteUpheld(e *exam) {
	for _, t := range e.sitters {
		if t.answer == 0 || t.answer != e.earlier.Answer {
			continue
		}
		upheld := map[uint64]uint64{}
		for _, d := range s.checks.courts[e.stage].findings.Disputes {
			upheld[d.Seed] = t.conduct.upheld[d.Seed]
		}
		upheld[e.seed] = t.answer
		t.conduct.upheld = upheld
	}
}

// judgeEntry rules on a newcomer. One that is contradicted by a peer which still answers waits for settle.
func (s *Gateway) judgeEntry(e *exam, closed bool, now clock.Time) {
	newcomer := e.sitters[0]
	if !newcomer.conduct.awaitsEntry() || newcomer.awaited || differ(newcomer.answer, e.earlier.Answer) || s.adjourned(e) {
		return
	}
	peers := slices.DeleteFunc(slices.Clone(e.sitters), func(t *sitter) bool { return t.answer == 0 || !t.admitted() })
	if slices.ContainsFunc(peers, func(t *sitter) bool { return differ(newcomer.answer, t.answer) && s.stillSits(t) }) {
		return
	}
	// A peer's answer counts though the peer has gone, or a newcomer would be proven right by outliving it.
	right := cmp.Or(e.earlier, e.poll(func(t *sitter) bool { return t.admitted() }).Winner(), e.precedent)
	switch {
	case right.Machines == 0:
		heard := !s.awaitsElder(newcomer.listing, now) && !slices.ContainsFunc(e.sitters, func(t *sitter) bool { return s.waitsFor(e, t, now) })
		if heard && newcomer.conduct.standing == wire.Unjudged {
			s.admitOrExamine(newcomer.listing, now)
		}
	case newcomer.answer != 0 && newcomer.answer == right.Answer:
		s.admitOrExamine(newcomer.listing, now)
	case closed || newcomer.answer == 0 && len(peers) > 0:
		s.rule(newcomer.listing, wire.KeptOut, now)
		s.noteRuling(e, right, now)
	}
}

// admitOrExamine is for a newcomer that has passed an exam, which may not be its last.
func (s *Gateway) admitOrExamine(l *listing, now clock.Time) {
	if _, hasExam := s.disputeFor(l); hasExam {
		s.checks.summon(l)
	} else {
		s.admitIfAllHaveTold(l, now)
	}
}

// admitIfAllHaveTold waits for the findings of peers, which may have an exam that the newcomer has yet to take.
// If none has told any, an older one that is out of reach gets as long as an absent voter. That takes a directory,
// without which the dead stay listed.
func (s *Gateway) admitIfAllHaveTold(l *listing, now clock.Time) {
	column := s.column(l.Stage)
	unvouched := s.checks.courts[l.Stage].findings.Machines == 0 && !slices.ContainsFunc(column, (*listing).admitted)
	listedLive := !wire.Ungranted(s.links.Identity().Epoch) && !s.links.DirectoryIsLate(now)
	awaited := func(peer *listing) bool {
		mayRemember := unvouched && listedLive && peer.joined() < l.joined() && now-peer.listedAt < examTime
		return peer.untold() && (mayRemember || !peer.outOfReach(now))
	}
	if !slices.ContainsFunc(column, awaited) {
		s.rule(l, wire.Admitted, now)
	}
}
