package resume

import (
	"context"
	"slices"
	"sync"
	"time"
)

const (
	// tick is how often the watch looks, and how often a gateway beats.
	tick = 50 * time.Millisecond
	// leastFreeze is the shortest silence of a pulse alone that is taken for a freeze. It outlasts one lost packet.
	leastFreeze = 7 * tick
)

// watch decides whose fault a silence is. It has two rules.
//
// Time is counted in ticks, so a process that was itself frozen has seen no silence.
//
// Nobody is blamed unless some gateway of the same model has been answering for a while. If all are silent, the
// cluster is paused or we are cut off. There is then nowhere to go, and hanging up would only throw
// away generations that may be about to go on.
type watch struct {
	config Config
	freeze time.Duration // the silence after which a gateway counts as frozen
	ctx    context.Context
	stop   context.CancelFunc

	mu         sync.Mutex
	gateways   []*gateway
	clock      time.Duration
	everHeard  bool
	recovered  chan struct{} // closed when a gateway becomes ready
	turn       int
	retries    float64 // see [maxRetries]
	turnedAway map[class]*turnedAway
	budget     budget

	doubtUntil time.Duration // see doubtsItself
	moves      moveTimes

	pools float64 // how many like this one it would take to have all the gateways' streams
}

func startWatch(config Config, targets []target) *watch {
	w := &watch{config: config, recovered: make(chan struct{}), retries: maxRetries, pools: 1}
	w.freeze = w.calmFreeze()
	w.turnedAway = map[class]*turnedAway{}
	w.ctx, w.stop = context.WithCancel(context.Background())
	w.mu.Lock()
	defer w.mu.Unlock()
	for _, t := range targets {
		w.add(t, "") // for a name, it serves until the first look-up is back
		if config.HTTPClient == nil && t.isName() {
			go w.followName(t)
		}
	}
	go w.run()
	return w
}

func (w *watch) run() {
	ticker := time.NewTicker(tick)
	defer ticker.Stop()
	for {
		select {
		case <-w.ctx.Done():
			return
		case <-ticker.C:
			w.look()
		}
	}
}

// look advances the clock by one tick, and hangs up on the connections that are lost.
func (w *watch) look() {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.clock += tick
	w.forgetRefusals()
	w.refillBudget()
	w.noteLags()
	answering, reached := models{}, models{}
	for _, g := range w.gateways {
		g.quiet += tick
		g.machine.quiet += tick
		if min(g.quiet, w.clock-g.dialledAt) > pulseTimeout {
			g.hangUpPulse(errSilent)
		}
		if g.alive() {
			answering[g.serves.Model] = true
		}
		if g.state == beating && g.machine.answers() {
			reached[g.serves.Model] = true
		}
	}
	w.allowForStrain()
	for _, g := range w.gateways {
		g.othersAnswered += tick
		if w.everHeard && !answering.mayHave(g) {
			g.othersAnswered = 0
		}
		machineIsLost := w.knock(g, reached.mayHave(g) && !w.doubtsItself())
		for c := range g.connections {
			c.countSilence()
			if cause := w.verdict(c, machineIsLost); cause != nil && c.ctx.Err() == nil {
				g.carrier.retire()
				c.hangUp(cause)
				g.counts.Silent++
				g.untold.silent++
			}
		}
		w.shed(g)
		w.tellCuts(g)
	}
	w.gateways = slices.DeleteFunc(w.gateways, func(g *gateway) bool {
		done := g.retired && len(g.connections) == 0
		if done {
			g.stop()
		}
		return done
	})
}

// models are those of some gateways. One that has not said has "".
type models map[string]bool

func (m models) mayHave(g *gateway) bool {
	return m[g.serves.Model] || m[""] || g.serves.Model == "" && len(m) > 0
}

// hasChoice reports whether there is more than one gateway to ask for a model. A URL counts until it
// has failed, and one of a name's addresses only once it has answered.
func (w *watch) hasChoice(model string) bool {
	w.mu.Lock()
	defer w.mu.Unlock()
	var first *gateway
	for _, g := range w.gateways {
		switch {
		case !g.mayHave(model) || g.retired || g.state == down || g.state == unknown && g.ip != "":
		case first == nil:
			first = g
		case g.process == "" || g.process != first.process:
			return true
		}
	}
	return false
}

// verdict returns why a connection is lost, or nil.
//
// A silent pulse condemns only the connections that are silent too, and a live one excuses none by itself.
// Behind a load balancer, the pulse and a stream may come from different gateways.
func (w *watch) verdict(c *connection, machineIsLost bool) error {
	limit := w.config.Silence
	if !c.answered.Load() {
		limit *= 2
	}
	frozen := w.everHeard && c.gateway.state != pulseless && c.gateway.quiet > w.freeze
	switch {
	case machineIsLost && c.quiet >= 2*tick:
		return errSilent
	case !frozen && c.waitsInLine():
	case c.gateway.othersAnswered >= leastFreeze && (c.quiet >= limit || frozen && c.quiet >= w.freeze):
		return errSilent
	case c.quiet >= limit+w.config.Patience:
		return errAllSilent
	}
	return nil
}

// now returns the watch's clock, and a channel that is closed when a gateway next becomes ready.
func (w *watch) now() (clock time.Duration, recovered <-chan struct{}) {
	w.mu.Lock()
	defer w.mu.Unlock()
	return w.clock, w.recovered
}

func (w *watch) ready() bool {
	w.mu.Lock()
	defer w.mu.Unlock()
	return slices.ContainsFunc(w.gateways, func(g *gateway) bool { return g.state == beating && g.alive() && g.beat.Ready })
}
