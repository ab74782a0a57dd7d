package member

import (
	"context"
	"crypto/tls"
	"slices"
	"sync"

	"fernhollow.example/baton/directory/etcd/internal/dial"
	"fernhollow.example/baton/directory/etcd/internal/relay"
	"fernhollow.example/baton/internal/sys/clock"
)

// maxCalls is how many listings of one member can be ahead of a renewal, and maxBatches the same for batches of claims.
const maxCalls, maxBatches = 3, 2

// gate puts renewals before connections, claims and listings.
//
// Go has no priorities, so a thousand handshakes or listings would each take a turn before every
// step of Raft. The gate lets them start one at a time, and only when a thread has nothing else to
// do. Renewals do not pass it. What waits costs no CPU, and leaves its line when its client gives up.
// On a member that is kept from its cores, a [brake] also spaces the work out.
type gate struct {
	// Each kind of work has a line, so that a crowd of one kind holds up no other.
	handshakes, glances, calls, claims line
	// Those of operators, who need an answer most when there is a crowd.
	observerHandshakes, observerCalls line
	// Handshakes with no pass, of gRPC and of the rest.
	strangeHandshakes, strangeRenewals line

	brake brake

	mu    sync.Mutex
	alarm *clock.Alarm
}

// line has a value for each piece of work that has been let in and has not left.
type line chan struct{}

func (l line) leave() { <-l }

func newGate() (*gate, error) {
	alarm, err := clock.NewAlarm()
	return &gate{
		handshakes: make(line, 1), strangeHandshakes: make(line, 1), strangeRenewals: make(line, 1),
		glances: make(line, 1), calls: make(line, maxCalls), claims: make(line, maxBatches),
		observerHandshakes: make(line, 1), observerCalls: make(line, 1), alarm: alarm,
	}, err
}

func (g *gate) close() error {
	g.mu.Lock()
	defer g.mu.Unlock()
	g.alarm.Close()
	return nil
}

// enter waits for a place in a line, and then for an idle thread. Unless it fails, the caller must leave.
func (g *gate) enter(ctx context.Context, l line) error {
	select {
	case l <- struct{}{}:
	case <-ctx.Done():
		return ctx.Err()
	}
	if l != g.observerHandshakes && l != g.observerCalls {
		g.brake.await()
	}
	g.mu.Lock()
	defer g.mu.Unlock()
	g.alarm.Yield()
	return nil
}

// beforeHandshake holds up every handshake but an urgent one of a client that is known by its pass.
func (g *gate) beforeHandshake(hello *tls.ClientHelloInfo, known bool) error {
	urgent := slices.Contains(hello.SupportedProtos, dial.Urgent) || !slices.Contains(hello.SupportedProtos, dial.GRPC)
	own := g.strangeHandshakes
	switch {
	case known && urgent:
		return nil
	case known && slices.Contains(hello.SupportedProtos, dial.Observer):
		own = g.observerHandshakes
	case known:
		own = g.handshakes
	case urgent:
		own = g.strangeRenewals
	}
	if err := g.enter(hello.Context(), own); err != nil {
		return err
	}
	own.leave() // the rest of it waits for the client
	return nil
}

// beforeGlance holds up a read of single keys. That keeps no place while it waits for a quorum, since etcd asks once for many.
func (g *gate) beforeGlance(ctx context.Context) error {
	err := g.enter(ctx, g.glances)
	if err == nil {
		g.glances.leave()
	}
	return err
}

// beforeCall holds up any other transaction, and returns what to call after it.
func (g *gate) beforeCall(ctx context.Context, s *server) (done func(), err error) {
	if relay.IsObserver(ctx) {
		return g.keepPlace(ctx, s, g.observerCalls)
	}
	return g.keepPlace(ctx, s, g.calls)
}

// beforeClaims is the same for a batch. Among single calls it would get one turn, however many claims it has.
func (g *gate) beforeClaims(s *server) (done func(), err error) {
	return g.keepPlace(s.running, s, g.claims)
}

func (g *gate) keepPlace(ctx context.Context, s *server, own line) (done func(), err error) {
	if err := g.enter(ctx, own); err != nil {
		return nil, err
	}
	// A call that an election has lost would keep its place for seconds.
	term, done := s.untilLeaderChanges(ctx)
	context.AfterFunc(term, own.leave)
	return done, nil
}
