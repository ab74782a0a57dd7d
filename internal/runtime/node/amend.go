package node

import (
	"bytes"
	"context"

	"fernhollow.example/baton/directory"
	"fernhollow.example/baton/internal/runtime/clock"
)

// Amend changes the Meta of the node's record, and of its later claims.
func (n *Node) Amend(ctx context.Context, change func(meta []byte) []byte) error {
	n.Inspect(func(clock.Time) { n.config.Meta = change(n.config.Meta) })
	// A write may overtake that of an Announce, so it goes on until what it wrote is the latest.
	for written := []byte(nil); ; {
		var lease directory.Lease
		var meta []byte
		n.Inspect(func(clock.Time) { lease, meta = n.lease, n.config.Meta })
		if lease == nil {
			return directory.ErrLost
		}
		if bytes.Equal(meta, written) {
			return nil
		}
		if err := lease.SetMeta(ctx, meta); err != nil {
			return err
		}
		written = meta
	}
}
