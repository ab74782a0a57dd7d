// Package warmup makes an engine's first calls, on made-up input, before any request waits for them.
// Engines compile kernels and allocate pools in those calls, which can take minutes. It also has the probes
// by which engines are compared.
package warmup

import (
	"cmp"
	"encoding/binary"
	"math"
	"math/rand/v2"
	"slices"
	"time"

	"fernhollow.example/baton/internal/base/guard"
	"fernhollow.example/baton/model"
)

const (
	// promptPositions is long enough that an engine takes the path that it has for prompts.
	promptPositions = 48
	// fullCall is about how many positions share a call that has a high fixed cost.
	fullCall = 2048
	// Each byte of a made-up activation is filler or just below, which makes a small number in every
	// floating-point format. With zeros, many layers would ignore their weights.
	filler, fillers = 0x3c, 4
	// tokens is how many different tokens are used.
	tokens = 16
)

// Run gives an engine a token, two prompts, a copy of a prompt's state, and a batch.
// It returns the time for a position of a prompt, with its share of a call, and that of the quickest call.
func Run(engine model.Engine, spec model.Spec, stage int) (pace, call time.Duration, err error) {
	err = rehearse(engine, spec, stage, func(r *rehearsal) error {
		if err := r.warmUp(); err != nil {
			return err
		}
		call = slices.Min(r.took)
		pace = (min(r.took[1], r.took[2]) - call) / time.Duration(max(r.promptLength()-1, 1))
		pace = max(pace+call/time.Duration(min(r.limits.Positions, fullCall)), 1)
		return nil
	})
	return pace, call, err
}

func (r *rehearsal) warmUp() error {
	first := r.newGeneration(1, rand.Uint64())
	if _, err := r.run(1, first); err != nil {
		return err
	}
	length := r.promptLength()
	if _, err := r.run(length, r.newGeneration(length, rand.Uint64())); err != nil { // it may compile, so there are two
		return err
	}
	seed := rand.Uint64()
	original := r.newGeneration(length, seed)
	if _, err := r.run(length, original); err != nil {
		return err
	}
	duplicate := original
	if !r.spec.NoExport {
		duplicate = r.newGeneration(length, seed)
		if err := duplicate.State.Import(r.export(original), length); err != nil {
			return err
		}
		duplicate.Position = length
	}
	batch := []*model.Step{duplicate, first}
	_, err := r.run(1, batch[:min(len(batch), r.limits.Steps, r.limits.Positions)]...)
	return err
}

func rehearse(engine model.Engine, spec model.Spec, stage int, play func(*rehearsal) error) error {
	return guard.Call(func() error {
		r := newRehearsal(engine, spec, stage)
		defer r.close()
		return play(r)
	})
}

// rehearsal is some made-up generations, each of which is kept as its next step.
type rehearsal struct {
	engine model.Engine
	spec   model.Spec
	stage  int
	limits model.Limits
	random *rand.PCG // of inputs; unlike rand.Rand, it gives the same in every release of Go
	states []model.State
	took   []time.Duration // by each call
}

func newRehearsal(engine model.Engine, spec model.Spec, stage int) *rehearsal {
	r := &rehearsal{engine: engine, spec: spec, stage: stage, random: rand.NewPCG(0, 0)}
	if limited, ok := engine.(model.Limited); ok {
		r.limits = limited.Limits()
	}
	r.limits = model.Limits{Steps: cmp.Or(r.limits.Steps, math.MaxInt), Positions: cmp.Or(r.limits.Positions, math.MaxInt)}
	return r
}

// FirstPosition returns the input with which a warm-up begins.
func FirstPosition(spec model.Spec, stage int) []byte {
	return newRehearsal(nil, spec, stage).inputs(1)
}

func (r *rehearsal) promptLength() int {
	return min(promptPositions, r.limits.Positions, r.spec.MaxPositions-1)
}

func (r *rehearsal) newGeneration(promptLength int, seed uint64) *model.Step {
	return r.newGenerationWith(promptLength, model.Sampling{Seed: seed})
}

func (r *rehearsal) newGenerationWith(promptLength int, sampling model.Sampling) *model.Step {
	state := r.engine.NewState(sampling)
	r.states = append(r.states, state)
	return &model.Step{State: state, PromptLength: promptLength}
}

// run adds some positions to each generation, in one call, and returns the outputs of the first.
func (r *rehearsal) run(count int, generations ...*model.Step) ([]byte, error) {
	var batch []model.Step
	for _, generation := range generations {
		step := *generation
		step.Count, step.In, step.Out = count, r.inputs(count), make([]byte, count*r.spec.OutBytes(r.stage))
		batch = append(batch, step)
		generation.Position += count
	}
	output, began := batch[0].Out, time.Now()
	err := r.engine.Run(batch)
	r.took = append(r.took, time.Since(began))
	return output, err
}

func (r *rehearsal) inputs(count int) []byte {
	in := make([]byte, count*r.spec.InBytes(r.stage))
	if r.stage == 0 {
		for token := range slices.Chunk(in, model.TokenBytes) {
			binary.LittleEndian.PutUint32(token, model.Token(r.random.Uint64()%uint64(min(tokens, r.spec.Vocabulary))))
		}
		return in
	}
	for i := range in {
		in[i] = filler - byte(r.random.Uint64()%fillers)
	}
	return in
}

func (r *rehearsal) export(generation *model.Step) []byte {
	if r.spec.NoExport {
		return nil
	}
	state := make([]byte, generation.Position*r.spec.StateBytes)
	generation.State.Export(state, 0, generation.Position)
	return state
}

func (r *rehearsal) close() {
	for _, state := range r.states {
		state.Close()
	}
}
