package resume

import (
	"errors"
	"time"
)

// This file takes work off a gateway that answers, but is slow: it lacks CPU, or its network loses packets.
//
// A pulse says how long tokens wait at its gateway. One that lags far behind most of its peers gets new requests last, and its
// streams move, a few at a time. All at once they would stall the peers. See journal/a-slow-gateway.md.

const (
	// A gateway lags if its tokens wait for over leastLag, and lagRatio times as long as most ready peers' lately have.
	leastLag = 25 * time.Millisecond
	lagRatio = 4
	// lagInertia is how many ticks a lag takes to count nearly in full, so that one pause moves nothing.
	lagInertia = 4
	// lagMemory is how many ticks it takes to be forgotten in a peer. On busy hosts, each gateway is the quickest now and then.
	lagMemory = 40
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
	ready := map[peerGroup][]*gateway{}
	for _, g := range w.gateways {
		told := min(time.Duration(g.beat.Lag)*time.Millisecond, g.lag+3*leastLag) // however long one pause was
		g.lag += (told - g.lag) / lagInertia
		g.recentLag = max(g.lag, g.recentLag-g.recentLag/lagMemory)
		if g.state == beating && g.alive() && g.beat.Ready && !g.retired {
			ready[g.peers()] = append(ready[g.peers()], g)
		}
	}
	for _, g := range w.gateways {
		g.lags = g.lag > leastLag && g.trailsMost(ready[g.peers()])
	}
}

func (g *gateway) trailsMost(ready []*gateway) bool {
	lead := 0
	for _, peer := range ready {
		switch {
		case peer == g:
		case g.lag > lagRatio*peer.recentLag:
			lead++
		default:
			lead--
		}
	}
	return lead > 0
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
