package resume

import (
	"cmp"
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
	// A knock waits for knockPatience, so that it ends within a tick, or for knockTrips round trips if that is longer.
	knockPatience, knockTrips = tick * 4 / 5, 3
	// A machine that has missed knocks and come back is judged by its pulse alone for missMemory. Its host or ours
	// withholds CPU, which holds up a kernel's packets too, and will do so again.
	missMemory = lapseMemory
)

// errNoAnswer is the only outcome of a knock that counts against a machine. A refusal is an answer, and other failures are our own.
var errNoAnswer = errors.New("the machine does not answer")

// machine is what dials have shown of the one at a gateway's address, which may be a load balancer's.
type machine struct {
	mu        sync.Mutex
	address   string        // "" until the watch has itself made a connection
	roundTrip time.Duration // of the quickest dial

	// The rest is guarded by the watch's lock.
	quiet   time.Duration // since the last beat, or the last answer to a knock
	knocks  *knocks       // since then, or nil
	excused time.Duration // what is left of missMemory
}

// knocks counts those that have no outcome yet, and those that had no answer.
type knocks struct{ open, missed int }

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

func (m *machine) noteAnswer() {
	if m.inDoubt() && m.quiet < pulseTimeout { // after longer, it was lost indeed
		m.excused = missMemory
	}
	m.quiet, m.knocks = 0, nil
}

// answers is [gateway.alive] for the machine.
func (m *machine) answers() bool { return m.quiet <= 2*tick }

// inDoubt reports whether knocks have had no answer. Machines that are lost together show it one after another, and the
// first one's streams must not resume at the next.
func (m *machine) inDoubt() bool { return m.knocks != nil && m.knocks.missed >= knocksPerTick }

// knock is called at every tick, and reports whether a gateway's machine is lost. Knocks count only while another
// gateway's machine answers, or we may be the one that is cut off.
func (w *watch) knock(g *gateway, inTouch bool) (lost bool) {
	m := &g.machine
	m.excused = max(m.excused-tick, 0)
	if !inTouch {
		m.knocks = nil
	}
	address, roundTrip := m.path() // A lone gateway's streams have nowhere to go.
	if address == "" || len(w.gateways) == 1 || g.state != beating || m.quiet <= tick || g.quiet > w.calmFreeze() || time.Since(g.heardAt) < knockAfter {
		return false
	}
	if m.knocks != nil && m.knocks.open > 0 { // the path is long, or we are short of CPU
		return false
	}
	lost = m.inDoubt() && m.quiet >= w.lossTime() && m.excused == 0
	counts := cmp.Or(m.knocks, &knocks{})
	if inTouch {
		m.knocks = counts
	}
	for range knocksPerTick {
		counts.open++
		go w.knockOnce(m, counts, address, max(knockPatience, knockTrips*roundTrip))
	}
	return lost
}

func (w *watch) knockOnce(m *machine, counts *knocks, address string, patience time.Duration) {
	began := time.Now()
	err := w.config.knock(w.ctx, address, patience)
	if err == nil {
		m.noteConnection(address, time.Since(began))
	}
	w.mu.Lock()
	defer w.mu.Unlock()
	if counts.open--; errors.Is(err, errNoAnswer) || errors.Is(err, syscall.EHOSTUNREACH) {
		counts.missed++
	} else {
		m.noteAnswer()
	}
}

// dialAndClose asks our own kernel how far a dial has come. A timeout would also end one that we had no CPU to make, or to see end.
func dialAndClose(ctx context.Context, address string, patience time.Duration) error {
	ctx, giveUp := context.WithCancelCause(ctx)
	defer giveUp(nil)
	dialer := net.Dialer{Control: func(_, _ string, socket syscall.RawConn) error {
		go func() {
			for ctx.Err() == nil && !isDialling(socket) {
				sleep(ctx, time.Millisecond, nil)
			}
			if sleep(ctx, patience, nil); isDialling(socket) {
				giveUp(errNoAnswer)
			}
		}()
		return nil
	}}
	conn, err := dialer.DialContext(ctx, "tcp", address)
	if err != nil {
		return cmp.Or(context.Cause(ctx), err)
	}
	_ = conn.Close() // nothing has been sent on it
	return nil
}

// isDialling reports whether a socket has got its own port, as it does with its first packet, and has no peer yet.
func isDialling(socket syscall.RawConn) (dialling bool) {
	_ = socket.Control(func(fd uintptr) { // it fails once the dial has ended
		port := 0
		switch own, _ := syscall.Getsockname(int(fd)); own := own.(type) {
		case *syscall.SockaddrInet4:
			port = own.Port
		case *syscall.SockaddrInet6:
			port = own.Port
		}
		_, err := syscall.Getpeername(int(fd))
		dialling = port != 0 && err != nil
	})
	return dialling
}

// lossTime is the least silence after which a machine counts as lost. In ticks, it is 150 to 200 ms by default.
// No busy process keeps its kernel from answering, so it does not grow with strain.
func (w *watch) lossTime() time.Duration { return (w.calmFreeze() * 4 / 7).Truncate(tick) }
