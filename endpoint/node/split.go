package node

import "fernhollow.example/baton/internal/sys/clock"

// MayBeSplit reports whether this node lives on its jury, or its watch shows another that may.
func (n *Node) MayBeSplit() (split bool) {
	n.Inspect(func(clock.Time) { split = n.court.Waits() })
	return split || n.Stats().OnJuryFor > 0
}
