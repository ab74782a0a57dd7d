package holder

import (
	"slices"

	"fernhollow.example/baton/internal/sys/clock"
)

// MayStartAnew reports whether the holder would lose no work by becoming a new instance, now that its lease has ended.
// Only work from before then counts. A gateway that came later has run nothing here, and waits for the holder to become a guest.
func (h *Holder) MayStartAnew(now clock.Time) bool {
	leaseEnd := now + h.links.LeaseLeft(now)
	return !slices.ContainsFunc(h.owners, func(o *owner) bool { return o.live > 0 && o.boundAt < leaseEnd })
}

// KeepsResults reports whether the holder has results that a resume may come for.
func (h *Holder) KeepsResults() bool {
	return len(h.remnants.cut)+len(h.remnants.finished) > 0 ||
		slices.ContainsFunc(h.bindings, func(b *binding) bool { return b.hasCursor && b.hasResults() })
}
