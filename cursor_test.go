package baton_test

import (
	"errors"
	"slices"
	"testing"
	"time"

	"fernhollow.example/baton"
	"fernhollow.example/baton/model"
)

// respecified is a model with another spec.
type respecified struct {
	baton.Model
	spec model.Spec
}

func (m respecified) Spec() model.Spec { return m.spec }

func TestAResumeNeedsTheSameModelAndRequest(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 1)
	gateway := c.startGateway(baton.GatewayConfig{})
	resume := c.interrupted(gateway, baton.Request{Prompt: prompt(1, 5), MaxTokens: 100_000, Resumable: true})

	for name, change := range map[string]func(*baton.Request){
		"prompt":      func(r *baton.Request) { r.Prompt = prompt(2, 5) },
		"sampling":    func(r *baton.Request) { r.Sampling.TopK = 3 },
		"salt":        func(r *baton.Request) { r.CacheSalt = "another customer" },
		"end of text": func(r *baton.Request) { r.IgnoreEndOfText = true },
		"format":      func(r *baton.Request) { r.Format = "other stop strings" },
		"seen":        func(r *baton.Request) { r.Seen = slices.Concat([]baton.Token{r.Seen[0] ^ 1}, r.Seen[1:]) },
		"fewer seen":  func(r *baton.Request) { r.Seen = nil },
	} {
		changed := resume
		change(&changed)
		if _, err := gateway.Generate(t.Context(), changed); !errors.Is(err, baton.ErrInvalidRequest) {
			t.Errorf("another %s gave %v", name, err)
		}
	}

	original := c.model
	for name, change := range map[string]func(*model.Spec){
		"settings":    func(s *model.Spec) { s.Settings += "!" },
		"stages":      func(s *model.Spec) { s.Stages++ },
		"end of text": func(s *model.Spec) { s.EndOfText = []baton.Token{7} },
	} {
		spec := original.Spec()
		change(&spec)
		c.model = respecified{original, spec}
		if _, err := c.startGateway(baton.GatewayConfig{}).Generate(t.Context(), resume); !errors.Is(err, baton.ErrOtherModel) {
			t.Errorf("a model with other %s gave %v", name, err)
		}
	}

	resume.Cursor = "az4NrN_VlYqQViM6AQAAAAAAAAACAAAAAwAAAAQAAAAFAAAAAAAAAA" // of the first version
	if _, err := gateway.Generate(t.Context(), resume); !errors.Is(err, baton.ErrOtherModel) {
		t.Errorf("a cursor that names no model gave %v", err)
	}
}

func TestACursorBeforeTheFirstTokenKeepsTheID(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 1)
	config := baton.GatewayConfig{CursorSecret: []byte("secret")}
	request := baton.Request{Prompt: prompt(1, 5), MaxTokens: 100_000, Resumable: true}
	first, err := c.startGateway(config).Generate(t.Context(), request)
	must(t, err)
	request.Cursor = string(first.AppendCursor(nil, 0))
	first.Close()

	other := c.startGateway(config)
	if !other.Continues(request) {
		t.Error("it does not count as accepted work")
	}
	second, err := other.Generate(t.Context(), request)
	must(t, err)
	if second.ID() != first.ID() {
		t.Errorf("the id changed from %s to %s", first.ID(), second.ID())
	}
}

// a027db7 issued it.
const lastReleaseCursor = "Ams__me52mjfbE3MnUing-ln_j9rAAAAAAAAAAAANeAVi9pZoQJd59Ii8z41Zx1A2f4AAAAAAAAAAAAAAABMIW3n1teX2b_FnDLO6EvrOpeZ9g"

func TestACursorOfTheLastReleaseGoesOnOrIsSentElsewhere(t *testing.T) {
	t.Parallel()
	gateway := newCluster(t, 1).startGateway(baton.GatewayConfig{})
	request := baton.Request{Prompt: prompt(1, 5), MaxTokens: 10, Resumable: true}
	request.Cursor = lastReleaseCursor
	must(t, gateway.CheckCursor(request))
	request.Format = "as it was spelt"
	if err := gateway.CheckCursor(request); !errors.Is(err, baton.ErrOtherModel) {
		t.Errorf("a request that is now read otherwise gave %v", err)
	}
}

func TestTheWaitOfAResumeIsNoFirstTokens(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 1)
	resume := c.interrupted(c.startGateway(baton.GatewayConfig{}), baton.Request{Prompt: prompt(1, 5), MaxTokens: 100_000, Resumable: true})
	firsts := make(chan bool, resume.MaxTokens)
	c.goOn(c.startGateway(baton.GatewayConfig{OnToken: func(_ time.Duration, first bool) { firsts <- first }}), resume)
	if <-firsts {
		t.Error("the wait counts as a first token's")
	}
}
