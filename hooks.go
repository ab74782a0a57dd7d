package baton

import (
	"sync"
	"sync/atomic"
	"time"

	"fernhollow.example/baton/internal/sys/clock"
)

const (
	// hookDelay is how long calls gather, so that a token costs an append and wakes nothing.
	hookDelay = 10 * time.Millisecond
	// Past these, calls are dropped and counted. Only a hook that blocks lets so many wait.
	maxQueuedTokens = 1 << 20
	maxQueuedEvents = 1 << 16
	// hookPatience is how long a lookup waits for hooks to catch up, and the gateway's end for any one of them.
	hookPatience = time.Second
)

// hooks runs the hooks of a GatewayConfig outside the gateway's lock, one at a time.
type hooks struct {
	gateway *Gateway
	running sync.Mutex // held while hooks run; taken before the node's lock
	spare   []tokenWait
	made    atomic.Uint64 // calls that have returned

	// Guarded by the node's lock.
	tokens  []tokenWait
	events  []func()
	due     bool
	dropped uint64
}

type tokenWait struct {
	wait  time.Duration
	first bool
	tier  Tier
}

func (h *hooks) addToken(token tokenWait) {
	if len(h.tokens) == maxQueuedTokens {
		h.dropped++
		return
	}
	h.tokens = append(h.tokens, token)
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
	g.process.Node.Inspect(func(clock.Time) {
		h.tokens, h.spare = h.spare[:0], h.tokens
		events, h.events, h.due = h.events, nil, false
	})
	for _, token := range h.spare {
		if hook := g.config.OnToken; hook != nil {
			hook(token.wait, token.first)
		}
		if hook := g.config.OnTieredToken; hook != nil {
			hook(token.wait, token.first, token.tier)
		}
		h.made.Add(1)
	}
	for _, call := range events {
		call()
		h.made.Add(1)
	}
	read()
}

// catchUp waits a moment for the calls so far.
func (h *hooks) catchUp() {
	select {
	case <-h.caughtUp():
	case <-time.After(hookPatience):
	}
}

// finish waits for all the calls so far, unless a hook is stuck.
func (h *hooks) finish() {
	for done := h.caughtUp(); ; {
		made := h.made.Load()
		select {
		case <-done:
			return
		case <-time.After(hookPatience):
		}
		if h.made.Load() == made {
			h.gateway.process.Config.Logger.Warn("a hook is stuck, so the gateway ends without the calls behind it")
			return
		}
	}
}

func (h *hooks) caughtUp() <-chan struct{} {
	done := make(chan struct{})
	go h.gateway.BetweenHooks(func() { close(done) })
	return done
}
