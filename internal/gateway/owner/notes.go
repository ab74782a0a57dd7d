package owner

import (
	"encoding/binary"

	"fernhollow.example/baton/internal/wire"
	"fernhollow.example/baton/internal/wire/flow"
	"fernhollow.example/baton/model"
)

// This file lets the tokens that an inexact model first gave stand in a resume, with their notes. See [wire.Notes].

// follow returns the next token and its note, given the last stage's. If that stage of an inexact model has been
// rebuilt, it may have another token than it first gave. The first stands, since steps have run on it.
func (o *Owner) follow(g *Generation, token model.Token, note []byte) (model.Token, []byte) {
	if len(g.followed) > 0 {
		token, note = g.preferFollowed(token, note)
	}
	if g.noteBytes > 0 && wire.KeepsNotes(o.config.Spec, 0) {
		index, kept := g.outputs(), wire.Note{Sum: g.sumWith(token), Text: string(note)}
		g.notes.Put(index, kept)
		g.noted = index + 1
	}
	return token, note
}

func (g *Generation) preferFollowed(token model.Token, note []byte) (model.Token, []byte) {
	first := g.followed[0]
	g.followed = g.followed[1:]
	if first == token || g.noteBytes == 0 {
		return first, note
	}
	if index := g.outputs(); index < len(g.notes) && g.notes[index].Sum == g.sumWith(first) {
		return first, []byte(g.notes[index].Text)
	}
	g.followed = nil // no survivor has its note
	return token, note
}

func (g *Generation) outputs() int { return g.history.Len() - g.prompt }

// sumWith is the checksum of the history and one more token.
func (g *Generation) sumWith(token model.Token) uint32 {
	next := binary.LittleEndian.AppendUint32(nil, token)
	if g.noted == 0 {
		return flow.Extend(g.historySum(g.history.Len()), next)
	}
	return flow.Extend(g.notes[g.noted-1].Sum, next)
}

// takeNotes keeps those that are of tokens yet to come.
func (g *Generation) takeNotes(m *wire.Notes) {
	for i, note := range m.Notes {
		if index := m.From + i; index >= g.outputs() && index < g.positions-g.prompt {
			g.notes.Put(index, note)
		}
	}
}

// sendNotes gives the first stage the notes of the tokens that it is about to read.
func (o *Owner) sendNotes(b *Binding) {
	if g := b.generation; b.notesSent < g.noted && b == g.Current(0) {
		o.coder.SendNotes(b.feed.Link, b.id, g.notes[:g.noted], max(b.notesSent, g.seen.Length))
		b.notesSent = g.noted
	}
}
