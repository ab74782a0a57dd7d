package worker_test

import (
	"errors"
	"log/slog"
	"testing"

	"fernhollow.example/baton/internal/roster"
	"fernhollow.example/baton/internal/stage/worker"
	"fernhollow.example/baton/internal/verify/known"
	"fernhollow.example/baton/model"
)

// constant is a model with no Settings, its engine, and each of its states. It always gives one token.
type constant byte

func (constant) Spec() model.Spec                      { return model.Spec{Stages: 1, MaxPositions: 64, Vocabulary: 16} }
func (c constant) Load(int) (model.Engine, error)      { return c, nil }
func (c constant) NewState(model.Sampling) model.State { return c }
func (constant) Export([]byte, int, int)               {}
func (constant) Import([]byte, int) error              { return nil }
func (constant) Close()                                {}

func (c constant) Run(batch []model.Step) error {
	for _, step := range batch {
		for i := range step.Count {
			clear(step.Output(i))
			step.Output(i)[0] = byte(c)
		}
	}
	return nil
}

// A move compares the two records, and nothing else that the engines compute, before it drains the holder.
func TestKnownAWrongEngineThatGetsNoMadeUpInputMayReplaceASoundOne(t *testing.T) {
	replace := func(warmUp bool) error {
		recordOf := func(m constant) roster.Info {
			prepared, err := worker.Load(t.Context(), worker.Order{Model: m, Spec: m.Spec(), WarmUp: warmUp, Logger: slog.New(slog.DiscardHandler)})
			if err != nil {
				t.Fatal(err)
			}
			return roster.Info{Sample: prepared.Sample.String()}
		}
		if recordOf(1).Contradicts(recordOf(1)) {
			t.Error("a sound engine is refused")
		}
		if !recordOf(1).Contradicts(recordOf(2)) {
			return errors.New("an engine that gives other tokens may take the name")
		}
		return nil
	}
	if err := replace(true); err != nil {
		t.Errorf("with made-up input, %v", err)
	}
	known.Fails(t, "unchecked-engine-replaces-sound-one", replace(false))
}
