package baton_test

import (
	"errors"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"fernhollow.example/baton"
	"fernhollow.example/baton/model"
)

func miscomputing(gateway *baton.Gateway) (hosts []string) {
	for _, h := range gateway.Holders() {
		if h.Miscomputes && h.State == "broken" && strings.Contains(h.Reason, h.Host) {
			hosts = append(hosts, h.Host)
		}
	}
	return hosts
}

func knowsItIsOut(stage *baton.Stage) bool {
	err := stage.Ready()
	return err != nil && strings.Contains(err.Error(), "the engine computes other results")
}

func TestOtherWeightsWithNoSettingsAreKeptOut(t *testing.T) {
	t.Parallel()
	for _, host := range []string{"first", "other"} {
		t.Run("on the "+host+" machine", func(t *testing.T) { keepOtherWeightsOut(t, host) })
	}
}

func keepOtherWeightsOut(t *testing.T, host string) {
	t.Helper()
	c := newClusterOf(t, withWeights(1), 0)
	c.node.Host = "first"
	var last *baton.Stage
	for _, stage := range []int{0, 0, 1} {
		last = c.startStage(baton.StageConfig{Stage: stage, Replica: baton.AnyFree})
	}
	gateway := c.startGateway(baton.GatewayConfig{})
	c.model, c.node.Host = withWeights(2), host
	for stage := range 2 {
		other := c.startStage(baton.StageConfig{Stage: stage, Replica: 7})
		eventually(t, 10*time.Second, "the stage knows that it is out", func() bool { return knowsItIsOut(other) })
	}
	if hosts := miscomputing(gateway); !slices.Equal(hosts, []string{host, host}) {
		t.Errorf("the gateway names %q", hosts)
	}
	_, err := baton.StartStage(t.Context(), baton.StageConfig{Node: c.node, Model: c.model, Stage: 1, Replace: true})
	if err == nil || !strings.Contains(err.Error(), "set Spec.Settings") {
		t.Errorf("a replacement gives %v", err)
	}
	eventually(t, 10*time.Second, "the stage that was there is ready", func() bool { return last.Ready() == nil })
}

func TestAnAnswerThatAWrongMachineTookPartInIsNotResumed(t *testing.T) {
	t.Parallel()
	var slip atomic.Uint32
	slowly := func(slip *atomic.Uint32) checked {
		return checked{scripted{1, func(_ int, step *model.Step) {
			time.Sleep(time.Millisecond)
			step.SetToken(step.Count-1, slip.Load())
		}}}
	}
	c := newClusterOf(t, slowly(&slip), 0)
	c.node.Host = "bad"
	bad := c.startStage(baton.StageConfig{})
	gateway := c.startGateway(baton.GatewayConfig{})
	resume := baton.Request{Prompt: []baton.Token{1}, MaxTokens: 10, Resumable: true}
	stream, err := gateway.Generate(t.Context(), resume)
	must(t, err)
	for token, err := range stream.Tokens() {
		must(t, err)
		resume.Seen = append(resume.Seen, token)
	}
	c.model, c.node.Host = slowly(new(atomic.Uint32)), "good"
	c.startStage(baton.StageConfig{Replica: 1})
	slip.Store(1)
	eventually(t, 30*time.Second, "the stage knows that it is out", func() bool { return knowsItIsOut(bad) })
	if hosts := miscomputing(gateway); !slices.Equal(hosts, []string{"bad"}) {
		t.Errorf("the gateway names %q", hosts)
	}
	bad.Close()

	later, all := c.startGateway(baton.GatewayConfig{}), resume.Seen
	resume.Seen, resume.Cursor = all[:5], string(stream.AppendCursor(nil, 5))
	if _, err := later.Generate(t.Context(), resume); !errors.Is(err, baton.ErrDiverged) {
		t.Errorf("a resume gives %v", err)
	}
	// With every token, a resume gets no route. Its own cursor then has the machine among the earlier holders.
	for range 2 {
		resume.Seen, resume.Cursor = all, string(stream.AppendCursor(nil, len(all)))
		stream, err = later.Generate(t.Context(), resume)
		must(t, err)
		if _, err := stream.Take(); !errors.Is(err, baton.ErrDiverged) {
			t.Errorf("a resume with every token ends with %v", err)
		}
	}
}
