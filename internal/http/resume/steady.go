package resume

import (
	"slices"
	"time"
)

// This file keeps work off a gateway whose trouble recurs.
//
// A host that withholds CPU does so for minutes, but stalls its guest only now and then. Between two stalls the gateway
// looks well, and it looks best once it has lost its streams. So it is judged by its record, or it would be filled and
// emptied again every few seconds. See journal/moves-that-pay.md.

const (
	// A gateway is unsteady if it has had so many lapses within lapseMemory, and most of its peers at most one.
	unsteadyAfter = 3
	lapseMemory   = 30 * time.Second
	// lapseGap is how often a lag that lasts counts as another lapse.
	lapseGap = time.Second
)

// lapse is a stall of a gateway's pulse, or a lag, with the longest delay that it is known to have caused.
type lapse struct{ at, delay time.Duration }

// record has a gateway's latest lapses, from the oldest.
type record []lapse

func (r *record) add(now, delay time.Duration) {
	if n := len(*r); n > 0 && now-(*r)[n-1].at < lapseGap {
		(*r)[n-1].delay = max((*r)[n-1].delay, delay)
		return
	}
	*r = append((*r)[max(len(*r)+1-unsteadyAfter, 0):], lapse{now, delay})
}

// forget keeps a full record until its latest lapse is old. An emptied gateway has few lapses, however starved it still is.
func (r *record) forget(now time.Duration) {
	if len(*r) == unsteadyAfter && now-(*r)[unsteadyAfter-1].at <= lapseMemory {
		return
	}
	*r = slices.DeleteFunc(*r, func(l lapse) bool { return now-l.at > lapseMemory })
}

// nextDelay is what the gateway's next lapse is likely to cost a stream: the median so far.
func (r record) nextDelay() time.Duration {
	byDelay := slices.SortedFunc(slices.Values(r), func(a, b lapse) int { return int(a.delay - b.delay) })
	return byDelay[len(r)/2].delay
}

// noteStall takes a beat that follows another. Our own stalls are noted too, against all, which keeps any from standing out.
func (w *watch) noteStall(g *gateway) {
	if g.silent() {
		g.record.add(w.clock, g.quiet-tick)
	}
}

// judgeRecord is called at every tick, once it is known which gateways lag.
func (w *watch) judgeRecord(g *gateway, peers, readyPeers []*gateway) {
	if g.lags() && g.lag > leastLag {
		g.record.add(w.clock, g.lag)
	}
	g.record.forget(w.clock)
	isSteady := func(peer *gateway) bool { return len(peer.record) <= 1 && !peer.lags() }
	// Peers count here though they are full or late, as a crowd of resumes makes them just when the record matters most.
	g.unsteady = len(g.record) == unsteadyAfter && g.mostPeers(peers, isSteady) > 0
	if g.steadierPeers = 0; g.unsteady {
		g.steadierPeers = g.mostPeers(readyPeers, isSteady)
	}
}
