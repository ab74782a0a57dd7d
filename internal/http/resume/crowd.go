package resume

import (
	"context"
	"time"
)

// This file lets a lost gateway's streams resume in turn. Sent all at once, they would be dealt out evenly before any
// gateway had answered, and would stall a slow one until it seemed lost too. See journal/a-slow-gateway.md.

const (
	// So many resumes may wait for an answer: turnsPerGateway for each gateway, and at least leastTurns.
	turnsPerGateway, leastTurns = 16, 64
	// allTurns is what they divide among them.
	allTurns = 1 << 20
	// turnPatience keeps resumes that some gateway holds for long from holding up the others.
	turnPatience = 500 * time.Millisecond
)

// awaitTurn is for gateways that are near. Over a long path, so few at a time would be too slow.
func (w *watch) awaitTurn(ctx context.Context) (done func()) {
	w.mu.Lock()
	share := int64(allTurns / max(leastTurns, turnsPerGateway*len(w.gateways)))
	w.mu.Unlock()
	ctx, cancel := context.WithTimeout(ctx, turnPatience)
	defer cancel()
	if w.turns.Acquire(ctx, share) != nil {
		return func() {}
	}
	return func() { w.turns.Release(share) }
}
