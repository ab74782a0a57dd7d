package modeltest_test

import (
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"fernhollow.example/baton/model"
	"fernhollow.example/baton/model/fake"
	"fernhollow.example/baton/model/modeltest"
)

// boastful says that it overlaps, but an export that meets a call writes zeroes.
type boastful struct{ model.Model }

type boastfulEngine struct {
	model.Engine
	// Once the engine has been asked whether it overlaps, its first export and its second call wait for each other.
	meeting        chan struct{}
	exported, runs sync.Once
}

type boastfulState struct {
	model.State
	engine *boastfulEngine
}

func (m boastful) Load(stage int) (model.Engine, error) {
	engine, err := m.Model.Load(stage)
	return &boastfulEngine{Engine: engine}, err
}

func (e *boastfulEngine) Overlaps() bool {
	e.meeting = make(chan struct{})
	return true
}

func (e *boastfulEngine) NewState(sampling model.Sampling) model.State {
	return boastfulState{e.Engine.NewState(sampling), e}
}

func (e *boastfulEngine) Run(batch []model.Step) error {
	if e.meeting != nil && batch[0].Position > 0 {
		e.runs.Do(func() { <-e.meeting })
	}
	inner := slices.Clone(batch)
	for i := range inner {
		outer, _ := inner[i].State.(boastfulState)
		inner[i].State = outer.State
	}
	err := e.Engine.Run(inner)
	for i := range inner {
		batch[i].Notes = inner[i].Notes
	}
	return err
}

func (s boastfulState) Export(dst []byte, from, count int) {
	s.State.Export(dst, from, count)
	if e := s.engine; e.meeting != nil {
		e.exported.Do(func() {
			e.meeting <- struct{}{}
			clear(dst)
		})
	}
}

func TestExportsBesideACallAreChecked(t *testing.T) {
	device, err := fake.New(fake.Config{Stages: 2, StateBytes: 64, ActivationBytes: 32, CallCost: time.Nanosecond})
	if err != nil {
		t.Fatal(err)
	}
	modeltest.Run(t, device)
	if err := modeltest.Check(boastful{device}); err == nil || !strings.Contains(err.Error(), "beside a call") {
		t.Errorf("got %v, want a fault of the export beside a call", err)
	}
}
