package baton_test

import (
	"errors"
	"testing"

	"fernhollow.example/baton"
)

func TestAPassAdmitsOnlyTheSiblingsThatItWasGivenFor(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 1)
	first, other := c.startGateway(baton.GatewayConfig{MaxGenerations: 3}), c.startGateway(baton.GatewayConfig{MaxGenerations: 2, QueueTime: -1})
	choice := baton.Request{Prompt: []baton.Token{1, 2, 3}, MaxTokens: 100_000, IgnoreEndOfText: true, Client: "a", NoQueue: true}
	ask := func(at *baton.Gateway, want error, change func(*baton.Request)) *baton.Stream {
		t.Helper()
		request := choice
		change(&request)
		stream, err := at.Generate(t.Context(), request)
		if !errors.Is(err, want) {
			t.Fatalf("got %v, want %v", err, want)
		}
		return stream
	}
	ask(first, baton.ErrOverloaded, func(r *baton.Request) { r.Siblings = 3 })
	ask(other, nil, func(*baton.Request) {})
	ask(other, nil, func(*baton.Request) {})
	choice.Pass = ask(first, nil, func(r *baton.Request) { r.Siblings = 1 }).SiblingPass()

	ask(other, baton.ErrOverloaded, func(r *baton.Request) { r.Client = "b" })
	ask(other, baton.ErrOverloaded, func(r *baton.Request) { r.MaxTokens++ })
	ask(other, baton.ErrOverloaded, func(r *baton.Request) { r.Pass = r.Pass[:16] + "B" + r.Pass[17:] }) // a higher count
	if pass := ask(other, nil, func(r *baton.Request) { r.Siblings = 5 }).SiblingPass(); pass != "" {
		t.Error("a sibling got a pass of its own")
	}
	ask(other, baton.ErrOverloaded, func(*baton.Request) {})
}
