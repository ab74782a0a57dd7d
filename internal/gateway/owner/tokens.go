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

// takeTokens reads the last stage's log, where each position has the token that follows it.
func (o *Owner) takeTokens(s *link.Session, m *wire.Data, payload []byte, now clock.Time) error {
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
		g.inSum, g.progressAt, kind = flow.Extend(g.inSum, tokens), now, record.Accepted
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
	if g.Held() || g.preempted {
		o.config.Policy.Changed(g)
	}
	if g.in.Cursor == g.history.Len() {
		token, note := o.follow(g, binary.LittleEndian.Uint32(tokens[len(tokens)-model.TokenBytes:]), note)
		o.emit(g, token, note, now)
	} else if m.From < g.left.passed {
		o.pumpReaders(g) // see readable
	}
	if g.id != 0 && g.slots[len(g.slots)-1].current.phase == yielded {
		o.repair(g, now)
	}
	return nil
}

// takeFollowed keeps the tokens that a stage has had beyond the history, if those that it has had before them are the history's.
func (g *Generation) takeFollowed(m *wire.Reused) {
	given := g.history.Len() - g.known
	if len(m.Followed)-given <= len(g.followed) {
		return
	}
	sum := m.After
	for _, token := range m.Followed[:given] {
		sum = flow.Extend(sum, binary.LittleEndian.AppendUint32(nil, token))
	}
	if sum == g.historySum(g.history.Len()) {
		g.followed = m.Followed[given:]
	}
}

// LikelyNotes is what a request's notes would take if each were the longest that this owner has seen, or 0 if it has seen none.
func (o *Owner) LikelyNotes(r *Request) int64 {
	return min(r.Extras().Notes, int64(r.MaxTokens)*int64(o.longestNote))
}

func (o *Owner) emit(g *Generation, token model.Token, note []byte, now clock.Time) {
	if vocabulary := o.config.Spec.Vocabulary; int(token) >= vocabulary { // it could crash whatever looks it up
		o.end(g, fmt.Errorf("%w: it gave token %d, outside its vocabulary of %d", ErrModel, token, vocabulary), false, now)
		return
	}
	if !g.ignoreEndOfText && slices.Contains(o.config.Spec.EndOfText, token) {
		o.end(g, nil, true, now)
		return
	}
	if o.config.Audit != nil {
		o.record(record.Event{Kind: record.Emitted, From: g.history.Len(), Value: uint64(token)}, g, now)
	}
	g.tellReused()
	o.counts.Tokens++
	if g.noteBytes > 0 {
		o.longestNote = max(o.longestNote, wire.NoteOverhead+len(note))
	}
	if g.earlier.Generation != 0 && (g.Fresh() || slices.ContainsFunc(g.slots, g.replays)) {
		o.config.Policy.Changed(g) // it may now adopt its standbys, which a second resume would not find
	}
	g.seeking = nil
	g.append(token)
	g.sink.Token(token, note, now)
	switch {
	case g.history.Len() == g.positions || g.atStop():
		o.end(g, nil, false, now)
	default:
		o.pumpReaders(g)
	}
}

// pumpReaders is for when more of the history can be read.
func (o *Owner) pumpReaders(g *Generation) {
	o.pump(g.slots[0].current)
	for _, reader := range g.refills {
		o.pump(reader)
	}
}

// historySum returns the checksum of the history's first tokens.
func (g *Generation) historySum(length int) uint32 { return g.sumBetween(0, length) }

// TailSum returns a checksum of the history's last tokens, which is enough to tell two answers apart.
func (g *Generation) TailSum() uint32 {
	const tail = 64
	return g.sumBetween(max(g.Length()-tail, 0), g.Length())
}

func (g *Generation) sumBetween(from, length int) (sum uint32) {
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
	if g := b.generation; (g.Asking() || g.awaitsNote() || o.withholds) && b == g.slots[0].current { // other readers only rebuild
		return
	}
	if b.feed.Link == nil {
		return
	}
	if b.feed.Pump(history, b.generation.readable()) {
		o.congested.Add(b)
	}
}
