package holder

import (
	"slices"

	"fernhollow.example/baton/internal/wire"
	"fernhollow.example/baton/internal/wire/flow"
)

// This file keeps the notes of the tokens that an inexact model's stage has stepped on, and gives them to a resume. See [wire.Notes].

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

// startReturningNotes is for a binding that a resume has taken over. The first goes at once, to say that more will come.
func (h *Holder) startReturningNotes(b *binding) {
	if owed := (wire.Span{From: b.known - b.prompt, To: len(b.inNotes)}); owed.From < owed.To {
		b.owedNotes, h.owingNotes = owed, append(h.owingNotes, b)
		h.sendOwedNotes(b, 1)
	}
}

// returnNotes sends each resume more of them, if its link has room. Those that had none go first the next time.
func (h *Holder) returnNotes() {
	var served []*binding
	h.owingNotes = slices.DeleteFunc(h.owingNotes, func(b *binding) bool {
		if b.owner == nil || b.owedNotes.From == b.owedNotes.To {
			return true
		}
		room := wire.RoomForNotes(b.owner.link, b.noteBytes)
		if room > 0 {
			h.sendOwedNotes(b, room)
			b.owner.link.SentBulk()
			served = append(served, b)
		}
		return room > 0
	})
	h.owingNotes = append(h.owingNotes, served...)
}

func (h *Holder) sendOwedNotes(b *binding, most int) {
	from, to := b.owedNotes.From, min(b.owedNotes.From+most, b.owedNotes.To)
	b.owedNotes.From = to
	h.coder.Send(b.owner.link, &wire.Notes{Ref: wire.Ref{Binding: b.id}, From: from, Notes: b.inNotes[from:to], More: to < b.owedNotes.To})
}
