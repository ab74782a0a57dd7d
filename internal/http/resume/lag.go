package resume

import (
	"cmp"
	"errors"
	"time"
)

// This file takes work off a gateway that answers, but is slow: it lacks CPU, or its network loses packets.
//
// A pulse says how long tokens wait at its gateway. One that lags far behind most of its peers gets new requests last, which
// costs nothing. Its streams move once the lag has cost them as much as a move would, and a few at a time, however many pools
// have them. All at once they would stall the peers. See journal/a-slow-gateway.md.

const (
	// A gateway lags if its tokens wait for over leastLag, and lagRatio times as long as most ready peers' lately have.
	leastLag = 25 * time.Millisecond
	lagRatio = 4
	// lagInertia is how many ticks a lag takes to count nearly in full, so that one pause moves nothing.
	lagInertia = 4
	// lagMemory is how many ticks it takes to be forgotten in a peer. On busy hosts, each gateway is the quickest now and then.
	lagMemory = 40
	// maxMoving is how many of a pool's streams may be between their last token at such a gateway and their first at another.
	// allMoving is how many of all pools' may be. Each takes its share, rounded up.
	maxMoving, allMoving = 32, 64
	// maxMoveCost is the most that one move counts for, so that an outage does not keep streams at the next slow gateway.
	maxMoveCost = time.Second
	// resumeTime is about how long each resume in a gateway's line holds up the next.
	resumeTime = time.Millisecond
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
	ours, all := 0, 0
	for _, g := range w.gateways {
		ours, all = ours+len(g.connections), all+g.load()
		told := min(time.Duration(g.beat.Lag)*time.Millisecond, g.lag+3*leastLag) // however long one pause was
		g.lag += (told - g.lag) / lagInertia
		g.recentLag = max(g.lag, g.recentLag-g.recentLag/lagMemory)
		if g.state == beating && g.alive() && g.beat.Ready && !g.retired {
			ready[g.peers()] = append(ready[g.peers()], g)
		}
	}
	w.othersPerOwn = (all - ours) / max(ours, 1)
	for _, g := range w.gateways {
		if g.lags = g.lag > leastLag && g.trailsMost(ready[g.peers()]); g.lags {
			g.lagCost += g.lag // as if a token came at every tick
			continue
		}
		g.lagCost -= g.lagCost / lagMemory
		// Not while it lags: its count of streams then trails the moves.
		g.mayMove = min(maxMoving, 1+max(0, allMoving*len(g.connections)-1)/max(g.load(), 1))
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
	if !g.lags || g.lagCost < time.Duration(w.moveCost.Load()) {
		return
	}
	for c := range g.connections {
		if int(g.moving.Load()) >= g.mayMove {
			return
		}
		if c.movable.Load() && c.waits.Load()%2 == 1 && c.ctx.Err() == nil { // one whose caller is not reading would not go on
			c.shed = true
			g.moving.Add(1)
			c.hangUp(errLagging)
			g.counts.Lagging++
			g.untold.lagging++
		}
	}
}

// noteMove takes how long a stream that was shed waited for its next token. Of two at once, one may be lost.
func (w *watch) noteMove(took time.Duration) {
	took = min(took, maxMoveCost)
	cost := cmp.Or(time.Duration(w.moveCost.Load()), took)
	w.moveCost.Store(int64(cost + (took-cost)/lagInertia))
}

// avoids reports whether a gateway comes after its peers for its lag. For a stream that has lost its
// gateway, the lag only counts in [search.wait]: the line at the others may be far longer.
func (s *search) avoids(g *gateway) bool { return g.lags && (!s.resuming() || s.left.shed) }

// wait estimates how long a resume would wait at a gateway. Other pools are taken to be sending their share of the same crowd.
func (s *search) wait(g *gateway) time.Duration {
	line := time.Duration(g.asking.Load()) * time.Duration(1+s.othersPerOwn) * resumeTime
	if g.lags {
		return line + g.lag
	}
	return line
}
