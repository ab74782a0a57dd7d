package main

import (
	"bytes"
	"crypto/sha256"
	"crypto/subtle"
	"encoding/binary"
)

// The work is the same for every peer. The first stage turns a token into an activation, each
// stage replaces the activation's first 32 bytes and carries the rest, and the last gives a token.
const (
	stages = 4
	// generationTokens is the mean output length of the Azure conversation trace.
	generationTokens = 211
	tokenBytes       = 4
	vocabulary       = 1 << 31

	minBytes    = sha256.Size + tokenBytes
	maxBytes    = 64 << 10
	maxStreams  = 10_000
	maxReplicas = 250
)

var le = binary.LittleEndian

// chain is one generation's state at one stage.
type chain [sha256.Size]byte

// advance is the computation of a step: one hash of the state and the start of the input.
func (c *chain) advance(in []byte) {
	subtle.XORBytes(c[:], c[:], in)
	*c = sha256.Sum256(c[:])
}

// token is the last stage's output. It depends on the end of the input, which is only carried.
func (c *chain) token(in []byte) uint32 {
	return (le.Uint32(c[:]) ^ le.Uint32(in[len(in)-tokenBytes:])) % vocabulary
}

// padding is what the first stage puts after the hash.
func padding(size int) []byte { return bytes.Repeat([]byte{0xa5}, size) }

// prompt is the only prompt token of a stream's n-th generation.
func prompt(stream int, n int64) uint32 { return uint32((n*maxStreams + int64(stream)) % vocabulary) }

// fold adds a token to an order-sensitive checksum.
func fold(sum uint64, token uint32) uint64 { return sum*1099511628211 + uint64(token) }

// expected returns the checksum of a stream's first tokens, computed in this process.
func expected(stream int, tokens int64) (sum uint64) {
	var (
		chains [stages]chain
		token  uint32
	)
	activation := padding(minBytes)
	for n := range tokens {
		if n%generationTokens == 0 {
			chains, token = [stages]chain{}, prompt(stream, n/generationTokens)
		}
		in := le.AppendUint32(make([]byte, 0, tokenBytes), token)
		for k := range chains {
			chains[k].advance(in)
			copy(activation, chains[k][:])
			in = activation
		}
		token = chains[stages-1].token(activation)
		sum = fold(sum, token)
	}
	return sum
}
