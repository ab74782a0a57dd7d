package holder

import (
	"slices"
	"time"

	"fernhollow.example/baton/internal/stage/store"
	"fernhollow.example/baton/internal/sys/clock"
	"fernhollow.example/baton/internal/wire"
)

// This file has a preempted generation leave its state as a cached prefix, where a rebuild would be a long pause.
// Its next launch finds that as any request would, and is rebuilt if it has gone.

// worthSaving is the shortest rebuild that a save is made to avoid.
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
	if b.role == wire.Current && h.rebuildTime(b) < max(worthSaving, 2*h.reloadTime(b)) { // a standby's engine may never have run
		return false
	}
	return !b.savesForOthers() && h.diskTakes(b, now) && !h.store.Shunned(now)
}

// savesForOthers reports whether a save is under way whose chunks have other names than a preemption would give them.
func (b *binding) savesForOthers() bool {
	return b.saving != nil && slices.ContainsFunc(b.saving.chunks, func(c *store.Chunk) bool { return c != nil && !c.Key().IsPrivate() })
}

// saveVictim lets a preempted binding keep its memory while it is saved, if that is worth it.
func (h *Holder) saveVictim(b *binding, keys []wire.Key, now clock.Time) {
	b.service.saved = savedState{keys: slices.Clone(keys), left: len(keys) > 0}
	if !h.savesVictim(b, now) {
		return
	}
	b.service.saveUntil = now + min(h.rebuildTime(b)/2, savedShare)
	if h.keep(b, keys, keepVictim, now); b.saving == nil {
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

// isSpentVictim reports whether a binding was preempted or replaced, and a resume with some tokens needs none of its results.
// The generation's next launch or its heir has the state, and is the one to take over.
func (b *binding) isSpentVictim(seen int) bool {
	return (b.service.saved.left || b.replaced) && b.computed() < b.prompt+seen
}

// passNamesOn is for a resume that has taken a binding over. If that had left, it has only
// results to give, and the resume must then be launched again to find the state.
func (h *Holder) passNamesOn(b *binding, saved savedState) {
	if len(saved.keys) == 0 || b.role != wire.Current {
		return
	}
	b.service.saved = savedState{keys: saved.keys}
	h.coder.Send(b.owner.link, &wire.Saved{Ref: wire.Ref{Binding: b.id}, Keys: saved.keys})
	if saved.left {
		h.coder.Send(b.owner.link, &wire.Preempt{Ref: wire.Ref{Binding: b.id}})
	}
}
