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

func TestHooksMayCallTheGateway(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 2)
	var started atomic.Pointer[baton.Gateway]
	tokens, starts, moves, ends := 0, 0, 0, 0
	count := func(calls *int) {
		started.Load().Stats()
		*calls++
	}
	gateway := c.startGateway(baton.GatewayConfig{
		OnToken: func(time.Duration, bool) { count(&tokens) },
		OnStart: func(baton.Trace) { count(&starts) },
		OnMove:  func(baton.Move) { count(&moves) },
		OnEnd:   func(baton.Trace) { count(&ends) },
	})
	started.Store(gateway)
	c.runThrough(gateway, c.stages[0][1].Close)
	stats := gateway.Stats()
	gateway.BetweenHooks(func() {
		if uint64(tokens) != stats.Tokens || uint64(starts) != stats.Accepted || ends != starts || moves == 0 {
			t.Errorf("%d tokens, %d starts, %d moves and %d ends for %+v", tokens, starts, moves, ends, stats)
		}
	})
}

func TestCallbacksThatBlockStopNoGeneration(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 1)
	gateway := c.startGateway(baton.GatewayConfig{OnStart: func(baton.Trace) { <-t.Context().Done() }})
	stuck, err := gateway.Generate(t.Context(), baton.Request{Prompt: prompt(1, 3), MaxTokens: 50})
	must(t, err)
	stuck.Notify(func() { <-t.Context().Done() })
	c.runThrough(gateway, func() {})
	gateway.Drain()
	must(t, gateway.Wait())
}

func TestNotifyMayCallTheStreamAndTheGateway(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 1)
	gateway := c.startGateway(baton.GatewayConfig{})
	request := baton.Request{Prompt: prompt(1, 3), MaxTokens: 100_000}
	stream, err := gateway.Generate(t.Context(), request)
	must(t, err)
	var got []baton.Token
	ended := make(chan error, 2)
	stream.Notify(func() {
		tokens, err := stream.Take()
		got = append(got, tokens...)
		if err != nil {
			ended <- err
		} else if len(got) >= 10 && gateway.Stats().Live == 1 {
			stream.Close()
		}
	})
	err = <-ended
	request.MaxTokens = 10
	if !errors.Is(err, baton.ErrCancelled) || !slices.Equal(got[:10], c.want(request)) {
		t.Errorf("got %v, %v", got, err)
	}
}

// traceOf runs a request to its end, calling fault after its third token.
func (c *cluster) traceOf(request baton.Request, fault func(*baton.Gateway)) baton.Trace {
	c.t.Helper()
	ended := make(chan baton.Trace, 1)
	gateway := c.startGateway(baton.GatewayConfig{OnEnd: func(trace baton.Trace) { ended <- trace }})
	stream, err := gateway.Generate(c.t.Context(), request)
	must(c.t, err)
	tokens := 0
	for _, err := range stream.Tokens() {
		must(c.t, err)
		if tokens++; tokens == 3 {
			fault(gateway)
		}
	}
	return <-ended
}

func wantWait(t *testing.T, wait baton.Wait, cause string) {
	t.Helper()
	if wait.Duration < faultTime-50*time.Millisecond || !strings.Contains(strings.Join(wait.Causes, "; "), cause) {
		t.Errorf("got %+v, want a wait of %v because %s", wait, faultTime, cause)
	}
}

func TestARecoveryHasItsMovesAndItsWait(t *testing.T) {
	c, recovered := newCluster(t, 1), make(chan baton.Recovery, 8)
	gateway := c.startGateway(baton.GatewayConfig{OnRecovery: func(recovery baton.Recovery) { recovered <- recovery }})
	c.runThrough(gateway, func() {
		c.stages[0][1].Close()
		time.Sleep(faultTime)
		c.startStage(baton.StageConfig{Stage: 1, Replica: 1})
	})
	got := <-recovered
	if len(got.Moves) == 0 || got.Moves[0].From.Name != "fake/r0/s1" || got.Wait < faultTime/2 || got.Failed {
		t.Errorf("got %+v", got)
	}
}

