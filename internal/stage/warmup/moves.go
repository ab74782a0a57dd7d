package warmup

import (
	"bytes"
	"errors"
	"fmt"
	"math/rand/v2"

	"fernhollow.example/baton/model"
)

// This file checks that moved state gives the same results. Standbys and cached prefixes are moved state, and
// nothing later compares what is computed from them, so an engine that fails here would give wrong tokens unnoticed.

// movedPositions are moved, and nextPositions are then computed from them.
const movedPositions, nextPositions = 12, 12

// ErrStateDiffers is the verdict of [CheckMoves].
var ErrStateDiffers = errors.New("the engine computes other results from state that was exported and imported")

// move is one way in which baton takes the state of a generation's first positions to another generation.
type move struct {
	name string
	// none means that the second generation computes them itself.
	none                                bool
	pieces, late, nextTurn, ownSampling bool
}

// causes are the moves that each have one difficulty, and everyCause has them all.
var (
	causes = []move{
		{name: "in one piece"},
		{name: "in two pieces", pieces: true},
		{name: "after later positions were computed, as a shared prefix is", late: true},
		{name: "from a reply into the prompt of a next turn", nextTurn: true},
		{name: "from a request with other sampling, which the spec says that state ignores", ownSampling: true},
	}
	everyCause = move{name: "as a cached prefix is", pieces: true, late: true, nextTurn: true, ownSampling: true}
)

// CheckMoves returns an error that wraps [ErrStateDiffers] if moved state gives other results. It passes an engine
// that does not repeat its results, since that shows nothing. Any other error is the engine's own.
func CheckMoves(engine model.Engine, spec model.Spec, stage int) error {
	if spec.NoExport {
		return nil
	}
	var failure error
	seed := rand.Uint64
	after := func(m move) (outputs []byte) {
		if failure == nil {
			failure = rehearse(engine, spec, stage, func(r *rehearsal) (err error) {
				outputs, err = r.resultsAfter(m, seed)
				return err
			})
		}
		return outputs
	}
	// An inexact engine may round what it exports, and what it computes in other calls.
	reference, suspect := move{none: true}, everyCause
	if spec.Inexact && spec.StateBytes > 0 {
		reference, suspect = causes[0], causes[2]
	}
	// Engines tell generations apart by their seeds, so they share one only if the results may depend on it.
	if bytes.Equal(after(reference), after(suspect)) {
		return failure
	}
	seed = func() uint64 { return FirstInput }
	want := after(reference)
	differs := func(m move) bool {
		got := after(m)
		return !bytes.Equal(got, want) && bytes.Equal(got, after(m)) && bytes.Equal(want, after(reference)) && failure == nil
	}
	if !differs(suspect) {
		return failure
	}
	for _, cause := range causes {
		if suspect == everyCause && differs(cause) {
			suspect = cause
			break
		}
	}
	return fmt.Errorf("%w %s. Each position must export its own %d bytes of state, which later positions do not change. "+
		"An engine whose state is not like that must declare that it has no export (Spec.NoExport in Go, or else no_export). "+
		"`baton modeltest` tries more", ErrStateDiffers, suspect.name, spec.StateBytes)
}

// resultsAfter makes a move, and returns the outputs of the next positions. The inputs are the same for every move.
func (r *rehearsal) resultsAfter(m move, seed func() uint64) ([]byte, error) {
	moved := min(movedPositions, r.limits.Positions, r.spec.MaxPositions/2)
	next := min(nextPositions, r.limits.Positions, r.spec.MaxPositions-moved)
	firstSampling, firstPrompt := model.Sampling{Seed: seed()}, moved // no made-up input has a temperature
	if m.ownSampling && r.spec.StateIgnoresSampling {
		firstSampling = model.Sampling{TopP: 0.5, TopK: 2, Seed: rand.Uint64()}
	}
	if m.nextTurn {
		firstPrompt = 1
	}
	first := r.newGenerationWith(firstPrompt, firstSampling)
	if _, err := r.run(moved, first); err != nil {
		return nil, err
	}
	if m.none {
		return r.run(next, first)
	}
	if m.late {
		inputs := *r.random
		r.random.Seed(FirstInput, 0) // other inputs than the second generation's
		if _, err := r.run(next, first); err != nil {
			return nil, err
		}
		*r.random = inputs
	}
	second, piece := r.newGeneration(moved, seed()), moved
	if m.pieces {
		piece = moved/2 + 1
	}
	for second.Position < moved {
		count := min(piece, moved-second.Position)
		state := make([]byte, count*r.spec.StateBytes)
		first.State.Export(state, second.Position, count)
		if err := second.State.Import(state, count); err != nil {
			return nil, err
		}
		second.Position += count
	}
	return r.run(next, second)
}
