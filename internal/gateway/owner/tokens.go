package owner

import (
	"encoding/binary"
	"fmt"
	"slices"

	"fernhollow.example/baton/endpoint/link"
	"fernhollow.example/baton/internal/base/codec"
	"fernhollow.example/baton/internal/base/prefetch"
	"fernhollow.example/baton/internal/record"
	"fernhollow.example/baton/internal/sys/clock"
	"fernhollow.example/baton/internal/wire"
	"fernhollow.example/baton/internal/wire/flow"
	"fernhollow.example/baton/model"
)

// This file closes a generation's ring: tokens come from the last stage, and go to the stream and the first stage.

// Preview implements link.Previewer. Each pass follows the pointers that the one before fetched.
func (o *Owner) Preview(messages [][]byte) {
	due := make([]*Generation, 0, link.PreviewSize)
	for _, message := range messages {
		if g := o.byID.Get(wire.ReaderOf(message)); g != nil {
			prefetch.Object(g)
			due = append(due, g)
		}
	}
	for _, g := range due {
		prefetch.Object(&g.slots[0])
		prefetch.Object(&g.slots[len(g.slots)-1])
		prefetch.Value(g.sink)
		g.history.Prefetch()
	}
	for _, g := range due {
		prefetch.Object(g.slots[0].current)
		prefetch.Object(&g.slots[len(g.slots)-1].current.phase)
		g.sink.Prefetch()
	}
}

// takeTokens reads the last stage's log, where each position has the token that follows it. The tokens of drafts may follow that.
func (o *Owner) takeTokens(s *link.Session, m *wire.Data, payload, drafted []byte, now clock.Time) error {
	g := o.byID.Get(m.Reader)
	if g == nil || m.Count == 0 {
		return nil
	}
	size := m.Count * model.TokenBytes
	if len(payload) < size || len(payload) > size+model.MaxNoteBytes {
		return codec.ErrMalformed
	}
	tokens, note := payload[:size], payload[size:]
	if g.tainted && o.purge(g, now) {
		return nil
	}
	accepted, kind := g.in.Accept(s, m), record.Fenced
	if accepted {
		unread := min(max(g.prompt+g.seen.Length-1-m.From, 0), m.Count) // the model may have left anything there
		g.inSum, g.progressAt, kind = flow.Extend(g.inSum, tokens[unread*model.TokenBytes:]), now, record.Accepted
	}
	if o.config.Audit != nil {
		o.record(record.Event{
			Kind: kind, Stage: len(g.slots), Source: m.Source, From: m.From, Count: m.Count, Value: uint64(g.inSum),
			Name: s.Peer().Name, Epoch: s.Peer().Epoch,
		}, g, now)
	}
	if !accepted {
		o.counts.Fenced += uint64(m.Count)
		return nil
	}
	if g.Held() || g.preempted || g.rest != nil {
		o.config.Policy.Changed(g)
	}
	length := g.Length()
	for position := max(m.From, length-1); position < m.From+m.Count && g.id != 0; position++ {
		var own []byte
		if position == m.From+m.Count-1 {
			own = note
		}
		o.takeToken(g, binary.LittleEndian.Uint32(tokens[(position-m.From)*model.TokenBytes:]), own, now)
	}
	if len(drafted) > 0 && g.Length() > length {
		o.acceptDrafts(g, s, drafted, now)
	}
	if g.id != 0 && (g.Length() > length || m.From < g.left.passed) { // see readable
		o.pumpReaders(g)
	}
	if g.id != 0 && g.slots[len(g.slots)-1].current.phase == yielded {
		o.repair(g, now)
	}
	return nil
}

// LikelyNotes is what a request's notes would take if each were the longest that this owner has seen, or 0 if it has seen none.
func (o *Owner) LikelyNotes(r *Request) int64 {
	return min(r.Extras().Notes, int64(r.MaxTokens)*int64(o.longestNote))
}

