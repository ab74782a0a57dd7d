package tiny

import (
	"cmp"
	"encoding/binary"
	"math/rand/v2"
	"slices"

	"fernhollow.example/baton/model"
)

// head turns the last layer's activation into a score for each token.
type head struct {
	weights matrix
	bias    [vocabulary]float32
}

func (h *head) logits(x vector) [vocabulary]float32 {
	logits, in := h.bias, normalized(x)
	h.weights.addProduct(logits[:], in[:])
	return logits
}

type candidate struct {
	token  model.Token
	weight float32
}

// sample picks the token that follows a position. It applies temperature, then top-k, then top-p.
func sample(logits []float32, sampling model.Sampling, position int) model.Token {
	candidates := make([]candidate, 0, vocabulary)
	for token, logit := range logits {
		candidates = append(candidates, candidate{model.Token(token), logit})
	}
	slices.SortFunc(candidates, func(a, b candidate) int {
		return cmp.Or(cmp.Compare(b.weight, a.weight), cmp.Compare(a.token, b.token))
	})
	best, temperature := candidates[0], float32(sampling.Temperature)
	if temperature <= 0 {
		return best.token
	}
	if sampling.TopK > 0 {
		candidates = candidates[:min(sampling.TopK, len(candidates))]
	}

	// From here on a weight is the running total, so both cuts are searches.
	var total float32
	for i, c := range candidates {
		total += exp((c.weight - best.weight) / temperature)
		candidates[i].weight = total
	}
	reaching := func(share float32) candidate {
		i, _ := slices.BinarySearchFunc(candidates, mul(share, total), func(c candidate, goal float32) int {
			return cmp.Compare(c.weight, goal)
		})
		return candidates[min(i, len(candidates)-1)]
	}
	if sampling.TopP > 0 && sampling.TopP < 1 {
		total = reaching(float32(sampling.TopP)).weight
	}
	return reaching(draw(sampling.Seed, position)).token
}

// draw returns a number in [0, 1) that depends only on its arguments. A generator that ran on from
// one position to the next would be state that a rebuild or a resume has to restore.
func draw(seed uint64, position int) float32 {
	var key [32]byte
	binary.LittleEndian.PutUint64(key[:], seed)
	binary.LittleEndian.PutUint64(key[8:], uint64(position))
	return float32(rand.NewChaCha8(key).Uint64()>>40) / (1 << 24)
}