const faultTime = 600 * time.Millisecond

func TestTraceExplainsItsWaits(t *testing.T) {
	request := baton.Request{Prompt: prompt(1, 7), MaxTokens: 300, RequestID: "order-17", ClientName: "ann"}
	t.Run("a slow prompt", func(t *testing.T) {
		t.Parallel()
		c := newClusterOf(t, scripted{1, func(_ int, step *model.Step) {
			if step.Position == 0 {
				time.Sleep(faultTime)
			}
		}}, 1)
		trace := c.traceOf(request, func(*baton.Gateway) {})
		wantWait(t, trace.FirstToken, "7 tokens had to be read")
		if trace.RequestID != "order-17" || trace.Client != "ann" {
			t.Errorf("the trace is %+v", trace)
		}
	})
	for name, delay := range map[string]func(position int) time.Duration{
		"one slow step": func(position int) time.Duration { return map[int]time.Duration{12: faultTime}[position] },
		"a slow stage":  func(int) time.Duration { return faultTime / 6 },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := newClusterOf(t, scripted{3, func(stage int, step *model.Step) {
				if stage == 1 {
					time.Sleep(delay(step.Position))
				}
			}}, 1)
			gap := c.traceOf(baton.Request{Prompt: prompt(1, 7), MaxTokens: 20}, func(*baton.Gateway) {}).LongestGap
			if slowest := gap.Slowest; slowest.Name != "scripted/r0/s1" || slowest.Step <= slowest.Others {
				t.Errorf("the longest gap is %+v", gap)
			}
		})
	}
	t.Run("a lost stage", func(t *testing.T) {
		t.Parallel()
		c := newCluster(t, 1)
		trace := c.traceOf(request, func(gateway *baton.Gateway) {
			c.stages[0][1].Close()
			time.Sleep(faultTime)
			running, _ := gateway.Trace("order-17")
			wantWait(t, running.LongestGap, "")
			c.startStage(baton.StageConfig{Stage: 1, Replica: 1})
		})
		wantWait(t, trace.LongestGap, "stage 1 left fake/r0/s1")
	})
	t.Run("the gateway's own pause", func(t *testing.T) {
		t.Parallel()
		trace := newCluster(t, 1).traceOf(request, func(gateway *baton.Gateway) { baton.Pause(gateway, faultTime) })
		wantWait(t, trace.LongestGap, "the gateway itself was paused")
	})
}

func TestWaitLetsSlowHooksFinish(t *testing.T) {
	t.Parallel()
	const count = 15
	var ends atomic.Int32
	gateway := newCluster(t, 1).startGateway(baton.GatewayConfig{OnEnd: func(baton.Trace) {
		time.Sleep(100 * time.Millisecond)
		ends.Add(1)
	}})
	for i := range count {
		_, err := gateway.Generate(t.Context(), baton.Request{Prompt: prompt(i, 3), MaxTokens: 2})
		must(t, err)
	}
	gateway.Drain()
	must(t, gateway.Wait())
	if ends.Load() != count {
		t.Errorf("OnEnd has run %d times of %d", ends.Load(), count)
	}
}

func TestAStreamIsAnnouncedOnceBetweenTakes(t *testing.T) {
	t.Parallel()
	gateway := newCluster(t, 1).startGateway(baton.GatewayConfig{})
	stream, err := gateway.Generate(t.Context(), baton.Request{Prompt: prompt(1, 3), MaxTokens: 5})
	must(t, err)
	line := make(chan int, 9)
	baton.Announce(stream, line, 0)
	gateway.Drain()
	must(t, gateway.Wait())
	if len(line) != 1 {
		t.Errorf("the stream was sent %d times", len(line))
	}
}
