package holder

import (
	"cmp"

	"fernhollow.example/baton/internal/record"
	"fernhollow.example/baton/internal/sys/clock"
	"fernhollow.example/baton/internal/wire"
)

// This file hands back results that a holder has kept while its stream went on without it.
//
// Say that holder A has computed position 100 when it freezes. The stream goes to B, and B is lost before it gets that far.
// A has woken by then, and becomes the heir. No token stands for position 100, so A's spare would compute it again, beside
// the result. Instead the old binding takes the spare's place. That happens only as the spare becomes current: until then the
// owner may drop it at any time, and the results would go with it.

// keptForReturn returns the binding with such results for a stream that was preempted at B and returns here, or nil.
// Its Bind names no earlier generation, so it is found by when the stream was accepted.
func (h *Holder) keptForReturn(m *wire.Bind) *binding {
	if !m.Returns || !m.Resumes && !m.HasCursor || m.Role != wire.Current {
		return nil
	}
	b := h.furthest(&wire.Bind{Generation: m.Generation, Tag: m.Tag, Seen: m.Seen, Newest: true})
	if b == nil || b.owner != nil || b.acceptedAt != m.AcceptedAt || b.begun() <= max(m.Limit, b.found) {
		return nil
	}
	return b
}

// resultsAhead returns an earlier binding of the stream with the results of steps that a spare is about to run, or nil.
// It may be a copy, as the binding that ran them is after a handover.
func (h *Holder) resultsAhead(spare *binding, m *wire.Activate) *binding {
	b := h.furthest(&wire.Bind{Earlier: cmp.Or(m.Earlier, spare.generation), Tag: spare.tag, Seen: spare.seen, AcceptedAt: spare.acceptedAt, Newest: spare.acceptedAt != 0})
	if b == nil || b.begun() <= max(m.Resume, m.Consumed.Length, spare.in.Cursor, b.found) {
		return nil
	}
	if b.owner != nil && b.generation != m.Earlier { // that stream may be the newer one
		return nil
	}
	return b
}

// inheritResults returns the binding that is to be activated: the spare, or one with more results that has taken its place.
// That one goes on from the spare's cursor, so all that the spare has told its owner and its source stays true.
func (h *Holder) inheritResults(spare *binding, m *wire.Activate, now clock.Time) *binding {
	h.sendTranscripts(spare.owner, spare.generation, spare.tag, max(m.Resume+1, spare.known), now)
	b := h.resultsAhead(spare, m)
	if b == nil {
		h.record(record.Bound, spare, 0, 0, 0, now)
		return spare
	}
	o, cursor, firstToken := spare.owner, spare.in.Cursor, b.firstToken()
	terms := &wire.Bind{
		Binding: spare.id, Generation: spare.generation, Role: spare.role, Sampling: spare.sampling, Urgent: spare.urgent, Born: spare.born, Tier: spare.tier,
		Known: spare.known, Positions: spare.positions, Expected: spare.expected, Seen: spare.seen, AcceptedAt: spare.acceptedAt, NoteBytes: spare.noteBytes,
		HasCursor: spare.hasCursor,
	}
	if b.life.remnant() {
		h.revive(b, terms)
	}
	b.seen = spare.seen
	h.moveFirstToken(b, firstToken)
	read := m.Consumed
	forked := read.Length <= b.log.Len() && b.logSums.at[read.Length] != read.Sum && !h.mayDiffer()
	if forked || b.inSums.at[cursor] != spare.inSums.at[cursor] { // its results are of another history
		h.giveUp(b, wire.TakenOver, now)
		h.record(record.Bound, spare, 0, 0, 0, now)
		return spare
	}
	h.detach(b, spare.id, now)
	b.in, b.upstream = spare.in, spare.upstream
	b.presumed, b.indexed, spare.in.Link = spare.presumed, wire.Key{}, nil
	for _, f := range spare.feeds { // readers may subscribe before the order comes
		early := *f
		h.early = append(h.early, &early)
	}
	h.disown(spare, now)
	h.discard(spare, now)
	h.assign(b, o, terms, now)
	h.claimExtras(b)
	b.inherited = b.computed()
	return b
}
