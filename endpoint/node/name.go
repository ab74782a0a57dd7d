package node

import (
	"bytes"
	"context"
	"errors"
	"time"

	"fernhollow.example/baton/directory"
	"fernhollow.example/baton/endpoint/link"
	"fernhollow.example/baton/internal/jury"
	"fernhollow.example/baton/internal/record"
	"fernhollow.example/baton/internal/sys/clock"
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
// new one, and gives up the old once no peer can be relying on it. If it has none, and the name is
// only reserved, a node that may reclaim serves as a guest until it gets the name.
func (n *Node) TryClaim(ctx context.Context, name string) error {
	v := n.newVigil(ctx, name)
	defer v.end()
	return n.claimOrVisit(ctx, v, anyName)
}

func anyName(string) bool { return true }
func noName(string) bool  { return false }

// tryClaim takes just that name. A node that has another by then keeps it, unless it is one to leave.
func (n *Node) tryClaim(ctx context.Context, name string, leaves func(present string) bool) error {
	entry := directory.Record{Name: name, Address: n.address}
	var askedAt clock.Time
	n.Inspect(func(now clock.Time) {
		entry.Instance, entry.Meta, askedAt = n.links.Instance(), n.meta(), now
		entry.Juror, entry.Extensible = n.court.Juror(), n.config.Reclaim
	})
	entry.Nominate = func() (jurors []uint64) {
		n.Inspect(func(now clock.Time) { jurors = n.court.Nominate(now) })
		return jurors
	}
	lease, err := n.config.Directory.Claim(ctx, entry)
	if err != nil {
		return err
	}
	var old directory.Lease
	var meta []byte
	taken := false
	n.Do(func(now clock.Time) {
		granted := lease.Record()
		n.noteClaim(granted, askedAt, now)
		if taken = n.links.Instance() == entry.Instance && (n.lease == nil || leaves(n.name)); taken {
			old, n.lease, meta = n.lease, lease, n.meta()
			n.setName(name, now)
			n.goBy(granted, now+lease.Remaining(), now)
			if extensible, ok := lease.(jury.Extensible); ok && entry.Extensible {
				n.court.Hold(extensible.Account())
			}
			if kept, ok := lease.(tradable); ok && kept.Traded() && n.config.Stage != nil {
				n.config.Stage.RegainEpoch()
			}
		}
	})
	if !taken {
		n.release(lease)
		if err := context.Cause(n.ctx); err != nil {
			return err
		}
		if n.Visits() { // as a new instance, which has made no claim of its own
			return n.tryClaim(ctx, name, leaves)
		}
		return directory.ErrHeld // by this claim, until just now
	}
	lease.ReportLoad(func() int { return n.loadFor(lease) })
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

// loadFor is called by each renewal of a lease, which need not wait for the lock. But a node that
// is stuck in one turn holds its renewals up, or it would keep its name from a successor for ever.
func (n *Node) loadFor(lease directory.Lease) int {
	if n.line.heldFor() > lease.Remaining()/2 {
		n.Inspect(func(clock.Time) {})
	}
	return int(n.load.Load())
}

func (n *Node) noteClaim(granted directory.Record, askedAt, now clock.Time) {
	if n.config.Audit != nil {
		n.config.Audit.Record(record.Event{Kind: record.Claimed, At: askedAt, Until: now, Name: granted.Name, Epoch: granted.Epoch, Value: granted.Instance})
	}
}

func (n *Node) setName(name string, now clock.Time) {
	if !isGuestName(n.name) {
		n.guestSince = now
	}
	n.name = name
}

func (n *Node) goBy(granted directory.Record, leaseEnd, now clock.Time) {
	n.incarnation.Store(granted.Epoch.Incarnation)
	n.links.SetName(link.PeerOf(granted).Identity, leaseEnd, now)
}

// Incarnation is that of the directory at the node's latest claim. It tells one cluster from another.
func (n *Node) Incarnation() uint64 { return n.incarnation.Load() }

// Claim takes a name, once it is free.
func (n *Node) Claim(ctx context.Context, name string) error {
	return n.claimWhenFree(ctx, name, nil)
}

// claimWhenFree calls held, which may be nil, after each refusal.
func (n *Node) claimWhenFree(ctx context.Context, name string, held func() error) error {
	v := n.newVigil(ctx, name)
	defer v.end()
	for warnAt := clock.Now() + 8*directory.DefaultLease; ; { // longer than a usual drain
		if err := n.claimOrVisit(ctx, v, anyName); !errors.Is(err, directory.ErrHeld) {
			return err
		}
		if clock.Now() > warnAt {
			warnAt = clock.Never
			n.config.Logger.Warn("waiting for a name that another process holds", "name", name)
		}
		n.listGuest(ctx, name)
		n.tellHolder(ctx, name)
		pause := lookEvery
		if n.Visits() {
			pause = guestLookEvery
		}
		if held != nil {
			if err := held(); err != nil {
				return err
			}
			pause = claimEvery
		}
		if !v.await(pause, claimEvery) {
			return errors.Join(ctx.Err(), context.Cause(n.ctx))
		}
	}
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
	var standIn <-chan string
	if extensible, ok := lease.(jury.Extensible); ok {
		standIn = extensible.StandIn()
	}
	for current, since := true, clock.Now(); current; {
		select {
		case <-lease.Renewed():
			n.warnOfJump(&jumps)
			n.Do(func(now clock.Time) {
				if current = n.lease == lease; current {
					n.takeRenewal(since, now)
				}
				since = now
			})
		case guest := <-standIn:
			current = !n.standIn(lease, guest)
		case <-lease.Lost():
			n.rejoin(lease)
			return
		case <-n.ctx.Done():
			return
		}
	}
}

// takeRenewal also notices if the lease has gone on under a new epoch since some time.
func (n *Node) takeRenewal(since, now clock.Time) {
	leaseEnd := now + n.lease.Remaining()
	if granted := n.lease.Record(); granted.Epoch != n.links.Identity().Epoch {
		n.config.Logger.Warn("claimed the name again, since the directory had forgotten it", "name", granted.Name, "epoch", granted.Epoch.Number)
		n.noteClaim(granted, since, now)
		n.goBy(granted, leaseEnd, now)
		if granted.Name != n.name {
			n.setName(granted.Name, now)
			go n.awaitName(jury.RealName(n.name), n.name)
		}
	}
	n.links.Renew(leaseEnd, now)
	n.court.Renewed(now)
	n.wakeAt = clock.Never // so that the alarm is put off too, and an idle node wakes once for each renewal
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
		if current, reclaim = n.lease == lost, n.config.Reclaim && !n.leaving; current && reclaim {
			n.lease = nil
			n.stopInstance(now)
			n.startInstance()
		}
	})
	switch {
	case current && reclaim:
		n.regain(lost)
	case current:
		n.warnOfLoss(lost)
		n.Stop(directory.ErrLost)
	}
}

