package holder

import (
	"fernhollow.example/baton/endpoint/link"
	"fernhollow.example/baton/internal/base/codec"
	"fernhollow.example/baton/internal/base/pace"
	"fernhollow.example/baton/internal/base/prefetch"
	"fernhollow.example/baton/internal/record"
	"fernhollow.example/baton/internal/sys/clock"
	"fernhollow.example/baton/internal/wire"
)

// bulkWindows is how many times Config.Window a prompt may have sent ahead, if there is the memory. A write or a
// credit costs the kernel as much as 100 KiB of data does, so they should be few.
const bulkWindows = 4

// read points a binding at a source, or at none.
func (h *Holder) read(b *binding, source wire.Source, now clock.Time) {
	if source.Binding != 0 && source.Binding == b.in.Source {
		h.grant(b, 1)
		return
	}
	b.in.Seal(&h.coder)
	b.in.Source, b.source, b.sealing = source.Binding, source, nil
	h.connect(b, now)
}

func (h *Holder) connect(b *binding, now clock.Time) {
	if b.in.Source == 0 || b.undecided != nil {
		return
	}
	b.sourceFrom, b.toldSecured = b.in.Cursor, 0
	s := b.owner.link
	if b.source.Holder.Instance != 0 && !b.readsByOwner() {
		s = h.links.Open(b.source.Holder, now)
	}
	b.in.Subscribe(&h.coder, s, wire.Subscribe{
		Sum: b.inSums.at[b.in.Cursor], Has: b.received(), Credit: h.creditFor(b),
		Stage: h.config.Stage, Copy: b.role == wire.Copying, CatchUp: b.urgent, Refill: b.refills != nil,
		Compare: b.role == wire.Copying && (b.presumed || b.replaying()), Changes: b.principal().detour.changes,
	})
}

// window is how many positions a binding's source may send ahead of what it has dealt with.
func (h *Holder) window(b *binding) int {
	if b.role == wire.Copying {
		// Its source exports for about a quarter of a call at a time. A holder of standbys alone has made no call yet.
		exports := max(h.costs.Run.Of(0), h.config.WarmUpCall) / ByteTime
		room := h.buffers()
		if !b.spare.caughtUp {
			room = h.ExportRoom()
		}
		bytes := max(4*h.config.Window, min(int(exports), int(room)))
		if b.in.Link != nil { // credit is given by halves
			onTheirWay := h.scheduler.CopyRate().BytesIn(pace.Span(b.in.Link.Quickest()))
			bytes = h.scaled(bytes, min(2*onTheirWay, int(h.buffers())))
		}
		return max(bytes/h.copyBytes, 4)
	}
	window := h.leastWindow()
	wanted := bulkWindows * window
	if twoCalls := 2 * h.sliceSize(); twoCalls > window { // the next arrives while one runs
		wanted = max(wanted, twoCalls+window)
	}
	if 2*h.sliceSize() > window || b.target-b.log.Len() > window {
		window = max(window, min(wanted, h.roomForInputs(b)))
	}
	if b.readsByOwner() {
		window = min(window, max(detourWindows*h.leastWindow()/max(h.stats.Live, 1), 2))
	}
	if b.role == wire.Rebuilding || b.resume >= b.known {
		// Rebuilds come in a herd, whose inputs would fill the network ahead of tokens. So each begins
		// with a few calls' worth, and gets more once it has begun.
		return min(window, max(8*(h.costs.Slice+b.log.Len()-b.workFrom), 2))
	}
	return window
}

// sliceSize is how many positions one binding can expect to get in a call.
func (h *Holder) sliceSize() int {
	if h.stats.Live <= 1 {
		return h.costs.BulkSlice
	}
	return h.costs.Slice
}

func (h *Holder) leastWindow() int { return max(h.config.Window/h.inBytes, 2) }

// grantStep is the fewest positions that are worth a credit. A share of a large window would leave the next call part empty.
func (h *Holder) grantStep(b *binding) int {
	if b.role == wire.Copying {
		return h.window(b) / 2
	}
	return min(h.window(b), bulkWindows*h.leastWindow()) / 2
}

// roomForInputs is how many a binding has memory for. They take what it has claimed for their own state and
// outputs. Where those are smaller, all bindings share a quarter of what is free.
func (h *Holder) roomForInputs(b *binding) int {
	unused, share := b.claimed-h.heldBy(b), max(h.free(), 0)/4/int64(max(h.stats.Live, 1))
	return int((unused + share) / int64(h.inBytes))
}

func (b *binding) onlyRebuilds() bool { return b.role == wire.Rebuilding || b.refills != nil }

func (h *Holder) creditFor(b *binding) int {
	credit := b.log.Len() + h.window(b)
	switch {
	case b.residence.cold(), b.role == wire.Copying && b.log.Len() < b.workFrom: // a copy does not wait for a stored start to be loaded
		credit = b.in.Cursor + h.window(b)
	case b.room == 0:
		credit = b.in.Cursor + 1 // inputs take memory too
	}
	if b.onlyRebuilds() {
		return min(credit, b.limit) // beyond it, a rebuild could be a second run of a step
	}
	return credit
}

