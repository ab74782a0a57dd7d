package sim

import (
	"errors"
	"time"

	"fernhollow.example/baton/internal/stage/holder"
	"fernhollow.example/baton/internal/wire"
)

// situation is something that seeded runs must get into. A fault that is drawn may still miss, so
// each is noted where it takes effect.
type situation uint8

const (
	storedPrefix situation = iota
	runningPrefix
	eviction
	lostStore
	preemption
	fullDisk
	damagedRead
	slowRead
	poisonFailsCall // and the other effects, in their order
	poisonBlamesStep
	poisonPanics
	poisonExits
	poisonHangs
	poisonCrashes
	poisonedRebuild
	poisonedTransfer
	brokenCall
	flakyCall
	brokenExit
	stuckExit
	meddledMove
	randomJob
	wrongRoute
	handedOff
	outlasted
	leaseExtended
	markCleared
	guestServes
	situationCount
)

type situations [situationCount]bool

func (w *world) reach(s situation) { w.reached[s] = true }

func (w *world) noteFailure(err error) {
	if errors.Is(err, holder.ErrStuck) {
		w.reach(stuckExit)
	} else {
		w.reach(brokenExit)
	}
}

// watchStores looks at each stage's gauges, for as long as a client waits.
func (w *world) watchStores() {
	const every = 50 * time.Millisecond
	kept := map[*process]int64{} // when it last had no binding, so that all its turns were whole
	var look func()
	look = func() {
		waiting, followsUp := false, false
		for _, c := range w.clients {
			waiting, followsUp = waiting || !c.done, followsUp || !c.done && c.follows != nil
		}
		for _, p := range w.processes {
			if p.holder == nil || p.draining {
				continue
			}
			stats := p.holder.Stats()
			if over := stats.HeldBytes - w.memory; over > w.chunkOverdraft() && !p.dead {
				w.problem("%v holds %d bytes more than its limit", p, over)
			}
			if stats.Preemptions > 0 {
				w.reach(preemption)
			}
			if p.dead && kept[p] > 0 && followsUp {
				w.reach(lostStore)
			}
			if stats.KeptBytes < kept[p] && w.now < w.keepTurns && !p.disk.damaged {
				w.reach(eviction)
			}
			if p.holder.Empty() {
				kept[p] = stats.KeptBytes
			}
		}
		if waiting {
			w.after(every, look)
		}
	}
	look()
}

// chunkOverdraft is what a stage may hold beyond a limit that is too small for its buffers: one chunk on
// its way to the disk, and one on its way back.
func (w *world) chunkOverdraft() int64 {
	chunk := int64(wire.ChunkPositions(w.spec) * wire.CopyBytes(w.spec, 0))
	if w.memory >= 32*chunk {
		return 0
	}
	return 2 * chunk
}
