package node

import (
	"bytes"
	"context"
	"errors"
	"time"

	"fernhollow.example/baton/directory"
	"fernhollow.example/baton/endpoint/link"
	"fernhollow.example/baton/internal/record"
	"fernhollow.example/baton/internal/sys/clock"
	"fernhollow.example/baton/transport"
)

const (
	claimEvery    = 50 * time.Millisecond
	reclaimEvery  = 500 * time.Millisecond // after an error
	askTimeout    = time.Second
	removeTimeout = 2 * time.Second
)

// Reasons for a node to stop.
var (
	ErrLeft     = errors.New("the node has left the cluster")
	ErrReplaced = errors.New("another process has taken the name")
)

// TryClaim takes a name, or returns directory.ErrHeld. If the node has a name, it now goes by the
// new one, and gives up the old once no peer can be relying on it.
func (n *Node) TryClaim(ctx context.Context, name string) error { return n.tryClaim(ctx, name, true) }

// tryClaim is TryClaim. Unless it may rename, a node that has got another name meanwhile keeps that.
func (n *Node) tryClaim(ctx context.Context, name string, rename bool) error {
	entry := directory.Record{Name: name, Address: n.address}
	var askedAt clock.Time
	n.Inspect(func(now clock.Time) { entry.Instance, entry.Meta, askedAt = n.links.Instance(), n.meta(), now })
	lease, err := n.config.Directory.Claim(ctx, entry)
	if err != nil {
		return err
	}
	var old directory.Lease
	var meta []byte
	taken := false
	n.Do(func(now clock.Time) {
		identity := link.PeerOf(lease.Record()).Identity
		if n.config.Audit != nil {
			n.config.Audit.Record(record.Event{Kind: record.Claimed, At: askedAt, Until: now, Name: name, Epoch: identity.Epoch})
		}
		if taken = n.links.Instance() == entry.Instance && (rename || n.lease == nil); taken {
			old, n.lease, n.name, meta = n.lease, lease, name, n.meta()
			n.incarnation.Store(lease.Record().Epoch.Incarnation)
			n.links.SetName(identity, now+lease.Remaining(), now)
		}
	})
	if !taken {
		n.release(lease)
		if err := context.Cause(n.ctx); err != nil {
			return err
		}
		return directory.ErrHeld // by this claim, until just now
	}
	lease.ReportLoad(func() (load int) {
		n.Inspect(func(clock.Time) { load = n.config.Load() })
		return load
	})
	go n.follow(lease)
	if old != nil {
		go n.giveUp(old)
	}
	n.config.Logger.Info("claimed a name", "name", name, "epoch", lease.Record().Epoch.Number, "address", n.address)
	if !bytes.Equal(meta, entry.Meta) { // Announce came during the claim
		if err := n.publishMeta(ctx); err != nil {
			n.config.Logger.Warn("the name's record is out of date", "name", name, "error", err)
		}
	}
	return nil
}

// Incarnation is that of the directory at the node's latest claim. It tells one cluster from another.
func (n *Node) Incarnation() uint64 { return n.incarnation.Load() }

// Claim takes a name, once it is free.
func (n *Node) Claim(ctx context.Context, name string) error {
	return n.claimWhenFree(ctx, name, func() error { return nil })
}

func (n *Node) claimWhenFree(ctx context.Context, name string, held func() error) error {
	for tries := 1; ; tries++ {
		if err := n.TryClaim(ctx, name); !errors.Is(err, directory.ErrHeld) {
			return err
		}
		if tries == int(8*directory.DefaultLease/claimEvery) { // longer than a usual drain
			n.config.Logger.Warn("waiting for a name that another process holds", "name", name)
		}
		if err := held(); err != nil {
			return err
		}
		if !n.sleep(ctx, claimEvery) {
			return errors.Join(ctx.Err(), context.Cause(n.ctx))
		}
	}
}

// TakeOver serves under a temporary name, asks the holder of a name to drain, and then claims it.
// A holder that does not answer loses the name when its lease ends. If approve returns an error
// for a holder, or the holder's transport has other settings, TakeOver leaves it alone and fails.
func (n *Node) TakeOver(ctx context.Context, name, temporary string, approve func(holder directory.Record) error) error {
	if err := n.Claim(ctx, temporary); err != nil {
		return err
	}
	var draining uint64
	return n.claimWhenFree(ctx, name, func() error {
		ctx, cancel := context.WithTimeout(ctx, askTimeout)
		defer cancel()
		holder, err := n.config.Directory.Lookup(ctx, name)
		// The holder is this node if a try of a refused claim got through late. That lease runs out.
		if err != nil || holder.Instance == draining || holder.Instance == n.instance() {
			return nil
		}
		if err := approve(holder); err != nil {
			return err
		}
		_, err = Ask(ctx, n.config.Transport, holder, TopicDrain, "")
		if _, mismatch := errors.AsType[transport.MismatchError](err); mismatch {
			return err
		}
		if err == nil {
			draining = holder.Instance
		}
		return nil
	})
}

