package baton_test

import (
	"slices"
	"sync/atomic"
	"testing"

	"fernhollow.example/baton"
	"fernhollow.example/baton/model"
	"fernhollow.example/baton/model/fake"
)

const leastSlice, slicedPrompt = 50, 333

// picky is a model that wants long slices, and counts the others of one prompt.
type picky struct {
	baton.Model
	short *atomic.Int64
}

type pickyEngine struct {
	model.Engine
	picky
}

func (m picky) Load(stage int) (model.Engine, error) {
	engine, err := m.Model.Load(stage)
	return pickyEngine{engine, m}, err
}

func (pickyEngine) Limits() model.Limits { return model.Limits{Slice: leastSlice} }

func (e pickyEngine) Run(batch []model.Step) error {
	for _, step := range batch {
		if step.PromptLength == slicedPrompt && step.Count < leastSlice && step.Position+step.Count < slicedPrompt {
			e.short.Add(1)
		}
	}
	return e.Engine.Run(batch)
}

// This model's calls have no fixed cost, so its slices would otherwise be a few positions. A slice
// may still be short when the rest of the prompt has yet to arrive.
func TestPromptsComeInSlicesThatTheEngineFindsUseful(t *testing.T) {
	t.Parallel()
	inner, err := fake.New(fake.Config{Stages: 1, Work: 3000, StateBytes: 32, ActivationBytes: 32})
	must(t, err)
	m := picky{inner, new(atomic.Int64)}
	request := baton.Request{Prompt: prompt(1, slicedPrompt), MaxTokens: 3}
	stream, err := newClusterOf(t, m, 1).startGateway(baton.GatewayConfig{}).Generate(t.Context(), request)
	must(t, err)
	got, err := readToEnd(stream)
	must(t, err)
	want, err := model.Run(inner, request.Prompt, request.MaxTokens, request.Sampling)
	if must(t, err); !slices.Equal(got, want) || m.short.Load() > slicedPrompt/leastSlice {
		t.Errorf("got %v, want %v, and %d slices were short", got, want, m.short.Load())
	}
}
