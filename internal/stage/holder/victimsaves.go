package holder

import (
	"slices"
	"time"

	"fernhollow.example/baton/internal/sys/clock"
	"fernhollow.example/baton/internal/wire"
)

// This file has a preempted generation leave its state as a cached prefix, where a rebuild would be a long pause.
// Its next launch finds that as any request would, and is rebuilt if it has gone.

// keepVictim is how long the chunks can be found. It outlasts a stream's longest wait, since one
// that has returned may lose a stage's memory again before its next token.
const keepVictim = time.Minute

// reloadTime is about how long a binding's state takes to the disk and back.
func (h *Holder) reloadTime(b *binding) time.Duration {
	positions := b.log.Len()
	return h.costs.Export.Of(positions) + h.costs.Import.Of(positions) + 2*h.store.ChunkTime()*time.Duration(h.chunksOf(b))
}

// savesVictim reports whether a binding's state would go to the disk if it were preempted now.
func (h *Holder) savesVictim(b *binding, now clock.Time) bool {
	if h.rebuildTime(b) < max(wire.WorthSaving, 2*h.reloadTime(b)) {
		return false
	}
	return b.saving == nil && h.diskTakes(b, now) && !h.store.Shunned(now) // a save that is under way has other names
}

// saveVictim lets a preempted binding keep its memory while it is saved, if that is worth it.
func (h *Holder) saveVictim(b *binding, keys []wire.Key, now clock.Time) {
	if !h.savesVictim(b, now) {
		return
	}
	if h.keep(b, keys, keepVictim, now); b.saving != nil {
		b.saving.awaited, b.vacateAt = true, now+min(h.rebuildTime(b)/2, savedShare)
		h.offerSave(b)
	}
}

// lendStep gives a stream that waits for memory enough of the store's buffers for one step, and reports whether it did.
// A victim's state can be saved only after its next token, and another stage may have made this one a victim.
func (h *Holder) lendStep(b *binding, now clock.Time) bool {
	if b.log.Len() < b.target || !slices.Contains(h.memory.waiting, b) || !h.savesVictim(b, now) {
		return false
	}
	bytes := h.bytesOf(b, b.needs())
	if bytes-b.claimed > h.free()+h.buffers()/4 {
		return false
	}
	h.setClaim(b, b.needs(), bytes)
	h.stopWaiting(b, now)
	return true
}

func (b *binding) isSavedVictim() bool { return b.owner == nil && b.vacateAt != 0 }
