package holder

import (
	"slices"
	"time"

	"fernhollow.example/baton/endpoint/link"
	"fernhollow.example/baton/internal/record"
	"fernhollow.example/baton/internal/sys/clock"
	"fernhollow.example/baton/internal/wire"
)

// This file has the two ends of a standby's copy. What arrives goes to the store, and from there to
// the engine unless the standby is cold.

// offerCopy offers the scheduler what a standby lacks.
func (h *Holder) offerCopy(b *binding, f *feed) {
	h.repeatCopy(b, f)
	if untold := f.Next() - f.told; time.Duration(untold)*h.costs.Bulk >= wire.SecuredEvery || untold > 0 && h.costs.Bulk == 0 {
		f.told = f.Next()
		h.coder.Send(b.owner.link, &wire.Secured{Pair: f.Pair(), Length: f.told})
	}
	if f.exporting || b.stateless {
		return
	}
	copyable := h.copyable(b, f)
	// An heir releases nothing until it has caught up itself, and a stored turn must first be loaded. Its
	// empty standby must not pass for ready, nor take over once the binding has something to lose.
	due := max(b.resume, b.loadTo)
	if b.role != wire.Current { // the reader has overtaken its Activate
		due = b.computed()
	}
	repairing := b.released < due && !b.yield.begun() && (!f.catchUp || b.computed() > 0)
	if copyable <= f.Next() && !f.caughtUp && !repairing {
		h.sendCopy(b, f, 0, nil, nil, true)
	}
	if min(copyable, f.Credit) > f.Next() {
		h.scheduler.QueueExport(Export{b, f})
	}
}

// repeatCopy lets a standby compare what it has inherited, as far as the binding has got. Nothing is copied
// before that is done: see exportable.
func (h *Holder) repeatCopy(b *binding, f *feed) {
	end := min(f.has, b.released)
	if !f.compares || end <= f.Next() && end < f.has {
		return
	}
	h.coder.Send(f.Link, &wire.Repeat{Data: wire.Data{Pair: f.Pair(), From: f.Next(), Count: end - f.Next()}, Sum: b.inSums.at[end]})
	f.Skip(end - f.Next())
	f.compares, b.copied = end < f.has, max(b.copied, end)
}

// compareCopy takes what repeatCopy sends. It needs no credit, since it takes no memory.
func (h *Holder) compareCopy(b *binding, s *link.Session, m *wire.Repeat, now clock.Time) {
	if s != b.in.Link || m.Source != b.in.Source || m.From != b.in.Cursor {
		return
	}
	b.in.Cursor += m.Count
	if !h.confirm(b, b.in.Cursor, m.Sum, now) {
		return
	}
	b.presumed = false
	if m.Count > 0 {
		h.recordRead(record.Copied, b, s, &m.Data, m.Sum, now)
	}
	if !h.sourceCopiesLog {
		h.tellSecured(b, b.in.Cursor)
	}
	h.finishSeal(b)
}

// countCopied finds the most positions that a copy has, which may be from its own store. The standby
// is the oldest copy that has at least half as many.
func (b *binding) countCopied() {
	b.copied = 0
	for _, f := range slices.Backward(b.feeds) {
		if f.copying && 2*f.Next() >= b.copied {
			b.copied, b.standby = max(b.copied, f.Next()), uint32(f.Link.Peer().Instance)
		}
	}
}

func (h *Holder) startCopy(b *binding, f *feed, most int) {
	copyable := h.copyable(b, f)
	end := min(copyable, f.Credit, f.Next()+most)
	if b.notes != nil {
		end = min(end, max(f.Next(), b.firstToken())+maxNotesPerCopy)
	}
	if !f.closed && !b.stateless && end > f.Next() && (b.yield.begun() || h.claimLink(Export{b, f})) {
		f.exporting = true
		h.addTransfer(transfer{from: b, feed: f, start: f.Next(), count: end - f.Next(), all: end == copyable})
	}
}

