package baton_test

import (
	"errors"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"fernhollow.example/baton"
	"fernhollow.example/baton/model"
	"fernhollow.example/baton/model/fake"
)

// pooled is a model whose engines declare limits, and note the most positions that any has held.
type pooled struct {
	baton.Model
	limits model.Limits
	most   *atomic.Int64
}

func (m pooled) Load(stage int) (model.Engine, error) {
	engine, err := m.Model.Load(stage)
	return &pooledEngine{Engine: engine, of: m}, err
}

type pooledEngine struct {
	model.Engine
	of   pooled
	held int
}

func (e *pooledEngine) Limits() model.Limits { return e.of.limits }

func (e *pooledEngine) NewState(sampling model.Sampling) model.State {
	return &pooledState{State: e.Engine.NewState(sampling), engine: e}
}

func (e *pooledEngine) Run(batch []model.Step) error {
	for i := range batch {
		state := batch[i].State.(*pooledState)
		state.grow(batch[i].Count)
		batch[i].State = state.State
	}
	return e.Engine.Run(batch)
}

type pooledState struct {
	model.State
	engine *pooledEngine
	length int
}

func (s *pooledState) grow(count int) {
	s.length, s.engine.held = s.length+count, s.engine.held+count
	most := s.engine.of.most
	for old := most.Load(); int64(s.engine.held) > old; old = most.Load() {
		most.CompareAndSwap(old, int64(s.engine.held))
	}
}

func (s *pooledState) Import(src []byte, count int) error {
	s.grow(count)
	return s.State.Import(src, count)
}

func (s *pooledState) Close() {
	s.grow(-s.length)
	s.State.Close()
}

func TestAnEngineNeverHoldsMoreThanItsCapacity(t *testing.T) {
	t.Parallel()
	const capacity, streams = 4000, 24
	inner, err := fake.New(fake.Config{Stages: 2, Work: 1, StateBytes: 4096, ActivationBytes: 32, StepDelay: time.Millisecond})
	must(t, err)
	m := pooled{inner, model.Limits{Capacity: capacity}, new(atomic.Int64)}
	c := newClusterOf(t, m, 2)
	gateway := c.startGateway(baton.GatewayConfig{})
	c.stages[1][1].SetMemory(1 << 30)

	// Together they are three times too large. One replica of a stage is lost while it is full.
	kill := sync.OnceFunc(c.stages[0][1].Close)
	var finished sync.WaitGroup
	for i := range streams {
		request := baton.Request{Prompt: prompt(i, 400), MaxTokens: 100, IgnoreEndOfText: true}
		want, err := model.Run(inner, request.Prompt, request.MaxTokens, request.Sampling)
		must(t, err)
		finished.Go(func() {
			stream, err := gateway.Generate(t.Context(), request)
			for errors.Is(err, baton.ErrOverloaded) {
				time.Sleep(20 * time.Millisecond)
				stream, err = gateway.Generate(t.Context(), request)
			}
			if err != nil {
				t.Errorf("stream %d was not accepted: %v", i, err)
				return
			}
			var got []baton.Token
			for token, err := range stream.Tokens() {
				if got = append(got, token); err != nil {
					t.Errorf("stream %d failed: %v", i, err)
				} else if len(got) == 50 {
					kill()
				}
			}
			if !slices.Equal(got, want) {
				t.Errorf("stream %d: got %v, want %v", i, got, want)
			}
		})
	}
	finished.Wait()
	if most := m.most.Load(); most > capacity || most < capacity/2 {
		t.Errorf("an engine held %d positions, want most of its capacity of %d and no more", most, capacity)
	}
}
