// Package fifo has a queue that reuses its memory.
package fifo

// Queue is first in, first out. The zero value is empty.
type Queue[T any] struct {
	items []T
	head  int
}

// Len is the number of items.
func (q *Queue[T]) Len() int { return len(q.items) - q.head }

// First is the item that Pop would return.
func (q *Queue[T]) First() T { return q.items[q.head] }

// Front is up to some of the first items. The slice is valid until the queue changes.
func (q *Queue[T]) Front(most int) []T { return q.items[q.head:][:min(most, q.Len())] }

// Last points to the item at the back.
func (q *Queue[T]) Last() *T { return &q.items[len(q.items)-1] }

// Push adds an item at the back.
func (q *Queue[T]) Push(item T) { q.items = append(q.items, item) }

// PushFront adds an item at the front.
func (q *Queue[T]) PushFront(item T) {
	if q.head == 0 {
		q.items = append(q.items, item)
		copy(q.items[1:], q.items)
		q.head = 1
	}
	q.head--
	q.items[q.head] = item
}

// Pop removes the first item.
func (q *Queue[T]) Pop() T {
	item := q.items[q.head]
	q.head++
	if q.head*2 >= len(q.items) {
		left := copy(q.items, q.items[q.head:])
		clear(q.items[left:])
		q.items, q.head = q.items[:left], 0
	}
	return item
}
