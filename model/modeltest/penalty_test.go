package modeltest_test

import (
	"strings"
	"testing"

	"fernhollow.example/baton/model"
	"fernhollow.example/baton/model/modeltest"
)

// penalizer is an adder whose tokens depend on where the reply begins.
type penalizer struct {
	adder
	unasked bool // even in a generation with no penalty
	inState bool // and it marks the reply's positions in the state
}

type penalized struct {
	model.State
	applies bool
}

func (p penalizer) Spec() model.Spec {
	spec := p.adder.Spec()
	spec.Fields = []string{"frequency_penalty"}
	return spec
}

func (p penalizer) Load(int) (model.Engine, error) { return p, nil }

func (p penalizer) NewState(sampling model.Sampling) model.State {
	return penalized{p.adder.NewState(sampling), p.unasked || sampling.Fields != ""}
}

func (p penalizer) Run(batch []model.Step) error {
	for _, step := range batch {
		state := step.State.(penalized)
		step.State = state.State
		inner := p.adder
		if p.inState && state.applies {
			inner.flaw = func(_ []model.Step, s *model.Step, i int) byte {
				return byte(min(max(s.Position+i+1-s.PromptLength, 0), 1))
			}
		}
		if err := inner.Run([]model.Step{step}); err != nil {
			return err
		}
		for i := 0; state.applies && i < step.Count; i++ {
			step.Out[i*model.TokenBytes] += byte(step.PromptLength)
		}
	}
	return nil
}

func TestOnlyAFieldMayDependOnWhereTheReplyBegins(t *testing.T) {
	modeltest.Run(t, penalizer{})
	if err := modeltest.Check(penalizer{unasked: true}); err == nil || !strings.Contains(err.Error(), "longer prompt") {
		t.Errorf("got %v", err)
	}
}

func TestStateMayNotDependOnWhereTheReplyBegins(t *testing.T) {
	if err := modeltest.Check(penalizer{inState: true}); err == nil || !strings.Contains(err.Error(), "next turn") {
		t.Errorf("got %v", err)
	}
}
