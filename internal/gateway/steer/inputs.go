package steer

import (
	"cmp"
	"slices"

	"fernhollow.example/baton/internal/book"
	"fernhollow.example/baton/internal/gateway/owner"
	"fernhollow.example/baton/internal/sys/clock"
)

// This file asks who made the input on which engines keep failing. Each try reads the same activations, so
// an earlier stage that computes wrongly looks just like a bad request.

// doubtInputs has the holders before a stage checked, once for each run of failures.
func (s *Gateway) doubtInputs(g *owner.Generation, stage int, now clock.Time) {
	p := planOf(g)
	p.doubtedAt = cmp.Or(p.doubtedAt, now)
	for _, l := range s.doubted(g, stage) {
		s.checks.summon(l)
	}
}

// doubted returns the holders before a stage that can be checked, and have yet to pass since the doubt arose.
func (s *Gateway) doubted(g *owner.Generation, stage int) (holders []*listing) {
	for before := 0; before < stage && g.Routed() && !s.config.Spec.Inexact; before++ {
		l := listingOf(g.Current(before).Peer())
		if c := &l.conduct; c.answers[book.FirstSeed] != 0 && c.passedAt < planOf(g).doubtedAt {
			holders = append(holders, l)
		}
	}
	return holders
}

// awaitsInputCheck reports whether such a check is under way, and the generation is about to be barred or to risk another process.
func (s *Gateway) awaitsInputCheck(g *owner.Generation, stage int) bool {
	examined := func(l *listing) bool {
		return l.admitted() && s.mayAnswer(l) && (slices.Contains(s.checks.due, l) || l.conduct.askedAt != 0)
	}
	if !slices.ContainsFunc(s.doubted(g, stage), examined) {
		return false
	}
	record := planOf(g).record
	deadly, _ := record.Deadly(stage)
	return deadly || record.Convicts(s.health.Machines())
}
