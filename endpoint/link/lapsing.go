package link

import "fernhollow.example/baton/internal/sys/clock"

// Lapsing reports whether the lease has run down by nearly half, which neither a directory nor a jury allows if it is reached.
func (t *Table) Lapsing(now clock.Time) bool {
	unrenewed := t.SinceRenewal(now)
	return 9*unrenewed > 4*(unrenewed+t.LeaseLeft(now))
}
