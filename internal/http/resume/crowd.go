package resume

import (
	"context"
	"time"
)

// This file lets a lost gateway's streams resume in turn. Each chooses the shortest line when its turn comes, so a quick
// gateway takes more of them. Sent all at once, they would be dealt out evenly before any gateway had answered, and
// would stall a slow one until it seemed lost too. See journal/a-slow-gateway.md.

const (
	// turnsPerGateway is how many of them may wait for an answer at each peer, from all pools together.
	turnsPerGateway = 64
	// allTurns is what they divide among them.
	allTurns = 1 << 20
	// turnPatience keeps resumes that some gateway holds for long from holding up the others.
	turnPatience = 500 * time.Millisecond
	// fullLag is what a full gateway is taken to lag by. It accepts resumes, and a crowd of them may be all that has filled it.
	fullLag = 2 * leastLag
)

// awaitTurn is for gateways that are near. Over a long path, so few at a time would be too slow.
func (w *watch) awaitTurn(ctx context.Context, lost *gateway) (done func()) {
	share := int64(allTurns / w.turnsAfter(lost))
	ctx, cancel := context.WithTimeout(ctx, turnPatience)
	defer cancel()
	if lost.turns.Acquire(ctx, share) != nil {
		return func() {}
	}
	return func() { lost.turns.Release(share) }
}

// turnsAfter is how many of this pool's streams may look for a lost gateway's successor at once.
func (w *watch) turnsAfter(lost *gateway) int {
	w.mu.Lock()
	defer w.mu.Unlock()
	peers := 0
	for _, g := range w.gateways {
		if g != lost && g.peers() == lost.peers() && g.machine.answers() {
			peers++
		}
	}
	if peers == 0 { // they go to other cells or versions
		peers = len(w.gateways)
	}
	return max(peers, 1) * max(int(turnsPerGateway/w.pools+0.5), 2)
}

// stranded reports whether the request is a resume that had no choice but to leave its gateway.
func (s *search) stranded() bool { return s.resuming() && !s.left.shed }

// standing is a gateway's rank, except that for a stranded stream a full one differs from a ready one only by its wait.
func (s *search) standing(g *gateway) rank {
	rank := s.rank(g)
	if rank == rankFull && s.stranded() && !g.silent() && s.clock >= g.shunnedUntil && !g.machine.inDoubt() {
		return rankReady
	}
	return rank
}

// wait estimates how long a resume would wait at a gateway.
func (s *search) wait(g *gateway) time.Duration {
	var lag time.Duration
	if g.lags() {
		lag = g.lag
	}
	if !g.beat.Ready && g.state != unknown {
		lag = max(lag, fullLag)
	}
	line := s.lineTime(g.asking.Load())
	if g.unsteady { // it accepts a crowd far sooner than it can serve it
		return lagRatio*line + max(lag, moveTime)
	}
	return line + lag
}
