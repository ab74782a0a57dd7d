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
	if all.heir.Instance == 0 || !all.mayGetHeir(now) {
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

func (r *remnants) mayGetHeir(now clock.Time) bool { return now < r.heirAt+lingerTime }

// sendRemnant leaves out one that is too large for a message.
func (h *Holder) sendRemnant(s *link.Session, r remnant, now clock.Time) {
	b := r.binding
	length := b.log.Len()
	first := 0
	if !h.isLast() {
		first = max(min(b.delivered, length), b.log.First())
	}
	sumBytes := length * wire.SumBytes
	payload := make([]byte, 2*sumBytes+(length-first)*h.outBytes)
	b.inSums.encode(payload[:sumBytes], 0)
	b.logSums.encode(payload[sumBytes:2*sumBytes], 0)
	b.log.CopyTo(payload[2*sumBytes:], first, length-first)
	if payload = b.appendNotes(payload, 0, length); len(payload)+int(b.inNotes.Bytes()) <= MaxTransferBytes {
		h.coder.SendWith(s, &wire.Remnant{
			Stage: h.config.Stage, Binding: b.id, Generation: b.generation, Tag: b.tag, Prompt: b.prompt, Seen: b.seen, Length: length,
			For: max(r.until-now, 0), FirmFor: max(r.firmUntil-now, 0), Cut: b.cut, Replaced: b.replaced, First: first, InNotes: b.inNotes,
			Makers: b.makers,
		}, payload)
		h.windowOf(s).sent += len(payload)
	}
}

func (h *Holder) takeRemnant(s *link.Session, m *wire.Remnant, payload []byte, now clock.Time) error {
	if m.Prompt < 1 || m.Length < max(m.First, 1) || m.Length > h.config.Spec.MaxPositions {
		return codec.ErrMalformed
	}
	if m.Stage != h.config.Stage { // its outputs may have another size
		return nil
	}
	sumBytes := m.Length * wire.SumBytes
	payload, notes, err := cutNotesAt(payload, 2*sumBytes+(m.Length-m.First)*h.outBytes, m.Length)
	if err != nil {
		return err
	}
	makers := withSender(m.Makers, s)
	if h.draining || h.tainted(makers) || !h.makeRoom(remnantOverhead+2*int64(len(payload)), now) {
		h.coder.Send(s, &wire.Inherited{Ref: wire.Ref{Binding: m.Binding}, Declined: true})
		return nil
	}
	b := h.newBinding(&wire.Bind{Tag: m.Tag, Prompt: m.Prompt, Known: m.Length, Positions: m.Length})
	b.id, b.generation, b.seen = wire.Key{m.Binding, h.links.Instance()}.Next(nil)[0], m.Generation, m.Seen
	b.makers = makers
	b.in.Cursor, b.delivered, b.finished, b.retireUntil = m.Length, m.First, true, now+min(m.For, wire.ResultsTime)
	b.firmUntil, b.cut, b.replaced = now+m.FirmFor, m.Cut, m.Replaced
	b.inSums.decode(payload[:sumBytes])
	b.logSums.decode(payload[sumBytes : 2*sumBytes])
	b.log.Skip(m.First)
	b.log.Append(payload[2*sumBytes:], m.Length-m.First)
	h.keepNotes(b, m.Length-len(notes), notes)
	b.takeInputNotes(0, m.InNotes)
	h.shed(b, now)
	h.coder.Send(s, &wire.Inherited{Ref: wire.Ref{Binding: m.Binding}})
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
	return len(all.cut) > 0 || slices.ContainsFunc(all.finished, func(r remnant) bool {
		return (!r.handedOn || !r.finished) && (r.recent(now) || all.mayGetHeir(now) || r.cut && !h.halting)
	})
}
