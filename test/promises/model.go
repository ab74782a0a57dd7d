package main

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"strings"
)

// model is the fake model, written from its definition so that it shares no mistake with baton's.
type model struct{ stages, work, stateBytes, activationBytes int }

// generate returns the n tokens that follow prompt.
func (m model) generate(prompt []int, n int) []int {
	history := append([]int(nil), prompt...)
	states := make([][][sha256.Size]byte, m.stages)
	for p := 0; len(history) < len(prompt)+n; p++ {
		x := binary.BigEndian.AppendUint16(nil, uint16(history[p]))
		for stage := range states {
			h := m.step(stage, states[stage], x)
			states[stage] = append(states[stage], h)
			out := sha256.Sum256(append(h[:], 1))
			x = bytes.Repeat(out[:], m.activationBytes/sha256.Size)
		}
		if p == len(history)-1 {
			history = append(history, int(binary.BigEndian.Uint16(x)))
		}
	}
	return history[len(prompt):]
}

// step returns a stage's next state. A state repeats one hash, so only that is kept.
func (m model) step(stage int, states [][sha256.Size]byte, x []byte) [sha256.Size]byte {
	var last [sha256.Size]byte
	p := len(states)
	if p > 0 {
		last = states[p-1]
	}
	h := sha256.Sum256(append(append([]byte{byte(stage)}, last[:]...), x...))
	if p > 0 {
		j := binary.BigEndian.Uint64(h[:]) % uint64(p)
		h = sha256.Sum256(append(h[:], bytes.Repeat(states[j][:], m.stateBytes/sha256.Size)...))
	}
	for range m.work {
		h = sha256.Sum256(h[:])
	}
	return h
}

func tokenize(text string) []int {
	tokens := make([]int, len(text))
	for i := range len(text) {
		tokens[i] = int(text[i])
	}
	return tokens
}

func spell(tokens []int) string {
	const consonants, vowels = "bdfghjklmnprstvz", "aiou"
	var text []byte
	for _, t := range tokens {
		text = append(text, ' ', consonants[t>>12&15], vowels[t>>10&3], consonants[t>>6&15], vowels[t>>4&3], consonants[t&15])
	}
	return string(text)
}

// Answer is what a failure-free run gives.
type Answer struct {
	Tokens       []int
	Text, Finish string
}

// answer ends tokens at the one that completes stop, if any does.
func answer(tokens []int, stop string) Answer {
	const letters = len(" lusab")
	text := spell(tokens)
	if at := strings.Index(text, stop); stop != "" && at >= 0 {
		return Answer{tokens[:(at+len(stop)+letters-1)/letters], text[:at], "stop"}
	}
	return Answer{tokens, text, "length"}
}
