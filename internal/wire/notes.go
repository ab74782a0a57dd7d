package wire

import (
	"slices"

	"fernhollow.example/baton/endpoint/link"
	"fernhollow.example/baton/internal/base/codec"
	"fernhollow.example/baton/model"
)

// This file has the notes that go round with an inexact model's tokens.
//
// A rebuilt last stage may give another token than it first gave. The first must stand, since the other stages have
// stepped on it, and no rebuild can give its note. So the first stage keeps each token's note, and gives it to a resume.

// maxNotes keeps a [Notes] within the size of a message.
const maxNotes = 256

// KeepsNotes reports whether a stage has the notes of the tokens that it reads.
func KeepsNotes(spec model.Spec, stage int) bool { return spec.Inexact && stage == 0 }

// Note is what the last stage returned with a token.
type Note struct {
	// Sum is the checksum of the history up to and with that token. The note holds for no other history.
	Sum  uint32
	Text string
}

func (n *Note) fields(c *codec.Codec) {
	c.Uint32(&n.Sum)
	c.String(&n.Text)
}

// NoteLog has a completion's notes, by output token. One that is not known is zero.
type NoteLog []Note

func (l *NoteLog) fields(c *codec.Codec) {
	codec.List(c, (*[]Note)(l), func(c *codec.Codec, n *Note) { n.fields(c) })
}

// Put sets the notes from an index on, and returns by how many bytes the log has grown.
func (l *NoteLog) Put(from int, notes ...Note) (bytes int64) {
	missing := max(from+len(notes)-len(*l), 0)
	*l = append(*l, make(NoteLog, missing)...)
	replaced := (*l)[from:][:len(notes)]
	bytes = int64(missing*NoteOverhead) + NoteLog(notes).Bytes() - replaced.Bytes()
	copy(replaced, notes)
	return bytes
}

// Bytes is about the memory that the log takes, and more than it takes in a message.
func (l NoteLog) Bytes() (bytes int64) {
	for _, note := range l {
		bytes += int64(NoteOverhead + len(note.Text))
	}
	return bytes
}

// Notes carries a part of a [NoteLog], from an owner to a binding of the first stage or back.
type Notes struct {
	Ref
	From  int
	Notes NoteLog
}

func (*Notes) kind() uint8 { return kindNotes }
func (m *Notes) fields(c *codec.Codec) {
	m.Ref.fields(c)
	c.Count(&m.From)
	m.Notes.fields(c)
}

// SendNotes sends a log from an index on.
func (c *Coder) SendNotes(s *link.Session, binding uint64, log NoteLog, from int) {
	for part := range slices.Chunk(log[from:], maxNotes) {
		c.Send(s, &Notes{Ref: Ref{Binding: binding}, From: from, Notes: part})
		from += len(part)
	}
}
