package wire

import (
	"iter"
	"slices"

	"fernhollow.example/baton/internal/base/codec"
	"fernhollow.example/baton/model"
)

// This file has the transcripts from which a resume goes forward.

const (
	// MaxTranscribed is the most tokens in a transcript. A resume that lacks more gets none.
	MaxTranscribed = 1 << 17
	// MaxTranscribedNotes is the most bytes of notes in a message with a transcript.
	MaxTranscribedNotes = 1 << 20
	// transcriptOverhead is about what one takes in memory with no tokens.
	transcriptOverhead = 320
)

// Ending says why an answer ended before its last position.
type Ending uint8

// The endings.
const (
	Unended   Ending = iota
	EndOfText        // the model ended it
	Stopped          // its reader did, as at a stop string
)

// Transcript is the end of a completion's history. Its lists are never changed in place, so they can be shared.
type Transcript struct {
	// From is the place of the first token in the history, and Sum the history's checksum up to and with the last.
	From   int
	Tokens []model.Token
	Sum    uint32
	// Notes are those of the tokens from the place NotesFrom on. There may be too few.
	NotesFrom int
	Notes     []string
	// Signed means that the stream's owner wrote it, and so the rest. Otherwise a stage has read it from its own logs.
	Signed bool
	Ending Ending
	Found  int    // the prompt's cached prefix
	Build  uint32 // of its holders
	Makers Makers // all holders that the tokens may rest on
}

func (t *Transcript) fields(c *codec.Codec) {
	c.Count(&t.From)
	codec.List(c, &t.Tokens, (*codec.Codec).Uint32)
	c.Uint32(&t.Sum)
	c.Count(&t.NotesFrom)
	codec.List(c, &t.Notes, (*codec.Codec).String)
	if c.Bool(&t.Signed); t.Signed {
		c.Byte((*uint8)(&t.Ending))
		c.Count(&t.Found)
		c.Uint32(&t.Build)
		t.Makers.fields(c)
	}
}

// End is the history's length.
func (t *Transcript) End() int { return t.From + len(t.Tokens) }

// Note returns the note of the token at a place, if the transcript has it.
func (t *Transcript) Note(place int) (note string, ok bool) {
	if i := place - t.NotesFrom; i >= 0 && i < len(t.Notes) {
		return t.Notes[i], true
	}
	return "", false
}

// Bytes is about the memory that the transcript takes, and more than it takes in a message.
func (t *Transcript) Bytes() int64 {
	bytes := transcriptOverhead + model.TokenBytes*(len(t.Tokens)+len(t.Makers))
	for _, note := range t.Notes {
		bytes += NoteOverhead + len(note)
	}
	return int64(bytes)
}

// Adds reports whether the transcript has news for a history of some length.
func (t *Transcript) Adds(length int) bool {
	return t.From <= length && (length < t.End() || length == t.End() && t.Ending != Unended)
}

// After returns what follows a history of some length, to which it adds. more means that it has left notes out.
func (t *Transcript) After(length int) (rest Transcript, more bool) {
	rest = *t
	rest.From, rest.Tokens = length, t.Tokens[length-t.From:]
	skipped := min(max(length-t.NotesFrom, 0), len(t.Notes))
	rest.NotesFrom, rest.Notes = t.NotesFrom+skipped, t.Notes[skipped:]
	fit := notesThatFit(slices.All(rest.Notes))
	more, rest.Notes = fit < len(rest.Notes), rest.Notes[:fit]
	return rest, more
}

// Pack returns the transcript as the payload of a [Remnant]. If its notes do not all fit, it has the latest.
func (t *Transcript) Pack() []byte {
	short, skipped := *t, len(t.Notes)-notesThatFit(slices.Backward(t.Notes))
	short.NotesFrom, short.Notes = t.NotesFrom+skipped, t.Notes[skipped:]
	var c codec.Codec
	c.StartWriting(nil)
	short.fields(&c)
	return c.Rest()
}

// Unpack reads what Pack wrote.
func (t *Transcript) Unpack(payload []byte) error {
	var c codec.Codec
	c.StartReading(payload)
	t.fields(&c)
	return c.Err()
}

func notesThatFit(notes iter.Seq2[int, string]) (count int) {
	bytes := 0
	for _, note := range notes {
		if bytes += NoteOverhead + len(note); bytes > MaxTranscribedNotes {
			break
		}
		count++
	}
	return count
}

// Transcribed gives a generation the tokens that a holder has beyond its history. It goes ahead of the answer to a [Question].
type Transcribed struct {
	Generation uint64
	Transcript
	// More means that the holder has more notes, and sends them if it is asked again.
	More bool
	// Outputs means that the tokens are the holder's own results, which no owner may have had.
	Outputs bool
}

func (*Transcribed) kind() uint8 { return kindTranscribed }
func (m *Transcribed) fields(c *codec.Codec) {
	c.Uint64(&m.Generation)
	m.Transcript.fields(c)
	c.Flags(&m.More, &m.Outputs)
}
