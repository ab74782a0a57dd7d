// Package oracle is the fake model, run in one process with no failures. It is written from the
// model's formula, so that it shares no mistake with baton's.
package oracle

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"slices"
)

// Model is the settings that the tokens depend on.
type Model struct {
	Stages          int `json:"stages"`
	Work            int `json:"work"`
	StateBytes      int `json:"state_bytes"`
	ActivationBytes int `json:"activation_bytes"`
}

// A digest is one position's state at one stage, which only repeats it.
type digest = [sha256.Size]byte

// Generate returns the n tokens that follow a prompt.
func (m Model) Generate(prompt []uint16, n int) []uint16 {
	history := slices.Clone(prompt)
	states := make([][]digest, m.Stages)
	for position := 0; len(history) < len(prompt)+n; position++ {
		input := binary.BigEndian.AppendUint16(nil, history[position])
		for stage := range states {
			h := m.step(stage, states[stage], input)
			states[stage] = append(states[stage], h)
			out := sha256.Sum256(append(h[:], 1))
			input = bytes.Repeat(out[:], m.ActivationBytes/sha256.Size)
		}
		if position == len(history)-1 {
			history = append(history, binary.BigEndian.Uint16(input))
		}
	}
	return history[len(prompt):]
}

// step returns a stage's next state.
func (m Model) step(stage int, states []digest, input []byte) digest {
	var previous digest
	if len(states) > 0 {
		previous = states[len(states)-1]
	}
	buffer := make([]byte, 0, 512) // usually enough, and then on the stack
	h := sha256.Sum256(append(append(append(buffer, byte(stage)), previous[:]...), input...))
	if len(states) > 0 {
		earlier := states[binary.BigEndian.Uint64(h[:])%uint64(len(states))]
		buffer = append(buffer, h[:]...)
		for range m.StateBytes / sha256.Size {
			buffer = append(buffer, earlier[:]...)
		}
		h = sha256.Sum256(buffer)
	}
	for range m.Work {
		h = sha256.Sum256(h[:])
	}
	return h
}

// FirstWrong returns the index of the first token that a failure-free run would not give, or -1.
func (m Model) FirstWrong(prompt, tokens []uint16) int {
	for i, want := range m.Generate(prompt, len(tokens)) {
		if tokens[i] != want {
			return i
		}
	}
	return -1
}

// Tokenize gives each byte of a text a token.
func Tokenize(text string) []uint16 {
	tokens := make([]uint16, len(text))
	for i := range len(text) {
		tokens[i] = uint16(text[i])
	}
	return tokens
}

// Spell returns the text of tokens: a space and a five-letter word for each.
func Spell(tokens []uint16) string {
	const consonants, vowels = "bdfghjklmnprstvz", "aiou"
	var text []byte
	for _, t := range tokens {
		text = append(text, ' ', consonants[t>>12], vowels[t>>10&3], consonants[t>>6&15], vowels[t>>4&3], consonants[t&15])
	}
	return string(text)
}
