package resume

import (
	"cmp"
	"context"
	"fmt"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"
)

const (
	// redialGap is the pause before a pulse that broke or was refused is asked for again.
	redialGap = 100 * time.Millisecond
	// pollGap is that pause at a URL that serves no pulse, or no more of them.
	pollGap = time.Second
	// pulseTimeout is when a silent pulse is dialled afresh. Its connection may be dead, or lead
	// through a load balancer to the one gateway that froze.
	pulseTimeout = 2 * time.Second
	maxBeatBytes = 4 << 10

	processHeader  = "Baton-Process"
	protocolHeader = "Baton-Protocol"
)

// state is what was last learnt from asking a gateway for its pulse.
type state int

const (
	unknown   state = iota // no answer yet
	beating                // it sends beats, or did until it fell silent
	pulseless              // it answers, with something else: a load balancer may not pass /pulse
	down                   // the connection failed
)

// beat is one line of a gateway's GET /pulse.
type beat struct {
	Ready    bool `json:"ready"`
	Serving  bool `json:"serving"` // though perhaps full
	Draining bool `json:"draining"`
	Live     int  `json:"live"`
	// Time is what the gateway's wall clock shows, in Unix seconds, or 0.
	Time int64 `json:"time"`
	// Lag is how many milliseconds a token waits at the gateway.
	Lag int32 `json:"lag"`
	// Cell is empty unless the fleet is divided. Borrows means that the gateway uses other cells' stages too.
	Cell    string `json:"cell"`
	Borrows bool   `json:"borrows"`
	// Waited is how many seconds the gateway has had the oldest request that it has yet to answer.
	Waited int `json:"waited"`
	// Waiting, unless it is nil, has those marks of such requests' tickets that leave Part when divided by Parts.
	Waiting []uint32 `json:"waiting"`
	Part    uint32   `json:"part"`
	Parts   uint32   `json:"parts"`
	served
	liveShare
}

// gateway is one address of a target.
type gateway struct {
	target
	ip      string // "" if the URL says where to dial
	seed    uint64 // see [home]
	carrier *carrier
	stop    context.CancelFunc
	asking  atomic.Int32        // our requests that it has yet to answer
	moving  atomic.Int32        // our streams that it has shed, until they go on
	turns   *semaphore.Weighted // see awaitTurn

	// The rest is guarded by the watch's lock.
	state          state
	beat           beat
	process        string    // that sends the pulse, if it says
	protocol       string    // of its links, if it says
	serves         served    // kept while it is away, so that its model is unavailable and not unknown
	share          liveShare // likewise
	cell           string    // likewise
	told, toldAt   time.Time // the last beat's time, and when it came
	addedAt        time.Duration
	counts         *Counts
	untold         untold
	othersAnswered time.Duration // how long some gateway that may have its model has been answering, with no break
	others         int           // generations that it ran for other clients at the last beat
	quiet          time.Duration // since the last beat
	heardAt        time.Time     // when that came
	pause          pause
	machine        machine
	tokenLag       time.Duration // what it says, or its lost packets show
	lag            time.Duration // smoothed, with its pulse's
	recentLag      time.Duration // its fading peak
	lossy          bool          // its lost packets alone make it lag
	betterPeers    int           // 0 unless it lags far behind most
	record         record
	unsteady       bool          // its record is far worse than most
	steadierPeers  int           // 0 unless enough of those are ready to take its streams
	dialledAt      time.Duration // when the pulse was last asked for
	hangUpPulse    context.CancelCauseFunc
	shunnedUntil   time.Duration
	retired        bool
	connections    map[*connection]struct{}
}

func (g *gateway) String() string {
	if g.ip == "" {
		return g.url.Redacted()
	}
	return fmt.Sprintf("%s (%s)", g.url.Redacted(), g.ip)
}

// load counts our own requests as they are sent, so that a crowd spreads out between two beats.
func (g *gateway) load() int { return g.others + len(g.connections) }

// alive reports whether the gateway is answering now. One beat may come a tick late.
func (g *gateway) alive() bool {
	return g.state == pulseless || g.state == beating && g.quiet <= 2*tick
}

// silent reports whether the gateway is gone, or has missed enough beats to be asked last.
func (g *gateway) silent() bool { return g.state == down || g.state != pulseless && g.quiet > 3*tick }

// add starts listening to a gateway. The caller holds the lock.
func (w *watch) add(t target, ip string) {
	ctx, stop := context.WithCancel(w.ctx)
	g := &gateway{target: t, ip: ip, seed: seedOf(t, ip), stop: stop, addedAt: w.clock, hangUpPulse: func(error) {}}
	g.counts, g.connections, g.turns = &Counts{}, map[*connection]struct{}{}, semaphore.NewWeighted(allTurns)
	g.carrier = &carrier{base: t.base, sockets: cmp.Or(w.config.HTTPClient, t.newClient(ip, &g.machine)), logger: w.config.Logger}
	if w.config.ShareConnections {
		g.carrier.address = t.directAddress(ip)
	}
	w.gateways = append(w.gateways, g)
	go w.listen(ctx, g)
}

// learn records news of a gateway.
func (w *watch) learn(g *gateway, now state, b beat, cause error) {
	w.mu.Lock()
	before := g.state
	if b.Ready && !g.beat.Ready {
		close(w.recovered)
		w.recovered = make(chan struct{})
	}
	g.state, g.beat, g.others = now, b, max(0, b.Live-len(g.connections))
	if (now == beating || b.Serving) && b.served != g.serves {
		g.serves, g.counts = b.served, &Counts{}
	}
	if now == beating {
		g.share, g.cell = b.liveShare, b.Cell
	}
	if b.Time != 0 {
		g.told, g.toldAt = time.Unix(b.Time, 0), time.Now()
	}
	if now == beating && before == beating {
		w.notePause(g)
		w.noteStall(g)
	}
	if now != down {
		g.quiet, g.heardAt, w.everHeard = 0, time.Now(), true
		g.machine.noteAnswer()
	}
	w.mu.Unlock()

	switch {
	case now == down && before != down:
		w.config.Logger.Warn("a gateway does not answer", "gateway", g.String(), "error", cause)
	case now != down && (before == down || before == unknown):
		w.config.Logger.Info("a gateway answers", "gateway", g.String(), "model", b.Model, "model_version", b.Version)
	}
}
