package gguf

import (
	"cmp"
	"fmt"
	"runtime"

	"fernhollow.example/baton/gguf/internal/native"
	"fernhollow.example/baton/internal/sys/tuning"
	"fernhollow.example/baton/model"
)

const maxThreads = 1024

// cores is what the process's affinity and its cgroup allow. It is read before a stage sets Go to one thread.
var cores = min(runtime.GOMAXPROCS(0), maxThreads)

// Load implements [model.Model].
func (m *sliced) Load(stage int) (model.Engine, error) {
	if stage < 0 || stage >= m.spec.Stages {
		return nil, fmt.Errorf("stage is %d, want 0 to %d", stage, m.spec.Stages-1)
	}
	loaded, err := m.native.Load(m.cuts[stage], m.cuts[stage+1], native.Best, cmp.Or(m.threads, max(cores/m.spec.Stages, 1)))
	if err != nil {
		return nil, fmt.Errorf("the layers %d to %d of this %s model: %w", m.cuts[stage], m.cuts[stage+1]-1, m.native.Architecture, err)
	}
	e := &engine{stage: loaded, shape: &m.native.Shape, stateBytes: m.spec.StateBytes, samples: stage == m.spec.Stages-1, drafts: m.drafts}
	if m.threads == 0 {
		e.neighbours, err = tuning.NewNeighbours()
	}
	return e, err
}

type engine struct {
	stage      *native.Stage
	shape      *native.Shape
	stateBytes int
	samples    bool
	drafts     int
	steps      []native.Step
	// neighbours share the cores, unless the threads were given. A lone stream keeps one stage busy at a time, which then has all.
	neighbours *tuning.Neighbours
}

// Limits implements [model.Limited].
func (e *engine) Limits() model.Limits {
	return model.Limits{Steps: native.MaxSteps, Positions: native.MaxPositions}
}

// NewState implements [model.Engine].
func (e *engine) NewState(sampling model.Sampling) model.State {
	s, options := &state{size: e.stateBytes}, &native.Options{}
	if e.samples {
		var r request
		if r, s.err = readFields(sampling.Fields, e.shape); s.err == nil {
			options, s.logprobs = &r.options, r.logprobs
			options.Temperature, options.TopP, options.TopK, options.Seed = sampling.Temperature, sampling.TopP, sampling.TopK, sampling.Seed
		}
	}
	var err error
	if s.native, err = e.stage.NewState(options); err != nil {
		panic(err) // out of memory
	}
	return s
}

// ForkBlock implements [model.Forking].
func (e *engine) ForkBlock() int { return native.PagePositions }

// Fork implements [model.Forking].
func (e *engine) Fork(source model.State, count int, sampling model.Sampling) (model.State, error) {
	fork := e.NewState(sampling).(*state)
	if err := fork.native.Share(source.(*state).native, count); err != nil {
		fork.Close()
		return nil, err
	}
	return fork, nil
}

// MostDrafts implements [model.Drafting].
func (e *engine) MostDrafts() int { return e.drafts }

// Truncate implements [model.Drafting].
func (e *engine) Truncate(of model.State, length int) { of.(*state).native.Truncate(length) }

// Run implements [model.Engine].
func (e *engine) Run(batch []model.Step) error {
	e.steps = e.steps[:0]
	defer func() { clear(e.steps) }()
	for _, step := range batch {
		s := step.State.(*state)
		e.steps = append(e.steps, native.Step{
			State: s.native, Position: step.Position, Count: step.Count, PromptLength: step.PromptLength, Drafts: step.Drafts, In: step.In, Out: step.Out,
			Logprobs: make([]model.Logprob, s.logprobs*step.Count),
		})
	}
	if e.neighbours != nil {
		e.stage.SetThreads(max(cores/e.neighbours.Begin(), 1))
		defer e.neighbours.End()
	}
	if err := e.stage.Run(e.steps); err != nil {
		return err
	}
	var failure error
	for i := range batch {
		step, s := &batch[i], batch[i].State.(*state)
		switch err := cmp.Or(s.err, e.steps[i].Err); {
		case err == nil:
			setNotes(step, e.steps[i].Logprobs, s.logprobs)
		case failure == nil:
			failure = &model.StepError{Index: i, Err: err}
		default:
			return err // a StepError would say that this step is done
		}
	}
	return failure
}

func setNotes(step *model.Step, logprobs []model.Logprob, each int) {
	var note []byte
	for i := max(step.PromptLength-1-step.Position, 0); each > 0 && i < step.Count; i++ {
		note = note[:0]
		for _, logprob := range logprobs[i*each : (i+1)*each] {
			note = model.AppendLogprob(note, logprob)
		}
		step.SetNote(i, note)
	}
}

type state struct {
	native   *native.State
	size     int   // of an exported position
	logprobs int   // how many go with each token
	err      error // what is wrong with the request's fields
}

// Export implements [model.State].
func (s *state) Export(dst []byte, from, count int) {
	if err := s.native.Export(dst[:count*s.size], from, count); err != nil {
		panic(err)
	}
}

// Import implements [model.State].
func (s *state) Import(src []byte, count int) error {
	if len(src) != count*s.size {
		return fmt.Errorf("%d positions of state have %d bytes, want %d", count, len(src), count*s.size)
	}
	return s.native.Import(src, count)
}

// Close implements [model.State].
func (s *state) Close() { s.native.Close() }
