package holder

import (
	"slices"

	"fernhollow.example/baton/endpoint/link"
	"fernhollow.example/baton/internal/base/codec"
	"fernhollow.example/baton/internal/sys/clock"
	"fernhollow.example/baton/internal/wire"
)

// This file hands a draining holder's remnants of completed streams to a peer, where a resume's search finds
// them. Waiting for them to expire would add lingerTime to every drain, so it waits only for those that no peer has taken.

// sendRemnant leaves out one that is too large for a message.
func (h *Holder) sendRemnant(s *link.Session, r remnant, now clock.Time) {
	b := r.binding
	length := min(b.delivered, b.log.Len())
	if !b.remnant || !b.finished || length == 0 {
		return
	}
	payload := make([]byte, length*(wire.SumBytes+h.resultBytes()))
	b.inSums.encode(payload[:length*wire.SumBytes], 0)
	if results := payload[length*wire.SumBytes:]; h.isLast() {
		b.log.CopyTo(results, 0, length)
	} else {
		b.logSums.encode(results, 0)
	}
	if payload = b.appendNotes(payload, 0, length); len(payload)+int(b.inNotes.Bytes()) <= MaxTransferBytes {
		h.coder.SendWith(s, &wire.Remnant{
			Stage: h.config.Stage, Generation: b.generation, Tag: b.tag, Prompt: b.prompt, Seen: b.seen, Length: length, For: max(r.until-now, 0),
			InNotes: b.inNotes,
		}, payload)
		h.windowOf(s).sent += len(payload)
	}
}

// resultBytes is what a remnant has of a delivered output: the token, or the log's checksum.
func (h *Holder) resultBytes() int {
	if h.isLast() {
		return h.outBytes
	}
	return wire.SumBytes
}

func (h *Holder) takeRemnant(s *link.Session, m *wire.Remnant, payload []byte, now clock.Time) error {
	payload, notes, err := cutNotes(payload, m.Length, wire.SumBytes+h.resultBytes())
	if err != nil || m.Prompt < 1 || m.Length < 1 || m.Length > h.config.Spec.MaxPositions {
		return codec.ErrMalformed
	}
	if m.Stage != h.config.Stage || !h.makeRoom(remnantOverhead+2*int64(len(payload)), now) {
		return nil
	}
	b := h.newBinding(&wire.Bind{Tag: m.Tag, Prompt: m.Prompt, Known: m.Length, Positions: m.Length})
	b.id, b.generation, b.seen = wire.Key{m.Generation, h.links.Instance()}.Next(nil)[0], m.Generation, m.Seen
	b.makers = withSender(nil, s)
	b.in.Cursor, b.delivered, b.finished, b.retireUntil = m.Length, m.Length, true, now+min(m.For, lingerTime)
	b.inSums.decode(payload[:m.Length*wire.SumBytes])
	if results := payload[m.Length*wire.SumBytes:]; h.isLast() {
		b.log.Append(results, m.Length)
		b.logSums.extend(results, h.outBytes)
	} else {
		b.log.Skip(m.Length)
		b.logSums.decode(results)
	}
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
func (r *remnants) awaited() bool {
	return len(r.cut) > 0 || slices.ContainsFunc(r.finished, func(f remnant) bool { return !f.handedOn })
}

// remnantsToMove has the newest first, in case time runs out.
func (h *Holder) remnantsToMove() []remnant {
	list := slices.Clone(h.remnants.finished)
	slices.Reverse(list)
	return list
}
