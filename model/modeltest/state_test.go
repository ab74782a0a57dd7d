package modeltest_test

import (
	"bytes"
	"errors"
	"slices"
	"strings"
	"testing"

	"fernhollow.example/baton/model"
	"fernhollow.example/baton/model/modeltest"
)

func wantFlaw(t *testing.T, m model.Model, want string) {
	t.Helper()
	if err := modeltest.Check(m); err == nil || !strings.Contains(err.Error(), want) {
		t.Errorf("got %v, want %q", err, want)
	}
}

// rewrapped is an adder with fields, whose states can be changed as they are exported.
type rewrapped struct {
	worded
	field  string
	export func(dst []byte, state *sums, fields model.Fields)
}

type rewrappedState struct {
	*sums
	fields model.Fields
	export func(dst []byte, state *sums, fields model.Fields)
}

func (s rewrappedState) Export(dst []byte, from, count int) {
	s.sums.Export(dst, from, count)
	s.export(dst, s.sums, s.fields)
}

func (r rewrapped) Spec() model.Spec {
	spec := r.adder.Spec()
	spec.Fields = []string{r.field}
	return spec
}

func (r rewrapped) Load(int) (model.Engine, error) { return r, nil }

func (r rewrapped) NewState(sampling model.Sampling) model.State {
	return rewrappedState{r.adder.NewState(sampling).(*sums), sampling.Fields, r.export}
}

func (r rewrapped) Run(batch []model.Step) error {
	for _, step := range batch {
		step.State = step.State.(rewrappedState).sums
		r.advance(batch, &step)
	}
	return nil
}

func (rewrapped) CheckFields(model.Fields) error { return nil }

func (r rewrapped) EncodeRequest([]model.ChatMessage, model.Fields) ([]model.Token, error) {
	return r.Encode(""), nil
}

func (rewrapped) NewParser([]model.Token, model.Fields) (model.Parser, error) { return nil, nil }

func spelling(token model.Token, a adder) worded {
	return worded{a, func() model.Token { return token }}
}

func TestAnExportMayNotChangeWithLaterPositions(t *testing.T) {
	modeltest.Run(t, rewrapped{spelling(1, adder{}), "min_p", func([]byte, *sums, model.Fields) {}})
	latest := func(dst []byte, s *sums, _ model.Fields) {
		copy(dst, bytes.Repeat(s.values[len(s.values)-1:], len(dst)))
	}
	wantFlaw(t, rewrapped{spelling(1, adder{}), "min_p", latest}, "after later positions")
}

func spoiltByFields(dst []byte, _ *sums, fields model.Fields) {
	if fields != "" {
		clear(dst)
	}
}

func TestStateMayNotDependOnAnUndeclaredFormat(t *testing.T) {
	wantFlaw(t, rewrapped{spelling(1, adder{ignoresSampling: true}), "response_format", spoiltByFields}, "state fields")
}

func TestAnInexactModelIsComparedWithFieldsToo(t *testing.T) {
	wantFlaw(t, rewrapped{spelling(1, adder{inexact: true}), "frequency_penalty", spoiltByFields}, "frequency_penalty")
}

// twoFaced has a second engine whose tokenizer differs.
type twoFaced struct{ worded }

func (twoFaced) Peer() (model.Model, func() error, error) {
	return spelling(2, adder{}), func() error { return nil }, nil
}

func TestBothEnginesMustEncodeAlike(t *testing.T) {
	wantFlaw(t, twoFaced{spelling(1, adder{})}, "[1], and then [2]")
}

// slotted is an adder whose exports have a byte for each position that nothing reads.
type slotted struct {
	adder
	pad func() byte
}

type slottedState struct {
	*sums
	slotted
}

func (p slotted) Spec() model.Spec {
	spec := p.adder.Spec()
	spec.StateBytes++
	return spec
}

func (p slotted) Load(int) (model.Engine, error) { return p, nil }

func (p slotted) NewState(sampling model.Sampling) model.State {
	return slottedState{p.adder.NewState(sampling).(*sums), p}
}

func (p slotted) Run(batch []model.Step) error {
	for _, step := range batch {
		step.State = step.State.(slottedState).sums
		p.advance(batch, &step)
	}
	return nil
}

func (s slottedState) Export(dst []byte, from, count int) {
	for slot := range slices.Chunk(dst, len(dst)/count) {
		slot[0] = s.pad()
		s.sums.Export(slot[1:], from, 1)
		from++
	}
}

func (s slottedState) Import(src []byte, count int) (err error) {
	for slot := range slices.Chunk(src, len(src)/count) {
		err = errors.Join(err, s.sums.Import(slot[1:], 1))
	}
	return err
}

func TestAnExactModelsExportsMayHaveNoLeftovers(t *testing.T) {
	var last byte
	leftover := func() byte { last++; return last }
	modeltest.Run(t, slotted{adder{}, func() byte { return 0 }})
	modeltest.Run(t, slotted{adder{inexact: true}, leftover})
	wantFlaw(t, slotted{adder{}, leftover}, "exported state differs")
}
