package holder

import (
	"time"

	"fernhollow.example/baton/internal/sys/clock"
	"fernhollow.example/baton/internal/wire"
)

// This file keeps turns in memory off a disk that gives them back more slowly than they are rebuilt. Only a
// turn shows whether that is still so, and its stream pays for the attempt. So attempts become rarer while they fail.

const (
	shortestDiskRest = 5 * time.Second
	longestDiskRest  = 5 * time.Minute
)

type slowDisk struct {
	rest  time.Duration // the latest, or 0 if a turn has come back in time since
	until clock.Time
}

func (d *slowDisk) passOver(now clock.Time) {
	if now >= d.until { // the turns that were on the disk together count once
		d.rest = min(max(4*d.rest, shortestDiskRest), longestDiskRest)
		d.until = now + d.rest
	}
}

// judgePageIn is for a binding that is back. The others here share the disk as they would the engine.
// But its own stages read one after another, and would rebuild side by side.
func (h *Holder) judgePageIn(b *binding, now clock.Time) {
	read, streams := h.store.ChunkTime()*time.Duration(h.chunksOf(b)), h.stats.Live
	if read*time.Duration(streams+h.config.Spec.Stages-1) > max(h.rebuildTime(b)*time.Duration(streams), maxMemoryWait) {
		h.memory.slowDisk.passOver(now)
	} else {
		h.memory.slowDisk.rest = 0
	}
	if later := h.config.Spec.Stages - 1 - h.config.Stage; read*time.Duration(later) > max(2*h.rebuildTime(b), maxMemoryWait) {
		h.reportDisk(b)
	}
}

// reportDisk has a binding's other stages leave their disks too.
func (h *Holder) reportDisk(b *binding) {
	if b.owner != nil {
		h.unflushed = true
		h.coder.Send(b.owner.link, &wire.LeaveDisk{Ref: wire.Ref{Binding: b.principal().id}})
	}
}

// leaveDisk gives up what a binding has on the disk, so that it is rebuilt instead.
func (h *Holder) leaveDisk(b *binding, now clock.Time) {
	h.memory.slowDisk.passOver(now)
	if b.pagingOut || b.paged && !b.stateless {
		h.handBack(b, now)
	}
}
