package steer

import (
	"slices"

	"fernhollow.example/baton/internal/gateway/vote"
	"fernhollow.example/baton/internal/sys/clock"
	"fernhollow.example/baton/internal/wire"
)

// This file lets machines vote after they have gone. The findings keep one exam on which a panel has agreed, with
// its votes. Whoever repeats an answer computes that input too, so wrong machines gain nothing by being left alone.

// seekReference has the first exam held at once, in a stage that starts with enough machines for an absence to turn a vote.
func (s *Gateway) seekReference(stage int) {
	c, admitted := &s.checks.courts[stage], s.admitted(stage)
	if c.sought || len(admitted) < max(len(s.column(stage)), 1) {
		return
	}
	c.sought = true
	if rank, _ := s.colleagues(); rank == 0 && c.findings.Reference.Open() && admitted[0].conduct.checked && countMachines(admitted) > 2 {
		s.checks.summon(admitted[0])
	}
}

// offerReference is for an exam that nobody disputes, and does not wait for a slow sitter.
func (s *Gateway) offerReference(e *exam, now clock.Time) {
	agreed := e.poll(func(t *sitter) bool { return t.admitted() && t.answer != 0 })
	if len(agreed.Ballots) > 1 {
		s.noteReference(e, agreed.Winner(), now)
	}
}

func (s *Gateway) noteReference(e *exam, right wire.Tally, now clock.Time) {
	if f := &s.checks.courts[e.stage].findings; right.Answer != 0 && right.Compare(f.Reference.Right) > 0 {
		f.Reference = wire.Dispute{Seed: e.seed, Specimen: e.specimen, Right: right}
		s.tellFindings(e.stage, now)
	}
}

// referenceAnswer returns 0 if the sitter has answered none, or one that has since been replaced.
func (s *Gateway) referenceAnswer(t *sitter) uint64 {
	if t.referenceSeed != s.checks.courts[t.Stage].findings.Reference.Seed {
		return 0
	}
	return t.reference
}

func (s *Gateway) defiesReference(t *sitter) bool {
	right := s.checks.courts[t.Stage].findings.Reference.Right
	return t.conduct.standing != wire.Convicted && differ(s.referenceAnswer(t), right.Answer)
}

// applyReference convicts the sitters that defy it, or lets them overturn it, unless the unheard could change that.
func (s *Gateway) applyReference(e *exam, now clock.Time) {
	if !slices.ContainsFunc(e.sitters, s.defiesReference) {
		return
	}
	known := s.checks.courts[e.stage].findings.Reference
	again := &exam{stage: e.stage, seed: known.Seed, specimen: known.Specimen, earlier: known.Right}
	for _, t := range e.sitters {
		again.sitters = append(again.sitters, &sitter{listing: t.listing, answer: s.referenceAnswer(t), recalled: t.recalled})
	}
	poll, unheard := again.poll(func(*sitter) bool { return true }), s.unheard(e, now)
	for _, ballots := range [][]vote.Ballot{poll.Ballots, unheard} {
		for i := range ballots {
			ballots[i].Since = vote.Newcomer // so only more votes overturn it
		}
	}
	if !poll.Final(unheard) {
		return
	}
	right := poll.Winner()
	s.noteReference(again, right, now)
	for _, t := range again.sitters {
		if differ(t.answer, right.Answer) {
			s.convict(t.listing, now)
		}
	}
	s.noteRuling(again, right, now)
}
