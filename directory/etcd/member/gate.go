package member

import (
	"context"
	"crypto/tls"
	"slices"
	"sync"

	"fernhollow.example/baton/internal/runtime/clock"
)

// maxCalls is how many claims and listings of one member can be ahead of a renewal.
const maxCalls = 4

// gate puts renewals before connections, claims and listings.
//
// Go has no priorities, so a thousand handshakes or listings would each take a turn before every
// step of Raft. The gate lets them start one at a time, and only when a thread has nothing else to
// do. Renewals do not pass it. What waits costs no CPU, and leaves its line when its client gives up.
type gate struct {
	// Each kind of work has a line, so that a crowd of one kind holds up no other.
	handshakes, calls line

	mu    sync.Mutex
	alarm *clock.Alarm
}

// line has a value for each piece of work that has been let in and has not left.
type line chan struct{}

func (l line) leave() { <-l }

func newGate() (*gate, error) {
	alarm, err := clock.NewAlarm()
	return &gate{handshakes: make(line, 1), calls: make(line, maxCalls), alarm: alarm}, err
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
	g.mu.Lock()
	defer g.mu.Unlock()
	g.alarm.Yield()
	return nil
}

// beforeHandshake holds up the handshakes of gRPC's clients. A holder's own offers no protocol, and
// the reaper's offers one more.
func (g *gate) beforeHandshake(hello *tls.ClientHelloInfo) error {
	if !slices.Equal(hello.SupportedProtos, []string{grpcProtocol}) {
		return nil
	}
	if err := g.enter(hello.Context(), g.handshakes); err != nil {
		return err
	}
	g.handshakes.leave() // the rest of it waits for the client
	return nil
}

// beforeCall holds up a transaction, and returns what to call after it.
func (g *gate) beforeCall(ctx context.Context, s *server) (done func(), err error) {
	if err := g.enter(ctx, g.calls); err != nil {
		return nil, err
	}
	// A call that an election has lost would keep its place for seconds.
	term, done := s.untilLeaderChanges(ctx)
	context.AfterFunc(term, g.calls.leave)
	return done, nil
}
