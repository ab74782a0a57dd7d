package baton_test

import (
	"slices"
	"testing"

	"fernhollow.example/baton"
	"fernhollow.example/baton/model"
)

// The engine computes all of the first request's prompt, and fails only when it samples for it.
func TestTheCanaryDoesNotSampleForARequestThatNeverHas(t *testing.T) {
	t.Parallel()
	const marker = 7
	c := newClusterOf(t, scripted{1, func(_ int, step *model.Step) {
		if step.In[0] == marker && step.Position+step.Count >= step.PromptLength {
			panic("cannot sample")
		}
	}}, 1)
	gateway := c.startGateway(baton.GatewayConfig{})
	for _, token := range []baton.Token{marker, 1} {
		stream, err := gateway.Generate(t.Context(), baton.Request{Prompt: slices.Repeat([]baton.Token{token}, 900), MaxTokens: 1})
		must(t, err)
		for _, err = range stream.Tokens() { //nolint:revive // only the ending counts
		}
		if (err != nil) != (token == marker) {
			t.Errorf("a prompt of token %d gives %v", token, err)
		}
		must(t, c.stages[0][0].Alive())
	}
}
