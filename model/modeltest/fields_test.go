package modeltest_test

import (
	"errors"
	"fmt"
	"strings"
	"testing"

	"fernhollow.example/baton/model"
	"fernhollow.example/baton/model/fake"
	"fernhollow.example/baton/model/modeltest"
)

// flawed is the fake model, which declares every field, with something changed.
type flawed struct {
	*fake.Model
	note       func(step *model.Step, note string) string
	deltas     func(deltas [][]model.Delta)
	dropsCalls bool
	noParser   bool
	unreported error
}

type flawedEngine struct {
	model.Engine
	note func(*model.Step, string) string
}

type flawedParser struct {
	model.Parser
	change func([][]model.Delta)
}

func (f flawed) Unreported() error { return f.unreported }

func (f flawed) Load(stage int) (model.Engine, error) {
	engine, err := f.Model.Load(stage)
	return flawedEngine{engine, f.note}, err
}

func (e flawedEngine) Run(batch []model.Step) error {
	err := e.Engine.Run(batch)
	for _, step := range batch {
		for i := 0; e.note != nil && i < len(step.Notes); i++ {
			step.Notes[i] = e.note(&step, step.Notes[i])
		}
	}
	return err
}

func (f flawed) EncodeRequest(messages []model.ChatMessage, fields model.Fields) ([]model.Token, error) {
	for i := 0; f.dropsCalls && i < len(messages); i++ {
		messages[i].ToolCalls = nil
	}
	return f.Model.EncodeRequest(messages, fields)
}

func (f flawed) NewParser(prompt []model.Token, fields model.Fields) (model.Parser, error) {
	parser, err := f.Model.NewParser(prompt, fields)
	if parser == nil || f.noParser {
		return nil, err
	}
	return flawedParser{parser, f.deltas}, err
}

func (p flawedParser) Parse(tokens []model.Token) ([][]model.Delta, error) {
	deltas, err := p.Parser.Parse(tokens)
	if p.change != nil {
		p.change(deltas)
	}
	return deltas, err
}

func TestEachFlawOfADeclaredFieldIsNamed(t *testing.T) {
	m, err := fake.New(fake.Config{Stages: 2, StateBytes: 32, ActivationBytes: 32})
	if err != nil {
		t.Fatal(err)
	}
	modeltest.Run(t, flawed{Model: m})
	inChunks := func(step *model.Step, note string) string {
		return note[:16] + note[16:][:8*min(step.Count-1, 1)]
	}
	nameless := func(deltas [][]model.Delta) {
		for _, delta := range deltas {
			delta[0].Kind = model.DeltaArguments
		}
	}
	for want, m := range map[string]model.Model{
		"are no log-probabilities":  flawed{Model: m, note: func(*model.Step, string) string { return "" }},
		"top_logprobs is 2":         flawed{Model: m, note: func(_ *model.Step, note string) string { return note[:8] }},
		"out of order":              flawed{Model: m, note: func(_ *model.Step, note string) string { return note[:8] + note[16:] + note[8:16] }},
		"the notes differ":          flawed{Model: m, note: inChunks},
		"does not reach the prompt": flawed{Model: m, dropsCalls: true},
		"there is no parser":        flawed{Model: m, noParser: true},
		"the same tokens at once":   flawed{Model: m, deltas: func(d [][]model.Delta) { d[0][0].Text += fmt.Sprint(len(d)) }},
		"of no named call":          flawed{Model: m, deltas: nameless},
		"needs a model.Interpreter": struct{ model.Model }{m},
		"it leaks":                  flawed{Model: m, unreported: errors.New("it leaks")},
	} {
		if err := modeltest.Check(m); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("got %v, want %q", err, want)
		}
	}
}
