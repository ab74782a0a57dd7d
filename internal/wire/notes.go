package wire

import (
	"fernhollow.example/baton/endpoint/link"
	"fernhollow.example/baton/internal/base/codec"
	"fernhollow.example/baton/model"
)

// This file has the notes that go round with an inexact model's tokens.
//
// A rebuilt last stage may give another token than it first gave. The first must stand, since the other stages have
// stepped on it, and no rebuild can give its note. Any one stage may be all that survives, so each keeps the notes, and gives them to a resume.

// maxNotesBytes is the most in a [Notes], so that streams take short turns on a link.
const maxNotesBytes = 32 << 10

// KeepsNotes reports whether stages have the notes of the tokens that they have stepped on.
func KeepsNotes(spec model.Spec) bool { return spec.Inexact }

// SiftsNotes reports whether a stage keeps only the notes of tokens that it has not given itself.
func SiftsNotes(spec model.Spec, stage int) bool { return stage > 0 && stage == spec.Stages-1 }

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

// Notes carries a part of a [NoteLog] from an owner to a current binding. They come back in a [Transcript].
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

// RoomForNotes is how many notes of at most some size the next [Notes] on a link should have. At 0 it should wait.
func RoomForNotes(s *link.Session, noteBytes int) int {
	if s.Congested() { // they share the link with tokens, and no stream needs them at the network's rate
		return 0
	}
	size := NoteOverhead + noteBytes
	return (min(s.Room(), maxNotesBytes) + size - 1) / size
}
