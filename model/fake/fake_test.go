package fake_test

import (
	"encoding/json"
	"fmt"
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"fernhollow.example/baton/model"
	"fernhollow.example/baton/model/fake"
	"fernhollow.example/baton/model/modeltest"
)

func newModel(tb testing.TB, config fake.Config) *fake.Model {
	tb.Helper()
	m, err := fake.New(config)
	if err != nil {
		tb.Fatal(err)
	}
	return m
}

type vector struct {
	Stages          int           `json:"stages"`
	Work            int           `json:"work"`
	StateBytes      int           `json:"state_bytes"`
	ActivationBytes int           `json:"activation_bytes"`
	Prompt          []model.Token `json:"prompt_token_ids"`
	Tokens          []model.Token `json:"token_ids"`
	Text            string        `json:"text"`
}

func readVectors(t *testing.T) []vector {
	t.Helper()
	data, err := os.ReadFile("testdata/vectors.json")
	if err != nil {
		t.Fatal(err)
	}
	var vectors []vector
	if err := json.Unmarshal(data, &vectors); err != nil || len(vectors) == 0 {
		t.Fatalf("read %d vectors: %v", len(vectors), err)
	}
	return vectors
}

func TestConformance(t *testing.T) {
	modeltest.Run(t, newModel(t, fake.Config{Stages: 3, Work: 2, StateBytes: 96, ActivationBytes: 160}))
	modeltest.Run(t, newModel(t, fake.Config{Stages: 1, StateBytes: 32, ActivationBytes: 32, CallCost: time.Nanosecond}))
}

func TestMatchesVectors(t *testing.T) {
	for i, v := range readVectors(t) {
		m := newModel(t, fake.Config{Stages: v.Stages, Work: v.Work, StateBytes: v.StateBytes, ActivationBytes: v.ActivationBytes})
		tokens, err := model.Run(m, v.Prompt, len(v.Tokens), model.Sampling{})
		if err != nil || !slices.Equal(tokens, v.Tokens) {
			t.Errorf("vector %d: got %v, %v, want %v", i, tokens, err, v.Tokens)
		}
		var text []byte
		for _, token := range tokens {
			text = m.AppendText(text, token)
		}
		if string(text) != v.Text {
			t.Errorf("vector %d: got %q, want %q", i, text, v.Text)
		}
	}
}

func TestEncodesAsVectorsDo(t *testing.T) {
	m, vectors := newModel(t, fake.Defaults()), readVectors(t)
	if got := m.Encode("Grüße, 世界 🌿"); !slices.Equal(got, vectors[2].Prompt) {
		t.Errorf("text: got %v, want %v", got, vectors[2].Prompt)
	}
	chat := []model.Message{{Role: "system", Content: "Be brief."}, {Role: "user", Content: "Why do ferns like shade?"}}
	if got := m.EncodeChat(chat); !slices.Equal(got, vectors[3].Prompt) {
		t.Errorf("chat: got %v, want %v", got, vectors[3].Prompt)
	}
}

func TestBadSettingIsNamed(t *testing.T) {
	for want, spoil := range map[string]func(*fake.Config){
		"stages is 0":            func(c *fake.Config) { c.Stages = 0 },
		"call cost is -1ns":      func(c *fake.Config) { c.CallCost = -1 },
		"work is -1":             func(c *fake.Config) { c.Work = -1 },
		"state bytes is 100":     func(c *fake.Config) { c.StateBytes = 100 },
		"activation bytes is 0":  func(c *fake.Config) { c.ActivationBytes = 0 },
		"step delay is -1ns":     func(c *fake.Config) { c.StepDelay = -1 },
		"state bytes is 2097152": func(c *fake.Config) { c.StateBytes = 2 << 20 },
	} {
		config := fake.Defaults()
		spoil(&config)
		if _, err := fake.New(config); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("got %v, want %q", err, want)
		}
	}
}

func TestCallCostBlocksAndKeepsTheTokens(t *testing.T) {
	const cost, tokens = 2 * time.Millisecond, 3
	v := readVectors(t)[0]
	m := newModel(t, fake.Config{Stages: v.Stages, Work: v.Work, StateBytes: v.StateBytes, ActivationBytes: v.ActivationBytes, CallCost: cost})
	began := time.Now()
	got, err := model.Run(m, v.Prompt, tokens, model.Sampling{})
	if err != nil || !slices.Equal(got, v.Tokens[:tokens]) {
		t.Errorf("got %v, %v, want %v", got, err, v.Tokens[:tokens])
	}
	if took, least := time.Since(began), cost*time.Duration(tokens*v.Stages); took < least {
		t.Errorf("the calls took %v, want at least %v", took, least)
	}
}

func TestOnlyACallWithACostIsLimited(t *testing.T) {
	for cost, limit := range map[time.Duration]int{0: 0, 1: 2048} {
		engine, err := newModel(t, fake.Config{Stages: 1, StateBytes: 32, ActivationBytes: 32, CallCost: cost}).Load(0)
		if err != nil {
			t.Fatal(err)
		}
		if got := engine.(model.Limited).Limits(); got != (model.Limits{Positions: limit}) {
			t.Errorf("cost %v: the limits are %+v, want %d positions", cost, got, limit)
		}
		for _, count := range []int{2048, 2049} {
			tokens := make([]byte, count*model.TokenBytes)
			err := engine.Run([]model.Step{{State: engine.NewState(model.Sampling{}), Count: count, In: tokens, Out: slices.Clone(tokens)}})
			if tooLarge := limit > 0 && count > limit; (err != nil) != tooLarge {
				t.Errorf("cost %v: a call of %d positions gave %v", cost, count, err)
			}
		}
	}
}

// stepper returns a function that runs the next position of one generation at a middle stage.
func stepper(tb testing.TB, config fake.Config) func() {
	tb.Helper()
	engine, err := newModel(tb, config).Load(1)
	if err != nil {
		tb.Fatal(err)
	}
	size := config.ActivationBytes
	batch := []model.Step{{State: engine.NewState(model.Sampling{}), Count: 1, In: make([]byte, size), Out: make([]byte, size)}}
	return func() {
		if err := engine.Run(batch); err != nil {
			tb.Fatal(err)
		}
		batch[0].Position++
	}
}

func BenchmarkStep(b *testing.B) {
	for _, work := range []int{0, 600} {
		b.Run(fmt.Sprint("work=", work), func(b *testing.B) {
			config := fake.Defaults()
			config.Work = work
			var step func()
			for i := range b.N {
				if i%100_000 == 0 {
					step = stepper(b, config)
				}
				step()
			}
		})
	}
}
