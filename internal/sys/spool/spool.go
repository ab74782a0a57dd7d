// Package spool keeps a destination that has stopped reading, such as a full log pipe, from
// blocking those who write to it. Output waits in a bounded queue. What does not fit is dropped,
// and the destination is told how much once it reads again.
package spool

import (
	"sync"
	"sync/atomic"
	"time"
)

const (
	// capacity is how many writes or log records may wait.
	capacity = 4096
	// flushTimeout is the longest that Flush waits for the destination.
	flushTimeout = time.Second
)

var everDropped atomic.Uint64

// Dropped returns how many writes and log records this process has dropped.
func Dropped() uint64 { return everDropped.Load() }

// queue runs deliveries in order, on a goroutine that exists only while some are waiting.
type queue struct {
	reportDropped func(count int)

	mu      sync.Mutex
	waiting []func()
	dropped int
	emptied chan struct{} // nil unless the goroutine is running
}

func (q *queue) add(deliver func()) {
	q.mu.Lock()
	defer q.mu.Unlock()
	if len(q.waiting) >= capacity {
		q.dropped++
		everDropped.Add(1)
		return
	}
	q.waiting = append(q.waiting, deliver)
	if q.emptied == nil {
		q.emptied = make(chan struct{})
		go q.run()
	}
}

func (q *queue) run() {
	for {
		batch, dropped := q.take()
		if batch == nil {
			return
		}
		for _, deliver := range batch {
			deliver()
		}
		if dropped > 0 {
			q.reportDropped(dropped)
		}
	}
}

// take returns what is waiting, and how many were dropped after it. With nothing, the queue is idle.
func (q *queue) take() (batch []func(), dropped int) {
	q.mu.Lock()
	defer q.mu.Unlock()
	batch, dropped = q.waiting, q.dropped
	q.waiting, q.dropped = nil, 0
	if batch == nil {
		close(q.emptied)
		q.emptied = nil
	}
	return batch, dropped
}

func (q *queue) flush() {
	q.mu.Lock()
	emptied := q.emptied
	q.mu.Unlock()
	if emptied == nil {
		return
	}
	select {
	case <-emptied:
	case <-time.After(flushTimeout):
	}
}
