package baton_test

import (
	"errors"
	"slices"
	"testing"
	"time"

	"fernhollow.example/baton"
	"fernhollow.example/baton/model"
)

// interrupted starts a request and leaves it running. It returns the request that resumes it.
func (c *cluster) interrupted(gateway *baton.Gateway, request baton.Request) baton.Request {
	c.t.Helper()
	stream, err := gateway.Generate(c.t.Context(), request)
	must(c.t, err)
	for len(request.Seen) < 5 {
		<-stream.Ready()
		tokens, err := stream.Take()
		must(c.t, err)
		request.Seen = append(request.Seen, tokens...)
	}
	request.Cursor = string(stream.AppendCursor(nil, len(request.Seen)))
	return request
}

// goOn resumes a request, checks its next tokens, and returns how many positions the stages reused.
func (c *cluster) goOn(gateway *baton.Gateway, request baton.Request) uint64 {
	c.t.Helper()
	reused := func(s baton.StageStats) uint64 { return s.Reused }
	before, got := c.total(reused), slices.Clone(request.Seen)
	stream, err := gateway.Generate(c.t.Context(), request)
	must(c.t, err)
	request.MaxTokens = len(got) + 5
	for token, err := range stream.Tokens() {
		must(c.t, err)
		if got = append(got, token); len(got) == request.MaxTokens {
			break
		}
	}
	if want := c.want(request); !slices.Equal(got, want) {
		c.t.Errorf("got %v, want %v", got, want)
	}
	return c.total(reused) - before
}

func TestOnlyTheSameClientResumesFromAGenerationsState(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 0)
	c.stages = make([][]*baton.Stage, 1)
	for stage := range 3 {
		// They share no prompts, or a client would rightly reuse its own.
		c.stages[0] = append(c.stages[0], c.startStage(baton.StageConfig{Stage: stage, Replica: baton.AnyFree, KeepTurns: -1}))
	}
	first, second := c.startGateway(baton.GatewayConfig{}), c.startGateway(baton.GatewayConfig{})
	request := baton.Request{Prompt: prompt(1, 500), MaxTokens: 100_000, Resumable: true, Client: "ann"}
	ann := c.interrupted(first, request)

	request.Client = "bob"
	bob := c.interrupted(first, request)
	// The check is no secret, so it is the stages that must refuse.
	bob.Cursor = baton.PointCursorAt(second, bob, ann)
	// What it reused would not tell: a resume that has searched in vain takes over its own first try.
	steps := func(s baton.StageStats) uint64 { return s.Steps }
	before := c.total(steps)
	c.goOn(second, bob)
	if got, want := c.total(steps)-before, uint64(3*(500+len(bob.Seen))); got < want {
		t.Errorf("only %d of %d positions were computed, so another client's state was reused", got, want)
	}

	borrowed := ann
	borrowed.Client = "bob"
	if _, err := second.Generate(t.Context(), borrowed); !errors.Is(err, baton.ErrInvalidRequest) {
		t.Errorf("another client's cursor gave %v", err)
	}
	first.Close()
	if got, want := c.goOn(second, ann), uint64(3*(500+len(ann.Seen)-1)); got != want {
		t.Errorf("%d positions were reused, want %d", got, want)
	}
}

// scripted is a model with no state, whose every call runs a test's function.
type scripted struct {
	stages int
	run    func(stage int, step *model.Step)
}

func (m scripted) Spec() model.Spec {
	return model.Spec{Name: "scripted", Stages: m.stages, ActivationBytes: 64, MaxPositions: 1 << 24, Vocabulary: 256, RealInputOnly: true}
}

// checked is a scripted model that takes made-up input.
type checked struct{ scripted }

func (m checked) Spec() model.Spec {
	spec := m.scripted.Spec()
	spec.RealInputOnly = false
	return spec
}

func (m scripted) Load(stage int) (model.Engine, error) { return scriptedEngine{m, stage}, nil }

type scriptedEngine struct {
	scripted
	stage int
}

func (e scriptedEngine) NewState(model.Sampling) model.State { return e }
func (scriptedEngine) Export([]byte, int, int)               {}
func (scriptedEngine) Import([]byte, int) error              { return nil }
func (scriptedEngine) Close()                                {}

func (e scriptedEngine) Run(batch []model.Step) error {
	for i := range batch {
		clear(batch[i].Out)
		e.run(e.stage, &batch[i])
	}
	return nil
}

// Such a token would go on to the tokenizer and the first stage, which may well index by it.
func TestATokenOutsideTheVocabularyFailsItsGeneration(t *testing.T) {
	t.Parallel()
	c := newClusterOf(t, scripted{1, func(_ int, step *model.Step) { step.SetToken(step.Count-1, 256) }}, 1)
	stream, err := c.startGateway(baton.GatewayConfig{}).Generate(t.Context(), baton.Request{Prompt: prompt(1, 3), MaxTokens: 2})
	must(t, err)
	for token, err := range stream.Tokens() {
		if !errors.Is(err, baton.ErrModel) {
			t.Errorf("got %d, %v", token, err)
		}
	}
}

func TestHundredsOfStagesJoinAtOnceUnderLoad(t *testing.T) {
	c := newCluster(t, 1)
	// A long permit, so that a starved test machine causes no failover.
	gateway := c.startGateway(baton.GatewayConfig{Permit: 2 * time.Second})
	const crowd = 300
	c.runThrough(gateway, func() {
		joined := make(chan error)
		for i := range crowd {
			go func() {
				stage, err := baton.StartStage(t.Context(), baton.StageConfig{Node: c.node, Model: c.model, Stage: i % 3, Replica: baton.AnyFree})
				if err == nil {
					t.Cleanup(stage.Close)
				}
				joined <- err
			}()
		}
		for range crowd {
			if err := <-joined; err != nil {
				t.Error(err)
			}
		}
	})
	eventually(t, 15*time.Second, "the gateway sees every stage", func() bool { return len(gateway.Holders()) == crowd+3 })
	c.runThrough(gateway, func() {})
	if last := gateway.Holders()[crowd+2]; last.Replica != crowd/3 || gateway.Stats().Evictions > 0 {
		t.Errorf("the last stage is %s, after %d evictions", last.Name, gateway.Stats().Evictions)
	}
}
