package worker_test

import (
	"cmp"
	"errors"
	"log/slog"
	"strings"
	"testing"

	"fernhollow.example/baton/internal/stage/warmup"
	"fernhollow.example/baton/internal/stage/worker"
	"fernhollow.example/baton/model"
)

// chain is a model and its engine. Each position's state, and its output, is a hash of all inputs so far.
type chain struct {
	spec   model.Spec
	export func(dst []byte, s *links, from int)
	salt   func(s *links, step *model.Step) byte // goes into the state
}

type links struct {
	chain
	values   []byte
	sampling model.Sampling
}

func (c chain) Spec() model.Spec               { return c.spec }
func (c chain) Load(int) (model.Engine, error) { return c, nil }

func (c chain) NewState(sampling model.Sampling) model.State {
	return &links{c, []byte{1}, sampling}
}

func (c chain) Run(batch []model.Step) error {
	for _, step := range batch {
		s := step.State.(*links)
		for i := range step.Count {
			next := 33*s.values[len(s.values)-1] + step.Input(i)[0]
			if c.salt != nil && step.Position+i == 0 {
				next += c.salt(s, &step)
			}
			s.values = append(s.values, next)
			clear(step.Output(i))
			step.Output(i)[0] = next
		}
	}
	return nil
}

func (s *links) Export(dst []byte, from, _ int) {
	if copy(dst, s.values[1+from:]); s.export != nil {
		s.export(dst, s, from)
	}
}

func (s *links) Import(src []byte, _ int) error { s.values = append(s.values, src...); return nil }
func (*links) Close()                           {}

func TestAStageStartsOnlyIfMovedStateGivesTheSameResults(t *testing.T) {
	recurrent := func(dst []byte, s *links, _ int) { dst[len(dst)-1] = s.values[len(s.values)-1] }
	seeded := func() func(*links, *model.Step) byte { // two random seeds could agree in their one byte
		numbers := map[uint64]byte{}
		return func(s *links, _ *model.Step) byte {
			numbers[s.sampling.Seed] = cmp.Or(numbers[s.sampling.Seed], byte(len(numbers)+1))
			return numbers[s.sampling.Seed]
		}
	}
	var calls byte
	panics := func([]byte, *links, int) { panic("no export") }
	for name, test := range map[string]struct {
		chain
		change func(*model.Spec)
		want   string // the cause, or "" if it starts
	}{
		"sound":             {},
		"tiny context":      {change: func(s *model.Spec) { s.MaxPositions = 2 }},
		"recurrent":         {chain: chain{export: recurrent}, want: "after later positions"},
		"inexact recurrent": {chain{export: recurrent}, func(s *model.Spec) { s.Inexact = true }, "after later positions"},
		"declared":          {chain: chain{export: recurrent}, change: func(s *model.Spec) { s.NoExport = true }},
		"no bytes":          {change: func(s *model.Spec) { s.StateBytes = 0 }, want: "in one piece"},
		"inexact, no bytes": {change: func(s *model.Spec) { s.StateBytes, s.Inexact = 0, true }, want: "in one piece"},
		"ignores from":      {chain: chain{export: func(dst []byte, s *links, _ int) { copy(dst, s.values[1:]) }}, want: "in two pieces"},
		"inexact, rounds":   {chain: chain{export: func(dst []byte, _ *links, _ int) { dst[len(dst)-1] ^= 1 }}, change: func(s *model.Spec) { s.Inexact = true }},
		"export fails":      {chain: chain{export: panics}},
		"never repeats":     {chain: chain{salt: func(*links, *model.Step) byte { calls++; return calls }}},
		"reads the prompt's length": {
			chain: chain{salt: func(_ *links, step *model.Step) byte { return byte(step.PromptLength) }}, want: "next turn",
		},
		"seeded":           {chain: chain{salt: seeded()}},
		"seeded recurrent": {chain: chain{salt: seeded(), export: recurrent}, want: "after later positions"},
		"reads the sampling": {
			chain{salt: func(s *links, _ *model.Step) byte { return byte(s.sampling.TopK) }},
			func(s *model.Spec) { s.StateIgnoresSampling = true }, "other sampling",
		},
	} {
		test.spec = model.Spec{Settings: "1", Stages: 3, ActivationBytes: 1, StateBytes: 1, MaxPositions: 99, Vocabulary: 256}
		if test.change != nil {
			test.change(&test.spec)
		}
		for stage := range test.spec.Stages {
			_, err := worker.Load(t.Context(), worker.Order{Model: test.chain, Spec: test.spec, Stage: stage, Logger: slog.New(slog.DiscardHandler)})
			refused := errors.Is(err, warmup.ErrStateDiffers) && strings.Contains(err.Error(), test.want)
			if test.want == "" && err != nil || test.want != "" && !refused {
				t.Errorf("%s, stage %d: got %v, want %q", name, stage, err, test.want)
			}
		}
	}
}

// An engine that records its steps tells requests by their temperature, and generations by their seed.
func TestTheCheckOfMovesLooksLikeNoRequestAndRepeatsNoStep(t *testing.T) {
	seen := map[model.Sampling]bool{}
	c := chain{spec: model.Spec{Stages: 2, ActivationBytes: 1, StateBytes: 1, MaxPositions: 99, Vocabulary: 256}}
	noting := notingChain{c, func(sampling model.Sampling) {
		if seen[sampling] || sampling.Temperature != 0 {
			t.Errorf("a generation has %+v", sampling)
		}
		seen[sampling] = true
	}}
	if err := warmup.CheckMoves(noting, c.spec, 0); err != nil || len(seen) == 0 {
		t.Errorf("after %d generations, %v", len(seen), err)
	}
}

type notingChain struct {
	chain
	note func(model.Sampling)
}

func (n notingChain) NewState(sampling model.Sampling) model.State {
	n.note(sampling)
	return n.chain.NewState(sampling)
}
