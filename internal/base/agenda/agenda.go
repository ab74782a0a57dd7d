// Package agenda has a queue that is ordered by time.
package agenda

import "time"

// Queue gives the earliest item first, and ties in the order in which they came. The zero value is empty.
// It is a heap of its own, since container/heap would allocate for each item.
type Queue[T any] struct {
	heap   []entry[T]
	pushed uint64
}

type entry[T any] struct {
	rank
	item T
}

type rank struct {
	at    time.Duration
	order uint64
}

func (r rank) before(other rank) bool {
	return r.at < other.at || r.at == other.at && r.order < other.order
}

// Len is the number of items.
func (q *Queue[T]) Len() int { return len(q.heap) }

// First is the item that Pop would return.
func (q *Queue[T]) First() T { return q.heap[0].item }

// FirstAt is when that item is due.
func (q *Queue[T]) FirstAt() time.Duration { return q.heap[0].at }

// Push adds an item that is due at some time.
func (q *Queue[T]) Push(item T, at time.Duration) {
	q.pushed++
	e, i := entry[T]{rank{at, q.pushed}, item}, len(q.heap)
	q.heap = append(q.heap, e)
	for ; i > 0 && e.before(q.heap[(i-1)/2].rank); i = (i - 1) / 2 {
		q.heap[i] = q.heap[(i-1)/2]
	}
	q.heap[i] = e
}

// Pop removes the first item.
func (q *Queue[T]) Pop() T {
	first, n := q.heap[0].item, len(q.heap)-1
	last, i := q.heap[n], 0
	for child := 1; child < n; i, child = child, 2*child+1 {
		if child+1 < n && q.heap[child+1].before(q.heap[child].rank) {
			child++
		}
		if last.before(q.heap[child].rank) {
			break
		}
		q.heap[i] = q.heap[child]
	}
	q.heap[i] = last
	clear(q.heap[n:])
	q.heap = q.heap[:n]
	return first
}
