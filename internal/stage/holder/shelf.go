package holder

import (
	"slices"
	"time"

	"fernhollow.example/baton/internal/record"
	"fernhollow.example/baton/internal/stage/store"
	"fernhollow.example/baton/internal/sys/clock"
	"fernhollow.example/baton/internal/wire"
)

// This file keeps late results in the store, packed, so that a flood of hang-ups neither loses one nor keeps other work out.
// What no disk takes stays in memory and counts against admission, since a refusal is better than a step that runs twice.

// shelfPatience is how long a resume waits for a disk that does not answer. It leaves time to compute the results again.
const shelfPatience = 3 * time.Second

type shelved struct {
	*store.Parcel
	wire.Remnant // but for its notes
	until        clock.Time
	askedAt      clock.Time // when its bytes were
	wanted       bool       // by a resume, or by a drain
}

type shelf struct {
	parcels store.Shelf
	list    []*shelved
	// byTag counts the list's entries, so that most bindings need no look at it.
	byTag map[wire.Tag]int
	// counted is its part of remnants.bytes.
	counted int64
}

// shelveLate moves late results to the shelf, the oldest first, while more than some bytes of them are left.
func (h *Holder) shelveLate(kept int64, now clock.Time) {
	all := &h.remnants
	if all.lateBytes <= kept {
		return
	}
	if all.shelf.byTag == nil {
		all.shelf = shelf{parcels: h.store.NewShelf(), byTag: map[wire.Tag]int{}}
	}
	h.takeRemnants(func(r remnant) bool {
		moves := r.late && all.lateBytes > kept && !h.awaitsHeir(r.binding)
		switch {
		case !moves:
		case r.handedOn || h.outdone(r.binding):
			h.record(record.Freed, r.binding, 0, 0, 0, now)
		default:
			h.shelve(r, now)
		}
		return moves
	}, func(b *binding) { h.discard(b, now) })
}

// awaitsHeir reports whether a rebuild here is about to take some results over: see heirs.go.
func (h *Holder) awaitsHeir(old *binding) bool {
	return slices.ContainsFunc(h.bindings, func(b *binding) bool {
		return b.tag == old.tag && b.owner != nil && b.role == wire.Rebuilding && b.refills == nil && b.limit < old.log.Len()
	})
}

// outdone reports whether a preempted or replaced binding's stream has since got further here, so that a resume would take that.
func (h *Holder) outdone(old *binding) bool {
	return (old.service.saved.left || old.replaced) && slices.ContainsFunc(h.bindings, func(b *binding) bool {
		return b.tag == old.tag && b.acceptedAt == old.acceptedAt && b.owner != nil && b.role == wire.Current && b.refills == nil &&
			b.log.Len() > max(old.log.Len(), b.resume)
	})
}

// shelve also drops what the same stream's earlier preemptions and handovers left, since no resume would prefer that.
func (h *Holder) shelve(r remnant, now clock.Time) {
	s := &h.remnants.shelf
	m, payload := h.packRemnant(r, now)
	if s.byTag[m.Tag] > 0 {
		h.removeShelved(func(old *shelved) bool {
			outdone := old.Tag == m.Tag && old.Replaced && old.AcceptedAt == m.AcceptedAt && old.Length < m.Length && old.until <= r.until
			if outdone {
				h.recordFreed(old, false, now)
			}
			return outdone
		}, now)
	}
	entry := &shelved{Parcel: s.parcels.Put(h.coder.Pack(m, payload), now), Remnant: *m, until: r.until}
	entry.InNotes = nil
	s.list = append(s.list, entry)
	s.byTag[m.Tag]++
}

// unshelve brings back the results that serve a stream, and reports whether they are all here.
func (h *Holder) unshelve(tag wire.Tag, seen, passed int, now clock.Time) (all bool) {
	all = true
	if h.remnants.shelf.byTag[tag] > 0 {
		h.removeShelved(func(r *shelved) bool {
			if r.Tag != tag || !r.Serves(seen, passed) {
				return false
			}
			back := h.bringBack(r, now)
			all = all && back
			return back
		}, now)
	}
	return all
}

