package baton_test

import (
	"slices"
	"strings"
	"testing"
	"time"

	"fernhollow.example/baton"
	"fernhollow.example/baton/model/fake"
)

// Short answers lead the gateway to accept three long ones, of which two fit.
func TestAPreemptedStreamGoesOnAndItsTraceSaysWhyItWaited(t *testing.T) {
	m, err := fake.New(fake.Config{Stages: 2, Work: 5, StateBytes: 8 << 10, ActivationBytes: 64, StepDelay: 2 * time.Millisecond})
	must(t, err)
	c := newClusterOf(t, m, 0)
	c.stages = make([][]*baton.Stage, 1)
	for stage := range 2 {
		c.stages[0] = append(c.stages[0], c.startStage(baton.StageConfig{Stage: stage, Memory: 10 << 20, Store: t.TempDir()}))
	}
	traces := make(chan baton.Trace, 103)
	gateway := c.startGateway(baton.GatewayConfig{OnEnd: func(trace baton.Trace) { traces <- trace }})
	run := func(count, tokens int) {
		var requests []baton.Request
		var streams []*baton.Stream
		for i := range count {
			request := baton.Request{Prompt: prompt(i, 50-20*i), MaxTokens: tokens}
			stream, err := gateway.Generate(t.Context(), request)
			must(t, err)
			requests, streams = append(requests, request), append(streams, stream)
		}
		for i, stream := range streams {
			var got []baton.Token
			for token, err := range stream.Tokens() {
				must(t, err)
				got = append(got, token)
			}
			if !slices.Equal(got, c.want(requests[i])) {
				t.Errorf("stream %d has wrong tokens", i)
			}
		}
	}
	for range 100 {
		run(1, 1)
		<-traces
	}
	run(3, 500)

	var preemptions int
	var causes []string
	for range 3 {
		trace := <-traces
		preemptions, causes = preemptions+len(trace.Preemptions), append(causes, trace.LongestGap.Causes...)
	}
	counted := c.total(func(s baton.StageStats) uint64 { return s.Preemptions })
	if preemptions == 0 || counted == 0 || !strings.Contains(strings.Join(causes, "\n"), "it was preempted") {
		t.Errorf("traces have %d preemptions and stages %d, and the longest gaps are put down to %q", preemptions, counted, causes)
	}
}
