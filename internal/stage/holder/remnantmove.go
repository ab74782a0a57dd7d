package holder

import (
	"slices"

	"fernhollow.example/baton/endpoint/link"
	"fernhollow.example/baton/internal/base/codec"
	"fernhollow.example/baton/internal/sys/clock"
	"fernhollow.example/baton/internal/wire"
)

// This file hands a draining holder's remnants to a peer, where a resume's search finds them. Waiting for
// them to expire would add half a minute to every drain, so it waits only for those that no peer has taken.

// offerRemnants sends the heir those that it has not been offered. One that was declined waits until an heir is named again.
func (h *Holder) offerRemnants(now clock.Time) {
	all := &h.remnants
	if !all.hasHeir(now) {
		return
	}
	for i := range all.finished {
		r := &all.finished[i]
		if r.handedOn || !r.finished || r.declinedAt >= all.heirAt {
			continue
		}
		s := h.links.Open(all.heir, now)
		if s.Ended() || !h.mayCopy(s) {
			return
		}
		if r.offeredTo != s {
			r.offeredTo = s
			h.sendRemnant(s, *r, now)
		}
	}
}

func (r *remnants) hasHeir(now clock.Time) bool { return r.heir.Instance != 0 && r.mayGetHeir(now) }

func (r *remnants) mayGetHeir(now clock.Time) bool { return now < r.heirAt+lingerTime }

// sendRemnant leaves out one that is too large for a message.
func (h *Holder) sendRemnant(s *link.Session, r remnant, now clock.Time) {
	if m, payload := h.packRemnant(r, now); m.Size(payload) <= MaxTransferBytes {
		h.coder.SendWith(s, m, payload)
		h.windowOf(s).sent += len(payload)
	}
}

// firstOwed is the first of the outputs that a resume may need.
func (h *Holder) firstOwed(b *binding) int {
	switch {
	case h.isLast():
		return 0
	case b.owner != nil && b.flushed:
		return b.log.Len()
	}
	return max(min(b.delivered, b.log.Len()), b.log.First())
}

func (h *Holder) packRemnant(r remnant, now clock.Time) (*wire.Remnant, []byte) {
	b := r.binding
	length, first := b.log.Len(), h.firstOwed(b)
	sumBytes := length * wire.SumBytes
	payload := make([]byte, 2*sumBytes+(length-first)*h.outBytes)
	b.inSums.encode(payload[:sumBytes], 0)
	b.logSums.encode(payload[sumBytes:2*sumBytes], 0)
	b.log.CopyTo(payload[2*sumBytes:], first, length-first)
	seen := b.seen
	if length >= b.firstToken() { // it goes as the results of the earliest stream, and its checksums are mended at a takeover
		seen = wire.Mark{Length: seen.Length - b.unread.positions}
		if h.isLast() {
			copy(payload[2*sumBytes+(b.prompt+seen.Length-1)*h.outBytes:], b.unread.outputs)
		}
	}
	return &wire.Remnant{
		Stage: h.config.Stage, Binding: b.id, Generation: b.generation, Earlier: b.earlier, AcceptedAt: b.acceptedAt,
		Tag: b.tag, Prompt: b.prompt, Seen: seen, Stop: b.stop, Length: length, First: first, InNotes: b.inNotes, Makers: b.makers,
		For: max(r.until-now, 0), FirmFor: max(r.firmUntil-now, 0), Cut: b.cut, Replaced: b.replaced || b.service.saved.left,
	}, b.appendNotesFrom(payload, b.prompt+seen.Length-1, length)
}

func (h *Holder) takeRemnant(s *link.Session, m *wire.Remnant, payload []byte, now clock.Time) error {
	if m.Prompt < 1 || m.Length < max(m.First, 1) || m.Length > h.config.Spec.MaxPositions {
		return codec.ErrMalformed
	}
	if m.Stage != h.config.Stage { // its outputs may have another size
		return nil
	}
	answer := &wire.Inherited{Ref: wire.Ref{Binding: m.Binding}}
	if m.Binding = (wire.Key{m.Binding, h.links.Instance()}).Next(nil)[0]; m.Deposit {
		return h.takeDeposit(m, payload, now)
	}
	m.Makers = withSender(m.Makers, s)
	answer.Declined = h.draining || h.tainted(m.Makers) || !h.makeRoom(remnantOverhead+2*int64(len(payload)), now)
	if !answer.Declined {
		if err := h.unpackRemnant(m, payload, now); err != nil {
			return err
		}
	}
	h.coder.Send(s, answer)
	return nil
}

func (h *Holder) unpackRemnant(m *wire.Remnant, payload []byte, now clock.Time) error {
	sumBytes := m.Length * wire.SumBytes
	payload, notes, err := cutNotesAt(payload, 2*sumBytes+(m.Length-m.First)*h.outBytes, m.Length)
	if err != nil {
		return err
	}
	b := h.newBinding(&wire.Bind{Tag: m.Tag, Prompt: m.Prompt, Known: m.Length, Positions: m.Length})
	b.id, b.generation, b.earlier, b.acceptedAt, b.seen, b.makers = m.Binding, m.Generation, m.Earlier, m.AcceptedAt, m.Seen, m.Makers
	b.in.Cursor, b.delivered, b.finished, b.retireUntil = m.Length, m.First, true, now+min(m.For, wire.ResultsTime)
	b.firmUntil, b.cut, b.replaced, b.stop = now+m.FirmFor, m.Cut, m.Replaced, m.Stop
	b.inSums.decode(payload[:sumBytes])
	b.logSums.decode(payload[sumBytes : 2*sumBytes])
	b.log.Skip(m.First)
	b.log.Append(payload[2*sumBytes:], m.Length-m.First)
	h.keepNotes(b, m.Length-len(notes), notes)
	b.takeInputNotes(0, m.InNotes)
	h.shed(b, now)
	return nil
}

func (r *remnants) inherited(m *wire.Inherited, now clock.Time) {
	for i := range r.finished {
		if f := &r.finished[i]; !f.handedOn && f.id == m.Binding {
			if f.handedOn = !m.Declined; m.Declined {
				f.offeredTo, f.declinedAt = nil, now
			}
		}
	}
}

// awaitsResume reports whether a holder that is leaving must stay for results that a resume could find nowhere else.
// With no heir, its stage may be down until it has left. So it then stays beyond lingerTime only for a stream
// that was cut, and only until its drain times out.
func (h *Holder) awaitsResume(now clock.Time) bool {
	all := &h.remnants
	if all.shelf.reading() || len(all.shelf.list) > 0 && all.mayGetHeir(now) {
		return true
	}
	return len(all.cut) > 0 || slices.ContainsFunc(all.finished, func(r remnant) bool {
		return (!r.handedOn || !r.finished) && (r.recent(now) || all.mayGetHeir(now) || r.cut && !h.halting)
	})
}
