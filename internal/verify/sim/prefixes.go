package sim

import (
	"cmp"
	"slices"
	"time"

	"fernhollow.example/baton/internal/gateway/owner"
	"fernhollow.example/baton/model"
)

// drawPrefixCrowd sends requests that begin with more or less of one prompt, and of two ways to go on from it.
// A few have another key, and so may share nothing with the rest.
func (w *world) drawPrefixCrowd() {
	random := w.random
	system, seed := randomPrompt(random, 65+random.IntN(100)), uint64(random.Uint32())
	documents := [][]model.Token{slices.Concat(system, randomPrompt(random, 70)), slices.Concat(system, randomPrompt(random, 140))}
	spread, firstOfKey := w.upTo(2*time.Second), map[string]*client{}
	for i := range 3 + random.IntN(8) {
		request := owner.Request{
			Prompt:    slices.Concat(oneOf(random, system, documents[0], documents[1], documents[1]), randomPrompt(random, random.IntN(20))),
			MaxTokens: 1 + random.IntN(60), Sampling: model.Sampling{Seed: seed}, Resumable: i%3 != 2 && !w.patient,
		}
		if w.stateIgnoresSampling {
			request.Sampling.Seed = uint64(random.Uint32())
		}
		if w.chance(0.1) {
			request.Client = "another key"
		}
		c := w.send(w.upTo(spread), request)
		firstOfKey[request.Client] = cmp.Or(firstOfKey[request.Client], c)
		c.twin = firstOfKey[request.Client]
	}
}
