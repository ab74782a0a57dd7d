package main

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"
)

// oracle is the fake model, run in one process with no failures.
type oracle struct {
	shape  clusterShape
	chains [][][32]byte // per stage, the digest of every position so far
	buf    []byte
}

func newOracle(shape clusterShape) *oracle {
	return &oracle{shape: shape, chains: make([][][32]byte, shape.Stages)}
}

// feed appends one token to the history and returns the token that follows it.
func (o *oracle) feed(token uint16) uint16 {
	input := binary.BigEndian.AppendUint16(nil, token)
	for stage, chain := range o.chains {
		var previous [32]byte
		if len(chain) > 0 {
			previous = chain[len(chain)-1]
		}
		o.buf = append(append(append(o.buf[:0], byte(stage)), previous[:]...), input...)
		h := sha256.Sum256(o.buf)
		if len(chain) > 0 {
			earlier := chain[binary.BigEndian.Uint64(h[:8])%uint64(len(chain))]
			o.buf = append(o.buf[:0], h[:]...)
			for range o.shape.StateBytes / 32 {
				o.buf = append(o.buf, earlier[:]...)
			}
			h = sha256.Sum256(o.buf)
		}
		for range o.shape.Work {
			h = sha256.Sum256(h[:])
		}
		o.chains[stage] = append(chain, h)
		out := sha256.Sum256(append(h[:], 1))
		input = bytes.Repeat(out[:], o.shape.ActivationBytes/32)
	}
	return binary.BigEndian.Uint16(input)
}

// firstWrong returns the index of the first token that a failure-free run would not give, or -1.
func firstWrong(shape clusterShape, prompt, tokens []uint16) int {
	if len(tokens) == 0 {
		return -1
	}
	o := newOracle(shape)
	var want uint16
	for _, token := range prompt {
		want = o.feed(token)
	}
	for i, token := range tokens {
		if token != want {
			return i
		}
		want = o.feed(token)
	}
	return -1
}

// spell is a token's text: a space and a five-letter word.
func spell(t uint16) string {
	const consonants, vowels = "bdfghjklmnprstvz", "aiou"
	return string([]byte{' ', consonants[t>>12], vowels[t>>10&3], consonants[t>>6&15], vowels[t>>4&3], consonants[t&15]})
}
