package warmup

import (
	"bytes"
	"errors"

	"fernhollow.example/baton/model"
)

// ErrDraftsDiffer is the verdict of [CheckDrafts].
var ErrDraftsDiffer = errors.New("the engine computes other results after drafts have been truncated than if they had never run")

// CheckDrafts returns [ErrDraftsDiffer] if wrong drafts leave a trace in a state, which would give wrong tokens unnoticed.
// It passes an engine that takes no drafts, or does not repeat its results.
func CheckDrafts(engine model.Engine, spec model.Spec, stage int) error {
	drafts := model.DraftsOf(engine, spec)
	if drafts == 0 {
		return nil
	}
	var failure error
	after := func(drafts int) (results []byte) {
		if failure == nil {
			failure = rehearse(engine, spec, stage, func(r *rehearsal) (err error) {
				results, err = r.resultsAfterDrafts(drafts)
				return err
			})
		}
		return results
	}
	want, got := after(0), after(drafts)
	if bytes.Equal(got, want) || !bytes.Equal(want, after(0)) || failure != nil {
		return failure
	}
	return ErrDraftsDiffer
}

// resultsAfterDrafts runs a token with some drafts, takes those back, and returns the next outputs and the state.
func (r *rehearsal) resultsAfterDrafts(drafts int) ([]byte, error) {
	prompt := min(movedPositions, r.spec.MaxPositions/2)
	next := min(nextPositions, r.limits.Positions, r.spec.MaxPositions-prompt-1)
	generation := r.newGeneration(prompt, FirstInput)
	if err := r.runInCalls(prompt, generation); err != nil || next < 1 {
		return nil, err
	}
	generation.Drafts = min(drafts, r.limits.Positions-1, next)
	outputs, err := r.run(1+generation.Drafts, generation)
	if err != nil {
		return nil, err
	}
	if drafting, ok := r.engine.(model.Drafting); ok && generation.Drafts > 0 {
		drafting.Truncate(generation.State, prompt+1)
	}
	generation.Position, generation.Drafts = prompt+1, 0
	r.random.Seed(FirstInput, 0) // other inputs than the drafts'
	later, err := r.run(next, generation)
	if err != nil {
		return nil, err
	}
	return bytes.Join([][]byte{outputs[:r.spec.OutBytes(r.stage)], later, r.export(generation)}, nil), nil
}
