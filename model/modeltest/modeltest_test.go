package modeltest_test

import (
	"errors"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"fernhollow.example/baton/model"
	"fernhollow.example/baton/model/modeltest"
)

// adder is a model of one stage whose token is a running sum. Its fields are claims and flaws.
type adder struct {
	ignoresSampling, inexact bool
	limits                   model.Limits

	flaw       func(batch []model.Step, step *model.Step, i int) byte // added to the sum
	noise      func(batch []model.Step, position int) bool            // changes only the token
	dropsState bool
	takes      model.Limits // what a call really can hold
	blames     bool         // a bad token gives a step error
	blameShift int
	givesUp    bool // at the bad step
}

type sums struct {
	values     []byte
	seed       byte
	dropsState bool
}

func (a adder) Spec() model.Spec {
	return model.Spec{
		Name: "adder", Stages: 1, ActivationBytes: 1, StateBytes: 1, MaxPositions: 100, Vocabulary: 256,
		StateIgnoresSampling: a.ignoresSampling, Inexact: a.inexact,
	}
}

func (a adder) Load(int) (model.Engine, error) { return a, nil }
func (a adder) Limits() model.Limits           { return a.limits }

func (a adder) NewState(sampling model.Sampling) model.State {
	return &sums{[]byte{0}, byte(sampling.Seed), a.dropsState}
}

func (a adder) Run(batch []model.Step) (err error) {
	total := 0
	for index, step := range batch {
		total += step.Count
		if a.takes.Steps > 0 && index >= a.takes.Steps || a.takes.Positions > 0 && total > a.takes.Positions {
			return errors.New("too large")
		}
		if !a.blames || step.Token(0) < 256 {
			a.advance(batch, &step)
			continue
		}
		err = &model.StepError{Index: index + a.blameShift, Err: errors.New("bad token")}
		if a.givesUp {
			break
		}
	}
	return err
}

func (a adder) advance(batch []model.Step, step *model.Step) {
	s := step.State.(*sums)
	for i := range step.Count {
		sum := s.values[len(s.values)-1] + byte(step.Token(i))
		if a.flaw != nil {
			sum += a.flaw(batch, step, i)
		}
		s.values = append(s.values, sum)
		if a.noise != nil && a.noise(batch, step.Position+i) {
			sum++
		}
		step.SetToken(i, model.Token(sum+s.seed))
	}
}

func (s *sums) Export(dst []byte, from, _ int) {
	if !s.dropsState {
		copy(dst, s.values[1+from:])
	}
}

func (s *sums) Import(src []byte, _ int) error { s.values = append(s.values, src...); return nil }
func (s *sums) Close()                         {}

func addSeed(_ []model.Step, step *model.Step, _ int) byte { return step.State.(*sums).seed }

func roundsInBatches(batch []model.Step, position int) bool {
	return len(batch) > 1 && position%10 == 0
}

// worded is an adder with a tokenizer.
type worded struct {
	adder
	token func() model.Token
}

func (w worded) Encode(string) []model.Token               { return []model.Token{w.token()} }
func (w worded) EncodeChat([]model.Message) []model.Token  { return w.Encode("") }
func (worded) AppendText(dst []byte, _ model.Token) []byte { return dst }

// padded has ids at the end of its vocabulary that it cannot spell.
type padded struct{ worded }

func (padded) AppendText(dst []byte, token model.Token) []byte {
	return append(dst, make([]byte, 250)[token])
}

func TestSoundModelsPass(t *testing.T) {
	for name, m := range map[string]model.Model{
		"plain":                   adder{},
		"state ignores sampling":  adder{ignoresSampling: true},
		"state holds the seed":    adder{flaw: addSeed},
		"inexact":                 adder{inexact: true, noise: roundsInBatches},
		"one position a call":     adder{limits: model.Limits{Positions: 1}, takes: model.Limits{Positions: 1}, blames: true},
		"two steps a call":        adder{limits: model.Limits{Steps: 2}, takes: model.Limits{Steps: 2}, blames: true},
		"calls longer than state": adder{limits: model.Limits{Steps: 7, Positions: 500}, takes: model.Limits{Steps: 7, Positions: 500}},
		"step errors":             adder{blames: true},
		"a tokenizer":             worded{token: func() model.Token { return 255 }},
	} {
		t.Run(name, func(t *testing.T) { modeltest.Run(t, m) })
	}
}

func TestEachFlawIsNamed(t *testing.T) {
	var counter model.Token
	for want, m := range map[string]model.Model{
		"run again":           adder{flaw: func([]model.Step, *model.Step, int) byte { return byte(rand.N(256)) }},
		"other contents":      adder{flaw: func(_ []model.Step, s *model.Step, i int) byte { return s.Output(i)[0] }},
		"in chunks":           adder{flaw: func(_ []model.Step, _ *model.Step, i int) byte { return byte(i) }},
		"batched":             adder{flaw: func(batch []model.Step, _ *model.Step, _ int) byte { return byte(len(batch)) }},
		"unlike steps":        adder{flaw: func(batch []model.Step, s *model.Step, _ int) byte { return byte(batch[0].Position - s.Position) }},
		"changed its input":   adder{flaw: func(_ []model.Step, s *model.Step, _ int) byte { s.In[0]++; return 0 }},
		"longer prompt":       adder{flaw: func(_ []model.Step, s *model.Step, _ int) byte { return byte(s.PromptLength) }},
		"panicked: on fire":   adder{flaw: func([]model.Step, *model.Step, int) byte { panic("on fire") }},
		"index out of range":  padded{worded{token: func() model.Token { return 1 }}},
		"exported":            adder{dropsState: true},
		"other sampling":      adder{ignoresSampling: true, flaw: addSeed},
		"output differs":      adder{noise: roundsInBatches},
		"even for an inexact": adder{inexact: true, dropsState: true},
		"want 0 or more":      adder{limits: model.Limits{Steps: -1}},
		"a call of 8 steps":   adder{limits: model.Limits{Steps: 8}, takes: model.Limits{Steps: 7}},
		"up to 333 positions": adder{limits: model.Limits{Positions: 333}, takes: model.Limits{Positions: 332}},
		"blames step 2":       adder{blames: true, blameShift: 1},
		"left step 2 undone":  adder{blames: true, givesUp: true},
		"token 256, outside":  worded{token: func() model.Token { return 256 }},
		"[1], and then [2]":   worded{token: func() model.Token { counter++; return counter }},
	} {
		if err := modeltest.Check(m); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("got %v, want %q", err, want)
		}
	}
}

func TestReferenceRunKeepsToTheLimits(t *testing.T) {
	small := model.Limits{Positions: 2}
	got, err := model.Run(adder{limits: small, takes: small}, []model.Token{1, 2, 3, 4, 5}, 2, model.Sampling{})
	if want := []model.Token{15, 30}; err != nil || !slices.Equal(got, want) {
		t.Errorf("got %v, %v, want %v", got, err, want)
	}
}
