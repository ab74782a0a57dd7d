package baton_test

import (
	"context"
	"errors"
	"io"
	"log/slog"
	"testing"

	"fernhollow.example/baton"
	"fernhollow.example/baton/model"
)

func TestABlockedLoggerStopsNoFailover(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 2)
	unread, log := io.Pipe()
	defer unread.Close()
	c.node.Logger = slog.New(slog.NewTextHandler(log, nil))
	gateway := c.startGateway(baton.GatewayConfig{})
	c.runThrough(gateway, c.stages[0][1].Close)
	gateway.Drain()
	must(t, gateway.Wait())
}

// doomedModel is a model whose engine never returns from its call for a prompt of 4 tokens, and is then lost.
type doomedModel struct {
	model.Model
	testEnded <-chan struct{}
}

type doomedEngine struct {
	model.Engine
	life      context.Context
	lose      context.CancelCauseFunc
	testEnded <-chan struct{}
}

func (m doomedModel) Load(stage int) (model.Engine, error) {
	engine, err := m.Model.Load(stage)
	life, lose := context.WithCancelCause(context.Background())
	return doomedEngine{engine, life, lose, m.testEnded}, err
}

func (e doomedEngine) Lifetime() context.Context { return e.life }

func (e doomedEngine) Run(batch []model.Step) error {
	if batch[0].PromptLength != 4 { // a warm-up
		return e.Engine.Run(batch)
	}
	e.lose(model.ErrEngineLost)
	<-e.testEnded
	return model.ErrEngineLost
}

func TestAFailureDoesNotWaitForAStuckModel(t *testing.T) {
	t.Parallel()
	c := newClusterOf(t, doomedModel{newCluster(t, 0).model, t.Context().Done()}, 1)
	_, err := c.startGateway(baton.GatewayConfig{}).Generate(t.Context(), baton.Request{Prompt: prompt(1, 4), MaxTokens: 4})
	must(t, err)
	stage := c.stages[0][0]
	if err := stage.Wait(); !errors.Is(err, model.ErrEngineLost) {
		t.Errorf("Wait gives %v", err)
	}
	if stage.Alive() == nil || stage.Ready() == nil {
		t.Error("a stage that has failed passes a probe")
	}
}
