package baton_test

import (
	"context"
	"errors"
	"sync"
	"testing"
	"time"

	"fernhollow.example/baton"
	"fernhollow.example/baton/model/fake"
	"fernhollow.example/baton/transport"
	"fernhollow.example/baton/transport/memory"
)

// gated is a transport whose dials wait until it opens.
type gated struct {
	transport.Transport
	open chan struct{}
}

func (g gated) Dial(ctx context.Context, address string) (transport.Conn, error) {
	select {
	case <-g.open:
		return g.Transport.Dial(ctx, address)
	case <-ctx.Done():
		return nil, ctx.Err()
	}
}

// opener is a context that opens a gate when it is first used, which Generate does only once it is waiting for the stage.
type opener struct {
	context.Context //nolint:containedctx // it is one
	open            func()
}

func (o opener) Done() <-chan struct{} {
	o.open()
	return o.Context.Done()
}

func TestARequestWaitsForAStageThatHasJustJoined(t *testing.T) {
	for _, answers := range []bool{true, false} {
		m, err := fake.New(fake.Config{Stages: 1, Work: 5, StateBytes: 64, ActivationBytes: 64})
		must(t, err)
		c, gate := newClusterOf(t, m, 0), gated{memory.New(), make(chan struct{})}
		c.node.Transport = gate
		gateway := c.startGateway(baton.GatewayConfig{})
		c.startStage(baton.StageConfig{Replica: baton.AnyFree})
		eventually(t, 10*time.Second, "the stage is listed", func() bool { return len(gateway.Holders()) == 1 })

		ctx, want := t.Context(), baton.ErrNoLiveStage
		if answers {
			ctx, want = opener{ctx, sync.OnceFunc(func() { close(gate.open) })}, nil
		}
		if _, err := gateway.Generate(ctx, baton.Request{Prompt: prompt(0, 3), MaxTokens: 1}); !errors.Is(err, want) {
			t.Errorf("with a stage that answers: %v, got %v, want %v", answers, err, want)
		}
	}
}
