package holder

import (
	"os"
	"strings"

	"fernhollow.example/baton/internal/sys/clock"
)

// This file is a trial of journal/results-of-an-old-epoch.md. It leaves out frames that are on their way, copies,
// results on the shelf or handed on, and stored prefixes. So it shows the least that the design costs.

// Tries reports whether a part of the design is switched on.
func Tries(part string) bool { return strings.Contains(os.Getenv("EPOCH_TRIAL"), part) }

var withholds, rests, refills = Tries("withhold"), Tries("rest"), Tries("refill")

// noteVisit marks what each binding has computed, when the holder becomes a guest.
func (h *Holder) noteVisit() {
	visits := h.links.Identity().Epoch.Number == 0
	if visits && !h.visits && withholds {
		for _, b := range h.bindings {
			b.old = b.begun()
		}
		for _, list := range [][]remnant{h.remnants.cut, h.remnants.finished} {
			for _, r := range list {
				r.old = r.begun()
			}
		}
	}
	h.visits = visits
}

// withheld reports whether a reader must wait. With refills, a position that was delivered would be computed again.
func (h *Holder) withheld(b *binding, f *feed) bool {
	if !withholds || f.Next() >= b.released {
		return false
	}
	h.noteVisit()
	old := h.visits && max(f.Next(), f.has) < b.old && (!refills || max(b.surelyDelivered(), b.known-1) < b.old && max(b.surelyDelivered(), b.known-1, f.has) < min(b.old, b.released))
	return old || !h.links.Leased(h.tickedAt)
}

// resting reports whether the lease is about to end, so that a result might not reach its reader under it.
func (h *Holder) resting(now clock.Time) bool { return rests && h.links.NearlyLapsed(now) }
