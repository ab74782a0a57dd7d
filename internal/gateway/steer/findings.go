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
	crashed   *listing   // the latest admitted holder to go, unless that was drained
	sought    bool       // its start has been seen: see seekReference
	metAt     clock.Time // when a holder first told its standing
}

// lostVoter has exited or left the directory, and was or may have been admitted. Even a drain may be half of a restart.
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

// noteLost is for a holder that has exited, or is delisted and has yet to get that verdict.
// While the directory is down, only the first happens. It stands in for any voter whose place it had taken.
func (c *checks) noteLost(l *listing, now clock.Time) {
	if court := &c.courts[l.Stage]; (l.admitted() || l.untold()) && !l.conduct.lost {
		l.conduct.lost = true
		court.lost = append(court.absentees([]*listing{l}, now), lostVoter{l, now, l.Verdict == health.Gone || l.Leaving})
		if l.admitted() && l.Leaving {
			court.crashed = nil
		} else if l.admitted() {
			court.crashed = l
		}
	}
}

// absentees returns the lost voters whose places no holder has taken. Each can take one.
func (c *court) absentees(holders []*listing, now clock.Time) []lostVoter {
	lost := c.lostLately(now)
	for _, l := range holders {
		if i := slices.IndexFunc(lost, func(v lostVoter) bool { return v.returnsAs(l) }); i >= 0 {
			lost = slices.Delete(lost, i, i+1)
		}
	}
	return lost
}

// returnsAs allows for a restart under another name, while the old one is still held.
func (v lostVoter) returnsAs(l *listing) bool {
	restarted := v.exited && v.HeardAt < l.conduct.since
	return l != v.listing && v.Host == l.Host && (restarted || roster.PublicName(v.Name) == roster.PublicName(l.Name))
}

// noteConvicted keeps the findings though no peer was there to outvote the holder.
func (c *checks) noteConvicted(l *listing) {
	c.courts[l.Stage].findings.Contested = true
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

// admitted returns the listed holders of a stage that are admitted, and have not exited.
func (s *Gateway) admitted(stage int) []*listing {
	return slices.DeleteFunc(s.column(stage), func(l *listing) bool { return !l.admitted() || l.Verdict == health.Gone })
}

// winners returns the admitted holders of a stage that may be alive, listed or not.
func (s *Gateway) winners(stage int, now clock.Time) []*listing {
	alive := s.admitted(stage)
	for _, v := range s.checks.courts[stage].absentees(alive, now) {
		if !v.exited && v.admitted() {
			alive = append(alive, v.listing)
		}
	}
	return alive
}

// dropLapsedFindings lets an operator drain a stage's processes, and start others with new weights.
// Once a holder has lost a vote they stay, since a restart of all looks the same and must not let the loser in.
func (s *Gateway) dropLapsedFindings(stage int, now clock.Time) {
	c, column := &s.checks.courts[stage], s.column(stage)
	if len(column) > 0 && column[0].info.Program != c.program {
		c.findings, c.lost, c.crashed, c.program = wire.Docket{}, nil, nil, column[0].info.Program
	}
	if !c.findings.Contested && c.crashed == nil && len(s.winners(stage, now)) == 0 {
		c.findings = wire.Docket{}
	}
}

func (c *checks) takeFindings(l *listing, m *wire.Findings) {
	if m.Afresh {
		l.conduct.findings = wire.Docket{}
		for _, e := range c.exams { // its link is new, and an answer may have been lost with the last
			if t := e.awaited(l); t != nil {
				t.awaited = false
			}
		}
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
