package modeltest_test

import (
	"math/rand/v2"
	"strings"
	"testing"

	"fernhollow.example/baton/model"
	"fernhollow.example/baton/model/modeltest"
)

// adder is a model of one stage whose token is a running sum, to which a flaw may add.
type adder struct {
	flaw       func(batch []model.Step, step *model.Step, i int) byte
	dropsState bool
}

type sums struct {
	values     []byte
	dropsState bool
}

func (adder) Spec() model.Spec {
	return model.Spec{Name: "adder", Stages: 1, ActivationBytes: 1, StateBytes: 1, MaxPositions: 100, Vocabulary: 256}
}

func (a adder) Load(int) (model.Engine, error)      { return a, nil }
func (a adder) NewState(model.Sampling) model.State { return &sums{[]byte{0}, a.dropsState} }

func (a adder) Run(batch []model.Step) error {
	for _, step := range batch {
		s := step.State.(*sums)
		for i := range step.Count {
			sum := s.values[len(s.values)-1] + byte(step.Token(i))
			if a.flaw != nil {
				sum += a.flaw(batch, &step, i)
			}
			s.values = append(s.values, sum)
			step.SetToken(i, model.Token(sum))
		}
	}
	return nil
}

func (s *sums) Export(dst []byte, from, _ int) {
	if !s.dropsState {
		copy(dst, s.values[1+from:])
	}
}

func (s *sums) Import(src []byte, _ int) error { s.values = append(s.values, src...); return nil }
func (s *sums) Close()                         {}

func TestSoundModelPasses(t *testing.T) { modeltest.Run(t, adder{}) }

func TestEachFlawIsNamed(t *testing.T) {
	for want, m := range map[string]adder{
		"run again":         {flaw: func([]model.Step, *model.Step, int) byte { return byte(rand.N(256)) }},
		"other contents":    {flaw: func(_ []model.Step, s *model.Step, i int) byte { return s.Output(i)[0] }},
		"in chunks":         {flaw: func(_ []model.Step, _ *model.Step, i int) byte { return byte(i) }},
		"batched":           {flaw: func(batch []model.Step, _ *model.Step, _ int) byte { return byte(len(batch)) }},
		"changed its input": {flaw: func(_ []model.Step, s *model.Step, _ int) byte { s.In[0]++; return 0 }},
		"exported":          {dropsState: true},
	} {
		if err := modeltest.Check(m); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("got %v, want %q", err, want)
		}
	}
}
