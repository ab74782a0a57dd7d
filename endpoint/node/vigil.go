package node

import (
	"context"
	"time"

	"fernhollow.example/baton/directory"
)

// Even if the directory tells of a name's changes, a node claims it every lookEvery, in case a notice was lost. A guest
// starts at guestLookEvery, since a directory that was closed opens with no change to the name.
const lookEvery, guestLookEvery = directory.DefaultLease, 400 * time.Millisecond

// vigil is a wait for a name. It follows the name's record from its first pause on, so that a crowd need not poll.
type vigil struct {
	node    *Node
	name    string
	ctx     context.Context
	end     context.CancelFunc
	changed chan struct{} // nil until the first pause
}

func (n *Node) newVigil(ctx context.Context, name string) *vigil {
	v := &vigil{node: n, name: name}
	v.ctx, v.end = context.WithCancel(ctx)
	return v
}

// await returns true when the name may have changed, or after a pause: the second, if the directory tells of no changes.
func (v *vigil) await(pause, blindPause time.Duration) bool {
	notifier, notifies := unwrap(v.node.config.Directory).(directory.Notifier)
	if !notifies {
		return v.node.sleep(v.ctx, blindPause)
	}
	if v.changed == nil {
		v.changed = make(chan struct{}, 1)
		go notifier.Notify(v.ctx, v.name, func() {
			select {
			case v.changed <- struct{}{}:
			default:
			}
		})
	}
	select {
	case <-v.changed:
	case <-time.After(pause):
	case <-v.ctx.Done():
		return false
	case <-v.node.ctx.Done():
		return false
	}
	return true
}
