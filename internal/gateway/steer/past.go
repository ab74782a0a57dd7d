package steer

import (
	"slices"

	"fernhollow.example/baton/internal/sys/clock"
	"fernhollow.example/baton/internal/wire"
)

// This file compares a stage's only holder with its own earlier answers. Its first answer alone would miss
// any later fault that spares that one input.

// maxPastAnswers is how many a gateway keeps of such a holder. The oldest stay, since they are the likeliest to predate a fault.
const maxPastAnswers = 16

type pastAnswers struct {
	seeds, answers []uint64
	exams          int
}

func (s *Gateway) isAlone(l *listing) bool { return l.admitted() && len(s.admitted(l.Stage)) == 1 }

// nextSeed gives every second exam one of the earlier inputs, in turn.
func (p *pastAnswers) nextSeed(fresh uint64) uint64 {
	if p.exams++; p.exams%2 == 1 || len(p.seeds) == 0 {
		return fresh
	}
	return p.seeds[p.exams/2%len(p.seeds)]
}

func (p *pastAnswers) keep(seed, answer uint64) {
	if len(p.seeds) < maxPastAnswers && !slices.Contains(p.seeds, seed) {
		p.seeds, p.answers = append(p.seeds, seed), append(p.answers, answer)
	}
}

// compareWithPast convicts a sitter that has changed its answer, and has newcomers on its machine give the earlier one.
func (s *Gateway) compareWithPast(e *exam, t *sitter, now clock.Time) {
	past := &t.conduct.past
	if i := slices.Index(past.seeds, e.seed); i >= 0 && differ(t.answer, past.answers[i]) {
		s.noteDispute(e.stage, wire.Dispute{Seed: e.seed, Right: t.alone(past.answers[i]), Only: t.Host}, now)
		s.convict(t.listing, now)
	}
}
