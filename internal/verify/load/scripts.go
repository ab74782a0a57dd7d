package load

import (
	"context"
	"errors"
	"math/rand/v2"
	"runtime"
	"slices"
	"sync"

	"fernhollow.example/baton/model"
)

const (
	// seedTokens random tokens make each script differ from the others.
	seedTokens = 4
	// Scripts come in tiers. Each has twice as many as the last, of half the length, so that every
	// tier costs the same to compute and short requests, the usual ones, have the most variety.
	tiers          = 5
	longestScripts = 2
)

// A script is a text that the model wrote itself. Cut anywhere after its seed, the front is a prompt
// and the rest is the right answer to it. So a few scripts, computed before the run, check any number
// of requests of any lengths at the price of a comparison.
type script []model.Token

// scripts are sorted longest first.
type scripts []script

// writeScripts computes scripts for requests of up to longest tokens, on all cores.
func writeScripts(ctx context.Context, m model.Model, longest int, seed uint64) (scripts, error) {
	var all scripts
	for tier := range tiers {
		for range longestScripts << tier {
			all = append(all, make(script, min(longest>>tier+seedTokens, m.Spec().MaxPositions)))
		}
	}
	var wg sync.WaitGroup
	errs, cores := make([]error, len(all)), make(chan struct{}, runtime.GOMAXPROCS(0))
	for i, s := range all {
		cores <- struct{}{}
		wg.Go(func() {
			defer func() { <-cores }()
			if ctx.Err() == nil {
				errs[i] = s.write(m, rand.New(rand.NewPCG(seed, uint64(i))))
			}
		})
	}
	wg.Wait()
	if ctx.Err() != nil {
		return nil, ctx.Err()
	}
	return all, errors.Join(errs...)
}

func (s script) write(m model.Model, r *rand.Rand) error {
	seed := s[:min(seedTokens, len(s))]
	for i := range seed {
		seed[i] = model.Token(r.IntN(m.Spec().Vocabulary))
	}
	rest, err := rightAnswer(m, seed, len(s)-len(seed))
	copy(s[len(seed):], rest)
	return err
}

// rightAnswer returns the n tokens that the cluster must give for a prompt.
func rightAnswer(m model.Model, prompt []model.Token, n int) ([]model.Token, error) {
	return model.Run(endless{m}, prompt, n, model.Sampling{})
}

// endless is a model that writes on past an end-of-text token, as the requests ask for.
type endless struct{ model.Model }

func (m endless) Spec() model.Spec {
	spec := m.Model.Spec()
	spec.EndOfText = nil
	return spec
}

// cut returns a prompt and its right answer. A prompt is never shorter than a script's seed.
func (all scripts) cut(r *rand.Rand, a Arrival) (prompt, answer []model.Token) {
	from := max(a.Prompt, seedTokens)
	end := min(from+a.Output, len(all[0]))
	fitting := slices.IndexFunc(all, func(s script) bool { return len(s) < end })
	if fitting < 0 {
		fitting = len(all)
	}
	s := all[r.IntN(fitting)]
	return s[:from], s[from:end]
}
