package tiny_test

import (
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"testing"

	"fernhollow.example/baton/model"
	"fernhollow.example/baton/model/modeltest"
	"fernhollow.example/baton/model/tiny"
)

func newModel(t *testing.T, stages int) *tiny.Model {
	t.Helper()
	m, err := tiny.New(stages)
	if err != nil {
		t.Fatal(err)
	}
	return m
}

func reply(t *testing.T, stages int, question string, maxTokens int, sampling model.Sampling) string {
	t.Helper()
	m := newModel(t, stages)
	tokens, err := model.Run(m, m.EncodeChat([]model.Message{{Role: "user", Content: question}}), maxTokens, sampling)
	if err != nil {
		t.Fatal(err)
	}
	var text []byte
	for _, token := range tokens {
		text = m.AppendText(text, token)
	}
	return string(text)
}

func TestConformance(t *testing.T) { modeltest.Run(t, newModel(t, 3)) }

func TestEverySplitGivesTheSameText(t *testing.T) {
	sampling := model.Sampling{Temperature: 1, Seed: 1}
	want := reply(t, 1, "Why?", 40, sampling)
	for stages := 2; stages <= 8; stages++ {
		if got := reply(t, stages, "Why?", 40, sampling); got != want {
			t.Errorf("%d stages: got %q, want %q", stages, got, want)
		}
	}
}

func TestTextDependsOnPromptAndSeed(t *testing.T) {
	seen := map[string]bool{}
	for _, question := range []string{"Why do ferns like shade?", "What is a spore?"} {
		for _, sampling := range []model.Sampling{{}, {Temperature: 1, Seed: 1}, {Temperature: 1, Seed: 2}} {
			text := reply(t, 2, question, 40, sampling)
			t.Logf("%q", text)
			if seen[text] {
				t.Errorf("%q with %+v repeats %q", question, sampling, text)
			}
			seen[text] = true
		}
	}
}

func TestSampledTextEnds(t *testing.T) {
	const limit = 2000
	if text := reply(t, 2, "Why?", limit, model.Sampling{Temperature: 1, Seed: 1}); len(text) == limit {
		t.Errorf("no end-of-text in %d tokens", limit)
	}
}

// Tokens would hide a difference in the last bit for a long time, so this digests the whole cache.
func TestCacheIsTheSameOnEveryArchitecture(t *testing.T) {
	const count, want = 200, "33d692ef517f87be5edf250cdf28a3d85d5106a40828a4e344f99e08d7089cd0"
	m := newModel(t, 1)
	engine, err := m.Load(0)
	if err != nil {
		t.Fatal(err)
	}
	step := model.Step{State: engine.NewState(model.Sampling{Temperature: 0.7, TopP: 0.9, Seed: 3}), Count: count}
	for token := range model.Token(count) {
		step.In = binary.LittleEndian.AppendUint32(step.In, token)
	}
	step.Out = make([]byte, len(step.In))
	if err := engine.Run([]model.Step{step}); err != nil {
		t.Fatal(err)
	}
	cache := make([]byte, count*m.Spec().StateBytes)
	step.State.Export(cache, 0, count)
	if got := fmt.Sprintf("%x", sha256.Sum256(append(cache, step.Out...))); got != want {
		t.Errorf("got %s, want %s", got, want)
	}
}

func TestBadInputIsRefused(t *testing.T) {
	for _, stages := range []int{0, 9} {
		if _, err := tiny.New(stages); err == nil {
			t.Errorf("%d stages were accepted", stages)
		}
	}
	if _, err := model.Run(newModel(t, 2), []model.Token{257}, 1, model.Sampling{}); err == nil {
		t.Error("a token outside the vocabulary was accepted")
	}
}

func TestOnlyALoneBadStepIsBlamed(t *testing.T) {
	engine, err := newModel(t, 1).Load(0)
	if err != nil {
		t.Fatal(err)
	}
	run := func(tokens ...model.Token) error {
		var batch []model.Step
		for _, token := range tokens {
			in := binary.LittleEndian.AppendUint32(nil, token)
			batch = append(batch, model.Step{State: engine.NewState(model.Sampling{}), Count: 1, In: in, Out: make([]byte, len(in))})
		}
		return engine.Run(batch)
	}
	if blame, ok := errors.AsType[*model.StepError](run(1, 257, 2)); !ok || blame.Index != 1 {
		t.Errorf("one bad step gave %v, want a step error for step 1", blame)
	}
	err = run(257, 257)
	if _, blamed := errors.AsType[*model.StepError](err); err == nil || blamed {
		t.Errorf("two bad steps gave %v, want an error for the whole batch", err)
	}
}
