package holder

import (
	"slices"

	"fernhollow.example/baton/internal/base/codec"
	"fernhollow.example/baton/internal/protocol/link"
	"fernhollow.example/baton/internal/protocol/wire"
	"fernhollow.example/baton/internal/runtime/clock"
)

// This file sends a cold standby's bytes to its machine's store process. Once that has them, the source
// tells the standby where they are, over their link. What a stream may wait for still goes over the link,
// because the store process runs only when its machine is idle.

// Depot is the store process of this machine, and the way to those of others. No method waits for one.
type Depot interface {
	// Address is where sources send the bytes of this holder's standbys.
	Address() string
	// Put queues bytes, which stay valid until Flush. done is a later event, whose place is 0 on a failure.
	Put(address string, bytes []byte, done func(place uint64))
	Flush()
	// Read fills some slices in turn from a place in this machine's store. Free gives a place up.
	Read(place uint64, into ...[]byte) error
	Free(place uint64)
}

// deposit is a piece of a copy that the standby has not been told of.
type deposit struct {
	wire.Copy
	bytes int
	sums  []byte
	void  bool // it will be sent again
}

// piece is a standby's next positions in the depot.
type piece struct {
	place uint64
	count int
}

func (h *Holder) depotFor(b *binding) string {
	if h.config.Depot == nil || !b.cold {
		return ""
	}
	return h.config.Depot.Address()
}

// deposit sends a copy by way of the standby's depot, and reports whether it has.
func (h *Holder) deposit(b *binding, f *feed, m *wire.Copy, payload []byte) bool {
	if m.Count == 0 && len(f.deposits) > 0 {
		f.deposits[len(f.deposits)-1].CaughtUp = true
		return true
	}
	if m.Count == 0 || f.depot == "" {
		return false
	}
	d := &deposit{Copy: *m, bytes: len(payload), sums: slices.Clone(h.layoutOf(payload).inSums)}
	f.deposits = append(f.deposits, d)
	h.config.Depot.Put(f.depot, payload, func(place uint64) { h.deposited(b, f, d, place) })
	return true
}

func (h *Holder) deposited(b *binding, f *feed, d *deposit, place uint64) {
	if !d.void && (place == 0 || f.closed || f.deposits[0] != d) {
		h.bypassDepot(b, f)
		if !f.closed {
			h.offerCopy(b, f)
		}
	}
	switch {
	case place == 0 || f.Link.Ended():
	case d.void:
		h.coder.Send(f.Link, &wire.Copy{Place: place})
	default:
		f.deposits, d.Place = f.deposits[1:], place
		h.coder.SendWith(f.Link, &d.Copy, d.sums)
	}
}

// bypassDepot has a feed use its link, from the first position that the standby has not been told of.
func (h *Holder) bypassDepot(b *binding, f *feed) {
	refund := 0
	for _, d := range f.deposits {
		f.Skip(-d.Count)
		d.void, f.caughtUp, refund = true, f.caughtUp && !d.CaughtUp, refund+d.bytes
	}
	f.depot, f.deposits = "", nil
	if !f.closed {
		b.copied = f.Next()
	}
	if refund > 0 && !f.Link.Ended() {
		h.reopen(f.Link, refund)
	}
}

// takeDeposit is takeCopy for bytes that are in the depot.
func (h *Holder) takeDeposit(s *link.Session, m *wire.Copy, sums []byte, now clock.Time) error {
	if h.config.Depot == nil || len(sums) != m.Count*wire.SumBytes {
		return codec.ErrMalformed
	}
	h.received(s, m.Count*h.copyBytes, m.Exposed, now)
	b := h.byID.Get(m.Reader)
	if b != nil && len(b.stored) > 0 { // pieces come before chunks
		defer h.config.Depot.Free(m.Place)
		payload := make([]byte, m.Count*h.copyBytes)
		if err := h.config.Depot.Read(m.Place, payload); err != nil {
			return err
		}
		return h.takeCopy(s, m, payload, now)
	}
	if b == nil || !h.accept(b, s, &m.Data, true, now) {
		h.config.Depot.Free(m.Place)
		return nil
	}
	if !b.loading() {
		b.loadFrom = m.From
	}
	b.loadTo, b.pieces = m.From+m.Count, append(b.pieces, piece{m.Place, m.Count})
	b.inSums.decode(sums)
	h.copied(b, s, m, now)
	return nil
}

// importPieces is startImport for a binding whose next positions are in the depot.
func (h *Holder) importPieces(b *binding, limit int, now clock.Time) {
	taken, count := 0, 0
	for ; taken < len(b.pieces) && count < limit; taken++ {
		count += b.pieces[taken].count
	}
	to := h.layoutOf(h.addTransfer(transfer{to: b, start: b.loadFrom, count: count}))
	next := func(part *[]byte, bytes int) (head []byte) {
		head, *part = (*part)[:bytes], (*part)[bytes:]
		return head
	}
	for _, p := range b.pieces[:taken] {
		state, sums := p.count*h.config.Spec.StateBytes, p.count*wire.SumBytes
		err := h.config.Depot.Read(p.place, next(&to.state, state), next(&to.log, p.count*h.copyBytes-state-sums), next(&to.inSums, sums))
		if err != nil {
			h.giveUp(b, wire.Unreadable, now)
			return
		}
	}
	h.freePieces(b, taken)
	b.loadFrom += count
}

func (h *Holder) freePieces(b *binding, count int) {
	for _, p := range b.pieces[:count] {
		h.config.Depot.Free(p.place)
	}
	b.pieces = b.pieces[count:]
}
