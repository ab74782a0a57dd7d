package baton_test

import (
	"context"
	"errors"
	"testing"
	"time"

	"fernhollow.example/baton"
)

// fullGateway has room for one generation, which runs until it is closed.
func fullGateway(t *testing.T, queueTime time.Duration) (*baton.Gateway, *baton.Stream) {
	t.Helper()
	gateway := newCluster(t, 1).startGateway(baton.GatewayConfig{MaxGenerations: 1, QueueTime: queueTime})
	running, err := gateway.Generate(t.Context(), longRequest)
	must(t, err)
	return gateway, running
}

var longRequest = baton.Request{Prompt: prompt(1, 10), MaxTokens: 100_000}

type answer struct {
	stream *baton.Stream
	err    error
}

// enqueue returns once a request is waiting.
func enqueue(ctx context.Context, t *testing.T, gateway *baton.Gateway) <-chan answer {
	t.Helper()
	joined := func() uint64 {
		stats := gateway.Stats()
		return stats.Waited + uint64(stats.Queued)
	}
	answered, before := make(chan answer, 1), joined()
	go func() {
		stream, err := gateway.Generate(ctx, longRequest)
		answered <- answer{stream, err}
	}()
	eventually(t, 20*time.Second, "the request waits", func() bool { return joined() > before })
	return answered
}

func TestQueuedRequestsAreServedUnlessTheyHangUp(t *testing.T) {
	t.Parallel()
	gateway, running := fullGateway(t, time.Minute)
	leaving, hangUp := context.WithCancel(t.Context())
	left, first, second := enqueue(leaving, t, gateway), enqueue(t.Context(), t, gateway), enqueue(t.Context(), t, gateway)
	hangUp()
	if a := <-left; a.err == nil {
		t.Fatal("a request was accepted after it had hung up")
	}
	running.Close()
	third := enqueue(t.Context(), t, gateway) // it comes just as there is room, and must not pass the others
	for range 3 {
		var a answer
		select { // neighbours may try at the same moment
		case a = <-first:
		case a = <-second:
		case a = <-third:
		}
		must(t, a.err)
		a.stream.Close()
	}
	if stats := gateway.Stats(); stats.RefusedOverloaded != 0 || stats.Queued != 0 || stats.Waited != 4 {
		t.Errorf("%d were refused, %d wait and %d have waited, want 0, 0 and 4", stats.RefusedOverloaded, stats.Queued, stats.Waited)
	}
}

func TestADrainSendsQueuedRequestsAway(t *testing.T) {
	t.Parallel()
	gateway, _ := fullGateway(t, time.Minute)
	waiting := []<-chan answer{enqueue(t.Context(), t, gateway), enqueue(t.Context(), t, gateway)}
	gateway.Drain()
	for _, answered := range waiting {
		if a := <-answered; !errors.Is(a.err, baton.ErrDraining) {
			t.Errorf("got %v, want ErrDraining", a.err)
		}
	}
}

func TestBatchWorkAndALastingOverloadAreRefusedWithNoWait(t *testing.T) {
	t.Parallel()
	gateway, _ := fullGateway(t, 500*time.Millisecond)
	waits := func(change func(*baton.Request)) bool {
		request, before := longRequest, gateway.Stats()
		change(&request)
		if _, err := gateway.Generate(t.Context(), request); !errors.Is(err, baton.ErrOverloaded) {
			t.Fatalf("got %v, want ErrOverloaded", err)
		}
		return gateway.Stats().Waited > before.Waited
	}
	batch := func(r *baton.Request) { r.Tier = baton.Batch }
	request := longRequest
	batch(&request)
	_, err := gateway.Generate(t.Context(), request) // batch work has a limit of its own
	must(t, err)
	if waits(batch) || waits(func(r *baton.Request) { r.NoQueue = true }) {
		t.Error("batch work has waited, or a request that asked not to")
	}
	usual := func(*baton.Request) {}
	eventually(t, 20*time.Second, "a request is refused with no wait", func() bool { return !waits(usual) })
	if !waits(func(r *baton.Request) { r.Client = "another" }) {
		t.Error("another key's request did not wait")
	}
	if stats := gateway.Stats(); stats.RefusedOverloaded != stats.Waited+2 {
		t.Errorf("%d refusals are counted, of %d requests that waited and 2 that did not", stats.RefusedOverloaded, stats.Waited)
	}
}
