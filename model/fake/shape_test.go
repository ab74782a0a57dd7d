package fake_test

import (
	"bytes"
	"testing"
	"time"

	"fernhollow.example/baton/model"
	"fernhollow.example/baton/model/fake"
)

func TestAHeavyStageTakesLongerAndGivesTheSameOutput(t *testing.T) {
	const call, factor = 5 * time.Millisecond, 4
	run := func(heavyFactor int) (out []byte, took time.Duration) {
		m, err := fake.New(fake.Config{Stages: 2, Work: 10, StateBytes: 32, ActivationBytes: 32, CallCost: call, HeavyFactor: heavyFactor})
		if err != nil {
			t.Fatal(err)
		}
		engine, _ := m.Load(0)
		step, began := model.Step{State: engine.NewState(model.Sampling{}), Count: 2, In: make([]byte, 8), Out: make([]byte, 64)}, time.Now()
		if err := engine.Run([]model.Step{step}); err != nil {
			t.Fatal(err)
		}
		return step.Out, time.Since(began)
	}
	want, _ := run(0)
	if got, took := run(factor); !bytes.Equal(got, want) || took < factor*call {
		t.Errorf("got %x in %v, want %x in at least %v", got, took, want, factor*call)
	}
}

func TestTheLengthAndTheHeavyStageAreChecked(t *testing.T) {
	config := fake.Defaults()
	config.Positions = 1 << 20
	if m, err := fake.New(config); err != nil || m.Spec().MaxPositions != 1<<20 {
		t.Errorf("a million positions: %v", err)
	}
	for _, spoil := range []func(*fake.Config){
		func(c *fake.Config) { c.Positions = -1 }, func(c *fake.Config) { c.HeavyStage = c.Stages }, func(c *fake.Config) { c.HeavyFactor = -1 },
	} {
		config := fake.Defaults()
		spoil(&config)
		if _, err := fake.New(config); err == nil {
			t.Errorf("%+v was accepted", config)
		}
	}
}
