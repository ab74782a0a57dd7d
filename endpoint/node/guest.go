package node

import (
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"time"

	"fernhollow.example/baton/directory"
	"fernhollow.example/baton/internal/jury"
	"fernhollow.example/baton/internal/sys/clock"
)

// This file has a node serve under a guest's name while its own is reserved for a holder that may only be cut off.

const (
	// Jurors that are there get verdictTime to free the name, and the time of verdictCalls calls of the directory, up to
	// maxVerdictTime. A whole fleet that took guests' names because the directory is slow would double its work.
	verdictTime, verdictCalls, maxVerdictTime = 200 * time.Millisecond, 8, 2 * time.Second
	// maxGuestWait is the longest time between a guest's claims. A whole fleet may be making them for hours.
	maxGuestWait = 10 * time.Second
)

func (n *Node) claimOrVisit(ctx context.Context, v *vigil, leaves func(present string) bool) error {
	name, began := v.name, clock.Now()
	err := n.tryClaim(ctx, name, leaves)
	if !n.config.Reclaim || n.Epoch() != (directory.Epoch{}) {
		return err
	}
	refusedAt, slowest := clock.Now(), clock.Now()-began
	left := func() time.Duration {
		return refusedAt + min(verdictTime+verdictCalls*slowest, maxVerdictTime) - clock.Now()
	}
	for guestName(err) != "" && left() > 0 && v.await(left(), claimEvery) {
		began = clock.Now()
		err = n.tryClaim(ctx, name, leaves)
		slowest = max(slowest, clock.Now()-began)
	}
	for guestName(err) != "" { // an earlier guest's name may be reserved in its turn
		guest := guestName(err)
		if err = n.tryClaim(ctx, guest, noName); err == nil {
			n.stayAsGuest(name, guest)
		}
	}
	return err
}

// standIn trades a lease that is in doubt for a guest's name, and reports whether it has. The node keeps its work.
func (n *Node) standIn(doubted directory.Lease, guest string) bool {
	if n.tryClaim(n.ctx, guest, func(string) bool { return n.lease == doubted && !n.leaving }) != nil {
		return false
	}
	n.stayAsGuest(jury.RealName(guest), guest)
	return true
}

func (n *Node) stayAsGuest(name, guest string) {
	n.config.Logger.Warn("serving as a guest, since the name may have a holder that is only cut off; "+
		"if it has none, `baton free-names` ends the wait", "name", name)
	go n.awaitName(name, guest)
}

// listGuest has a guest whose name is held trade its made-up one for one of the directory's. Gateways would
// otherwise wait for it after a wipe, which it would never hear of.
func (n *Node) listGuest(ctx context.Context, name string) {
	if !n.Visits() {
		return
	}
	if holder, err := n.config.Directory.Lookup(ctx, name); err == nil {
		_ = n.tryClaim(ctx, jury.GuestName(name, holder.Epoch.Incarnation, rand.Uint64()), noName) // the caller tries again
	}
}

// holderOrGuest is Lookup, but finds the guest that serves for a name that is reserved.
func (n *Node) holderOrGuest(ctx context.Context, name string) (directory.Record, error) {
	holder, err := n.config.Directory.Lookup(ctx, name)
	if !errors.Is(err, directory.ErrNotFound) {
		return holder, err
	}
	longer, listErr := n.config.Directory.List(ctx, name+"/")
	if i := slices.IndexFunc(longer, func(e directory.Entry) bool { return jury.RealName(e.Name) == name }); i >= 0 {
		return longer[i].Record, nil
	}
	return holder, errors.Join(err, listErr)
}

func isGuestName(name string) bool { return jury.RealName(name) != name }

// guestName returns the name that a claim's error offers, or "".
func guestName(err error) string {
	if reserved, ok := errors.AsType[*directory.ReservedError](err); ok {
		return reserved.Guest
	}
	return ""
}

// awaitName claims a name, ever more rarely, for as long as this instance is a guest.
func (n *Node) awaitName(name, guest string) {
	began, instance, v := clock.Now(), n.instance(), n.newVigil(n.ctx, name)
	defer v.end()
	for {
		waited := clock.Now() - began
		if !v.await(min(guestLookEvery+waited/2, maxGuestWait), min(claimEvery+waited/10, maxGuestWait)) {
			return
		}
		waits := false
		n.Inspect(func(clock.Time) { waits = n.name == guest && n.links.Instance() == instance && !n.leaving })
		if !waits {
			return
		}
		if err := n.tryClaim(n.ctx, name, func(present string) bool { return present == guest }); err == nil {
			return
		} else if guestName(err) == "" {
			n.tellHolder(n.ctx, name)
		}
	}
}
