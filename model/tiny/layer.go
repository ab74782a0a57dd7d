package tiny

import (
	"math"

	"fernhollow.example/baton/internal/base/blocks"
)

// layer is a pre-norm block of causal attention and a ReLU feed-forward network. Positions enter
// through ALiBi, a penalty on distance, which needs no sines.
type layer struct {
	query, keyValue, mix, up, down matrix
}

// alibiSlopes is each head's penalty for one position of distance.
var alibiSlopes = [heads]float32{1.0 / 4, 1.0 / 16, 1.0 / 64, 1.0 / 256}

// forward updates x, the activation of the cache's last position, and fills in that position's key
// and value. This layer's part of each record starts at offset.
func (l *layer) forward(x *vector, cache *blocks.Array, offset int) {
	var (
		query    vector
		keyValue [2 * width]float32
		hidden   [hiddenWidth]float32
	)
	in := normalized(*x)
	l.query.addProduct(query[:], in[:])
	l.keyValue.addProduct(keyValue[:], in[:])
	putFloats(cache.At(cache.Len() - 1)[offset:], keyValue[:])

	var attended vector
	for h, slope := range alibiSlopes {
		from, to := h*headWidth, (h+1)*headWidth
		attend(attended[from:to], query[from:to], slope, cache, offset+from*floatBytes)
	}
	l.mix.addProduct(x[:], attended[:])

	in = normalized(*x)
	l.up.addProduct(hidden[:], in[:])
	for i := range hidden {
		hidden[i] = max(hidden[i], 0)
	}
	l.down.addProduct(x[:], hidden[:])
}

// attend computes one head, whose keys start at offset in each record. It takes the softmax in one
// pass, rescaling what it has whenever it meets a higher score.
func attend(dst, query []float32, slope float32, cache *blocks.Array, offset int) {
	scale := float32(1 / math.Sqrt(headWidth))
	highest, total := float32(-math.MaxFloat32), float32(0)
	for distance := range cache.Len() {
		key := cache.At(cache.Len() - 1 - distance)[offset:]
		var match float32
		for i, q := range query {
			match += mul(q, floatAt(key, i))
		}
		score := mul(match, scale) - mul(slope, float32(distance))

		kept, weight := float32(1), float32(1)
		if score > highest {
			kept, highest = exp(highest-score), score
		} else {
			weight = exp(score - highest)
		}
		total = mul(total, kept) + weight
		for i := range dst {
			dst[i] = mul(dst[i], kept) + mul(weight, floatAt(key[vectorBytes:], i))
		}
	}
	for i := range dst {
		dst[i] /= total
	}
}
