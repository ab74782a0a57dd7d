package baton_test

import (
	"context"
	"sync/atomic"
	"testing"
	"time"

	"fernhollow.example/baton"
	"fernhollow.example/baton/model"
)

// dawdler is a model whose engine calls a function when it makes or closes the state of a request with a seed.
type dawdler struct {
	scriptedEngine
	in func(call string)
}

func (d dawdler) Load(int) (model.Engine, error) { return d, nil }
func (d dawdler) Close()                         { d.in("Close") }

func (d dawdler) NewState(sampling model.Sampling) model.State {
	if sampling.Seed != 7 {
		return d.scriptedEngine
	}
	d.in("NewState")
	return d
}

func TestNoStepStartsIfItsPermitEndsInAnEarlierCall(t *testing.T) {
	t.Parallel()
	const permit = 200 * time.Millisecond
	for _, slow := range []string{"NewState", "Close"} {
		var expired atomic.Bool
		var late atomic.Int32
		var gateway atomic.Pointer[baton.Gateway]
		var m dawdler
		m.scripted = scripted{1, func(_ int, step *model.Step) {
			if expired.Load() && step.PromptLength == 50 { // and so not a check of the engine
				late.Add(1)
			}
			time.Sleep(2 * time.Millisecond) // so that other steps wait
		}}
		m.in = func(call string) {
			if call == slow {
				gateway.Load().Close()
				time.Sleep(10 * permit) // a busy machine gets longer ones
				expired.Store(true)
			}
		}
		gateway.Store(newClusterOf(t, m, 1).startGateway(baton.GatewayConfig{Permit: permit}))
		for seed := range 8 {
			_, err := gateway.Load().Generate(t.Context(), baton.Request{Prompt: prompt(seed, 50), MaxTokens: 2000})
			must(t, err)
			time.Sleep(5 * time.Millisecond)
		}
		last := baton.Request{Prompt: prompt(9, 50), MaxTokens: 2, Sampling: model.Sampling{Seed: 7}}
		_, _ = gateway.Load().Generate(t.Context(), last) // it may be closed by now
		eventually(t, time.Minute, "the slow call", expired.Load)
		time.Sleep(100 * time.Millisecond)
		if late.Load() > 0 {
			t.Errorf("%d steps started after their permit had ended in %s", late.Load(), slow)
		}
	}
}

// slowCloser is a dawdler that declares its longest call.
type slowCloser struct{ dawdler }

func (m slowCloser) Spec() model.Spec {
	spec := m.dawdler.Spec()
	spec.LongestCall, spec.StepDelay = 2*time.Second, 20*time.Millisecond
	return spec
}

func TestFreeingManyStatesIsNoHungCall(t *testing.T) {
	t.Parallel()
	const streams = 150
	var made, closed, closedAtLastStep, mostInARow atomic.Int32
	var m slowCloser
	m.scripted = scripted{1, func(int, *model.Step) {
		mostInARow.Store(max(mostInARow.Load(), closed.Load()-closedAtLastStep.Swap(closed.Load())))
	}}
	m.in = func(call string) {
		if call == "NewState" {
			made.Add(1)
			return
		}
		time.Sleep(25 * time.Millisecond)
		closed.Add(1)
	}
	c := newClusterOf(t, m, 1)
	gateway := c.startGateway(baton.GatewayConfig{Permit: 2 * time.Second})
	ctx, hangUp := context.WithCancel(t.Context())
	defer hangUp()
	for i := range streams {
		eventually(t, time.Minute, "an acceptance", func() bool {
			_, err := gateway.Generate(ctx, baton.Request{Prompt: prompt(i, 2), MaxTokens: 10_000, Sampling: model.Sampling{Seed: 7}})
			return err == nil
		})
	}
	_, err := gateway.Generate(t.Context(), baton.Request{Prompt: prompt(0, 3), MaxTokens: 10_000})
	must(t, err)
	eventually(t, time.Minute, "every state", func() bool { return made.Load() >= streams })
	hangUp()
	eventually(t, time.Minute, "their end", func() bool { return closed.Load() >= streams })
	must(t, c.stages[0][0].Alive())
	if most := mostInARow.Load(); most > streams/2 {
		t.Errorf("another stream waited while %d states were closed", most)
	}
}