// sendCopy gives the link one use of the buffer that holds the payload, if one does.
func (h *Holder) sendCopy(b *binding, f *feed, count int, payload []byte, buffer *exportBuffer, all bool) {
	m := wire.Copy{Data: wire.Data{Pair: f.Pair(), From: f.Next(), Count: count}, CaughtUp: all, Exposed: h.reports.exposed, Makers: b.makers}
	if !slices.Equal(f.doubts, b.doubts) {
		f.doubts, m.Doubts = b.doubts, b.doubts.Send(f.Link)
	}
	if count > 0 {
		m.InSumBefore = b.inSums.at[m.From]
	}
	f.Skip(count)
	payload = b.appendNotes(payload, m.From, f.Next())
	h.windowOf(f.Link).sent += len(payload)
	f.caughtUp, b.copied = f.caughtUp || all, max(b.copied, f.Next())
	if buffer == nil {
		h.coder.SendCopy(f.Link, m, payload)
	} else {
		h.coder.LendCopy(f.Link, m, payload, buffer)
	}
}

func (h *Holder) takeCopy(s *link.Session, m *wire.Copy, payload []byte, now clock.Time) error {
	payload, notes, err := cutNotes(payload, m.Count, h.copyBytes)
	if err != nil {
		return err
	}
	b := h.byID.Get(m.Reader)
	if b == nil || !h.accept(b, s, &m.Data, true, now) {
		return nil
	}
	b.doubts = h.judgement.ledger.Receive(b.doubts, m.Doubts)
	if m.Count > 0 {
		if m.InSumBefore != b.inSums.at[m.From] {
			h.dropHeadStart(b, now)
			return nil
		}
		if !h.hasRoomForCopy(b, m.From, m.From+m.Count, now) {
			h.giveUp(b, wire.Full, now)
			return nil
		}
		b.inSums.decode(h.layoutOf(payload).inSums)
		h.storeCopy(b, m.From, payload, now)
		b.addMakers(m.Makers...)
		b.addMakers(uint32(s.Peer().Instance))
		h.keepNotes(b, m.From+m.Count-len(notes), notes)
		h.claimExtras(b)
		h.stats.Copied += uint64(m.Count)
		h.recordRead(record.Copied, b, s, &m.Data, b.inSums.latest, now)
		if !h.sourceCopiesLog {
			h.tellSecured(b, b.in.Cursor)
		}
	}
	if m.CaughtUp && !b.spare.caughtUp {
		b.spare.caughtUp, b.readyAt = true, b.in.Cursor
		if b.urgent {
			h.tellLength(b)
		}
		h.reportReady(b)
	}
	h.finishSeal(b)
	h.grant(b, h.window(b)/2)
	h.schedule(b, now)
	return nil
}

// tellLength tells a standby's owner how much it has. Its source tells only of large gains, and by
// that word a crowd of short streams would seem to need rebuilding from the start.
func (h *Holder) tellLength(b *binding) {
	h.coder.Send(b.owner.link, &wire.Secured{Pair: wire.Pair{Reader: b.id}, Length: b.compared()})
}

// load takes a standby out of the store. See wire.Load.
func (h *Holder) load(b *binding, how wire.Haste, now clock.Time) {
	if b.role != wire.Copying {
		return
	}
	b.spare.pacedLoad = how != wire.AtOnce && (b.residence.cold() || b.spare.pacedLoad)
	b.residence.setCold(false)
	b.urgent, b.workSince = b.urgent || how > wire.InTime, now
	switch how {
	case wire.AtOnce:
		b.spare.caughtUp, b.readyAt, b.spare.awaited = true, b.in.Cursor, true
		h.tellLength(b)
		h.reportReady(b)
	case wire.CatchingUp:
		b.spare.caughtUp, b.readyAt = false, -1
		b.in.CatchUp(&h.coder)
	case wire.InTime:
	}
	h.reschedule(b, now)
}
