package holder

import (
	"slices"
	"time"

	"fernhollow.example/baton/internal/sys/clock"
	"fernhollow.example/baton/internal/wire"
	"fernhollow.example/baton/model"
)

// This file is the holder's half of custody. A holder that leaves with no peer gives its results to every gateway, and they give
// them to the stage's next holder. Without that, a resume that came after its exit would run their steps again.
//
// It first stays lingerTime for resumes. Staying longer would keep its successor out, and a resume can come later than any stay.

// depositPatience is how long a holder that could leave waits for an owner that takes nothing.
const depositPatience = time.Second

// deposits is what one owner has been sent.
type deposits struct {
	sent   map[uint64]bool // by binding
	sentAt clock.Time
}

// parcel is some results that can be sent, with at least the bytes that they then take.
type parcel struct {
	id    uint64
	bytes int64
	pack  func() (*wire.Remnant, []byte)
}

func (h *Holder) parcelOf(r remnant, now clock.Time) parcel {
	return parcel{r.id, h.packedBytes(r.binding), func() (*wire.Remnant, []byte) {
		m, payload := h.packRemnant(r, now)
		m.Replaced = m.Replaced || r.owner != nil
		return m, payload
	}}
}

func (h *Holder) parcelOfTranscript(t *transcript, now clock.Time) parcel {
	bytes := min(t.bytes, wire.MaxTranscribedNotes+int64(len(t.Tokens)*model.TokenBytes)) + wire.RemnantOverhead
	return parcel{t.id, bytes, func() (*wire.Remnant, []byte) { return h.packTranscript(t, now) }}
}

// onlyHere returns the results that only this holder has, as far as the owners have room for them.
func (h *Holder) onlyHere(now clock.Time) (parcels []parcel) {
	var total int64
	add := func(k *keeping, p parcel) {
		if !k.handedOn && k.until > now && p.bytes <= MaxTransferBytes && total+p.bytes <= wire.CustodyBytes {
			parcels, total = append(parcels, p), total+p.bytes
		}
	}
	for _, b := range h.bindings {
		r := remnant{b, keeping{until: b.ended.until}}
		if b.owner != nil && b.flush.done && b.hasCursor { // its client may have been cut already
			r.until = now + wire.ResultsTime
		}
		if b.refills == nil && b.hasResults() && !b.stepping {
			add(&r.keeping, h.parcelOf(r, now))
		}
	}
	for _, r := range h.remnants.cut {
		add(&r.keeping, h.parcelOf(r, now))
	}
	for _, t := range slices.Backward(h.transcripts.list) { // the latest are the likeliest to be needed
		add(&t.keeping, h.parcelOfTranscript(t, now))
	}
	for _, r := range slices.Backward(h.remnants.finished) {
		add(&r.keeping, h.parcelOf(r, now))
	}
	return parcels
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
func (h *Holder) depositWith(o *owner, results []parcel, now clock.Time) bool {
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
		h.sendDeposit(r, o)
		d.sent[r.id], d.sentAt = true, now
	}
	return o.link.Settled()
}

func (h *Holder) sendDeposit(p parcel, owners ...*owner) {
	m, payload := p.pack()
	m.Deposit, m.Makers = true, m.Makers.Through(uint32(h.links.Instance()))
	for _, o := range owners {
		h.coder.SendWith(o.link, m, payload)
	}
}

// depositForRoom moves old results to the gateways, for a running generation that lacks some bytes and would fail before they expired.
// Results keep their lateShare of the memory, unless that generation is the only one, and so can preempt no other.
func (h *Holder) depositForRoom(needy *binding, bytes int64, now clock.Time) {
	wanted := func() bool {
		return h.free() < bytes && (h.remnants.bytes > h.capacity()/lateShare || h.stats.Live == 1)
	}
	if needy.role != wire.Current || h.Remnants() == 0 || !wanted() {
		return
	}
	owners := slices.DeleteFunc(slices.Clone(h.owners), func(o *owner) bool { return o.absent || o.link.HungUp() })
	moves := func(k *keeping, p parcel) bool {
		if k.recent(now) || p.bytes > MaxTransferBytes || !wanted() || len(owners) == 0 ||
			slices.ContainsFunc(owners, func(o *owner) bool { return o.link.Congested() }) {
			return false
		}
		h.sendDeposit(p, owners...)
		h.unflushed = true
		return true
	}
	h.takeRemnants(func(r remnant) bool { return r.ended.finished && moves(&r.keeping, h.parcelOf(r, now)) }, func(b *binding) { h.drop(b, now) })
	for _, t := range h.transcripts.list {
		if !wanted() {
			break
		}
		if !t.forgotten() && moves(&t.keeping, h.parcelOfTranscript(t, now)) {
			h.forgetTranscript(t)
		}
	}
}

// takeDeposit keeps results that an owner passes on. It has no answer, since the owner keeps them too.
func (h *Holder) takeDeposit(m *wire.Remnant, payload []byte, now clock.Time) error {
	known := slices.ContainsFunc(h.resumes.bindings[m.Tag], func(b *binding) bool { return b.life.remnant() && b.id == m.Binding }) ||
		slices.ContainsFunc(h.transcripts.byTag[m.Tag], func(t *transcript) bool { return t.id == m.Binding })
	if known || !m.AtRest && h.tainted(m.Makers) || !h.makeRoom(unpackedBytes(m, payload), now) && h.storeRoom() < 0 {
		return nil
	}
	return h.unpackRemnant(m, payload, now)
}
