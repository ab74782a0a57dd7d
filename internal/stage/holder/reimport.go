package holder

import (
	"sort"
	"time"

	"fernhollow.example/baton/internal/stage/store"
	"fernhollow.example/baton/internal/sys/clock"
	"fernhollow.example/baton/internal/wire"
)

// This file lets a copy outlast an error of its engine. After a failed import nothing is known of the engine's
// state, so the next try begins at position 0, from chunks that have stayed in the store.

// longHistory is the time to compute a history from which its copy stays in the store, though the engine has it.
const longHistory = 2 * time.Second

// reimport is what a binding keeps until it has taken over and made its last import.
type reimport struct {
	spent    []*store.Chunk // those that have entered the engine, from the first on; nil for a shared prefix
	length   int            // their positions, and those of a last chunk that is still being filled
	failedAt int            // the end of the last import that failed
}

// startAfter is for a binding whose first chunks, of some length, came from a shared prefix.
func (r *reimport) startAfter(chunks, length int) {
	r.spent, r.length = make([]*store.Chunk, chunks), length
}

// spend follows some positions of a stored chunk into the engine, and lets go of the chunk once it is of no more use.
func (h *Holder) spend(b *binding, number, count int, last bool, now clock.Time) {
	c, r := b.stored[number], &b.reimport
	keeps := r.length == b.loadFrom && h.keepsSpent(b, c, last, now)
	if !keeps {
		h.releaseSpent(b)
	}
	b.loadFrom += count
	full := b.loadFrom%h.chunkPositions == 0
	switch {
	case keeps && full:
		h.store.Unfetch(c, now)
		b.stored[number], r.spent, r.length = nil, append(r.spent, c), b.loadFrom
	case keeps:
		r.length = b.loadFrom
	case full || !b.loading():
		h.store.Release(c, true)
		b.stored[number] = nil
	}
}

// keepsSpent reports whether a chunk stays in the store as it enters the engine. An heir keeps those that take
// only idle memory, and those of its last import, which take it for one call.
func (h *Holder) keepsSpent(b *binding, c *store.Chunk, last bool, now clock.Time) bool {
	costsNothing := c.Written() || !h.store.Spills(now) && h.free() > 0
	if b.role != wire.Copying {
		return b.consumed.Length > 0 && (last || costsNothing)
	}
	if max(h.costs.Bulk, h.config.WarmUpPace)*time.Duration(max(b.expected, b.loadTo)) < longHistory {
		return false
	}
	diskKeepsUp := h.store.Spills(now) && h.store.Unwritten() <= min(h.buffers(), h.free())
	return costsNothing || diskKeepsUp
}

// settleSpent is for a binding that may have made its last import.
func (h *Holder) settleSpent(b *binding) {
	if b.role != wire.Copying && b.log.Len() >= b.loadTo {
		h.releaseSpent(b)
	}
}

func (h *Holder) releaseSpent(b *binding) {
	r := &b.reimport
	for _, c := range r.spent {
		if c != nil {
			h.store.Release(c, false)
		}
	}
	if tail := len(r.spent); r.length%h.chunkPositions > 0 && !b.loading() {
		h.store.Release(b.stored[tail], true)
		b.stored[tail] = nil
	}
	r.spent, r.length = nil, 0
}

// freeSpent lets go of spent chunks that no disk has taken, until some bytes are free.
func (h *Holder) freeSpent(bytes int64) {
	for i := 0; h.free() < bytes && i < len(h.bindings); i++ {
		if b := h.bindings[i]; b.reimport.unwritten() > 0 {
			h.releaseSpent(b)
		}
	}
}

// unwritten counts the spent chunks that take memory. A disk writes them in order.
func (r *reimport) unwritten() int {
	return len(r.spent) - sort.Search(len(r.spent), func(i int) bool { return r.spent[i] != nil && !r.spent[i].Written() })
}

// spentBytes is what freeSpent could free.
func (h *Holder) spentBytes() int64 {
	chunks := 0
	for i := 0; h.overflow() > 0 && i < len(h.bindings); i++ {
		chunks += h.bindings[i].reimport.unwritten()
	}
	return min(int64(chunks)*int64(h.chunkPositions*h.copyBytes), h.overflow())
}

// wholeChunk returns a copy's chunk of some number, or nil if a part of it may be only in the engine.
func (h *Holder) wholeChunk(b *binding, number int) *store.Chunk {
	switch {
	case number < len(b.reimport.spent):
		return b.reimport.spent[number]
	case number*h.chunkPositions < b.loadFrom:
		return nil
	}
	return b.stored[number]
}

// importAgain starts afresh after a failed import, and reports whether it could. It does so again only once
// it has got past that failure.
func (h *Holder) importAgain(b *binding, now clock.Time) bool {
	r := &b.reimport
	if r.length < b.loadFrom || b.log.Len() < r.failedAt || !b.onlyImported() {
		return false
	}
	for _, c := range b.stored[:min(b.fetched, len(b.stored))] {
		if c != nil {
			h.store.Unfetch(c, now)
		}
	}
	copy(b.stored, r.spent)
	b.reimport, b.fetched, b.loadFrom, b.turn = reimport{failedAt: b.loadFrom}, 0, 0, turnIdle
	h.closeState(b)
	b.log.Free()
	b.logSums = newSums(0)
	h.schedule(b, now)
	return true
}

// onlyImported reports whether nothing but the import that is ending has used a live binding's state or its log.
func (b *binding) onlyImported() bool {
	used := b.released > 0 || b.pins > 1 || b.refill != nil
	leaving := b.saving != nil || b.residence == unloading || b.stateless
	return b.owner != nil && !used && !leaving
}
