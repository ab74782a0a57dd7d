package steer

import (
	"slices"

	"fernhollow.example/baton/internal/gateway/vote"
	"fernhollow.example/baton/internal/sys/clock"
	"fernhollow.example/baton/internal/wire"
)

// This file keeps an exam open while absent voters could turn it round. Either side may then be the wrong one, so the
// stage gets no work. The open dispute is among the findings: every gateway obeys it, and any may settle it.

const whySuspended = "its stage's machines disagree, and the vote waits for others that are away"

// adjourn opens a dispute, unless all who serve are ahead in it or there is a ruling already.
func (s *Gateway) adjourn(e *exam, poll vote.Poll, now clock.Time) {
	votes, lead := poll.Lead()
	ahead := poll.Winner()
	for _, t := range e.sitters {
		behind := differ(t.answer, ahead.Answer) || t.firm && lead == 0 || s.defiesReference(t)
		if !behind || !t.admitted() || e.earlier.Answer != 0 {
			continue
		}
		if !s.adjourned(e) {
			s.noteDispute(e.stage, wire.Dispute{Seed: e.seed, Specimen: e.specimen}, now)
			s.suspendIfAdjourned(e.stage, now)
		}
		if votes > 1 && lead > 0 {
			s.Doubt(&t.peer, now)
		}
	}
}

func (s *Gateway) adjourned(e *exam) bool {
	d, exists := s.checks.courts[e.stage].findings.Dispute(e.seed)
	return exists && d.Open()
}

func (s *Gateway) suspendIfAdjourned(stage int, now clock.Time) {
	c := &s.checks.courts[stage]
	adjourned := slices.ContainsFunc(c.findings.Disputes, wire.Dispute.Open)
	if adjourned == c.adjourned {
		return
	}
	reason := ""
	if c.adjourned = adjourned; adjourned {
		reason = whySuspended
		s.config.Logger.Error("not using a stage", "stage", stage, "because", reason)
	}
	for _, l := range s.column(stage) {
		if l.admitted() {
			s.health.Bar(&l.Holder, reason, now)
		}
	}
}

// followAdjournments takes up the disputes that other gateways have opened, which may not live to settle them.
func (s *Gateway) followAdjournments(stage int, now clock.Time) {
	s.suspendIfAdjourned(stage, now)
	for _, d := range s.checks.courts[stage].findings.Disputes {
		if !d.Open() || slices.ContainsFunc(s.checks.exams, func(e *exam) bool { return e.seed == d.Seed }) {
			continue
		}
		e := &exam{stage: stage, seed: d.Seed, specimen: d.Specimen, hasPanel: true}
		if s.seat(e, s.reserves(e, true), panelSize, now); len(e.sitters) > 0 {
			s.checks.exams = append(s.checks.exams, e)
		}
	}
}

// askFirmAgain has a sitter repeat an adjourned exam in place of its next check. A fault that has passed then shows.
func (s *Gateway) askFirmAgain(l *listing, seed uint64, now clock.Time) {
	for _, e := range s.checks.exams {
		if t := e.sitterOf(l); e.seed == seed && t != nil && t.firm {
			t.awaited = true
			s.Advise(&l.peer, e.check(true), now)
		}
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
