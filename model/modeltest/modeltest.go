// Package modeltest checks that a model has the properties that failover relies on.
//
//	func TestConformance(t *testing.T) { modeltest.Run(t, mine.New()) }
package modeltest

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"fernhollow.example/baton/model"
)

// positions is the length of the generations that are tried, if the model allows as many.
const positions = 80

var samplings = []model.Sampling{{}, {Temperature: 1, Seed: 7}, {Temperature: 0.8, TopP: 0.9, TopK: 20, Seed: 8}}

// Run fails the test if [Check] finds a fault.
func Run(t *testing.T, m model.Model) {
	t.Helper()
	if err := Check(m); err != nil {
		t.Error(err)
	}
}

// Check runs a few generations through each stage one position at a time. It then demands the same
// bytes when they are run again in chunks, in one batch, and from a copy of their state.
func Check(m model.Model) error {
	spec := m.Spec()
	if err := spec.Validate(); err != nil {
		return fmt.Errorf("spec: %w", err)
	}
	length := min(positions, spec.MaxPositions)
	random := rand.New(rand.NewPCG(1, 2))
	inputs := make([][]byte, len(samplings))
	for i := range inputs {
		for range length {
			inputs[i] = binary.LittleEndian.AppendUint32(inputs[i], model.Token(random.IntN(spec.Vocabulary)))
		}
	}
	for index := range spec.Stages {
		var err error
		s := stage{model: m, spec: spec, index: index, length: length, inputs: inputs}
		if inputs, err = s.check(); err != nil {
			return fmt.Errorf("stage %d: %w", index, err)
		}
	}
	for _, output := range inputs {
		for token := range slices.Chunk(output, model.TokenBytes) {
			if id := binary.LittleEndian.Uint32(token); int(id) >= spec.Vocabulary {
				return fmt.Errorf("the last stage gave token %d, outside the vocabulary of %d", id, spec.Vocabulary)
			}
		}
	}
	return nil
}

// stage is one stage, with its inputs for each generation.
type stage struct {
	model  model.Model
	spec   model.Spec
	index  int
	length int
	inputs [][]byte
}

// schedule is one way to get through the generations.
type schedule struct {
	name     string
	chunk    int  // positions to a step
	together bool // one batch holds a step of each generation
	migrate  bool // states move to a fresh engine a third of the way, and again at two thirds
	filler   byte // what Out holds before a step, and In after it
}

// check returns the stage's outputs, if every schedule gives the same.
func (s stage) check() ([][]byte, error) {
	want, err := s.run(schedule{chunk: 1})
	if err != nil {
		return nil, err
	}
	for _, plan := range []schedule{
		{name: "run again", chunk: 1},
		{name: "given buffers with other contents", chunk: 1, filler: 0xa5},
		{name: "run in chunks", chunk: 37},
		{name: "batched with other generations", chunk: 3, together: true},
		{name: "exported and imported", chunk: 1, together: true, migrate: true},
	} {
		got, err := s.run(plan)
		if err != nil {
			return nil, fmt.Errorf("when %s: %w", plan.name, err)
		}
		for i := range want {
			if !bytes.Equal(got[i], want[i]) {
				return nil, fmt.Errorf("the output differs when %s, with sampling %+v", plan.name, samplings[i])
			}
		}
	}
	return want, nil
}

func (s stage) run(plan schedule) ([][]byte, error) {
	engine, states, err := s.load()
	if err != nil {
		return nil, err
	}
	defer func() { closeAll(states) }()
	inBytes, outBytes := s.spec.InBytes(s.index), s.spec.OutBytes(s.index)
	outputs := make([][]byte, len(states))
	for position := 0; position < s.length; position += plan.chunk {
		if plan.migrate && (position == s.length/3 || position == 2*s.length/3) {
			if engine, states, err = s.migrate(states, position); err != nil {
				return nil, err
			}
		}
		count := min(plan.chunk, s.length-position)
		batch := make([]model.Step, len(states))
		for i, state := range states {
			batch[i] = model.Step{
				State: state, Position: position, Count: count, PromptLength: 1,
				In:  bytes.Clone(s.inputs[i][position*inBytes:][:count*inBytes]),
				Out: bytes.Repeat([]byte{plan.filler}, count*outBytes),
			}
		}
		if err := runBatch(engine, batch, plan.together); err != nil {
			return nil, err
		}
		for i, step := range batch {
			if !bytes.Equal(step.In, s.inputs[i][position*inBytes:][:count*inBytes]) {
				return nil, fmt.Errorf("the engine changed its input at position %d", position)
			}
			outputs[i] = append(outputs[i], step.Out...)
			fill(step.In, plan.filler)
			fill(step.Out, plan.filler)
		}
	}
	return outputs, nil
}

func runBatch(engine model.Engine, batch []model.Step, together bool) error {
	if together {
		return engine.Run(batch)
	}
	for alone := range slices.Chunk(batch, 1) {
		if err := engine.Run(alone); err != nil {
			return err
		}
	}
	return nil
}

func (s stage) load() (model.Engine, []model.State, error) {
	engine, err := s.model.Load(s.index)
	if err != nil {
		return nil, nil, fmt.Errorf("load: %w", err)
	}
	states := make([]model.State, len(samplings))
	for i, sampling := range samplings {
		states[i] = engine.NewState(sampling)
	}
	return engine, states, nil
}

// migrate copies states to a fresh engine in pieces, as a standby copy is made, and closes them.
func (s stage) migrate(old []model.State, length int) (model.Engine, []model.State, error) {
	const piece = 16
	defer closeAll(old)
	engine, states, err := s.load()
	if err != nil {
		return nil, nil, err
	}
	for i, state := range states {
		for from := 0; from < length; from += piece {
			count := min(piece, length-from)
			data := make([]byte, count*s.spec.StateBytes)
			old[i].Export(data, from, count)
			if err := state.Import(data, count); err != nil {
				return nil, states, fmt.Errorf("import: %w", err)
			}
			clear(data)
		}
	}
	return engine, states, nil
}

func closeAll(states []model.State) {
	for _, state := range states {
		state.Close()
	}
}

func fill(data []byte, filler byte) {
	for i := range data {
		data[i] = filler
	}
}
