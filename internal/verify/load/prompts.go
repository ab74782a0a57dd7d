package load

import (
	"math/rand/v2"
	"slices"

	"fernhollow.example/baton/model"
)

// prompts makes random tokens. Two prompts share a prefix only where the traffic says so.
type prompts struct {
	vocabulary int
	// salt keeps one run's prompts from those of the last, which the cluster may still have.
	salt uint64
}

// first returns the prompt of an arrival, after a system prompt of the given length.
func (p prompts) first(system int, a Arrival) []model.Token {
	var prompt []model.Token
	for _, id := range a.Blocks {
		prompt = append(prompt, p.named(id, min(a.blockSize(), a.Prompt-len(prompt)))...)
	}
	const systemID = 0 // traffic has a system prompt or blocks, never both
	return slices.Concat(p.named(systemID, system), prompt, p.fresh(a.Prompt-len(prompt)))
}

// fresh returns n tokens that no other prompt has.
func (p prompts) fresh(n int) []model.Token { return p.named(rand.Uint64(), n) }

// named returns the first n tokens of the text with this id.
func (p prompts) named(id uint64, n int) []model.Token {
	random := rand.New(rand.NewPCG(p.salt, id))
	tokens := make([]model.Token, n)
	for i := range tokens {
		tokens[i] = model.Token(random.IntN(p.vocabulary))
	}
	return tokens
}
