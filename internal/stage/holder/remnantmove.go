package holder

import (
	"cmp"
	"slices"

	"fernhollow.example/baton/endpoint/link"
	"fernhollow.example/baton/internal/base/codec"
	"fernhollow.example/baton/internal/sys/clock"
	"fernhollow.example/baton/internal/wire"
)

// This file hands a draining holder's remnants and transcripts to a peer, where a resume's search finds them. Waiting for
// them to expire would add half a minute to every drain, so it waits only for those that no peer has taken.

// offerRemnants sends the heir those that it has not been offered. One that was declined waits until an heir is named again.
func (h *Holder) offerRemnants(now clock.Time) {
	all := &h.remnants
	if !all.hasHeir(now) {
		return
	}
	for i := range all.finished {
		r := &all.finished[i]
		if r.ended.finished && !h.offer(&r.keeping, func() (*wire.Remnant, []byte) { return h.packRemnant(*r, now) }, now) {
			return
		}
	}
	for _, t := range h.transcripts.list {
		if !t.forgotten() && !h.offer(&t.keeping, func() (*wire.Remnant, []byte) { return h.packTranscript(t, now) }, now) {
			return
		}
	}
}

// offer reports whether the link to the heir can take more. It leaves out results that are too large for a message.
func (h *Holder) offer(k *keeping, pack func() (*wire.Remnant, []byte), now clock.Time) bool {
	if k.handedOn || k.declinedAt >= h.remnants.heirAt {
		return true
	}
	s := h.links.Open(h.remnants.heir, now)
	if s.Ended() || !h.mayCopy(s) {
		return false
	}
	if k.offeredTo != s {
		k.offeredTo = s
		if m, payload := pack(); m.Size(payload) <= MaxTransferBytes {
			h.coder.SendWith(s, m, payload)
			h.windowOf(s).sent += len(payload)
		}
	}
	return true
}

func (r *remnants) hasHeir(now clock.Time) bool { return r.heir.Instance != 0 && r.mayGetHeir(now) }

func (r *remnants) mayGetHeir(now clock.Time) bool { return now < r.heirAt+lingerTime }

