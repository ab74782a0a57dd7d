package holder

import (
	"slices"

	"fernhollow.example/baton/internal/stage/store"
	"fernhollow.example/baton/internal/sys/clock"
)

// This file takes positions out of the engine into the store: a finished turn, a running prompt
// that another shares, or a standby whose memory is needed.

// saving is the positions from next to end, on their way into chunks.
type saving struct {
	chunks    []*store.Chunk // by number; nil where the store has it already
	next, end int
	running   bool
	heldUp    bool // by the disk
	awaited   bool
}

func (h *Holder) offerSave(b *binding) {
	if b.saving != nil && !b.saving.running {
		h.scheduler.QueueExport(Export{from: b})
	}
}

func (h *Holder) startSave(b *binding, most int, now clock.Time) {
	s, size := b.saving, h.chunkPositions
	for s.chunks[s.next/size] == nil {
		s.next += size
	}
	end := s.next
	most = min(most, max(int(h.buffers()/2)/(size*h.copyBytes), 1)*size)
	for limit := min(s.end, s.next+most); end < limit && s.chunks[end/size] != nil; {
		end = min((end/size+1)*size, limit)
	}
	chunks := s.chunks[s.next/size : (end-1)/size+1]
	bytes := int64(len(chunks) * size * h.copyBytes)
	h.shrinkStore(bytes)
	spills, fits := h.store.Spills(now), h.storeRoom() >= bytes
	unwritten := h.store.Unwritten()
	s.heldUp = spills && unwritten > 0 && (!fits || unwritten+bytes > h.buffers()/2)
	freesMemory := b.residence == unloading || spills && b.isSavedVictim()
	switch {
	case s.heldUp && b.owner != nil && b.residence != unloading && h.store.Behind(now): // another prompt waits for this save, and should compute the prefix instead
		h.stopSaving(b, now)
	case s.heldUp:
		h.store.Flush(now)
		h.cache.heldUp, h.unflushed = append(h.cache.heldUp, b), true
	case b.residence == unloading && !spills:
		h.store.RestDisk(now) // or the room that this frees would start the same save again
		h.stopUnloading(b, now)
	case !freesMemory && (!fits || !spills && h.free() < bytes):
		h.store.Refuse()
		h.stopSaving(b, now)
		h.finishRetiring(b, now)
	default:
		for _, c := range chunks {
			h.store.Allocate(c)
		}
		s.running = true
		h.addTransfer(transfer{from: b, start: s.next, count: end - s.next})
	}
}

// retrySaves offers the saves that wait for the disk again.
func (h *Holder) retrySaves() {
	held := h.cache.heldUp
	h.cache.heldUp = nil
	for _, b := range held {
		h.offerSave(b)
	}
}

func (h *Holder) finishSave(t *transfer, now clock.Time) {
	b, s, size := t.from, t.from.saving, h.chunkPositions
	if s == nil || !s.running { // the save was stopped, and perhaps another begun
		return
	}
	for s.running = false; s.next < t.start+t.count; {
		c, offset := s.chunks[s.next/size], s.next%size
		count := min(size-offset, t.start+t.count-s.next)
		h.copyPositions(c.Bytes, offset, t.bytes, s.next-t.start, count)
		s.next += count
		if offset+count == size || s.next == s.end && b.residence != unloading { // see joinTail
			c.InSumBefore, c.InSum = b.inSums.at[s.next-offset-count], b.inSums.at[s.next]
			h.store.Filled(c, now)
		}
	}
	if b.owner == nil {
		b.workSince = now // see lingerTime
	}
	switch {
	case s.next < s.end:
		h.offerSave(b)
	case b.residence == unloading:
		h.store.Flush(now)
		h.memory.retry = true
	default:
		h.stopSaving(b, now)
		h.finishRetiring(b, now)
	}
	if s.awaited {
		h.storeChanged(now)
	}
}

// stopSaving lets go of a binding's chunks. Those that it has not filled are lost.
func (h *Holder) stopSaving(b *binding, now clock.Time) {
	s := b.saving
	if s == nil {
		return
	}
	b.saving = nil
	// Backwards, so that a turn's end is forgotten before its beginning, without which it is useless.
	for _, c := range slices.Backward(s.chunks) {
		if c == nil {
			continue
		}
		if c.Filler != nil {
			h.store.Lose(c)
		}
		h.store.Release(c, false)
	}
	if s.awaited {
		h.storeChanged(now)
	}
}
