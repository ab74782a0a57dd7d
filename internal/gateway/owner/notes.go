package owner

import (
	"encoding/binary"
	"slices"

	"fernhollow.example/baton/internal/wire"
	"fernhollow.example/baton/internal/wire/flow"
	"fernhollow.example/baton/model"
)

// This file lets the tokens that an inexact model first gave stand in a resume, with their notes. See [wire.Notes].

// noteFeed is a current binding's exchange of notes. A new note goes out with its token. Those from before the
// binding came follow when the link has room, the newest first, since a client is likeliest to have missed those.
type noteFeed struct {
	flow.Place
	binding *Binding
	unsent  int // the end of the notes that it lacks
	awaited int // the first note that it has promised a resume and not sent, or 0
}

// noteKey is a token's place in the answer, and the checksum of the history up to it. Stages may have followed different ones.
type noteKey struct {
	index int
	sum   uint32
}

func (o *Owner) keepsNotes(g *Generation) bool {
	return g.noteBytes > 0 && wire.KeepsNotes(o.config.Spec)
}

// follow returns the next token and its note, given the last stage's. If that stage of an inexact model has been
// rebuilt, it may have another token than it first gave. The first stands, since steps have run on it.
func (o *Owner) follow(g *Generation, token model.Token, note []byte) (model.Token, []byte) {
	given := token
	if len(g.followed) > 0 {
		token, note = g.preferFollowed(token, note)
	}
	if !o.keepsNotes(g) {
		return token, note
	}
	index := g.outputs()
	g.notes.Put(index, wire.Note{Sum: g.sumWith(token), Text: string(note)})
	for stage, s := range g.slots {
		b := s.current
		o.startNotes(b)
		if b.phase != lost && (token != given || !wire.SiftsNotes(o.config.Spec, stage)) {
			o.coder.Send(b.peer.link, &wire.Notes{Ref: wire.Ref{Binding: b.id}, From: index, Notes: g.notes[index:]})
		}
	}
	return token, note
}

func (g *Generation) preferFollowed(token model.Token, note []byte) (model.Token, []byte) {
	first := g.followed[0]
	g.followed = g.followed[1:]
	if g.noteBytes == 0 {
		return first, note
	}
	key := noteKey{g.outputs(), g.sumWith(first)}
	if kept, ok := g.comingNotes[key]; ok {
		delete(g.comingNotes, key)
		return first, []byte(kept)
	}
	if first != token {
		g.followed = nil // no survivor has its note
	}
	return token, note
}

func (g *Generation) outputs() int { return g.history.Len() - g.prompt }

// sumWith is the checksum of the history and one more token.
func (g *Generation) sumWith(token model.Token) uint32 {
	next := binary.LittleEndian.AppendUint32(nil, token)
	if len(g.notes) == 0 {
		return flow.Extend(g.historySum(g.history.Len()), next)
	}
	return flow.Extend(g.notes[len(g.notes)-1].Sum, next)
}

// startNotes has a current binding sent the notes from before it came, unless that has begun.
func (o *Owner) startNotes(b *Binding) {
	if f := &b.notes; f.binding == nil {
		f.binding, f.unsent = b, b.generation.outputs()
		o.lackingNotes.Add(f)
	}
}

// offerNotes is for a binding that has become current. One that sifts them waits for its first token, when it has its own to compare.
func (o *Owner) offerNotes(b *Binding) {
	if o.keepsNotes(b.generation) && !wire.SiftsNotes(o.config.Spec, b.stage) {
		o.startNotes(b)
	}
}

// sendEarlierNotes sends one message of them.
func (o *Owner) sendEarlierNotes(f *noteFeed) {
	b, g := f.binding, f.binding.generation
	if b.index < 0 || f.unsent == g.seen.Length {
		return
	}
	if from := max(f.unsent-wire.RoomForNotes(b.peer.link, g.noteBytes), g.seen.Length); from < f.unsent {
		o.coder.Send(b.peer.link, &wire.Notes{Ref: wire.Ref{Binding: b.id}, From: from, Notes: g.notes[from:f.unsent]})
		b.peer.link.SentBulk()
		f.unsent = from
	}
	o.lackingNotes.Add(f)
}

// takeNotes keeps those that are of tokens yet to come.
func (o *Owner) takeNotes(b *Binding, m *wire.Notes) {
	g := b.generation
	if g.comingNotes == nil {
		g.comingNotes = map[noteKey]string{}
	}
	for i, note := range m.Notes {
		if index := m.From + i; index >= g.outputs() && note != (wire.Note{}) {
			g.comingNotes[noteKey{index, note.Sum}] = note.Text
		}
	}
	if b.notes.awaited = 0; m.More {
		b.notes.awaited = m.From + len(m.Notes)
	}
	o.pump(g.slots[0].current)
}

// awaitsNote reports whether the note of a resume's next token is on its way. A replay could otherwise outrun it.
func (g *Generation) awaitsNote() bool {
	return g.comingNotes != nil && slices.ContainsFunc(g.slots, func(s slot) bool {
		return s.current.notes.awaited > 0 && s.current.notes.awaited <= g.outputs()
	})
}
