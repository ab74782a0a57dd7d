package holder

import (
	"maps"

	"fernhollow.example/baton/internal/stage/store"
	"fernhollow.example/baton/internal/wire"
)

// This file keeps the notes of the tokens in a preempted stream's chunks. A resume may ask for those tokens after
// the stream has returned, so no binding begins from such a chunk without its notes.

type savedNotes struct {
	byChunk map[*store.Chunk]*chunkNotes
	bytes   int64 // of those that no binding counts
}

type chunkNotes struct {
	from   int // a position
	notes  []string
	bytes  int64
	tier   wire.Tier
	keeper *binding // the last that had them too, until it is dropped
}

// notedIn returns the positions of a chunk that have a note.
func (h *Holder) notedIn(b *binding, number int) (from, to int) {
	if b.noteBytes == 0 || !h.isLast() {
		return 0, 0
	}
	return max(number*h.chunkPositions, b.firstToken()), (number + 1) * h.chunkPositions
}

// saveNotes is for a chunk of a binding's own that has just been named.
func (h *Holder) saveNotes(b *binding, c *store.Chunk) {
	from, to := h.notedIn(b, c.Number)
	if from >= to || !c.Key().IsPrivate() { // only a return takes tokens from the store
		return
	}
	saved := &chunkNotes{from: from, tier: b.tier, keeper: b}
	for position := from; position < to; position++ {
		note := b.noteAt(position)
		saved.notes, saved.bytes = append(saved.notes, note), saved.bytes+int64(wire.NoteOverhead+len(note))
	}
	h.savedNotes.byChunk[c] = saved
}

// forgetUnnoted frees the name of a chunk that has lost its notes, for the one that a binding is about to save.
func (h *Holder) forgetUnnoted(b *binding, key wire.Key, number int) {
	from, to := h.notedIn(b, number)
	if c := h.store.Named(key); from < to && key.IsPrivate() && c != nil && h.savedNotes.byChunk[c] == nil {
		h.store.Forget(c)
	}
}

// restoreNotes gives a binding the notes of the next chunk that it begins with, and reports whether it lacks none.
func (h *Holder) restoreNotes(b *binding, c *store.Chunk) bool {
	from, to := h.notedIn(b, len(b.stored))
	if from >= to {
		return true
	}
	saved := h.savedNotes.byChunk[c]
	if saved == nil || saved.from > from {
		return false
	}
	saved.keeper = b
	h.keepNotes(b, saved.from, saved.notes)
	return true
}

// countSavedNotes also forgets those whose chunks have gone.
func (h *Holder) countSavedNotes() {
	h.savedNotes.bytes = 0
	for c, saved := range h.savedNotes.byChunk {
		switch {
		case h.store.Named(c.Key()) != c:
			delete(h.savedNotes.byChunk, c)
		case saved.keeper == nil || saved.keeper.life.dropped():
			saved.keeper = nil
			h.savedNotes.bytes += saved.bytes
		}
	}
}

// dropSavedNotes frees those up to some tier, which costs their streams a rebuild. It reports whether there were any.
func (h *Holder) dropSavedNotes(upTo wire.Tier) bool {
	before := h.savedNotes.bytes
	if before > 0 {
		maps.DeleteFunc(h.savedNotes.byChunk, func(_ *store.Chunk, saved *chunkNotes) bool { return saved.keeper == nil && saved.tier <= upTo })
		h.countSavedNotes()
	}
	return h.savedNotes.bytes < before
}
