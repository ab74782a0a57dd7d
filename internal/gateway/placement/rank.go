package placement

import (
	"cmp"
	"math"

	"fernhollow.example/baton/internal/sys/clock"
)

// Site is what matters about a holder as the place for one copy.
type Site struct {
	// Doomed means that a copy cannot stay there, or cannot keep up: the holder is leaving, stuck or cut off.
	Doomed bool
	// Risk is as in [Fleet.Risk], between it and the holder that is copied.
	Risk int
	// Troubled means that it is slow, may lose its lease, or would keep the copy on a slow disk.
	Troubled bool
	// Full and Cold matter only for a new copy: the holder has no room for it, or has not stored the start of its history.
	Full, Cold bool
}

// Rank orders the places for a copy, and is 0 for the best. Each field outweighs all that follow it. So another
// zone comes first and then another machine, even if its holder is slow.
func (s Site) Rank() int {
	rank := 0
	for _, flaw := range []bool{s.Doomed, s.Risk >= sameMachine, s.Risk >= sameZone, s.Troubled, s.Full, s.Cold} {
		rank *= 2
		if flaw {
			rank++
		}
	}
	return rank
}

// Place returns a holder of the best rank for a generation's new copy, or nil if none ranks below a limit.
// [Fleet.Partner] chooses among equals. Its first draw is mostly as good as any, which saves a look at the whole stage.
func (f *Fleet) Place(need Need, site func(*Holder) Site, limit int, generation uint64, now clock.Time) *Holder {
	drawn := f.Partner(need, generation, now)
	best, least := drawn, math.MaxInt
	if drawn != nil {
		least = site(drawn).Rank()
	}
	column := f.columns[need.Away.Stage]
	for i := range uint64(len(column)) {
		h := column[(generation+i)%uint64(len(column))] // Partner draws no slow holder, so this spreads copies over those
		if least == 0 {
			break
		}
		if !need.tolerates(h.Verdict) {
			continue
		}
		if rank := site(h).Rank(); rank < least && need.fits(h) {
			best, least = h, rank
		}
	}
	if least >= limit {
		return nil
	}
	if best == drawn {
		return drawn
	}
	unwanted := need.Unwanted
	need.Unwanted = func(h *Holder) bool { return site(h).Rank() > least || unwanted(h) }
	return cmp.Or(f.Partner(need, generation, now), best)
}
