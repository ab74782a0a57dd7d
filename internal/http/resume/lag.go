package resume

import (
	"errors"
	"time"
)

// This file takes work off a gateway that answers, but is slow: it lacks CPU, or its network loses packets.
//
// A gateway's lag says whether it is to blame. One that lags far behind most of its peers gets new requests last, which
// costs nothing. A stream leaves it only once its tokens are later than a move would make them. Each move makes the next
// dearer, so few go at a time. See journal/a-slow-gateway.md.

const (
	// A gateway lags if its tokens have lately waited for over leastLag, and lagRatio times as long as most ready peers'.
	leastLag = 25 * time.Millisecond
	lagRatio = 4
	// lagInertia is how many ticks a lag takes to count nearly in full, so that one pause moves nothing.
	lagInertia = 4
	// lagMemory is how many ticks it takes to be forgotten. A slow gateway looks well at times, above all once it has been emptied.
	lagMemory = 40
	// lossLag times the share of a gateway's packets that come after a lost one counts as its lag.
	lossLag = time.Second
	// A move takes about moveTime, and resumeTime more for each resume that is ahead of it at its new gateway.
	moveTime, resumeTime = 100 * time.Millisecond, time.Millisecond
	// allMoving is how many streams of all pools may be leaving a gateway that is short of CPU. Each costs it some, and
	// more would stop it altogether.
	allMoving = 64
	// paceMemory is about how many tokens a stream's usual wait goes by.
	paceMemory = 32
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
	ready, known := map[peerGroup][]*gateway{}, map[peerGroup][]*gateway{}
	ours, all := 0, 0
	for _, g := range w.gateways {
		ours, all = ours+len(g.connections), all+g.load()
		forLoss := time.Duration(g.carrier.lossShare() * float64(lossLag))
		g.lossy, g.tokenLag = forLoss > leastLag, max(forLoss, time.Duration(g.beat.Lag)*time.Millisecond)
		g.lag += (min(max(g.tokenLag, g.pulseLag()), g.lag+3*leastLag) - g.lag) / lagInertia // however long one pause was
		g.recentLag = max(g.lag, g.recentLag-g.recentLag/lagMemory)
		if g.state != beating || g.retired {
			continue
		}
		if known[g.peers()] = append(known[g.peers()], g); g.alive() && g.beat.Ready {
			ready[g.peers()] = append(ready[g.peers()], g)
		}
	}
	w.pools = max(float64(all)/float64(max(ours, 1)), 1)
	for _, g := range w.gateways {
		g.betterPeers = 0
		if g.recentLag > leastLag {
			g.betterPeers = g.mostPeers(ready[g.peers()], func(peer *gateway) bool { return g.recentLag > lagRatio*peer.recentLag })
		}
	}
	for _, g := range w.gateways {
		w.judgeRecord(g, known[g.peers()], ready[g.peers()])
	}
}

// pulseLag is how late a gateway's pulse is, if tokens have come since it was due, so that it has not merely paused.
// One that is short of CPU is slow to say so.
func (g *gateway) pulseLag() time.Duration {
	if g.state != beating || g.quiet <= tick {
		return 0
	}
	for c := range g.connections {
		if c.flowing && (c.waits.Load() != c.lastWaits || c.quiet+2*tick < g.quiet) {
			return g.quiet
		}
	}
	return 0
}

// mostPeers counts a gateway's peers that are better, or returns 0 unless they are most.
func (g *gateway) mostPeers(peers []*gateway, better func(peer *gateway) bool) int {
	ahead, others := 0, 0
	for _, peer := range peers {
		switch {
		case peer == g:
		case better(peer):
			ahead++
		default:
			others++
		}
	}
	if ahead <= others {
		return 0
	}
	return ahead
}

func (g *gateway) lags() bool { return g.betterPeers > 0 }

// lineTime is how long a gateway takes for some of this pool's resumes. Other pools are taken to send their share of the same crowd.
func (w *watch) lineTime(resumes int32) time.Duration {
	return time.Duration(float64(resumes) * w.pools * float64(resumeTime))
}

// pace is how long a connection is silent between two tokens.
type pace struct {
	latest time.Duration
	usual  time.Duration // while its gateway did not lag
	tokens int           // that usual goes by
}

// notePace takes the end of a silence.
func (c *connection) notePace() {
	p := &c.pace
	if p.latest = c.quiet; !c.gateway.lags() || p.tokens == 0 {
		p.tokens = min(p.tokens+1, paceMemory)
		p.usual += (p.latest - p.usual) / time.Duration(p.tokens)
	}
}

// gain is how much longer than usual a stream of a lagging or unsteady gateway is likely to wait there. That includes
// waits for its stages. stall is what the gateway's record promises.
//
// While tokens still come, the best time to leave is just after one, since a move adds to the wait so far.
// So a stream that is silent stays, unless its wait is far longer than its last.
func (c *connection) gain(stall time.Duration) time.Duration {
	g, p := c.gateway, c.pace
	switch {
	case p.tokens == 0:
	case c.quiet == 0 && g.lag > leastLag:
		return max(p.latest-p.usual, min(g.lag, g.tokenLag), stall) // a late pulse alone may come through a load balancer
	case c.quiet == 0:
		return stall
	case c.quiet >= p.latest+moveTime:
		return c.quiet - p.usual
	}
	return 0
}

// shed hangs up on those of a lagging gateway's streams that would be better off elsewhere. They then resume.
func (w *watch) shed(g *gateway) {
	peers := max(g.betterPeers, g.steadierPeers)
	if peers == 0 || w.doubtsItself() {
		return
	}
	var stall time.Duration
	if g.steadierPeers > 0 {
		stall = g.record.nextDelay()
	}
	for c := range g.connections {
		if !g.lossy && float64(g.moving.Load())*w.pools >= allMoving {
			return
		}
		cost := max(moveTime+w.lineTime(g.moving.Load())/time.Duration(peers), w.moves.mean())
		reading := c.waits.Load()%2 == 1 // or else it would not go on
		if gain := c.gain(stall); gain >= cost && reading && c.ctx.Err() == nil {
			if gain > stall { // or the record would renew itself
				g.record.add(w.clock, gain)
			}
			c.shed = true
			g.moving.Add(1)
			c.hangUp(errLagging)
			g.counts.Lagging++
			g.untold.lagging++
		}
	}
}

// avoids reports whether a gateway comes after its peers for its lag or its record. For a stream that has lost its
// gateway, those only count in [search.wait]: the line at the others may be far longer.
func (s *search) avoids(g *gateway) bool { return g.avoided() && !s.stranded() }

func (g *gateway) avoided() bool { return g.lags() || g.unsteady }
