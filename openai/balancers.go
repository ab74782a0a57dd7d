package openai

import (
	"cmp"
	"context"
	"sync"
	"time"

	"fernhollow.example/baton"
)

// readyHolds is how long a load balancer may act on a check that passed. deploy/haproxy.cfg needs half of it.
const readyHolds = 2 * time.Second

// balancers knows until when load balancers may send requests. Each needs an answer, if only a refusal:
// a request whose connection is closed may have run, so it cannot go to another gateway.
type balancers struct {
	mu        sync.Mutex
	sendUntil time.Time
	leaving   bool
}

// tell returns the answer to a check, given why the gateway is not ready.
func (b *balancers) tell(unready error) error {
	b.mu.Lock()
	defer b.mu.Unlock()
	if unready != nil || b.leaving {
		return cmp.Or(unready, baton.ErrDraining)
	}
	b.sendUntil = time.Now().Add(readyHolds)
	return nil
}

// leave fails all further checks, and waits until none that passed still holds.
func (b *balancers) leave(ctx context.Context) {
	b.mu.Lock()
	b.leaving = true
	rest := time.Until(b.sendUntil)
	b.mu.Unlock()
	select {
	case <-time.After(rest):
	case <-ctx.Done():
	}
}
