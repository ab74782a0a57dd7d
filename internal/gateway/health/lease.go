package health

import (
	"time"

	"fernhollow.example/baton/internal/sys/clock"
	"fernhollow.example/baton/internal/wire"
)

// directoryMemory is how long a directory that was late is expected to be so again.
const directoryMemory = 5 * time.Second

// overdueRenewal reports whether a lease has run down by nearly half, which a working directory never allows.
func overdueRenewal(unrenewed, left time.Duration) bool { return 9*unrenewed > 4*(unrenewed+left) }

func (d *Detector) watchDirectory(now clock.Time) {
	if d.links.Identity().Name != "" && overdueRenewal(d.links.SinceRenewal(now), d.links.LeaseLeft(now)) {
		d.directoryLateAt = now
	}
}

// losingLease reports whether a holder cannot renew its lease while the directory works. It then
// has about a second left in which to hand its work over. Its idle neighbours, which report seldom,
// are taken to have the same trouble.
func (d *Detector) losingLease(h *Holder, now clock.Time) bool {
	r, m := &h.Report, h.domain
	// That the directory works shows in its having renewed the gateway's own lease after the holder's
	// was overdue, and lately always in time.
	if d.directoryLateAt > 0 && now-d.directoryLateAt < directoryMemory {
		return false
	}
	lease, unrenewed := r.Unrenewed+r.LeaseLeft, r.Unrenewed+now-h.HeardAt
	if overdueRenewal(r.Unrenewed, r.LeaseLeft) && d.links.SinceRenewal(now) < unrenewed-lease/4 && d.links.LeaseLeft(now) > r.LeaseLeft {
		m.unrenewedAt = max(m.unrenewedAt, h.HeardAt)
		return true
	}
	return d.machines && h.HeardAt < m.unrenewedAt && now-m.unrenewedAt < wire.Probation && h.Link.Running() == 0
}
