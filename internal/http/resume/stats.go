package resume

import (
	"context"
	"errors"
	"io"
	"slices"
	"time"
)

// GatewayStats are a gateway's figures, as one pool sees them.
type GatewayStats struct {
	// Name has no password in it. Model and Version are empty if the gateway has not said.
	Name, Model, Version string
	Answers, Ready       bool
	// Avoided means that it gets new requests last, because it lags or keeps stalling.
	Avoided bool
	// Requests counts the pool's own that are open.
	Requests int
	Counts
}

// Counts start again when a gateway's model or version changes.
type Counts struct {
	// Accepted counts new streams, and Resumed those taken on after a loss.
	Accepted, Resumed uint64
	// Silent and Lagging count the requests that the pool took from the gateway, for those reasons.
	Silent, Lagging uint64
	// Displaced counts the requests that went elsewhere because their own gateway, this one, was too busy.
	Displaced uint64
	// Streams end where they were last served. Lost ones found no gateway to go on at.
	Completed, Cancelled, Failed, Lost uint64
}

// Stats returns the figures of each gateway. One that was named twice appears once.
func (p *Pool) Stats() (stats []GatewayStats) {
	w := p.acquire()
	defer p.release()
	w.mu.Lock()
	defer w.mu.Unlock()
	for _, g := range w.gateways {
		name := g.String()
		if !slices.ContainsFunc(stats, func(s GatewayStats) bool { return s.Name == name }) {
			stats = append(stats, GatewayStats{
				Name: name, Model: g.serves.Model, Version: g.serves.Version,
				Answers: g.alive(), Ready: g.alive() && g.beat.Ready, Avoided: g.avoided(),
				Requests: len(g.connections), Counts: *g.counts,
			})
		}
	}
	return stats
}

func (w *watch) count(counter *uint64) {
	w.mu.Lock()
	defer w.mu.Unlock()
	*counter++
}

// untold counts the requests that were taken from a gateway since the log last said so.
type untold struct {
	silent, lagging int
	dueAt           time.Duration
}

// tellCuts logs at most a line a second for each gateway. The log must not hold the watch up.
func (w *watch) tellCuts(g *gateway) {
	if u := g.untold; u.silent+u.lagging > 0 && w.clock >= u.dueAt {
		g.untold = untold{dueAt: w.clock + time.Second}
		go w.config.Logger.Warn("took requests from a gateway", "gateway", g.String(),
			"for_silence", u.silent, "for_lag", u.lagging, "last_pulse", g.quiet, "lag", g.lag.Round(time.Millisecond),
			"unsteady", g.unsteady, "a_move_takes", w.moves.mean().Round(time.Millisecond))
	}
}

// ending returns the counter for a stream that ended with err.
func (c *Counts) ending(err error) *uint64 {
	_, lost := errors.AsType[*LostError](err)
	switch {
	case lost:
		return &c.Lost
	case errors.Is(err, io.EOF):
		return &c.Completed
	case errors.Is(err, context.Canceled), errors.Is(err, ErrSuperseded):
		return &c.Cancelled
	}
	return &c.Failed
}