// firstOwed is the first of the outputs that a resume may need.
func (h *Holder) firstOwed(b *binding) int {
	switch {
	case h.isLast():
		return 0
	case b.owner != nil && b.flush.done:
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
	old := cmp.Or(b.old, &oldResults{})
	return &wire.Remnant{
		Old: old.end, OldAccepted: old.accepted,
		Stage: h.config.Stage, Binding: b.id, Generation: b.generation, Earlier: b.earlier, AcceptedAt: b.acceptedAt,
		Tag: b.tag, Prompt: b.prompt, Seen: b.seen, Length: length, First: first, InNotes: b.inNotes, Makers: b.makers,
		At: now, For: max(r.until-now, 0), TokensFrom: b.tokensFrom, NoteBytes: b.noteBytes, Cut: b.ended.cut, Replaced: b.ended.replaced || b.service.saved.left,
	}, b.appendNotesFrom(payload, b.tokensFrom, length)
}

func (h *Holder) packTranscript(t *transcript, now clock.Time) (*wire.Remnant, []byte) {
	return &wire.Remnant{Stage: h.config.Stage, Binding: t.id, Tag: t.tag, At: now, For: max(t.until-now, 0), Cut: t.cut, AtRest: true}, t.Pack()
}

func (h *Holder) takeRemnant(s *link.Session, m *wire.Remnant, payload []byte, now clock.Time) error {
	if !m.AtRest && (m.Prompt < 1 || m.Length < max(m.First, 1) || m.Length > h.config.Spec.MaxPositions) {
		return codec.ErrMalformed
	}
	if m.Stage != h.config.Stage { // its outputs may have another size
		return nil
	}
	m.For = m.Left(s, now)
	m.Disown(s)
	answer := &wire.Inherited{Ref: wire.Ref{Binding: m.Binding}, Tag: m.Tag}
	if m.Binding = (wire.Key{m.Binding, h.links.Instance()}).Next(nil)[0]; m.Deposit {
		return h.takeDeposit(m, payload, now)
	}
	m.Makers = withSender(m.Makers, s)
	answer.Declined = h.draining || !m.AtRest && h.tainted(m.Makers) || !h.makeRoom(unpackedBytes(m, payload), now)
	if !answer.Declined {
		if err := h.unpackRemnant(m, payload, now); err != nil {
			return err
		}
	}
	h.coder.Send(s, answer)
	return nil
}

// unpackedBytes is about the memory that some results will take.
func unpackedBytes(m *wire.Remnant, payload []byte) int64 {
	if m.AtRest {
		return new(wire.Transcript).Bytes() + 2*int64(len(payload))
	}
	return remnantOverhead + 2*int64(len(payload))
}

func (h *Holder) unpackTranscript(m *wire.Remnant, payload []byte, now clock.Time) error {
	until := now + m.For
	t := &transcript{keeping: keeping{since: until - wire.ResultsTime, until: until}, tag: m.Tag, id: m.Binding, cut: m.Cut}
	err := t.Unpack(payload)
	if err == nil {
		h.keepTranscript(t)
	}
	return err
}

func (h *Holder) unpackRemnant(m *wire.Remnant, payload []byte, now clock.Time) error {
	if m.AtRest {
		return h.unpackTranscript(m, payload, now)
	}
	sumBytes := m.Length * wire.SumBytes
	payload, notes, err := cutNotesAt(payload, 2*sumBytes+(m.Length-m.First)*h.outBytes, m.Length)
	if err != nil {
		return err
	}
	b := h.newBinding(&wire.Bind{Tag: m.Tag, Prompt: m.Prompt, Known: m.Length, Positions: m.Length, NoteBytes: m.NoteBytes})
	b.id, b.generation, b.earlier, b.acceptedAt, b.seen, b.makers = m.Binding, m.Generation, m.Earlier, m.AcceptedAt, m.Seen, m.Makers
	b.in.Cursor, b.delivered, b.ended.finished, b.ended.until = m.Length, m.First, true, now+m.For
	b.ended.cut, b.ended.replaced, b.tokensFrom = m.Cut, m.Replaced, m.TokensFrom
	b.inSums.decode(payload[:sumBytes])
	b.logSums.decode(payload[sumBytes : 2*sumBytes])
	if m.Old > 0 {
		b.old = &oldResults{end: m.Old, accepted: m.OldAccepted, lost: m.Old}
	}
	b.log.Skip(m.First)
	b.log.Append(payload[2*sumBytes:], m.Length-m.First)
	h.keepNotes(b, m.Length-len(notes), notes)
	b.takeInputNotes(0, m.InNotes)
	h.shed(b, now)
	return nil
}

func (h *Holder) takeInherited(m *wire.Inherited, now clock.Time) {
	for _, t := range h.transcripts.byTag[m.Tag] {
		if t.id == m.Binding {
			t.answered(m, now)
			return
		}
	}
	for i := range h.remnants.finished {
		if r := &h.remnants.finished[i]; r.id == m.Binding {
			r.answered(m, now)
		}
	}
}

func (k *keeping) answered(m *wire.Inherited, now clock.Time) {
	if k.handedOn = k.handedOn || !m.Declined; !k.handedOn {
		k.offeredTo, k.declinedAt = nil, now
	}
}

// awaitsResume reports whether a holder that is leaving must stay for results that a resume could find nowhere else.
// If it has no peer, its successor may be waiting for it to exit. So it then stays beyond lingerTime only for a stream
// that was cut, and only until its drain times out.
func (h *Holder) awaitsResume(now clock.Time) bool {
	all := &h.remnants
	stays := func(k *keeping, cut bool) bool { return k.recent(now) || all.mayGetHeir(now) || cut && !h.halting }
	return len(all.cut) > 0 ||
		slices.ContainsFunc(all.finished, func(r remnant) bool { return (!r.handedOn || !r.ended.finished) && stays(&r.keeping, r.ended.cut) }) ||
		slices.ContainsFunc(h.transcripts.list, func(t *transcript) bool { return !t.forgotten() && !t.handedOn && stays(&t.keeping, t.cut) })
}
