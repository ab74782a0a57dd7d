package health

import (
	"fernhollow.example/baton/internal/protocol/wire"
	"fernhollow.example/baton/internal/runtime/clock"
)

// losingLease reports whether a holder cannot renew its lease while the directory works. It then
// has about a second left in which to hand its work over. Its idle neighbours, which report seldom,
// are taken to have the same trouble.
func (d *Detector) losingLease(h *Holder, now clock.Time) bool {
	r, m := &h.Report, h.domain
	// A working directory never lets a lease run down by nearly half. That it works shows in its having
	// renewed the gateway's own, after the holder's was overdue.
	lease, unrenewed := r.Unrenewed+r.LeaseLeft, r.Unrenewed+now-h.HeardAt
	if 9*r.Unrenewed > 4*lease && d.links.SinceRenewal(now) < unrenewed-lease/4 && d.links.LeaseLeft(now) > r.LeaseLeft {
		m.unrenewedAt = max(m.unrenewedAt, h.HeardAt)
		return true
	}
	return d.machines && h.HeardAt < m.unrenewedAt && now-m.unrenewedAt < wire.Probation && h.Link.Running() == 0
}
