// Package turns orders the events that wait for a node's lock. Behind thousands of requests, the node's links, lease
// and signs of life would be so late that it would be taken for lost. So each kind of event has a queue of its
// own, and every turn serves all queues. Real nodes and simulated ones share this order.
package turns

import (
	"iter"
	"time"

	"fernhollow.example/baton/internal/base/fifo"
)

// Slice is how long one turn serves one queue, apart from the event that it has begun by then.
const Slice = time.Millisecond

// Queue is a kind of event. A turn serves the queues in this order.
type Queue uint8

const (
	// Looks send nothing. They come first, so that they see the machine as its last tick left it.
	Looks Queue = iota
	// Crowd is what clients cause. It alone can grow with their number.
	Crowd
	// Vital is the node's own: its timer, lease, watch and engine, and the frames of jurors and witnesses.
	Vital
	// Arrivals has at most one event for each connection. It comes last, so that the tick judges by the latest news.
	Arrivals
	// Queues is their number.
	Queues
)

// Line is the waiting events. The zero value is ready for use. It is not safe for concurrent use.
type Line[T any] struct {
	waiting [Queues]fifo.Queue[T]

	// These are of the present turn.
	due     [Queues]int // of those that waited when it began
	serving Queue
	begun   bool // that queue has had an event, at since
	since   time.Duration
}

// Join adds an event, which waits for the next turn.
func (l *Line[T]) Join(q Queue, event T) { l.waiting[q].Push(event) }

// Len is how many events a queue has.
func (l *Line[T]) Len(q Queue) int { return l.waiting[q].Len() }

// All yields the waiting events, queue by queue.
func (l *Line[T]) All() iter.Seq[T] {
	return func(yield func(T) bool) {
		for q := range Queues {
			for _, event := range l.waiting[q].Front(l.Len(q)) {
				if !yield(event) {
					return
				}
			}
		}
	}
}

// Begin starts a turn, and reports whether any event waits for it.
func (l *Line[T]) Begin() (needed bool) {
	l.serving, l.begun = 0, false
	for q := range Queues {
		l.due[q] = l.Len(q)
		needed = needed || l.due[q] > 0
	}
	return needed
}

// Next returns the turn's next event, or false at its end.
func (l *Line[T]) Next(now time.Duration) (event T, ok bool) {
	for ; l.serving < Queues; l.serving, l.begun = l.serving+1, false {
		if !l.begun {
			l.begun, l.since = true, now
		}
		if l.due[l.serving] > 0 && now-l.since < Slice {
			l.due[l.serving]--
			return l.waiting[l.serving].Pop(), true
		}
	}
	return event, false
}
