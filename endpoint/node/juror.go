package node

import (
	"context"
	"time"

	"fernhollow.example/baton/directory"
	"fernhollow.example/baton/internal/jury"
	"fernhollow.example/baton/internal/sys/clock"
	"fernhollow.example/baton/internal/sys/lifelock"
)

// This file does a juror's I/O.

// exitsEvery is how often a juror looks for others that have exited, while the directory waits for any.
const exitsEvery = 500 * time.Millisecond

// JurorConfig describes a node that serves on juries.
type JurorConfig struct {
	Host, Zone string
	// Folder, if set, gets a file that the process keeps locked. Whoever can lock it later knows of the exit.
	Folder string
}

func (n *Node) openCourt() {
	config := jury.Config{Apply: func(changes []directory.Change, now clock.Time) { n.apply(changes, now) }, Stage: n.config.Stage}
	juror := n.config.Juror
	clerk, hasJuries := n.config.Directory.(directory.Clerk)
	if juror == nil || !hasJuries {
		config.Report = func(directory.Report) {}
		n.court = jury.New(config)
		return
	}
	config.Juror, config.Address = directory.Juror{ID: n.random.Uint64() | 1, Host: juror.Host, Zone: juror.Zone}, n.address
	config.Acknowledge = func(all []directory.Acknowledgement) {
		go n.tellDirectory(func() error { return n.seats.noteAcknowledged(all) }, func() error { return clerk.Acknowledge(n.ctx, all) })
	}
	config.Report = func(report directory.Report) {
		go n.tellDirectory(func() error { return n.seats.noteReported(&report) }, func() error { return clerk.Report(n.ctx, report) })
	}
	config.Claim = func(id uint64) { go n.inherit(id) }
	n.court = jury.New(config)
}

func (n *Node) inherit(id uint64) {
	if seat, ok := n.seats.inherit(id); ok {
		n.Do(func(now clock.Time) { n.court.Inherit(seat, now) })
	}
}

// tellDirectory takes each step until it succeeds.
func (n *Node) tellDirectory(steps ...func() error) {
	for _, step := range steps {
		for err := step(); err != nil; err = step() {
			if !n.sleep(n.ctx, reclaimEvery) {
				return
			}
			n.config.Logger.Warn("trying again to answer the directory as a juror", "error", err)
		}
	}
}

// followExits keeps the lock until the node has stopped, after which it vouches for nothing.
// Nothing waits for it, since the disk may hang. With no lock, nobody can prove this juror's exit, which is safe.
func (n *Node) followExits() {
	if n.court.Juror().ID == 0 {
		return
	}
	lock := n.lockFolder()
	if lock == nil {
		if n.home != nil {
			n.home.Recall(nil, nil)
		}
		return
	}
	defer lock.Close()
	defer n.seats.close()
	lease := n.config.Directory.(directory.Clerk).LeaseLength()
	n.seats.open(lock, n.court.Juror().ID, lease)
	for first := true; first || n.sleep(n.ctx, exitsEvery); first = false {
		if n.home != nil {
			_ = lock.Note(n.home.Note()) // the next round tries again
		}
		waits := false
		if n.Inspect(func(clock.Time) { waits = n.court.Waits() }); !first && !waits {
			continue
		}
		exited := lock.Exited() // before the notes, which are then their last
		if n.home != nil {
			n.home.Recall(exited, lock.Notes())
		}
		n.Do(func(now clock.Time) { n.court.NoteExits(exited, lease, now) })
	}
}

// lockFolder returns nil if the juror has no folder that it can use.
func (n *Node) lockFolder() *lifelock.Lock {
	juror := n.config.Juror
	if juror.Folder == "" {
		return nil
	}
	lock, err := lifelock.Take(juror.Folder, juror.Host, n.court.Juror().ID)
	if err != nil {
		n.config.Logger.Warn("cannot lock a file in the gateway's folder, so names may stay reserved after a restart", "error", err)
	}
	return lock
}

// Watch is [directory.Directory.Watch], but calls apply under the lock, and keeps the holders that live on
// their juries. If a node has several watches, they must have the same apply.
func (n *Node) Watch(ctx context.Context, prefix string, apply func([]directory.Change, clock.Time)) {
	n.Inspect(func(clock.Time) { n.apply = apply })
	n.config.Directory.Watch(ctx, prefix, func(changes []directory.Change) {
		n.Do(func(now clock.Time) {
			n.viewed = true
			n.lapses.note(changes, now)
			n.court.Observe(changes, now)
		})
	})
}

// Watched returns what the Watch now shows, recalled records and guests included, in no order.
func (n *Node) Watched() (records []directory.Record) {
	n.Inspect(func(clock.Time) { records = n.court.Shown() })
	return records
}