func (n *Node) warnOfLoss(lost directory.Lease) {
	n.config.Logger.Warn("the lease ended", "name", lost.Record().Name, "epoch", lost.Record().Epoch.Number)
}

// tradable is a lease whose name can be kept for its holder's next claim.
type tradable interface {
	Trade(ctx context.Context) error
	Traded() bool
}

// regain claims the name of an earlier instance's lease, or stops the node.
func (n *Node) regain(lost directory.Lease) {
	n.warnOfLoss(lost)
	release := lost.Release
	if kept, ok := lost.(tradable); ok && n.Visits() {
		release = kept.Trade // it has work, so no spare should get in between
	}
	_ = release(n.ctx) // so that the name need not wait for its jury; it outlasts an outage
	name := lost.Record().Name
	err := n.reclaim(jury.RealName(name))
	if errors.Is(err, directory.ErrHeld) {
		if n.Name() != name && !n.Visits() {
			return // it was a temporary name, and TakeOver has got the public one
		}
		err = ErrReplaced
		if n.config.Displaced != nil {
			err = n.config.Displaced(n.ctx, jury.RealName(name))
		}
	}
	if err != nil {
		n.Stop(err)
	}
}

// reclaim tries until it has the name or another process does, since stopping would fail the node's work.
func (n *Node) reclaim(name string) error {
	v := n.newVigil(n.ctx, name)
	defer v.end()
	for {
		err := n.claimOrVisit(n.ctx, v, noName)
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
	onJury := n.Stats().OnJuryFor > 0
	n.Do(func(now clock.Time) {
		n.leaving = true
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
	if lease != nil && onJury { // no release would get through
		lease.Abandon()
	} else if lease != nil {
		n.release(lease)
	}
	n.sayFarewell(ctx, reason)
	n.Stop(reason)
}
