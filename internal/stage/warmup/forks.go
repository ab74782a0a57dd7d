package warmup

import (
	"bytes"
	"errors"
	"fmt"
	"math/bits"

	"fernhollow.example/baton/model"
)

// This file checks that forked state gives the same results, for the same reason as moves.go.

// ErrForkDiffers is the verdict of [CheckForks].
var ErrForkDiffers = errors.New("the engine computes other results from a fork of a state than from an import of it")

// CheckForks returns an error that wraps [ErrForkDiffers] if a fork gives other results than an import, or is
// changed by what becomes of its source. It passes an engine that cannot fork, or does not repeat its results.
func CheckForks(engine model.Engine, spec model.Spec, stage int) error {
	block := model.ForkBlockOf(engine, spec)
	if block < 0 || block > model.MaxForkBlock || bits.OnesCount(uint(block)) > 1 {
		return fmt.Errorf("its fork block is %d, want a power of two up to %d", block, model.MaxForkBlock)
	}
	if block == 0 || block+2 > spec.MaxPositions { // no prompt is long enough
		return nil
	}
	var failure error
	after := func(forks bool) (results []byte) {
		if failure == nil {
			failure = rehearse(engine, spec, stage, func(r *rehearsal) (err error) {
				results, err = r.resultsAfterPrefix(block, forks)
				return err
			})
		}
		return results
	}
	want, got := after(false), after(true)
	if bytes.Equal(got, want) || !bytes.Equal(want, after(false)) || failure != nil {
		return failure
	}
	return fmt.Errorf("%w. A fork must stay the same when its source or another fork grows, or is closed", ErrForkDiffers)
}

// resultsAfterPrefix starts a generation from another's first positions, and returns its next outputs and its state.
func (r *rehearsal) resultsAfterPrefix(length int, forks bool) ([]byte, error) {
	next := min(nextPositions, r.limits.Positions, r.spec.MaxPositions-length)
	sampling := model.Sampling{Seed: FirstInput}
	source := r.newGenerationWith(length+1, sampling)
	if err := r.runInCalls(length+next, source); err != nil {
		return nil, err
	}
	var second *model.Step
	var err error
	if forks {
		second, err = r.forkAsAStageDoes(source, length, next, sampling)
	} else {
		second = r.newGenerationWith(length+1, sampling)
		second.Position, err = length, second.State.Import(r.export(source)[:length*r.spec.StateBytes], length)
	}
	if err != nil {
		return nil, err
	}
	r.random.Seed(FirstInput, 0)
	outputs, err := r.run(next, second)
	if err != nil || r.spec.Inexact { // which may round what it exports
		return outputs, err
	}
	return append(outputs, r.export(second)...), nil
}

// forkAsAStageDoes returns a fork of a fork. By then all its relatives have gone other ways and been closed, and
// another generation has had the chance to take their memory.
func (r *rehearsal) forkAsAStageDoes(source *model.Step, length, next int, sampling model.Sampling) (*model.Step, error) {
	forking, _ := r.engine.(model.Forking)
	steps := []*model.Step{source}
	for _, parent := range []int{0, 1, 1} { // the prefix, a sibling and the result
		state, err := forking.Fork(steps[parent].State, length, sampling)
		if err != nil {
			return nil, err
		}
		r.states, steps = append(r.states, state), append(steps, &model.Step{State: state, Position: length, PromptLength: length + 1})
	}
	if _, err := r.run(next, steps[2]); err != nil {
		return nil, err
	}
	for _, state := range r.states[:3] {
		state.Close()
	}
	r.states = r.states[3:]
	return steps[3], r.runInCalls(length, r.newGenerationWith(length, sampling))
}

func (r *rehearsal) runInCalls(count int, generation *model.Step) (err error) {
	for end := generation.Position + count; generation.Position < end && err == nil; {
		_, err = r.run(min(end-generation.Position, r.limits.Positions), generation)
	}
	return err
}
