package holder

import (
	"slices"

	"fernhollow.example/baton/endpoint/link"
	"fernhollow.example/baton/internal/base/codec"
	"fernhollow.example/baton/internal/sys/clock"
	"fernhollow.example/baton/internal/wire"
)

// This file hands a draining holder's remnants of finished streams to a peer, where a resume's search finds
// them. Waiting for them to expire would add lingerTime to every drain, so it waits only for those that no peer has taken.

// sendRemnant leaves out one that is too large for a message.
func (h *Holder) sendRemnant(s *link.Session, r remnant, now clock.Time) {
	b := r.binding
	length := b.log.Len()
	if !b.remnant || !b.finished {
		return
	}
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
			Stage: h.config.Stage, Generation: b.generation, Tag: b.tag, Prompt: b.prompt, Seen: b.seen, Length: length, For: max(r.until-now, 0),
			First: first, InNotes: b.inNotes,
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
	if !h.makeRoom(remnantOverhead+2*int64(len(payload)), now) {
		return nil
	}
	b := h.newBinding(&wire.Bind{Tag: m.Tag, Prompt: m.Prompt, Known: m.Length, Positions: m.Length})
	b.id, b.generation, b.seen = wire.Key{m.Generation, h.links.Instance()}.Next(nil)[0], m.Generation, m.Seen
	b.makers = withSender(nil, s)
	b.in.Cursor, b.delivered, b.finished, b.retireUntil = m.Length, m.First, true, now+min(m.For, ownerPatience)
	b.inSums.decode(payload[:sumBytes])
	b.logSums.decode(payload[sumBytes : 2*sumBytes])
	b.log.Skip(m.First)
	b.log.Append(payload[2*sumBytes:], m.Length-m.First)
	h.keepNotes(b, m.Length-len(notes), notes)
	b.takeInputNotes(0, m.InNotes)
	h.shed(b, now)
	h.coder.Send(s, &wire.Inherited{Generation: m.Generation, Tag: m.Tag})
	return nil
}

func (r *remnants) inherited(m *wire.Inherited) {
	for i := range r.finished {
		if f := &r.finished[i]; f.tag == m.Tag && f.generation == m.Generation {
			f.handedOn = true
		}
	}
}

// awaited reports whether a resume could find some results nowhere else.
func (r *remnants) awaited(now clock.Time) bool {
	return len(r.cut) > 0 || slices.ContainsFunc(r.finished, func(f remnant) bool { return f.recent(now) && (!f.handedOn || !f.finished) })
}

// remnantsToMove has the newest first, in case time runs out.
func (h *Holder) remnantsToMove() []remnant {
	list := slices.Clone(h.remnants.finished)
	slices.Reverse(list)
	return list
}