// takeToken takes the last stage's token for the next place in the history.
func (o *Owner) takeToken(g *Generation, token model.Token, note []byte, now clock.Time) {
	if vocabulary := o.config.Spec.Vocabulary; int(token) >= vocabulary { // it could crash whatever looks it up
		o.end(g, fmt.Errorf("%w: it gave token %d, outside its vocabulary of %d", ErrModel, token, vocabulary), false, now)
		return
	}
	confirmed := o.confirms(g, token)
	if o.endsText(g, token) {
		o.end(g, nil, true, now)
		return
	}
	g.tellReused()
	if g.earlier.Generation != 0 {
		o.noteCatchingUp(g)
	}
	if g.seeking = nil; g.unconfirmed == 0 {
		g.append(token)
		g.unconfirmed = 1
	}
	o.shareNote(g, note)
	o.give(g, note, now)
	switch {
	case g.Length() == g.lastLength():
		o.end(g, nil, g.ending.endOfText, now)
	case !confirmed:
		o.recordLoss(g.slots[0].current, record.CallFailed, now)
		o.startAfresh(g, wire.Unbind{}, now)
	}
}

func (o *Owner) endsText(g *Generation, token model.Token) bool {
	return !g.ignoreEndOfText && slices.Contains(o.config.Spec.EndOfText, token)
}

// noteCatchingUp is for a resume's next token.
func (o *Owner) noteCatchingUp(g *Generation) {
	if g.Fresh() || slices.ContainsFunc(g.slots, g.replays) {
		o.config.Policy.Changed(g) // it may now adopt its standbys, which a second resume would not find
	}
	if g.unconfirmed == 0 && slices.ContainsFunc(g.slots, func(s slot) bool { return s.inherited > g.Length() }) {
		o.counts.Replayed++
	}
}

// give sends the client the history's first unconfirmed token.
func (o *Owner) give(g *Generation, note []byte, now clock.Time) {
	token := g.tokenAt(g.Length())
	if g.rest == nil {
		if o.counts.Tokens++; o.config.Audit != nil {
			o.record(record.Event{Kind: record.Emitted, From: g.Length(), Value: uint64(token)}, g, now)
		}
	}
	if g.noteBytes > 0 {
		o.longestNote = max(o.longestNote, wire.NoteOverhead+len(note))
	}
	g.unconfirmed--
	g.sink.Token(token, note, now)
}

// pumpReaders is for when more of the history can be read.
func (o *Owner) pumpReaders(g *Generation) {
	o.pump(g.slots[0].current)
	for _, reader := range g.refills {
		o.pump(reader)
	}
}

// historySum returns the checksum of the history's first tokens.
func (g *Generation) historySum(length int) uint32 {
	if brought := g.prompt + g.seen.Length; length >= brought {
		return g.sumBetween(g.seen.Sum, brought, length)
	}
	return g.sumBetween(0, 0, length)
}

// TailSum returns a checksum of the history's last tokens, which is enough to tell two answers apart.
func (g *Generation) TailSum() uint32 {
	const tail = 64
	return g.sumBetween(0, max(g.Length()-tail, 0), g.Length())
}

// sumBetween extends a checksum over a part of the history.
func (g *Generation) sumBetween(sum uint32, from, length int) uint32 {
	for from < min(length, g.history.Len()) {
		tokens, count := g.history.Run(from, length-from)
		sum, from = flow.Extend(sum, tokens), from+count
	}
	return sum
}

func (o *Owner) subscribe(b *Binding, m *wire.Subscribe, now clock.Time) {
	if g := b.generation; m.Sum != g.historySum(m.From) {
		o.startAfresh(g, wire.Unbind{}, now)
		return
	}
	if slot := &b.generation.slots[b.stage]; slot.current == b && m.From == 0 {
		slot.computes = true
	}
	b.feed = flow.NewFeed(b.peer.link, m)
	o.pump(b)
}

func (o *Owner) credit(m *wire.Credit) {
	if b := o.historyReader(m.Pair); b != nil {
		b.feed.Credit = max(b.feed.Credit, m.UpTo)
		o.pump(b)
	}
}

// pump sends a binding of the first stage what it lacks of the history.
func (o *Owner) pump(b *Binding) {
	history := &b.generation.history
	if g := b.generation; (g.Asking() || o.withholds) && b == g.slots[0].current { // other readers only rebuild
		return
	}
	if b.feed.Link == nil {
		return
	}
	if b.feed.Pump(history, b.generation.readable()) {
		o.congested.Add(b)
	}
}
