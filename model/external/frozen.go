package external

import (
	"errors"
	"sync"
)

// This file tells an engine that is frozen from one that is slow. No limit on a call's time could: a large
// model on a busy machine takes seconds. So it asks the kernel what the engine's processes are doing.

var (
	errStopped = errors.New("its process is stopped in a call")
	// errAsleep is a crash, since a request may be what it has hung on.
	errAsleep = crashError{errors.New("it is asleep in a call, though it says that it never sleeps")}
)

// activity is what some processes are doing.
type activity struct {
	// working means that a thread runs, or waits for a core or a disk. It is also true if nothing is known.
	working bool
	// stopped means that a signal or a debugger holds one of them.
	stopped bool
	// ticks is the CPU time that they have used.
	ticks uint
}

// vigil is what was last seen of an engine's processes.
type vigil struct {
	mu    sync.Mutex
	calls [2]uint64 // so far, on the connection for runs and on that for states
	pids  []int
	ticks uint
}

// seesSameCall reports whether a connection is still in the call that it had at the last look.
func (v *vigil) seesSameCall(conns ...*conn) (same bool) {
	for i, c := range conns {
		call := c.calls.Load()
		same = same || call == v.calls[i] && c.awaited.Load()
		v.calls[i] = call
	}
	return same
}

// Frozen implements [model.Freezable].
func (e *engine) Frozen() error {
	c, v := e.conn, &e.vigil
	v.mu.Lock()
	defer v.mu.Unlock()
	if !v.seesSameCall(c, e.states) {
		return nil
	}
	if v.pids != nil && e.judge(activityOf(v.pids)) == nil { // listing all of a machine's processes is dear
		return nil
	}
	v.pids = c.processes()
	return e.judge(activityOf(v.pids))
}

func (e *engine) judge(now activity) error {
	ticks := e.vigil.ticks
	switch e.vigil.ticks = now.ticks; {
	case now.working || now.ticks != ticks:
		return nil
	case now.stopped:
		return errStopped
	case e.neverSleeps && e.conn.child != nil: // whoever listens on a socket may only pass calls on
		return errAsleep
	}
	return nil
}

// Processes returns the ids of the engine's processes, so that their CPU and memory count as the stage's.
func (e *engine) Processes() []int { return e.conn.processes() }

// Abandon implements [model.Freezable].
func (e *engine) Abandon(cause error) { _ = e.conn.lose(cause) }