// bringBack reports whether the shelf is done with a result. Only one at a time can take the memory past its limit.
func (h *Holder) bringBack(r *shelved, now clock.Time) bool {
	if r.wanted = true; !r.Fetched() {
		if !h.makeRoom(2*int64(r.Parcel.Size()), now) && h.storeRoom() < 0 {
			return false
		}
		r.askedAt = now
	}
	packed, lost := h.remnants.shelf.parcels.Get(r.Parcel, now)
	if lost || packed == nil && h.store.Slow(now) && now-r.askedAt > shelfPatience {
		h.recordFreed(r, true, now)
		return true
	}
	if packed == nil {
		return false
	}
	m, payload := r.decode(packed, now)
	_ = h.unpackRemnant(m, payload, now)
	return true
}

func (r *shelved) decode(packed []byte, now clock.Time) (*wire.Remnant, []byte) {
	message, payload, _ := new(wire.Coder).Decode(packed) // the store has checked the bytes
	m, _ := message.(*wire.Remnant)
	m.For, m.FirmFor = max(r.until-now, 0), lingerTime
	return m, payload
}

func (h *Holder) removeShelved(matches func(*shelved) bool, now clock.Time) {
	s := &h.remnants.shelf
	s.list = slices.DeleteFunc(s.list, func(r *shelved) bool {
		if !matches(r) {
			return false
		}
		s.parcels.Remove(r.Parcel, now)
		if s.byTag[r.Tag]--; s.byTag[r.Tag] == 0 {
			delete(s.byTag, r.Tag)
		}
		h.memory.retry = true
		return true
	})
}

// dropShelved ends the results that expire by some time, and those that may be wrong.
func (h *Holder) dropShelved(by, now clock.Time) {
	h.removeShelved(func(r *shelved) bool {
		tainted := h.tainted(r.Makers)
		ends := tainted || r.until <= by
		if ends {
			h.recordFreed(r, tainted, now)
		}
		return ends
	}, now)
	h.countShelf(now)
}

func (h *Holder) recordFreed(r *shelved, spoiled bool, now clock.Time) {
	count := 0
	if spoiled {
		count = 1
	}
	h.record(record.Freed, &binding{id: r.Binding, generation: r.Generation}, 0, count, 0, now)
}

// tendShelf goes on with the reads that resumes wait for. A holder that is leaving reads all that fits, to hand it on.
func (h *Holder) tendShelf(now clock.Time) {
	if !h.draining {
		h.shelveLate(h.capacity()/lateShare, now)
	} else if len(h.remnants.shelf.list) > 0 {
		h.takeRemnants(func(r remnant) bool { return r.handedOn && r.finished }, func(b *binding) { h.drop(b, now) })
	}
	handsOn := h.halting || h.draining && len(h.memory.waiting) == 0 // or they would take the memory that they have just made way for
	h.removeShelved(func(r *shelved) bool {
		return (r.wanted || handsOn && h.free() >= remnantOverhead+2*int64(r.Parcel.Size())) && h.bringBack(r, now)
	}, now)
}

// countShelf adds what cannot go to the disk to [Holder.committed], beyond what the store has for its buffers.
func (h *Holder) countShelf(now clock.Time) {
	s, bytes := &h.remnants.shelf, -h.buffers()/2
	if !h.diskWorks(now) {
		for _, r := range s.list {
			bytes += int64(s.parcels.InMemory(r.Parcel))
		}
	}
	bytes = max(bytes, 0)
	h.remnants.bytes, s.counted = h.remnants.bytes+bytes-s.counted, bytes
}

func (s *shelf) has(m *wire.Remnant) bool {
	return s.byTag[m.Tag] > 0 && slices.ContainsFunc(s.list, func(r *shelved) bool { return r.Binding == m.Binding })
}

// reading reports whether some results are on their way back.
func (s *shelf) reading() bool {
	return slices.ContainsFunc(s.list, func(r *shelved) bool { return r.Fetched() })
}

// shelveForRoom is for a binding that lacks memory. The share of late results goes only to a generation that
// runs alone, and so could get the memory in no other way.
func (h *Holder) shelveForRoom(needy *binding, bytes int64, now clock.Time) {
	if h.free() >= bytes {
		return
	}
	kept, alone := h.capacity()/lateShare, needy.role == wire.Current && h.stats.Live == 1
	if alone {
		kept = 0
	}
	h.shelveLate(kept, now)
	switch {
	case h.overflow() == 0 || needy.role != wire.Current:
	case !h.diskWorks(now):
		h.depositShelved(bytes, now)
	case alone:
		h.remnants.shelf.parcels.Seal(now)
		h.store.Flush(now)
	}
}
