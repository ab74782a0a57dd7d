package baton

import (
	"context"
	"errors"
	"time"

	"fernhollow.example/baton/internal/gateway/cursor"
	"fernhollow.example/baton/internal/gateway/owner"
	"fernhollow.example/baton/internal/gateway/queue"
	"fernhollow.example/baton/internal/sys/clock"
)

// This file has a new request wait for room. Package queue says who may, and in which order they try.

const (
	// DefaultQueueTime is the default of GatewayConfig.QueueTime. A resuming client takes a longer silence for a lost gateway.
	DefaultQueueTime = 2500 * time.Millisecond
	// MaxQueueTime leaves a request's ticket time for a retry.
	MaxQueueTime = time.Minute
)

// lastTryTime is what a request's last try may take. As much again is left for its answer to reach the client.
const lastTryTime = 200 * time.Millisecond

// QueueStats are the figures of the requests that have waited for room.
type QueueStats struct {
	// Queued are waiting now.
	Queued int
	// Waited counts those that no longer are, whatever came of them, and WaitedFor adds up their waits.
	Waited    uint64
	WaitedFor time.Duration
}

// queueing is a stream's part in that.
type queueing struct {
	// answerBy is when the request must have been accepted or refused, or 0 if it is not to be queued.
	answerBy  clock.Time
	waiter    *queue.Waiter // guarded by the node's lock
	arrivedAt clock.Time
}

func classOf(order *owner.Request) queue.Class {
	return queue.Class{Tier: order.Tier, Client: order.Client}
}

func positionsOf(order *owner.Request) int { return len(order.Prompt) + order.MaxTokens }

// admit has the request accepted, if need be after a wait, or returns its refusal.
func (k *sink) admit(ctx context.Context, order *owner.Request, brought cursor.Receipt, mayQueue bool) error {
	k.arrivedAt = clock.Now()
	if wait := k.gateway.config.QueueTime; mayQueue && wait > 2*lastTryTime {
		k.answerBy, order.MayQueue = k.arrivedAt+wait-lastTryTime, true
	}
	err := k.findOwner(ctx, order, brought)
	if order.MayQueue && errors.Is(err, ErrOverloaded) {
		err = k.awaitRoom(ctx, order, brought, err)
	}
	if order.MayQueue && errors.Is(err, ErrOverloaded) && ctx.Err() == nil {
		order.MayQueue = false // so this refusal counts, and gets its time to come back
		err = k.findOwner(ctx, order, brought)
	}
	return err
}

// awaitRoom tries whenever it is the request's turn. It returns ErrOverloaded once only its last try is left.
func (k *sink) awaitRoom(ctx context.Context, order *owner.Request, brought cursor.Receipt, err error) error {
	g, n, joinedAt := k.gateway, k.gateway.process.Node, clock.Now()
	left := k.answerBy - lastTryTime - joinedAt
	n.DoBatched(func(now clock.Time) { k.waiter = g.queue.Join(classOf(order), positionsOf(order), err, now) })
	if k.waiter == nil {
		return err
	}
	order.Queued = true
	queue.Notify(ctx)
	defer n.InspectBatched(func(now clock.Time) {
		g.queue.Leave(k.waiter, !errors.Is(err, ErrOverloaded))
		k.waiter, g.queued.Waited, g.queued.WaitedFor = nil, g.queued.Waited+1, g.queued.WaitedFor+now-joinedAt
	})
	waiting, cancel := context.WithTimeout(ctx, left)
	defer cancel()
	for {
		select {
		case <-k.waiter.Called:
		case <-waiting.Done():
			return err
		case <-n.Context().Done():
			return ErrDraining
		}
		if err = k.findOwner(ctx, order, brought); !errors.Is(err, ErrOverloaded) {
			return err
		}
		n.InspectBatched(func(clock.Time) { g.queue.Stay(k.waiter, err) })
	}
}

// patience is how long a try may wait to learn whether there is room.
func (k *sink) patience() time.Duration {
	if k.answerBy == 0 {
		return newcomerTime
	}
	return min(newcomerTime, k.answerBy-clock.Now())
}

// generateInTurn starts the generation here, unless others of its line are waiting for the room.
func (k *sink) generateInTurn(order *owner.Request, now clock.Time) (*owner.Generation, error) {
	g := k.gateway
	if order.MayQueue && k.waiter == nil && !order.IsSibling && !g.owner.HasClaims(k) {
		if refusal := g.queue.Ahead(classOf(order), positionsOf(order)); refusal != nil {
			return nil, refusal
		}
	}
	generation, err := g.owner.Generate(order, k, now)
	if k.answerBy != 0 && !order.MayQueue && errors.Is(err, ErrOverloaded) {
		g.queue.Refused(classOf(order), now)
	}
	return generation, err
}
