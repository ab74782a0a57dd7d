package holder

import (
	"fmt"
	"slices"
	"time"

	"fernhollow.example/baton/internal/stage/store"
	"fernhollow.example/baton/internal/sys/clock"
	"fernhollow.example/baton/internal/wire"
)

// This file has a preempted generation leave its state as a cached prefix, where a rebuild would be a long pause.
// Its next launch finds that as any request would, and is rebuilt if it has gone.

// worthSaving is the shortest wait that a save is made to avoid. Streams that take turns each wait for the rebuilds of all.
const worthSaving = time.Second

// keepVictim is how long the chunks can be found. It outlasts a stream's longest wait, since one
// that has returned may lose a stage's memory again before its next token.
const keepVictim = time.Minute

// savedState names the chunks that a binding has returned to or, with left, that its own preemption has left.
type savedState struct {
	keys []wire.Key
	left bool
}

// keepTime is how long the chunks of a binding that ends can be found.
func (h *Holder) keepTime(m *wire.Unbind) time.Duration {
	if m.Preempted {
		return keepVictim
	}
	return h.config.KeepTurns
}

// mayKeep reports whether a chunk may keep its name. A stream goes on from its own state even if that may not be cached for others.
func (h *Holder) mayKeep(c *store.Chunk) bool {
	if c.Key().IsPrivate() {
		return !h.tainted(c.Makers)
	}
	return !h.uncacheable(c.Makers)
}

// reloadTime is about how long a binding's state takes to the disk and back.
func (h *Holder) reloadTime(b *binding) time.Duration {
	positions := b.log.Len()
	return h.costs.Export.Of(positions) + h.costs.Import.Of(positions) + 2*h.store.ChunkTime()*time.Duration(h.chunksOf(b))
}

// savesVictim reports whether a binding's state would go to the disk if it were preempted now.
func (h *Holder) savesVictim(b *binding, now clock.Time) bool {
	least := max(worthSaving/time.Duration(max(h.stats.Live-1, 1)), 2*h.reloadTime(b))
	if b.role == wire.Current && h.rebuildTime(b) < least { // a standby's engine may never have run
		return false
	}
	return h.diskTakes(b, now) && !h.store.Shunned(now)
}

// savesForOthers reports whether a save is under way whose chunks have other names than a preemption would give them.
func (b *binding) savesForOthers() bool {
	return b.saving != nil && slices.ContainsFunc(b.saving.chunks, func(c *store.Chunk) bool { return c != nil && !c.Key().IsPrivate() })
}

// saveVictim lets a preempted binding keep its memory while it is saved, if that is worth it.
func (h *Holder) saveVictim(b *binding, keys []wire.Key, now clock.Time) {
	b.service.saved = savedState{keys: slices.Clone(keys), left: len(keys) > 0}
	h.savedNames.add(b, now)
	if h.savesVictim(b, now) {
		h.saveForReturn(b, now)
	}
}

// shedOnceSaved frees the state of a retired binding whose memory is wanted, unless that is on its way to the store.
func (h *Holder) shedOnceSaved(b *binding, now clock.Time) {
	if h.saveForResume(b, now); now >= b.service.saveUntil {
		h.shed(b, now)
	}
}

// saveForResume is saveVictim for a stream that has been cut, and whose memory is wanted before its resume has come.
// It has no owner to name the chunks, so every stage makes the same names.
func (h *Holder) saveForResume(b *binding, now clock.Time) {
	waits := b.ended.cut && b.role == wire.Current && !b.life.dropped() && !b.stateless && !b.ended.finished
	if !waits || b.isBatch() || b.isSavedVictim() || b.pins > 0 || !h.savesVictim(b, now) {
		return
	}
	saved := &b.service.saved
	for number := len(saved.keys); number < min(b.computed()/h.chunkPositions, wire.MaxKeys); number++ {
		saved.keys = append(saved.keys, wire.Key(b.tag).Next(fmt.Appendf(nil, "chunk %d of launch %d", number, b.generation)).AsPrivate())
	}
	h.savedNames.add(b, now)
	h.keepCopy(b, saved.keys, keepVictim, now)
	h.saveForReturn(b, now)
}

func (h *Holder) saveForReturn(b *binding, now clock.Time) {
	if b.savesForOthers() { // its own stream goes first
		h.stopSaving(b, now)
	}
	b.service.saveUntil = now + min(h.rebuildTime(b)/2, savedShare)
	if h.keep(b, b.service.saved.keys, keepVictim, now); b.saving == nil {
		b.service.saveUntil = 0
		return
	}
	b.saving.awaited = true
	h.offerSave(b)
}

// followSave reports whether a copy may begin with a chunk. A save that may yet be abandoned protects nothing,
// but that of its own preempted self is all that it can get, and is then watched.
func (h *Holder) followSave(b *binding, c *store.Chunk) bool {
	filler, unfinished := c.Filler.(*binding)
	if !unfinished || !filler.isSavedVictim() {
		return !unfinished
	}
	if !slices.Contains(h.memory.restoring, b) {
		h.memory.restoring = append(h.memory.restoring, b)
	}
	return true
}

// dropHollowCopies gives those copies up if the save was abandoned, so that their owners make new ones.
func (h *Holder) dropHollowCopies(now clock.Time) {
	h.memory.restoring = slices.DeleteFunc(h.memory.restoring, func(b *binding) bool {
		if slices.ContainsFunc(b.stored, func(c *store.Chunk) bool { return c != nil && c.Lost() }) {
			h.giveUp(b, wire.Full, now)
		}
		return !slices.ContainsFunc(b.stored, func(c *store.Chunk) bool { return c != nil && c.Filler != nil })
	})
}

func (b *binding) isSavedVictim() bool { return b.service.saveUntil != 0 }

// isSpentVictim reports whether a binding was preempted or replaced, and has no result that a history of some length lacks, even in
// a call that has yet to return. A resume then takes over the generation's next launch or its heir, which has the state.
func (b *binding) isSpentVictim(known int) bool {
	return (b.service.saved.left || b.ended.replaced) && b.begun() < known
}
