package resume

import (
	"context"
	"errors"
	"time"
)

// This file takes work off a gateway that answers, but is slow: it lacks CPU, or its network loses packets.
//
// A pulse says how long tokens wait at its gateway. One that lags far behind a peer gets new requests last, and its
// streams move, a few at a time. All at once they would stall the peers. See journal/a-slow-gateway.md.

const (
	// A gateway lags if its tokens wait for over leastLag, and lagRatio times as long as a ready peer's.
	leastLag = 25 * time.Millisecond
	lagRatio = 4
	// lagInertia is how many ticks a lag takes to count nearly in full, so that one pause moves nothing.
	lagInertia = 4
	// maxMoving is how many streams may be between their last token at such a gateway and their first at another.
	maxMoving = 32
)

var errLagging = errors.New("the gateway lags behind its peers")

// noteLags is called at every tick.
func (w *watch) noteLags() {
	least := map[served]time.Duration{}
	for _, g := range w.gateways {
		g.lag += (min(time.Duration(g.beat.Lag)*time.Millisecond, 3*leastLag+g.lag) - g.lag) / lagInertia
		if known, ok := least[g.serves]; g.state == beating && g.alive() && g.beat.Ready && !g.retired && (!ok || g.lag < known) {
			least[g.serves] = g.lag
		}
	}
	for _, g := range w.gateways {
		peers, hasPeer := least[g.serves]
		g.lags = hasPeer && g.lag > max(leastLag, lagRatio*peers)
	}
}

// shed hangs up on some of a lagging gateway's streams, which then resume elsewhere.
func (w *watch) shed(g *gateway) {
	for c := range g.connections {
		if !g.lags || w.moving.Load() >= maxMoving {
			return
		}
		if c.movable.Load() && c.ctx.Err() == nil {
			c.shed = true
			w.moving.Add(1)
			c.hangUp(errLagging)
		}
	}
}

const maxResuming = 64

func (w *watch) awaitTurn(ctx context.Context) (done func()) {
	select {
	case w.turns <- struct{}{}:
		return func() { <-w.turns }
	case <-ctx.Done():
	case <-time.After(time.Second):
	}
	return func() {}
}
