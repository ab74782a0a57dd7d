package resume

import (
	"context"
	"errors"
	"net"
	"sync"
	"syscall"
	"time"
)

// This file notices the loss of a gateway's machine sooner than its pulse alone could.
//
// A pulse is late for many passing reasons: a lost packet, a long turn of the gateway's lock, a crowd of resumes, or no
// free core. Its machine's kernel accepts connections through all of those. So the watch dials a gateway whose pulse is
// late, which is called a knock here. If no knock is answered, there is nothing to wait out.
// See journal/noticing-a-silent-gateway.md.

const (
	// knockAfter is the silence of a pulse at which knocks begin. A beat that is only a little late needs none.
	knockAfter = tick + tick/5
	// knocksPerTick go side by side, so that one lost packet proves nothing.
	knocksPerTick = 2
	// A knock is missed after a tick, or after knockTrips round trips if that is longer.
	knockTrips = 3
)

// machine is what dials have shown of the one at a gateway's address, which may be a load balancer's.
type machine struct {
	mu        sync.Mutex
	address   string        // "" until the watch has itself made a connection
	roundTrip time.Duration // of the quickest dial

	// The rest is guarded by the watch's lock.
	quiet     time.Duration // since the last beat, or the last answer to a knock
	knockedAt time.Duration // the first knock since then, by the watch's clock, or 0
}

func (m *machine) noteConnection(address string, took time.Duration) {
	m.mu.Lock()
	defer m.mu.Unlock()
	if address != m.address || took < m.roundTrip {
		m.address, m.roundTrip = address, took
	}
}

func (m *machine) path() (address string, roundTrip time.Duration) {
	m.mu.Lock()
	defer m.mu.Unlock()
	return m.address, m.roundTrip
}

func (m *machine) noteAnswer() { m.quiet, m.knockedAt = 0, 0 }

// answers is [gateway.alive] for the machine.
func (m *machine) answers() bool { return m.quiet <= 2*tick }

// inDoubt reports whether a knock has gone unanswered for a tick. Machines that are lost together show it one after another, and the
// first one's streams must not resume at the next.
func (m *machine) inDoubt() bool { return m.knockedAt != 0 && m.quiet > 2*tick }

// knock is called at every tick. Knocks count only while another gateway's machine answers, or we may be the one that is cut off.
func (w *watch) knock(g *gateway, inTouch bool) {
	m := &g.machine
	if !inTouch {
		m.knockedAt = 0
	}
	address, _ := m.path() // A lone gateway's streams have nowhere to go.
	if address == "" || len(w.gateways) == 1 || g.state != beating || g.quiet <= tick || g.quiet > w.freeze || time.Since(g.heardAt) < knockAfter {
		return
	}
	if inTouch && m.knockedAt == 0 {
		m.knockedAt = w.clock
	}
	for range knocksPerTick {
		go w.knockOnce(m, address, w.freeze)
	}
}

func (w *watch) knockOnce(m *machine, address string, patience time.Duration) {
	ctx, cancel := context.WithTimeout(w.ctx, patience)
	defer cancel()
	began := time.Now()
	switch err := w.config.knock(ctx, address); {
	case err == nil:
		m.noteConnection(address, time.Since(began))
	case ctx.Err() != nil || isUnreachable(err):
		return
	} // A refusal is an answer too. Any other failure is our own, and must not count against the gateway.
	w.mu.Lock()
	defer w.mu.Unlock()
	m.noteAnswer()
}

func isUnreachable(err error) bool {
	failure, ok := errors.AsType[net.Error](err)
	return ok && failure.Timeout() || errors.Is(err, syscall.EHOSTUNREACH)
}

func dialAndClose(ctx context.Context, address string) error {
	conn, err := new(net.Dialer).DialContext(ctx, "tcp", address)
	if err == nil {
		_ = conn.Close()
	}
	return err
}

// lossTime is the least silence after which a machine counts as lost. In ticks, it is 150 to 200 ms by default.
func (w *watch) lossTime() time.Duration { return (w.freeze * 4 / 7).Truncate(tick) }

// machineIsLost reports whether a gateway's machine has answered nothing for that long, though it was asked in time.
func (w *watch) machineIsLost(g *gateway) bool {
	m := &g.machine
	if m.knockedAt == 0 || m.quiet < w.lossTime() || g.quiet > w.freeze {
		return false
	}
	_, roundTrip := m.path()
	return w.clock-m.knockedAt >= max(tick, knockTrips*roundTrip)
}
