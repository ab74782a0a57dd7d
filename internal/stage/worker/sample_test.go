package worker_test

import (
	"log/slog"
	"testing"

	"fernhollow.example/baton/internal/roster"
	"fernhollow.example/baton/internal/stage/worker"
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

// A move compares the two records before it drains the holder.
func TestAWrongEngineWithNoSettingsMayNotReplaceASoundOne(t *testing.T) {
	recordOf := func(m constant) roster.Info {
		prepared, err := worker.Load(t.Context(), worker.Order{Model: m, Spec: m.Spec(), Logger: slog.New(slog.DiscardHandler)})
		if err != nil {
			t.Fatal(err)
		}
		return roster.Info{Sample: prepared.Sample.String()}
	}
	if sound := recordOf(1); sound.Contradicts(recordOf(1)) || !sound.Contradicts(recordOf(2)) {
		t.Error("a sound engine is refused, or one that gives other tokens may take the name")
	}
}
