package model

import (
	"encoding/binary"
	"fmt"
	"math"
	"slices"
)

// MaxNoteBytes is the most that the last stage may return with one token.
const MaxNoteBytes = 2048

// SetNote gives bytes to go with the token that follows the step's i-th position. It is for the last
// stage, and a request that asks for notes needs one wherever it needs [Step.SetToken]. It copies the
// note, and panics if that is longer than [MaxNoteBytes].
func (s *Step) SetNote(i int, note []byte) {
	if len(note) > MaxNoteBytes {
		panic(fmt.Errorf("a note has %d bytes, and the limit is %d", len(note), MaxNoteBytes))
	}
	if s.Notes == nil {
		s.Notes = make([]string, s.Count)
	}
	s.Notes[i] = string(note)
}

// Logprob is a token and the natural logarithm of its probability.
type Logprob struct {
	Token Token
	Value float32
}

const logprobBytes = 8

// AppendLogprob appends to the note of a request with "logprobs". That has the chosen token, and
// then the "top_logprobs" likeliest, in order.
func AppendLogprob(note []byte, l Logprob) []byte {
	return binary.LittleEndian.AppendUint32(binary.LittleEndian.AppendUint32(note, l.Token), math.Float32bits(l.Value))
}

// Logprobs reads the note of a token, and reports what is wrong with it.
func (s Spec) Logprobs(token Token, note string) ([]Logprob, error) {
	if note == "" || len(note)%logprobBytes != 0 {
		return nil, fmt.Errorf("the note of a token has %d bytes, which are no log-probabilities", len(note))
	}
	all := make([]Logprob, 0, len(note)/logprobBytes)
	for pair := range slices.Chunk([]byte(note), logprobBytes) {
		l := Logprob{binary.LittleEndian.Uint32(pair), math.Float32frombits(binary.LittleEndian.Uint32(pair[4:]))}
		if int(l.Token) >= s.Vocabulary || math.IsNaN(float64(l.Value)) {
			return nil, fmt.Errorf("a note gives token %d of %d the log-probability %v", l.Token, s.Vocabulary, l.Value)
		}
		all = append(all, l)
	}
	if all[0].Token != token {
		return nil, fmt.Errorf("the note of token %d begins with token %d", token, all[0].Token)
	}
	return all, nil
}