// giveUp frees an earlier name once the proofs given under it have run out.
func (n *Node) giveUp(lease directory.Lease) {
	if n.sleep(n.ctx, lease.Remaining()+claimEvery) {
		n.release(lease)
	} else {
		lease.Abandon()
	}
}

func (n *Node) release(lease directory.Lease) {
	ctx, cancel := context.WithTimeout(context.Background(), removeTimeout)
	defer cancel()
	if err := lease.Release(ctx); err != nil {
		n.config.Logger.Warn("a name was not released, and will expire", "name", lease.Record().Name, "error", err)
	}
}

// follow passes a lease's renewals to the table, for as long as it is the node's lease.
func (n *Node) follow(lease directory.Lease) {
	var jumps clock.JumpDetector
	for current := true; current; {
		select {
		case <-lease.Renewed():
			n.warnOfJump(&jumps)
			n.Do(func(now clock.Time) {
				if current = n.lease == lease; current {
					n.links.Renew(now+lease.Remaining(), now)
				}
			})
		case <-lease.Lost():
			n.rejoin(lease)
			return
		case <-n.ctx.Done():
			return
		}
	}
}

func (n *Node) warnOfJump(jumps *clock.JumpDetector) {
	if jump := jumps.Observe(time.Now(), clock.Now()); jump > 0 {
		n.config.Logger.Warn("the wall clock jumped ahead; if this machine was paused with its clocks, a step may have run twice", "by", jump)
	}
}

// rejoin drops all that the node did under a lease that has ended, and claims the name again.
func (n *Node) rejoin(lost directory.Lease) {
	current, reclaim := false, false
	n.Do(func(now clock.Time) {
		if current, reclaim = n.lease == lost, n.config.Reclaim; current && reclaim {
			n.lease = nil
			n.stopInstance(now)
			n.startInstance()
		}
	})
	if !current {
		return
	}
	name := lost.Record().Name
	n.config.Logger.Warn("the lease ended", "name", name, "epoch", lost.Record().Epoch.Number)
	err := directory.ErrLost
	if reclaim {
		go n.releaseLost(lost)
		err = n.reclaim(name)
	}
	if errors.Is(err, directory.ErrHeld) {
		if n.Name() != name {
			return // it was a temporary name, and TakeOver has got the public one
		}
		err = ErrReplaced
		if n.config.Displaced != nil {
			err = n.config.Displaced(n.ctx, name)
		}
	}
	if err != nil {
		n.Stop(err)
	}
}

// releaseLost tells the directory when the proofs given under a lost lease have run out. If a wipe took
// the lease, the name can then be claimed again without waiting for its whole length.
func (n *Node) releaseLost(lost directory.Lease) {
	if n.sleep(n.ctx, link.MaxProof*11/10) { // Go's timers may run fast
		ctx, cancel := context.WithTimeout(n.ctx, removeTimeout)
		defer cancel()
		_ = lost.Release(ctx) // the directory has no record of it anyway
	}
}

// reclaim tries until it has the name or another process does, since stopping would fail the node's work.
func (n *Node) reclaim(name string) error {
	for {
		err := n.tryClaim(n.ctx, name, false)
		if err == nil || errors.Is(err, directory.ErrHeld) || !n.sleep(n.ctx, reclaimEvery) {
			return err
		}
		n.config.Logger.Warn("trying again to claim the name", "name", name, "error", err)
	}
}

// Leave says goodbye to every peer, frees the name once none relies on its lease, and stops the node.
func (n *Node) Leave(ctx context.Context) { n.LeaveFor(ctx, ErrLeft) }

// LeaveFor is Leave with another reason to stop.
func (n *Node) LeaveFor(ctx context.Context, reason error) {
	var lease directory.Lease
	n.Do(func(now clock.Time) {
		n.config.Reclaim = false
		n.noteLeaving(now)
		n.links.Retire(now)
	})
	n.Until(ctx, func(now clock.Time) bool {
		releasable := n.links.Releasable(now)
		if releasable {
			lease, n.lease = n.lease, nil
		}
		return releasable
	})
	if lease != nil {
		n.release(lease)
	}
	n.sayFarewell(ctx, reason)
	n.Stop(reason)
}
