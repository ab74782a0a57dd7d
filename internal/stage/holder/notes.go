package holder

import (
	"encoding/binary"
	"slices"

	"fernhollow.example/baton/internal/base/codec"
	"fernhollow.example/baton/internal/wire"
	"fernhollow.example/baton/internal/wire/flow"
	"fernhollow.example/baton/model"
)

// This file has the bytes that the last stage returns with its tokens. They lie beside the log, so that
// a request without them pays nothing, and travel in the same message as their tokens, so that neither
// can arrive alone. Those of a preempted stream stay beside its chunks: see savednotes.go.

// maxNotesPerCopy keeps a copy within the size of a message.
const maxNotesPerCopy = 256

// keepNotes gives a binding the notes of some positions, from one on.
func (h *Holder) keepNotes(b *binding, from int, notes []string) {
	for i, note := range notes {
		if from+i < b.tokensFrom || !h.isLast() {
			continue
		}
		index := from + i - (b.prompt - 1)
		missing := max(index+1-len(b.notes), 0)
		b.notes = append(b.notes, make([]string, missing)...)
		b.extraBytes += int64(missing*wire.NoteOverhead + len(note) - len(b.notes[index]))
		b.notes[index] = note
	}
}

func (h *Holder) noteCopies() int64 { return wire.NoteCopies(h.config.Spec, h.config.Stage) }

// finalNoteBytes is what each of a binding's copies of its notes would take after its last token. It goes by
// those so far, and before the first token by the longest that they may be.
func (b *binding) finalNoteBytes(copies int64) int64 {
	if copies == 0 || b.noteBytes == 0 { // first, since every report asks this of every binding
		return 0
	}
	made, all := int64(b.computed()-b.firstToken()), int64(b.positions-b.firstToken())
	if made <= 0 {
		return all * int64(wire.NoteOverhead+b.noteBytes)
	}
	skipped := int64(min(b.seen.Length, len(b.notes)) * wire.NoteOverhead)
	return (skipped + (b.extraBytes-int64(len(b.sampling.Fields))-skipped)*all/made) / copies
}

func (b *binding) noteAt(position int) string {
	if index := position - (b.prompt - 1); index >= 0 && index < len(b.notes) {
		return b.notes[index]
	}
	return ""
}

// sendOutputs sends a reader the released outputs that it lacks, and reports whether its link is congested.
// Each token that the owner may lack goes by itself, with its note.
func (h *Holder) sendOutputs(b *binding, f *feed) (congested bool) {
	if b.drafts != nil && h.sendDrafted(b, f) {
		return false
	}
	if b.notes == nil {
		return f.PumpWith(&b.log, h.sumsToSend(b), b.released)
	}
	end := min(b.released, f.Credit)
	if f.Pump(&b.log, min(end, b.notedFrom)) {
		return true
	}
	for position := f.Next(); position < end; position++ {
		bulk := position < end-1
		if bulk && f.Link.Room() == 0 {
			return true
		}
		wire.SendData(f.Link, &wire.Data{Pair: f.Pair(), From: position, Count: 1}, append(slices.Clip(b.log.At(position)), b.noteAt(position)...))
		if f.Skip(1); bulk {
			f.Link.SentBulk()
		}
	}
	return false
}

// addNotes gives a transcript the notes that a binding has of its tokens: the first unbroken run of them.
func (h *Holder) addNotes(t *wire.Transcript, b *binding) {
	if b.noteBytes == 0 {
		return
	}
	for place := t.From; place < t.End(); place++ {
		note, ok := h.noteOf(b, place, t.Tokens[place-t.From])
		switch {
		case ok:
			t.Notes = append(t.Notes, note)
			t.NotesFrom = place + 1 - len(t.Notes)
		case t.Notes != nil:
			return
		}
	}
}

// noteOf returns the note of the token at a place in a binding's history, if the binding has it.
func (h *Holder) noteOf(b *binding, place int, token model.Token) (note string, ok bool) {
	if place > b.received() {
		return "", false
	}
	sum := flow.Extend(b.inSums.at[place], binary.LittleEndian.AppendUint32(nil, token))
	if index := place - b.prompt; index < len(b.inNotes) && b.inNotes[index].Sum == sum {
		return b.inNotes[index].Text, true
	}
	position := place - 1
	if !h.isLast() || position < max(b.tokensFrom, b.log.First()) || position >= b.log.Len() {
		return "", false
	}
	return b.noteAt(position), binary.LittleEndian.Uint32(b.log.At(position)) == token
}

// appendNotes adds to a copy's payload the notes of the positions from one to another, if there are any.
func (b *binding) appendNotes(payload []byte, from, to int) []byte {
	return b.appendNotesFrom(payload, max(from, b.firstToken()), to)
}

func (b *binding) appendNotesFrom(payload []byte, from, to int) []byte {
	if b.notes == nil {
		return payload
	}
	var notes []string
	for position := from; position < to; position++ {
		notes = append(notes, b.noteAt(position))
	}
	var c codec.Codec
	c.StartWriting(payload)
	codec.List(&c, &notes, (*codec.Codec).String)
	return c.Rest()
}

// cutNotes parts the payload of a copy from the notes of its last positions.
func cutNotes(payload []byte, count, positionBytes int) (positions []byte, notes []string, err error) {
	return cutNotesAt(payload, count*positionBytes, count)
}

// cutNotesAt is cutNotes for count positions that take size bytes in all.
func cutNotesAt(payload []byte, size, count int) (positions []byte, notes []string, err error) {
	if len(payload) == size {
		return payload, nil, nil
	}
	var c codec.Codec
	c.StartReading(payload[min(size, len(payload)):])
	var read []string // apart from notes, which would otherwise be allocated for every copy
	codec.List(&c, &read, (*codec.Codec).String)
	tooLong := func(note string) bool { return len(note) > model.MaxNoteBytes }
	if c.Err() != nil || len(c.Rest()) > 0 || len(read) > count || slices.ContainsFunc(read, tooLong) {
		return nil, nil, codec.ErrMalformed
	}
	return payload[:size], read, nil
}
