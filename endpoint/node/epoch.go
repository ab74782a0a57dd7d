package node

import (
	"fernhollow.example/baton/directory"
	"fernhollow.example/baton/internal/sys/clock"
)

// Epoch returns the epoch of the node's lease, or zero if it has none.
func (n *Node) Epoch() (epoch directory.Epoch) {
	n.Inspect(func(clock.Time) {
		if n.lease != nil {
			epoch = n.lease.Record().Epoch
		}
	})
	return epoch
}
