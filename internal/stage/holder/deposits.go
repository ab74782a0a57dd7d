package holder

import (
	"slices"
	"time"

	"fernhollow.example/baton/internal/sys/clock"
	"fernhollow.example/baton/internal/wire"
)

// This file leaves the results that no peer has taken with every owner, which gives them to the stage's next holder.
// A holder first stays lingerTime for them. Staying longer would keep a successor out, and a resume can come later than any stay.

// depositPatience is how long a holder that could leave waits for an owner that takes nothing.
const depositPatience = time.Second

// deposits is what one owner has been sent.
type deposits struct {
	sent   map[uint64]bool // by binding
	sentAt clock.Time
}

// onlyHere returns the results that only this holder has, and that are small enough for the owners.
func (h *Holder) onlyHere(now clock.Time) (results []remnant) {
	for _, b := range h.bindings {
		r := remnant{binding: b, until: b.retireUntil}
		if b.owner != nil && b.flushed && b.hasCursor { // its client may have been cut already
			r.until = now + wire.ResultsTime
		}
		if b.refills == nil && b.hasResults() {
			results = append(results, r)
		}
	}
	results = append(results, h.remnants.cut...)
	for _, r := range slices.Backward(h.remnants.finished) { // the latest are the likeliest to be needed
		results = append(results, r)
	}
	var total int64
	return slices.DeleteFunc(results, func(r remnant) bool {
		if r.handedOn || r.until <= now {
			return true
		}
		size := h.packedBytes(r.binding)
		fits := !r.stepping && size <= MaxTransferBytes && total+size <= wire.CustodyBytes
		if fits {
			total += size
		}
		return !fits
	})
}

// packedBytes is at least what packRemnant gives.
func (h *Holder) packedBytes(b *binding) int64 {
	outputs := b.log.Len() - h.firstOwed(b)
	return int64(2*wire.SumBytes*b.log.Len()+outputs*h.outBytes-len(b.sampling.Fields)) + b.extraBytes + wire.RemnantOverhead
}

// deposit sends the owners what they lack. It is over when each has it or has not answered.
func (h *Holder) deposit(now clock.Time) (over bool) {
	results := h.onlyHere(now)
	if len(results) == 0 {
		return true
	}
	over = true
	for _, o := range h.owners {
		if !o.absent {
			taken := h.depositWith(o, results, now)
			over = over && (taken || now-o.deposits.sentAt >= depositPatience)
		}
	}
	return over
}

// depositWith reports whether an owner has acknowledged them all.
func (h *Holder) depositWith(o *owner, results []remnant, now clock.Time) bool {
	d := &o.deposits
	if d.sent == nil {
		d.sent, d.sentAt = map[uint64]bool{}, now
	}
	for _, r := range results {
		if d.sent[r.id] {
			continue
		}
		if o.link.Congested() {
			return false
		}
		m, payload := h.packRemnant(r, now)
		m.Replaced = m.Replaced || r.owner != nil
		h.sendDeposit(o, *m, payload)
		d.sent[r.id], d.sentAt = true, now
	}
	return o.link.Settled()
}

func (h *Holder) sendDeposit(o *owner, m wire.Remnant, payload []byte) {
	m.Deposit, m.Makers = true, m.Makers.Through(uint32(h.links.Instance()))
	h.coder.SendWith(o.link, &m, payload)
}

// depositShelved is for accepted work that lacks some bytes, while there is no disk. It would fail before the results expired.
func (h *Holder) depositShelved(bytes int64, now clock.Time) {
	owners := slices.DeleteFunc(slices.Clone(h.owners), func(o *owner) bool { return o.absent || o.link.HungUp() })
	parcels := &h.remnants.shelf.parcels
	h.removeShelved(func(r *shelved) bool {
		size := r.Parcel.Size()
		if h.free() >= bytes || h.overflow() == 0 || r.wanted || size > MaxTransferBytes || parcels.InMemory(r.Parcel) < size ||
			len(owners) == 0 || slices.ContainsFunc(owners, func(o *owner) bool { return o.link.Congested() }) {
			return false
		}
		packed, _ := parcels.Get(r.Parcel, now)
		if packed == nil {
			return false
		}
		m, payload := r.decode(packed, now)
		for _, o := range owners {
			h.sendDeposit(o, *m, payload)
		}
		h.unflushed = true
		h.recordFreed(r, false, now)
		return true
	}, now)
}

// takeDeposit keeps results that an owner passes on. It has no answer, since the owner keeps them too.
func (h *Holder) takeDeposit(m *wire.Remnant, payload []byte, now clock.Time) error {
	known := h.remnants.shelf.has(m)
	h.eachRemnant(m.Tag, func(b *binding) { known = known || b.id == m.Binding })
	if known || h.tainted(m.Makers) || !h.makeRoom(remnantOverhead+2*int64(len(payload)), now) && h.storeRoom() < 0 {
		return nil
	}
	return h.unpackRemnant(m, payload, now)
}
