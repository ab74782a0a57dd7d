package link

import "fernhollow.example/baton/internal/sys/clock"

// Lapsing reports whether the lease has run down by nearly half, as it does if the directory is out of reach.
func (t *Table) Lapsing(now clock.Time) bool {
	unrenewed := t.SinceRenewal(now)
	return 9*unrenewed > 4*(unrenewed+t.LeaseLeft(now))
}

// NearlyLapsed reports whether seven tenths of the lease have gone. A holder asks its jury by six tenths, so that has not helped.
func (t *Table) NearlyLapsed(now clock.Time) bool {
	unrenewed := t.SinceRenewal(now)
	return 10*unrenewed > 7*(unrenewed+t.LeaseLeft(now))
}
