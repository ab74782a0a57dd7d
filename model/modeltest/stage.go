package modeltest

import (
	"bytes"
	"cmp"
	"fmt"
	"math"
	"slices"

	"fernhollow.example/baton/model"
)

// loadedStage is an engine with a state for each generation.
type loadedStage struct {
	index             int
	inBytes, outBytes int
	engine            model.Engine
	states            []model.State
	stated            model.Limits
	most              model.Limits // as stated, with the largest number for no limit
}

func (c checker) load(stage int, generations []model.Sampling) (*loadedStage, error) {
	engine, err := c.model.Load(stage)
	if err != nil {
		return nil, fmt.Errorf("load: %w", err)
	}
	s := &loadedStage{index: stage, inBytes: c.spec.InBytes(stage), outBytes: c.spec.OutBytes(stage), engine: engine}
	if limited, ok := engine.(model.Limited); ok {
		s.stated = limited.Limits()
	}
	if min(s.stated.Steps, s.stated.Positions, s.stated.Slice, s.stated.Capacity) < 0 {
		return nil, fmt.Errorf("the limits are %+v, want 0 or more", s.stated)
	}
	s.most = model.Limits{Steps: cmp.Or(s.stated.Steps, math.MaxInt), Positions: cmp.Or(s.stated.Positions, math.MaxInt)}
	for _, sampling := range generations {
		s.states = append(s.states, engine.NewState(sampling))
	}
	return s, nil
}

// slice returns some positions of one generation's inputs.
func (s *loadedStage) slice(inputs []byte, from, count int) []byte {
	return inputs[from*s.inBytes:][:count*s.inBytes]
}

// step returns a step with buffers of its own.
func (s *loadedStage) step(generation, position int, in []byte) model.Step {
	count := len(in) / s.inBytes
	return model.Step{
		State: s.states[generation], Position: position, Count: count, PromptLength: 1,
		In: bytes.Clone(in), Out: make([]byte, count*s.outBytes),
	}
}

// run computes steps, either alone or in as few calls as the limits allow.
func (s *loadedStage) run(batch []model.Step, together bool) error {
	steps := 1
	if together {
		longest := slices.MaxFunc(batch, func(a, b model.Step) int { return a.Count - b.Count })
		steps = min(s.most.Steps, s.most.Positions/longest.Count)
	}
	for call := range slices.Chunk(batch, steps) {
		if err := new(model.Caller).Run(s.engine, call); err != nil {
			return err
		}
	}
	return nil
}

func (s *loadedStage) close() {
	for _, state := range s.states {
		state.Close()
	}
}
