package steer

import (
	"slices"

	"fernhollow.example/baton/internal/gateway/health"
	"fernhollow.example/baton/internal/gateway/vote"
	"fernhollow.example/baton/internal/roster"
	"fernhollow.example/baton/internal/sys/clock"
	"fernhollow.example/baton/internal/wire"
)

// This file admits holders. Each has its answer to the same first input in its record, so that mostly waits for no
// engine. A newcomer takes an exam if it has no such answer (see specimens.go), or if a peer has ever failed one.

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
	found.Contested = found.Contested || slices.ContainsFunc(present, loses)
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
	c.open = slices.ContainsFunc(alive, func(l *listing) bool { return loses(l) || l.conduct.told && l.conduct.standing < wire.Admitted })
}

// countFirstAnswers decides nothing that hangs on a silent holder, which may be dead, or only cut off from this gateway.
func (s *Gateway) countFirstAnswers(stage int, alive, present []*listing) (found wire.Findings, decided bool) {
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

// castsFirstAnswer leaves out a holder that is about to be refused the name that it came to take over.
func (s *Gateway) castsFirstAnswer(l *listing) bool {
	if l.conduct.first == 0 || l.conduct.standing == wire.Convicted {
		return false
	}
	if l.admitted() {
		return true
	}
	predecessor := s.view.byName[roster.PublicName(l.Name)]
	return predecessor == nil || !predecessor.info.Contradicts(l.info)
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
	_, hasExam := s.failedExamFor(l)
	switch {
	case !hasExam && l.conduct.replays:
		s.admitIfNoSpecimen(l, now)
	case !hasExam:
		s.rule(l, wire.Admitted, now)
	case !l.conduct.awaitsEntry(): // it asks for any further exam itself
		l.conduct.retakes = true
		s.examine(l, now)
	}
}

// failedExamFor returns the exam that a newcomer must retake, if there is one that suits its engine.
func (s *Gateway) failedExamFor(l *listing) (failed wire.FailedExam, exists bool) {
	failed = s.checks.courts[l.Stage].findings.Exam
	return failed, failed.Number > 0 && failed.Specimen.Exists() == l.conduct.replays && l.conduct.standing < wire.Admitted
}

// judgeEntry rules on a newcomer that no voter contradicts. One that is contradicted waits for settle.
func (s *Gateway) judgeEntry(e *exam, closed bool, now clock.Time) {
	newcomer := e.sitters[0]
	if !newcomer.conduct.awaitsEntry() || newcomer.awaited || differ(newcomer.answer, e.earlier.Answer) {
		return
	}
	backed := e.expected != 0 && newcomer.answer == e.expected
	for _, t := range e.sitters[1:] {
		switch {
		case t.answer == 0 || !t.admitted():
		case newcomer.answer == 0:
			s.rule(newcomer.listing, wire.KeptOut, now)
			s.noteFailedExam(e, e.poll(func(t *sitter) bool { return t.admitted() }).Winner(), now)
			return
		case newcomer.answer != t.answer:
			return
		default:
			backed = true
		}
	}
	// It is not proven right by outliving those that outvoted it. A silent peer has no vote, so one that
	// differs only from an earlier answer stays unjudged, until a peer speaks or none is left.
	unopposed := newcomer.conduct.standing == wire.Unjudged && e.expected == 0 && !s.awaitsElder(newcomer.listing)
	if backed || closed && unopposed {
		s.rule(newcomer.listing, wire.Admitted, now)
	} else if closed && e.earlier.Answer != 0 {
		s.rule(newcomer.listing, wire.KeptOut, now)
	}
}
