package tiny

import (
	"math"
	"math/rand/v2"
)

const weightSeed = 1

// Each part draws from a stream of its own, so that a stage makes its weights alone.
// Layers use their index.
const (
	embeddingStream = layers + iota
	headStream
)

// randomMatrix returns uniform weights with a variance of gain squared over columns.
func randomMatrix(source *rand.PCG, rows, columns int, gain float32) matrix {
	const bits = 24 // what a float32 holds exactly
	unit := gain * float32(math.Sqrt(3/float64(columns))) / (1 << (bits - 1))
	m := make(matrix, rows*columns)
	for i := range m {
		m[i] = mul(float32(int64(source.Uint64())>>(64-bits)), unit)
	}
	return m
}

func newEmbedding() matrix {
	return randomMatrix(rand.NewPCG(weightSeed, embeddingStream), vocabulary, width, 8)
}

func newLayer(index int) layer {
	source := rand.NewPCG(weightSeed, uint64(index))
	return layer{
		query:    randomMatrix(source, width, width, 1),
		keyValue: randomMatrix(source, 2*width, width, 1),
		mix:      randomMatrix(source, width, width, 1),
		up:       randomMatrix(source, hiddenWidth, width, 1),
		down:     randomMatrix(source, width, hiddenWidth, 1),
	}
}

// newHead gives the output layer a bias toward words, so that the nonsense is printable and a
// sampled text ends after a few hundred tokens. Other bytes appear at high temperatures.
func newHead() *head {
	h := &head{weights: randomMatrix(rand.NewPCG(weightSeed, headStream), vocabulary, width, 1)}
	for token := range h.bias {
		if token < 'a' || token > 'z' {
			h.bias[token] = -16
		}
	}
	for _, vowel := range "aeiou" {
		h.bias[vowel] = 1
	}
	h.bias[' '], h.bias[endOfText] = 2, 0
	return h
}
