package holder

import (
	"fernhollow.example/baton/internal/wire"
	"fernhollow.example/baton/internal/wire/flow"
)

// This file keeps the notes of the tokens that an inexact model's stage has stepped on, for its transcripts. See [wire.Notes].

func (h *Holder) takeNotes(b *binding, m *wire.Notes) {
	if wire.SiftsNotes(h.config.Spec, h.config.Stage) {
		for i, note := range m.Notes {
			if note.Sum == b.ownNote(m.From+i).Sum {
				m.Notes[i] = wire.Note{}
			}
		}
	}
	b.takeInputNotes(m.From, m.Notes)
}

func (b *binding) takeInputNotes(from int, notes wire.NoteLog) {
	if from+len(notes) <= b.positions {
		b.extraBytes += b.inNotes.Put(from, notes...)
	}
}

// ownNote is the note of a token that the last stage has computed, or else zero.
func (b *binding) ownNote(index int) wire.Note {
	position := b.prompt - 1 + index
	if position < b.log.First() || position >= b.log.Len() {
		return wire.Note{}
	}
	return wire.Note{Sum: flow.Extend(b.inSums.at[position+1], b.log.At(position)), Text: b.noteAt(position)}
}
