package owner

import (
	"fernhollow.example/baton/internal/wire"
	"fernhollow.example/baton/internal/wire/flow"
)

// This file lets the tokens that an inexact model first gave stand in a resume, with their notes. See [wire.Notes].

// noteFeed is a current binding's exchange of notes. A new note goes out with its token. Those from before the
// binding came follow when the link has room, the newest first, since a client is likeliest to have missed those.
type noteFeed struct {
	flow.Place
	binding *Binding
	unsent  int // the end of the notes that it lacks
}

func (o *Owner) keepsNotes(g *Generation) bool {
	return g.noteBytes > 0 && wire.KeepsNotes(o.config.Spec)
}

// shareNote keeps the note that the last stage has given with the history's next token, and sends it to the other stages.
func (o *Owner) shareNote(g *Generation, note []byte) {
	if !o.keepsNotes(g) {
		return
	}
	index := g.putNote(string(note))
	for stage, s := range g.slots {
		b := s.current
		o.startNotes(b)
		if b.phase != lost && !wire.SiftsNotes(o.config.Spec, stage) {
			o.coder.Send(b.peer.link, &wire.Notes{Ref: wire.Ref{Binding: b.id}, From: index, Notes: g.notes[index:]})
		}
	}
}

// keepGivenNote is shareNote for a note from a transcript. Those come by the thousand, so they wait for room on the links.
func (o *Owner) keepGivenNote(g *Generation, note string) {
	if !o.keepsNotes(g) {
		return
	}
	index := g.putNote(note)
	for _, s := range g.slots {
		if f := &s.current.notes; f.binding != nil {
			f.unsent = index + 1
			o.lackingNotes.Add(f)
		}
	}
}

// putNote keeps the note of the history's first unconfirmed token, and returns its index.
func (g *Generation) putNote(text string) (index int) {
	sum := g.seen.Sum
	if index = g.outputs(); index > g.seen.Length {
		sum = g.notes[index-1].Sum
	}
	g.notes.Put(index, wire.Note{Sum: g.sumBetween(sum, g.Length(), g.Length()+1), Text: text})
	return index
}

func (g *Generation) outputs() int { return g.Length() - g.prompt }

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
