package baton_test

import (
	"sync/atomic"
	"testing"
	"time"

	"fernhollow.example/baton"
	"fernhollow.example/baton/internal/verify/audit"
	"fernhollow.example/baton/model"
	"fernhollow.example/baton/model/fake"
)

// heldModel is a model whose first call for a prompt of 4 tokens lasts until release is closed.
type heldModel struct {
	model.Model
	held    *atomic.Bool
	release chan struct{}
}

type heldEngine struct {
	model.Engine
	heldModel
}

func (m heldModel) Load(stage int) (model.Engine, error) {
	engine, err := m.Model.Load(stage)
	return heldEngine{engine, m}, err
}

func (e heldEngine) Run(batch []model.Step) error {
	if batch[0].PromptLength == 4 && !e.held.Swap(true) {
		<-e.release
	}
	return e.Engine.Run(batch)
}

// The stage's record ends only with its call, when the stream has long gone on without it.
func TestTheAuditExcusesAStepThatLeftWithItsStage(t *testing.T) {
	t.Parallel()
	inner, err := fake.New(fake.Config{Stages: 1, Work: 5, StateBytes: 64, ActivationBytes: 64})
	must(t, err)
	held := heldModel{inner, new(atomic.Bool), make(chan struct{})}
	c := newClusterOf(t, held, 0)
	c.node.DrainTimeout, c.node.AuditDir = time.Millisecond, t.TempDir()
	leaving, gateway := c.startStage(baton.StageConfig{}), c.startGateway(baton.GatewayConfig{})
	stream, err := gateway.Generate(t.Context(), baton.Request{Prompt: prompt(1, 4), MaxTokens: 3})
	must(t, err)
	eventually(t, 10*time.Second, "the call has begun", held.held.Load)
	heir := c.startStage(baton.StageConfig{Replica: 1})
	go leaving.Close()
	for _, err := range stream.Tokens() {
		must(t, err)
	}
	close(held.release)
	must(t, leaving.Wait())
	gateway.Close()
	heir.Close()
	report, err := audit.Check([]string{c.node.AuditDir}, audit.Options{AllFaults: true})
	if err != nil || report.RedoneSteps == 0 || report.Broken[audit.StepOnce] > 0 {
		t.Errorf("want a step to be redone, and excused; got %v, error %v", report, err)
	}
}
