package node

import (
	"bytes"
	"context"

	"fernhollow.example/baton/directory"
	"fernhollow.example/baton/internal/sys/clock"
)

// Describe sets the Meta of the node's later claims.
func (n *Node) Describe(meta []byte) { n.Inspect(func(clock.Time) { n.config.Meta = meta }) }

// Amend changes the Meta of the node's record, and of its later claims.
func (n *Node) Amend(ctx context.Context, change func(meta []byte) []byte) error {
	n.Inspect(func(clock.Time) { n.config.Meta = change(n.config.Meta) })
	return n.publishMeta(ctx)
}

// Announce is Amend for a change that stays on top of all later ones, such as that the node is leaving.
func (n *Node) Announce(ctx context.Context, change func(meta []byte) []byte) error {
	n.Inspect(func(clock.Time) { n.announced = change })
	return n.publishMeta(ctx)
}

// meta needs the lock.
func (n *Node) meta() []byte {
	if n.announced == nil {
		return n.config.Meta
	}
	return n.announced(n.config.Meta)
}

// publishMeta goes on until what it wrote is the latest, since one write may overtake another.
func (n *Node) publishMeta(ctx context.Context) error {
	for written := []byte(nil); ; {
		var lease directory.Lease
		var meta []byte
		n.Inspect(func(clock.Time) { lease, meta = n.lease, n.meta() })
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

// SetNote replaces the note beside the node's record, if its directory keeps such notes. A new epoch has none.
func (n *Node) SetNote(ctx context.Context, note []byte) error {
	var lease directory.Lease
	if n.Inspect(func(clock.Time) { lease = n.lease }); lease == nil {
		return directory.ErrLost
	}
	if noter, ok := lease.(directory.Noter); ok {
		return noter.SetNote(ctx, note)
	}
	return nil
}
