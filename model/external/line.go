package external

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"time"

	"fernhollow.example/baton/model"
)

// class orders the calls that wait for one process.
type class int

const (
	running  class = iota // the parser of a stream that has been accepted
	resuming              // a request that continues such a stream
	fresh                 // a new request
	// patient is a call from outside a server, which is never refused.
	patient
	classes
)

const (
	// A new request waits for freshWait at most, which is less than the proxy gives it, and a resume for resumeWait.
	freshWait, resumeWait = 4 * time.Second, 2 * time.Minute
	// One client's new requests are refused at once while this many wait, or calls of this many bytes.
	maxWaiting, maxWaitingBytes = 1024, 16 << 20
	// resumesInARow keeps a client that replays its cursors from shutting new requests out.
	resumesInARow = 8
)

// line gives one call at a time its turn. Within a class, clients take turns.
type line struct {
	mu      sync.Mutex
	taken   bool
	queues  [classes][]*queue // the next client's first
	resumes int               // turns since the last new request's
}

// queue is one client's calls of one class, from that of the oldest request.
type queue struct {
	client  string
	waiters []*waiter
	bytes   int
}

type waiter struct {
	arrived time.Time
	bytes   int
	turn    chan struct{}
}

// enter returns nil once it is the call's turn, which must end with leave.
func (l *line) enter(ctx context.Context, kind class, asker *model.Asker, bytes int) error {
	if err := ctx.Err(); err != nil {
		return err
	}
	w, err := l.join(kind, asker, bytes)
	if w == nil {
		return err
	}
	var tooLong <-chan time.Time
	switch kind {
	case fresh:
		tooLong = time.After(freshWait)
	case resuming:
		tooLong = time.After(resumeWait)
	default:
	}
	select {
	case <-w.turn:
		return nil
	case <-ctx.Done():
		err = ctx.Err()
	case <-tooLong:
		err = model.ErrBusy
	}
	if !l.withdraw(kind, asker.Client, w) {
		l.leave()
	}
	return err
}

// join returns no waiter if the call has its turn at once, or is refused.
func (l *line) join(kind class, asker *model.Asker, bytes int) (*waiter, error) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if !l.taken {
		l.taken = true
		return nil, nil
	}
	q := l.queueOf(kind, asker.Client)
	if q == nil {
		q = &queue{client: asker.Client}
		l.queues[kind] = append(l.queues[kind], q)
	}
	at := len(q.waiters)
	for at > 0 && q.waiters[at-1].arrived.After(asker.Arrived) {
		at--
	}
	// A request that has had a turn comes back to the front, and refusing it would waste that.
	if kind == fresh && at > 0 && (len(q.waiters) >= maxWaiting || q.bytes >= maxWaitingBytes) {
		return nil, fmt.Errorf("%w for this client", model.ErrBusy)
	}
	w := &waiter{arrived: asker.Arrived, bytes: bytes, turn: make(chan struct{})}
	q.waiters, q.bytes = slices.Insert(q.waiters, at, w), q.bytes+bytes
	return w, nil
}

func (l *line) queueOf(kind class, client string) *queue {
	if i := slices.IndexFunc(l.queues[kind], func(q *queue) bool { return q.client == client }); i >= 0 {
		return l.queues[kind][i]
	}
	return nil
}

// withdraw reports false if the waiter has just been given its turn.
func (l *line) withdraw(kind class, client string, w *waiter) bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	q := l.queueOf(kind, client)
	if q == nil || !slices.Contains(q.waiters, w) {
		return false
	}
	q.waiters, q.bytes = slices.DeleteFunc(q.waiters, func(other *waiter) bool { return other == w }), q.bytes-w.bytes
	l.queues[kind] = slices.DeleteFunc(l.queues[kind], func(q *queue) bool { return len(q.waiters) == 0 })
	return true
}

// leave gives the turn to the next call.
func (l *line) leave() {
	l.mu.Lock()
	defer l.mu.Unlock()
	kind := class(slices.IndexFunc(l.queues[:], func(queues []*queue) bool { return len(queues) > 0 }))
	switch {
	case kind < 0:
		l.taken = false
		return
	case kind == fresh || kind == resuming && l.resumes >= resumesInARow && len(l.queues[fresh]) > 0:
		kind, l.resumes = fresh, 0
	case kind == resuming:
		l.resumes++
	}
	q := l.queues[kind][0]
	w := q.waiters[0]
	q.waiters, q.bytes, l.queues[kind] = q.waiters[1:], q.bytes-w.bytes, l.queues[kind][1:]
	if len(q.waiters) > 0 {
		l.queues[kind] = append(l.queues[kind], q)
	}
	close(w.turn)
}
