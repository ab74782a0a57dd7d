package sim

import "fernhollow.example/baton/internal/runtime/clock"

// eventQueue is a heap of what will happen: earliest first, and ties in the order of scheduling.
// container/heap would allocate for each event, and the queue is the simulator's hottest code.
type eventQueue struct {
	heap  []event
	count uint64
}

type event struct {
	at    clock.Time
	order uint64
	do    func()
}

func (e *event) before(other *event) bool {
	return e.at < other.at || e.at == other.at && e.order < other.order
}

func (q *eventQueue) next() clock.Time {
	if len(q.heap) == 0 {
		return clock.Never
	}
	return q.heap[0].at
}

func (q *eventQueue) push(at clock.Time, do func()) {
	q.count++
	e, i := event{at, q.count, do}, len(q.heap)
	q.heap = append(q.heap, e)
	for ; i > 0 && e.before(&q.heap[(i-1)/2]); i = (i - 1) / 2 {
		q.heap[i] = q.heap[(i-1)/2]
	}
	q.heap[i] = e
}

func (q *eventQueue) pop() (clock.Time, func()) {
	first, n := q.heap[0], len(q.heap)-1
	last, i := q.heap[n], 0
	for child := 1; child < n; i, child = child, 2*child+1 {
		if child+1 < n && q.heap[child+1].before(&q.heap[child]) {
			child++
		}
		if !q.heap[child].before(&last) {
			break
		}
		q.heap[i] = q.heap[child]
	}
	q.heap[i] = last
	q.heap = q.heap[:n]
	return first.at, first.do
}
