package steer

import (
	"slices"

	"fernhollow.example/baton/internal/gateway/health"
	"fernhollow.example/baton/internal/gateway/vote"
	"fernhollow.example/baton/internal/roster"
	"fernhollow.example/baton/internal/sys/clock"
	"fernhollow.example/baton/internal/wire"
)

// This file keeps the outcome of a vote when its voters have gone. Each holder of the stage has it, winner or loser,
// and tells new gateways. Each gateway has it too, and tells new holders.

// court is what the gateway knows of one stage's votes.
type court struct {
	findings wire.Findings
	program  string        // of the holders that they are about
	specimen wire.Specimen // the latest
	fatal    *exam         // the latest whose specimen may have ended an engine
	open     bool          // there is news to count, or a holder that is not admitted
	lost     []lostVoter
	drained  bool // the last winner to leave was drained, and none has been admitted since
}

// lostVoter is an admitted holder that has left the directory without a drain.
type lostVoter struct {
	*listing
	at     clock.Time
	exited bool // if not, it may only be paused or cut off
}

func (s *Gateway) column(stage int) (column []*listing) {
	for _, h := range s.fleet.Column(stage) {
		column = append(column, listingOf(peerOf(h)))
	}
	return column
}

// noteDelisted comes before the holder's verdict is changed.
func (c *checks) noteDelisted(l *listing, now clock.Time) {
	court := &c.courts[l.Stage]
	if drawn := court.findings.First.Machines > 0 && court.findings.First.Answer == 0; drawn || l.admitted() {
		court.drained = l.Leaving
	}
	if l.admitted() && !l.Leaving {
		court.lost = append(court.lostLately(now), lostVoter{l, now, l.Verdict == health.Gone})
	}
}

// noteAdmitted ends the wait for a voter that is back.
func (c *court) noteAdmitted(l *listing) {
	c.drained = false
	c.lost = slices.DeleteFunc(c.lost, func(v lostVoter) bool {
		return v.Host == l.Host && roster.PublicName(v.Name) == roster.PublicName(l.Name)
	})
}

// noteConvicted keeps the findings though no peer was there to outvote the holder.
func (c *checks) noteConvicted(l *listing) {
	court := &c.courts[l.Stage]
	court.findings.Contested, court.drained = true, court.drained && l.Leaving
	c.reopen(l.Stage)
}

// noteChangedReplay has newcomers replay the specimen to which a holder has changed its answer.
func (s *Gateway) noteChangedReplay(l *listing, now clock.Time) {
	if first := l.conduct.firstReplay; first.Answer != 0 && l.admitted() {
		poll := vote.Poll{Ballots: []vote.Ballot{l.ballot(first.Answer)}}
		s.noteFailedExam(&exam{stage: l.Stage, specimen: first.Specimen}, poll.Winner(), now)
	}
}

// lostLately returns the voters whose return is still waited for.
func (c *court) lostLately(now clock.Time) []lostVoter {
	return slices.DeleteFunc(slices.Clone(c.lost), func(v lostVoter) bool { return now-v.at >= examTime })
}

// winners returns the admitted holders of a stage that may be alive, listed or not.
func (s *Gateway) winners(stage int, now clock.Time) []*listing {
	alive := slices.DeleteFunc(s.column(stage), func(l *listing) bool { return l.Verdict == health.Gone })
	for _, v := range s.checks.courts[stage].lostLately(now) {
		if !v.exited {
			alive = append(alive, v.listing)
		}
	}
	return slices.DeleteFunc(alive, func(l *listing) bool { return !l.admitted() })
}

// dropLapsedFindings lets an operator stop a stage's processes, and start others with new weights.
// Once a holder has lost a vote, that takes a drain: a kill of the winners must not let the loser in.
func (s *Gateway) dropLapsedFindings(stage int, now clock.Time) {
	c, column := &s.checks.courts[stage], s.column(stage)
	if len(column) > 0 && column[0].info.Program != c.program {
		c.findings, c.lost, c.program = wire.Findings{}, nil, column[0].info.Program
	}
	undrained := !c.drained || slices.ContainsFunc(column, func(l *listing) bool { return l.admitted() && !l.Leaving })
	if stands := c.findings.Contested && undrained || len(s.winners(stage, now)) > 0; !stands {
		c.findings = wire.Findings{}
	}
}

// takeFindings believes the holder over what it has been sent, which may have been lost with a link.
func (c *checks) takeFindings(l *listing, m *wire.Findings) {
	if l.conduct.findings != *m {
		l.conduct.findings = *m
		c.reopen(l.Stage)
	}
}

// knownFindings returns the gateway's findings on a stage, and those of its holders.
func (s *Gateway) knownFindings(stage int) []wire.Findings {
	known := []wire.Findings{s.checks.courts[stage].findings}
	for _, l := range s.column(stage) {
		if l.Verdict != health.Gone && !slices.Contains(known, l.conduct.findings) {
			known = append(known, l.conduct.findings)
		}
	}
	return known
}

// noteFailedExam makes it the one that newcomers take, so that a restart does not clear the holder that failed it.
func (s *Gateway) noteFailedExam(e *exam, right wire.Tally, now clock.Time) {
	f := &s.checks.courts[e.stage].findings
	if e.number == 0 {
		e.number = f.Exam.Number + 1
	}
	failed := wire.FailedExam{Number: e.number, Seed: e.seed, Specimen: e.specimen, Right: right}
	*f = f.With(wire.Findings{First: f.First, Contested: true, Exam: failed})
	s.tellFindings(e.stage, now)
}

func (s *Gateway) tellFindings(stage int, now clock.Time) {
	for _, l := range s.column(stage) {
		c := &l.conduct
		if more := c.findings.With(s.checks.courts[stage].findings); more != c.findings && c.told && l.Verdict != health.Gone {
			c.findings = more
			s.Advise(&l.peer, &more, now)
		}
	}
}
