package baton

import (
	"sync"
	"time"

	"fernhollow.example/baton/internal/runtime/clock"
)

const (
	// hookDelay is how long calls gather, so that a token costs an append and wakes nothing.
	hookDelay = 10 * time.Millisecond
	// Past these, calls are dropped and counted. Only a hook that blocks lets so many wait.
	maxQueuedTokens = 1 << 20
	maxQueuedEvents = 1 << 16
	// hookPatience is how long the gateway's end, or a lookup, waits for hooks to catch up.
	hookPatience = time.Second
)

// hooks runs the hooks of a GatewayConfig outside the gateway's lock, one at a time.
type hooks struct {
	gateway *Gateway
	running sync.Mutex // held while hooks run; taken before the node's lock
	spare   []tokenWait

	// Guarded by the node's lock.
	tokens  []tokenWait
	events  []func()
	due     bool
	dropped uint64
}

type tokenWait struct {
	wait  time.Duration
	first bool
}

func (h *hooks) addToken(wait time.Duration, first bool) {
	if len(h.tokens) == maxQueuedTokens {
		h.dropped++
		return
	}
	h.tokens = append(h.tokens, tokenWait{wait, first})
	h.schedule()
}

func (h *hooks) add(call func()) {
	if len(h.events) == maxQueuedEvents {
		h.dropped++
		return
	}
	h.events = append(h.events, call)
	h.schedule()
}

func (h *hooks) schedule() {
	if !h.due {
		h.due = true
		time.AfterFunc(hookDelay, func() { h.gateway.BetweenHooks(func() {}) })
	}
}

// BetweenHooks runs read after the hooks have caught up and while none runs, so that they can keep
// plain counters. It is the one method that a hook must not call.
func (g *Gateway) BetweenHooks(read func()) {
	h := &g.hooks
	h.running.Lock()
	defer h.running.Unlock()
	var events []func()
	g.process.node.Inspect(func(clock.Time) {
		h.tokens, h.spare = h.spare[:0], h.tokens
		events, h.events, h.due = h.events, nil, false
	})
	for _, token := range h.spare {
		g.config.OnToken(token.wait, token.first)
	}
	for _, call := range events {
		call()
	}
	read()
}

// catchUp waits for the calls so far, unless a hook is stuck.
func (h *hooks) catchUp() {
	done := make(chan struct{})
	go h.gateway.BetweenHooks(func() { close(done) })
	select {
	case <-done:
	case <-time.After(hookPatience):
	}
}
