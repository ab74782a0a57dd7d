package baton_test

import (
	"errors"
	"slices"
	"testing"
	"time"

	"fernhollow.example/baton"
	"fernhollow.example/baton/model/fake"
)

// newCells returns three gateways, each of which has a cell of two replicas to itself, and a request whose prefix the first has stored.
func newCells(t *testing.T) (*cluster, []*baton.Gateway, baton.Request) {
	t.Helper()
	return newCellsOf(t, fake.Config{Stages: 2, Work: 500, StateBytes: 64, ActivationBytes: 64, StepDelay: 2 * time.Millisecond}, 300)
}

func newCellsOf(t *testing.T, config fake.Config, stored int) (*cluster, []*baton.Gateway, baton.Request) {
	t.Helper()
	t.Parallel()
	m, err := fake.New(config)
	must(t, err)
	c := newClusterOf(t, m, 6)
	var gateways []*baton.Gateway
	for range 3 {
		gateway := c.startGateway(baton.InCellsOf(2, baton.GatewayConfig{Permit: 2 * time.Second}))
		baton.AwaitEveryBid(gateway)
		gateways = append(gateways, gateway)
	}
	eventually(t, 5*time.Second, "three cells serve", func() bool {
		return !slices.ContainsFunc(gateways, func(g *baton.Gateway) bool { return g.Stats().Cells != 3 || g.Ready() != nil })
	})
	first, err := gateways[0].Generate(t.Context(), baton.Request{Prompt: prompt(1, stored), MaxTokens: 2})
	must(t, err)
	for _, err := range first.Tokens() {
		must(t, err)
	}
	return c, gateways, baton.Request{Prompt: prompt(1, stored+30), MaxTokens: 300, RequestID: "turn"}
}

// relayed starts a request once the news of its prefix has reached the first gateway.
func relayed(t *testing.T, front *baton.Gateway, request baton.Request) *baton.Stream {
	t.Helper()
	time.Sleep(300 * time.Millisecond)
	stream, err := front.Generate(t.Context(), request)
	must(t, err)
	eventually(t, 5*time.Second, "its front has a trace with tokens", func() bool {
		trace, _ := front.Trace(request.RequestID)
		return trace.Tokens > 0 && len(trace.Route) == 2
	})
	if stats := front.Stats(); stats.RelayedToState != 1 || stats.Live != 0 || stream.CachedTokens() != 256 {
		t.Fatalf("it found %d tokens stored, and its front has %+v", stream.CachedTokens(), stats)
	}
	return stream
}

func readToEnd(stream *baton.Stream) (tokens []baton.Token, err error) {
	for token, err := range stream.Tokens() {
		if err != nil {
			return tokens, err
		}
		tokens = append(tokens, token)
	}
	return tokens, nil
}

func TestRelayedStreamCompletes(t *testing.T) {
	for name, event := range map[string]func(back, front *baton.Gateway) error{
		"in peace":              func(_, _ *baton.Gateway) error { return nil },
		"when its owner stops":  func(back, _ *baton.Gateway) error { back.Close(); return nil },
		"when its owner drains": func(back, _ *baton.Gateway) error { back.Drain(); return back.Wait() },
		"when its front drains": func(_, front *baton.Gateway) error { front.Drain(); return front.Wait() },
	} {
		t.Run(name, func(t *testing.T) {
			c, gateways, request := newCells(t)
			stream := relayed(t, gateways[1], request)
			must(t, event(gateways[0], gateways[1]))
			if got, err := readToEnd(stream); err != nil || !slices.Equal(got, c.want(request)) {
				t.Errorf("it ended with %v after %d tokens", err, len(got))
			}
		})
	}
}

func TestDrainingFrontHandsARelayedStreamOff(t *testing.T) {
	c, gateways, request := newCells(t)
	request.Resumable = true
	want, stream := c.want(request), relayed(t, gateways[1], request)
	gateways[1].Drain()
	seen, err := readToEnd(stream)
	if !errors.Is(err, baton.ErrHandedOff) {
		t.Fatalf("it ended with %v", err)
	}
	request.Seen, request.Cursor = seen, string(stream.AppendCursor(nil, len(seen)))
	stream, err = gateways[2].Generate(t.Context(), request)
	must(t, err)
	if rest, err := readToEnd(stream); err != nil || !slices.Equal(slices.Concat(seen, rest), want) {
		t.Errorf("its resume ended with %v after %d tokens", err, len(rest))
	}
	if steps, want := c.total(func(s baton.StageStats) uint64 { return s.Steps }), uint64(2*(301+330-256+299)); steps != want {
		t.Errorf("%d steps ran, want %d", steps, want)
	}
}

func TestRelayedGenerationEndsWithItsStream(t *testing.T) {
	for want, end := range map[error]func(*baton.Gateway, *baton.Stream){
		baton.ErrCancelled: func(_ *baton.Gateway, s *baton.Stream) { s.Close() },
		baton.ErrStopped:   func(front *baton.Gateway, _ *baton.Stream) { front.Close() },
	} {
		t.Run(want.Error(), func(t *testing.T) {
			_, gateways, request := newCells(t)
			request.MaxTokens = 10_000
			stream := relayed(t, gateways[1], request)
			end(gateways[1], stream)
			if _, err := readToEnd(stream); !errors.Is(err, want) {
				t.Errorf("it ended with %v", err)
			}
			eventually(t, 5*time.Second, "its generation ends", func() bool { return gateways[0].Stats().Live == 0 })
		})
	}
}
