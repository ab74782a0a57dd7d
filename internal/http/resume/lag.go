package resume

import (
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

// peerGroup is the gateways that can take over each other's state without relaying.
type peerGroup struct {
	served
	protocol, cell string
}

func (g *gateway) peers() peerGroup { return peerGroup{g.serves, g.protocol, g.cell} }

// noteLags is called at every tick.
func (w *watch) noteLags() {
	least := map[peerGroup]time.Duration{}
	for _, g := range w.gateways {
		told := min(time.Duration(g.beat.Lag)*time.Millisecond, g.lag+3*leastLag) // however long one pause was
		g.lag += (told - g.lag) / lagInertia
		if known, ok := least[g.peers()]; g.state == beating && g.alive() && g.beat.Ready && !g.retired && (!ok || g.lag < known) {
			least[g.peers()] = g.lag
		}
	}
	for _, g := range w.gateways {
		peers, hasPeer := least[g.peers()]
		g.lags = hasPeer && g.lag > max(leastLag, lagRatio*peers)
	}
}

// shed hangs up on some of a lagging gateway's streams, which then resume elsewhere.
func (w *watch) shed(g *gateway) {
	for c := range g.connections {
		if !g.lags || w.moving.Load() >= maxMoving {
			return
		}
		if c.movable.Load() && c.waits.Load()%2 == 1 && c.ctx.Err() == nil { // one whose caller is not reading would not go on
			c.shed = true
			w.moving.Add(1)
			c.hangUp(errLagging)
			g.counts.Lagging++
			g.untold.lagging++
		}
	}
}
