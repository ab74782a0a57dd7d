package steer

import (
	"slices"

	"fernhollow.example/baton/internal/gateway/health"
	"fernhollow.example/baton/internal/roster"
	"fernhollow.example/baton/internal/sys/clock"
	"fernhollow.example/baton/internal/wire"
)

// This file keeps the outcome of a vote when its voters have gone. Each holder of the stage has it, winner or loser,
// and tells new gateways. Each gateway has it too, and tells new holders.

// court is what the gateway knows of one stage's votes.
type court struct {
	findings  wire.Docket
	program   string        // of the holders that they are about
	specimen  wire.Specimen // the latest
	fatal     *exam         // the latest whose specimen may have ended an engine
	open      bool          // there is news to count, or a holder that is not admitted
	adjourned bool          // its holders get no work, since a dispute is open
	lost      []lostVoter
	drained   bool // the last winner to leave was drained, and none has been admitted since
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
	court.noteLeft(l)
	if l.admitted() && !l.Leaving {
		court.lost = append(court.lostLately(now), lostVoter{l, now, l.Verdict == health.Gone})
	}
}

// noteLeft is for a holder that has exited or is delisted. While the directory is down, only the first happens.
func (c *court) noteLeft(l *listing) {
	drawn := c.findings.First.Machines > 0 && c.findings.First.Answer == 0
	if !l.conduct.left && (drawn || l.admitted()) {
		l.conduct.left, c.drained, c.open = true, l.Leaving, true
	}
}

// noteAdmitted ends the wait for a voter that is back.
func (c *court) noteAdmitted(l *listing) {
	c.drained, l.conduct.left = false, false
	c.lost = slices.DeleteFunc(c.lost, func(v lostVoter) bool { return v.returnsAs(l) })
}

func (v lostVoter) returnsAs(l *listing) bool {
	return v.Host == l.Host && roster.PublicName(v.Name) == roster.PublicName(l.Name)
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
		s.noteRuling(&exam{stage: l.Stage, seed: first.Answer, specimen: first.Specimen}, l.alone(first.Answer), now)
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
		c.findings, c.lost, c.program = wire.Docket{}, nil, column[0].info.Program
	}
	undrained := !c.drained || slices.ContainsFunc(column, func(l *listing) bool { return l.admitted() && !l.Leaving })
	if stands := c.findings.Contested && undrained || len(s.winners(stage, now)) > 0; !stands {
		c.findings = wire.Docket{}
	}
}

func (c *checks) takeFindings(l *listing, m *wire.Findings) {
	if m.Afresh {
		l.conduct.findings = wire.Docket{}
	}
	l.conduct.findings = l.conduct.findings.With(m.Docket)
	c.reopen(l.Stage)
}

// knownFindings returns the gateway's findings on a stage, and those of its holders.
func (s *Gateway) knownFindings(stage int) []wire.Docket {
	known := []wire.Docket{s.checks.courts[stage].findings}
	for _, l := range s.column(stage) {
		if l.Verdict != health.Gone {
			known = append(known, l.conduct.findings)
		}
	}
	return known
}

// noteRuling has every process take the exam, so that a restart does not clear the holder that failed it.
func (s *Gateway) noteRuling(e *exam, right wire.Tally, now clock.Time) {
	if right.Answer != 0 {
		s.noteDispute(e.stage, wire.Dispute{Seed: e.seed, Specimen: e.specimen, Right: right}, now)
	}
}

func (s *Gateway) noteDispute(stage int, d wire.Dispute, now clock.Time) {
	f := &s.checks.courts[stage].findings
	if known, exists := f.Dispute(d.Seed); exists && known.Right.Answer == d.Right.Answer {
		d.Number = known.Number
	} else if len(f.Disputes) > 0 {
		d.Number = f.Disputes[len(f.Disputes)-1].Number + 1
	}
	*f = f.With(wire.Docket{First: f.First, Contested: true, Disputes: []wire.Dispute{d}})
	s.tellFindings(stage, now)
}

func (s *Gateway) tellFindings(stage int, now clock.Time) {
	for _, l := range s.column(stage) {
		if !l.conduct.told || l.Verdict == health.Gone {
			continue
		}
		before := l.conduct.findings
		l.conduct.findings = before.With(s.checks.courts[stage].findings)
		for _, news := range l.conduct.findings.Since(before) {
			s.Advise(&l.peer, news, now)
		}
	}
}