func (h *Holder) grant(b *binding, step int) {
	credit := h.creditFor(b)
	if b.onlyRebuilds() && credit == b.limit {
		step = 1
	}
	b.in.Grant(&h.coder, credit, step)
}

// accept reports whether a binding takes a message. If not, the message is to be thrown away.
func (h *Holder) accept(b *binding, s *link.Session, m *wire.Data, copying bool, now clock.Time) bool {
	if copying != (b.role == wire.Copying) || !b.in.Accept(s, m) {
		h.stats.Fenced += uint64(m.Count)
		h.recordRead(record.Fenced, b, s, m, 0, now)
		return false
	}
	return true
}

// Preview implements link.Previewer. It fetches the bindings, and then what taking an input writes to.
func (h *Holder) Preview(messages [][]byte) {
	due := make([]*binding, 0, link.PreviewSize)
	for _, message := range messages {
		if b := h.byID.Get(wire.ReaderOf(message)); b != nil {
			b.Prefetch()
			due = append(due, b)
		}
	}
	for _, b := range due {
		prefetch.End(b.inSums.at)
		if b.role == wire.Copying {
			prefetch.Object(b)
			prefetch.End(b.stored)
		}
	}
}

func (h *Holder) takeData(s *link.Session, m *wire.Data, payload []byte, now clock.Time) error {
	sumBytes := 0
	if h.sourceSumsTokens {
		sumBytes = wire.SumBytes
	}
	if len(payload) != m.Count*(sumBytes+h.inBytes) {
		return codec.ErrMalformed
	}
	b := h.byID.Get(m.Reader)
	if b == nil {
		return nil
	}
	sums, inputs := payload[:m.Count*sumBytes], payload[m.Count*sumBytes:]
	had := b.in.Trim(m)
	sums, inputs = sums[had*sumBytes:], inputs[had*h.inBytes:]
	if !h.accept(b, s, m, false, now) {
		return nil
	}
	again := min(b.received()-m.From, m.Count)
	if again > 0 && !h.confirm(b, m.From+again, sumAfter(b.inSums.at[m.From], sums[:again*sumBytes], inputs[:again*h.inBytes]), now) {
		return nil
	}
	if again < m.Count {
		b.inputs.add(inputs[again*h.inBytes:], m.From+again, m.Count-again)
		if h.sourceSumsTokens {
			b.inSums.decode(sums[again*sumBytes:])
		} else {
			b.inSums.extend(inputs[again*h.inBytes:], h.inBytes)
		}
	}
	h.accepted(b, s, m, now)
	return nil
}

func (h *Holder) takeRepeat(s *link.Session, m *wire.Repeat, now clock.Time) error {
	b := h.byID.Get(m.Reader)
	if b == nil {
		return nil
	}
	if m.From+m.Count > b.received() {
		return codec.ErrMalformed
	}
	b.in.Trim(&m.Data)
	if b.role == wire.Copying {
		h.compareCopy(b, s, m, now)
	} else if h.accept(b, s, &m.Data, false, now) && h.confirm(b, b.in.Cursor, m.Sum, now) {
		h.accepted(b, s, &m.Data, now)
	}
	return nil
}

// accepted does what follows when a binding's cursor has moved over a message.
func (h *Holder) accepted(b *binding, s *link.Session, m *wire.Data, now clock.Time) {
	b.presumed = false // its source has checked what it began with
	h.recordRead(record.Accepted, b, s, m, b.inSums.at[m.From+m.Count], now)
	if b.drafts != nil {
		if h.keepDrafts(b, now); b.owner == nil {
			return
		}
	}
	if m.Count > 1 && b.role == wire.Current && b.in.Cursor > max(b.resume, b.known-1, b.computed())+1 {
		b.known, b.target, b.urgent = b.in.Cursor, max(b.target, b.in.Cursor), true // its owner has learned them from a transcript
	}
	h.finishSeal(b)
	h.finishYield(b)
	h.schedule(b, now)
}

func (h *Holder) seal(b *binding, m *wire.Seal) {
	b.sealing = m
	h.finishSeal(b)
}

// settled is how many inputs a binding's heir would need only for a rebuild. One that has merely
// been accepted is dropped if the binding hands back, so its source must stay until it has been used.
func (b *binding) settled() int { return min(b.in.Cursor, max(b.computed(), b.resume)) }

func (h *Holder) finishSeal(b *binding) {
	m := b.sealing
	if m == nil || b.in.Source == m.Source && b.settled() < m.At {
		return
	}
	b.sealing = nil
	b.in.Seal(&h.coder)
	h.stopDeciding(b) // the answer must stay true
	h.coder.Send(b.owner.link, &wire.Sealed{Pair: m.Pair, Consumed: h.consumedWith(b, m.Drafts), Number: m.Number})
}
