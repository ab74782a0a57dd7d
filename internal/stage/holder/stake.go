package holder

import (
	"slices"

	"fernhollow.example/baton/internal/sys/clock"
)

// MayStartAnew reports whether no work is left that was running when the lease ended, and could go on after a renewal.
// That of a gateway which came later has not run here, and waits for the holder to become a guest.
func (h *Holder) MayStartAnew(now clock.Time) bool {
	leaseEnd := now + h.links.LeaseLeft(now)
	return !slices.ContainsFunc(h.owners, func(o *owner) bool { return o.live > 0 && o.boundAt < leaseEnd })
}

// KeepsResults reports whether the holder has results that a resume may come for.
func (h *Holder) KeepsResults() bool {
	return len(h.remnants.cut)+len(h.remnants.finished) > 0 ||
		slices.ContainsFunc(h.bindings, func(b *binding) bool { return b.hasCursor && b.hasResults() })
}
