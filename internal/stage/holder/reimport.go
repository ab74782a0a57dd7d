package holder

import (
	"fernhollow.example/baton/internal/stage/store"
	"fernhollow.example/baton/internal/sys/clock"
)

// This file gives an heir's import from the disk a second try, since its standby was the only copy.
// After an error nothing is known of the engine's state, so that try begins at position 0.

// reimport is what an heir keeps until its import has ended.
type reimport struct {
	spent []*store.Chunk // those that have entered the engine, from the first on
	tried bool
}

// spendChunk lets go of a stored chunk that enters the engine from an offset on. An heir keeps
// those that take no memory, and those of its last import, which take it for one call.
func (h *Holder) spendChunk(b *binding, number, offset int, last bool, now clock.Time) {
	c, r := b.stored[number], &b.reimport
	b.stored[number] = nil
	if b.consumed.Length > 0 && !r.tried && offset == 0 && number == len(r.spent) && (last || c.Written()) {
		h.store.Unfetch(c, now)
		r.spent = append(r.spent, c)
		return
	}
	h.store.Release(c, true)
	h.releaseSpent(b)
}

func (h *Holder) releaseSpent(b *binding) {
	for _, c := range b.reimport.spent {
		h.store.Release(c, false)
	}
	b.reimport.spent = nil
}

// importAgain starts a failed import afresh, and reports whether it could. Nothing else may have used its state or its log.
func (h *Holder) importAgain(b *binding, now clock.Time) bool {
	unused := b.consumed.Length > 0 && b.released == 0 && b.pins == 1 && b.refill == nil && b.saving == nil
	if len(b.reimport.spent) == 0 || !unused || b.owner == nil || b.stateless {
		return false
	}
	for _, c := range b.stored[:min(b.fetched, len(b.stored))] {
		if c != nil {
			h.store.Unfetch(c, now)
		}
	}
	copy(b.stored, b.reimport.spent)
	b.reimport, b.fetched, b.loadFrom, b.queued = reimport{tried: true}, 0, 0, false
	h.closeState(b)
	b.log.Free()
	b.logSums = newSums(0)
	h.schedule(b, now)
	return true
}
