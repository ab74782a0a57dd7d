package holder

import "fernhollow.example/baton/internal/runtime/clock"

// queue is first in, first out.
type queue[T any] struct {
	items []T
	head  int
}

func (q *queue[T]) len() int    { return len(q.items) - q.head }
func (q *queue[T]) push(item T) { q.items = append(q.items, item) }
func (q *queue[T]) first() *T   { return &q.items[q.head] }
func (q *queue[T]) last() *T    { return &q.items[len(q.items)-1] }

func (q *queue[T]) pushFront(item T) {
	if q.head == 0 {
		q.items = append(q.items, item)
		copy(q.items[1:], q.items)
		q.head = 1
	}
	q.head--
	q.items[q.head] = item
}

func (q *queue[T]) pop() T {
	item := q.items[q.head]
	if q.head++; q.head*2 >= len(q.items) {
		left := copy(q.items, q.items[q.head:])
		clear(q.items[left:])
		q.items, q.head = q.items[:left], 0
	}
	return item
}

func (q *queue[T]) peek() T { return q.items[q.head] }

// dueHeap is bindings, the earliest due first. container/heap would allocate for each.
type dueHeap []dueBinding

type dueBinding struct {
	at clock.Time
	*binding
}

func (d *dueHeap) len() int       { return len(*d) }
func (d *dueHeap) peek() *binding { return (*d)[0].binding }

func (d *dueHeap) push(b *binding, at clock.Time) {
	h := append(*d, dueBinding{at, b})
	for i := len(h) - 1; i > 0 && h[i].at < h[(i-1)/2].at; i = (i - 1) / 2 {
		h[i], h[(i-1)/2] = h[(i-1)/2], h[i]
	}
	*d = h
}

func (d *dueHeap) pop() *binding {
	h, last := *d, len(*d)-1
	first := h[0].binding
	h[0], h[last] = h[last], dueBinding{}
	h = h[:last]
	for i, child := 0, 1; child < last; i, child = child, 2*child+1 {
		if child+1 < last && h[child+1].at < h[child].at {
			child++
		}
		if h[i].at <= h[child].at {
			break
		}
		h[i], h[child] = h[child], h[i]
	}
	*d = h
	return first
}
