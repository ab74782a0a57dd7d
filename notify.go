package baton

import (
	"sync"
	"time"

	"fernhollow.example/baton/internal/sys/clock"
)

// notifyPatience is the longest that the gateway stands still for the functions of Notify.
const notifyPatience = time.Millisecond

// Notify has f called whenever Take has news, and once for earlier news. Ready and Tokens must not
// be used after it.
//
// The gateway calls f as soon as it has accepted a token, and waits up to a millisecond for it
// before it does anything else. f may call the stream and the gateway. A gateway runs one such
// function at a time, so one that blocks delays the others, though no generation.
func (s *Stream) Notify(f func()) {
	n := &s.gateway.notifier
	s.gateway.process.Node.Inspect(func(clock.Time) {
		s.notifyBy(func() { n.due = append(n.due, f) })
		n.run()
	})
}

// Announce sends value on line whenever a stream has news, and once for earlier news, so that a few
// goroutines can serve many streams. It is not sent again before the next Take. The gateway never
// waits: if line is full, [Stream.Ready] gets the news instead.
func Announce[T any](s *Stream, line chan<- T, value T) {
	s.gateway.process.Node.Inspect(func(clock.Time) {
		s.notifyBy(func() {
			select {
			case line <- value:
			default:
				s.setReady()
			}
		})
	})
}

// notifier runs the functions of Notify on a goroutine that holds no lock of the gateway.
// Each stream has at most one call waiting, since news is signalled once between Takes.
type notifier struct {
	due []func() // guarded by the node's lock

	mu      sync.Mutex
	queue   []func()
	working bool
}

// run starts the calls that are due, and gives them a moment. It needs the node's lock.
func (n *notifier) run() {
	if len(n.due) == 0 {
		return
	}
	n.mu.Lock()
	n.queue = append(n.queue, n.due...)
	behind := n.working
	n.working = true
	n.mu.Unlock()
	clear(n.due)
	n.due = n.due[:0]
	if behind {
		return
	}
	done := make(chan struct{})
	go n.work(done)
	select {
	case <-done:
	case <-time.After(notifyPatience):
	}
}

func (n *notifier) work(done chan<- struct{}) {
	defer close(done)
	var calls []func()
	for {
		n.mu.Lock()
		if len(n.queue) == 0 {
			n.queue, n.working = calls[:0], false
			n.mu.Unlock()
			return
		}
		calls, n.queue = n.queue, nil
		n.mu.Unlock()
		for _, call := range calls {
			call()
		}
		clear(calls)
	}
}
