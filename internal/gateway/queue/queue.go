// Package queue holds the requests that a full gateway would refuse, so that a burst waits and is then served.
//
// It decides only who may wait and who tries next. Admission still judges every try, so it is admission that
// shares the room among keys by their weights. Like the gateway's other parts, it does no I/O and reads no clock.
//
// A queue helps only if it empties. In a lasting overload it would add its whole wait to every request, and serve no
// more of them. So a line closes once many of its requests have been refused, for as long as one may wait. It
// opens again when they no longer are. See journal/a-burst-waits.md.
package queue

import (
	"container/list"
	"maps"
	"time"

	"fernhollow.example/baton/internal/sys/clock"
	"fernhollow.example/baton/internal/wire"
)

const (
	// MaxRequests and MaxPositions bound all lines together. One line may have what it leaves to the others.
	MaxRequests = 2048
	// MaxPositions counts their prompts and their longest answers.
	MaxPositions = 32 << 20
	// callEvery is how often a request of each tier tries. So the cost of waiting does not grow with the queue.
	callEvery = 20 * time.Millisecond
	// calmTime with no refusal ends an overload.
	calmTime = 3 * time.Second
	// Up to fewRefusals are the tail of a burst. If their line closed, each client that retries at once would get hundreds more.
	fewRefusals = 32
	// maxOverloads bounds their table. A class that it has no room for is not known to be overloaded.
	maxOverloads = 1 << 16
)

// Class is the requests that stand in one line.
type Class struct {
	Tier   wire.Tier // Standard or Priority
	Client string
}

type line struct {
	class     Class
	waiters   list.List
	positions int
	turn      *list.Element // in Queue.turns
}

// overload is a run of one class's refusals.
type overload struct {
	first, last clock.Time
	count       int
}

// Waiter is a request's place in its line.
type Waiter struct {
	// Called gets a value when the request is to try again. It then calls [Queue.Stay] or [Queue.Leave].
	Called chan struct{}

	line      *line
	place     *list.Element
	positions int
	refusal   error
	trying    bool
}

// Queue is all lines of a gateway. It is not safe for concurrent use.
type Queue struct {
	wait      time.Duration
	lines     map[Class]*line
	turns     [2]list.List // of lines: the priority ones, and the rest
	requests  int
	positions int
	callAt    clock.Time

	overloads map[Class]overload
	forgetAt  clock.Time
}

// New returns a queue whose requests wait for up to some time.
func New(wait time.Duration) *Queue {
	return &Queue{wait: wait, lines: map[Class]*line{}, overloads: map[Class]overload{}}
}

// Len is the number of requests that wait.
func (q *Queue) Len() int { return q.requests }

// Takes reports whether a request of some positions could join now.
func (q *Queue) Takes(class Class, positions int, now clock.Time) bool {
	if o, known := q.overloads[class]; known && o.count > fewRefusals && o.last-o.first > q.wait && now-o.last < calmTime {
		return false
	}
	requests, positions := q.requests+1, q.positions+positions
	if l := q.lines[class]; l != nil {
		requests, positions = requests+l.waiters.Len(), positions+l.positions
	}
	return requests <= MaxRequests && positions <= MaxPositions
}

// Ahead returns the latest refusal of the request that a new one must stand behind, or nil if it may try.
// One of under half that size may, or a request that can never fit would hold all the others up.
func (q *Queue) Ahead(class Class, positions int) error {
	if l := q.lines[class]; l != nil {
		if first := waiterAt(l.waiters.Front()); 2*positions >= first.positions {
			return first.refusal
		}
	}
	return nil
}

// Join puts a request that has just met a refusal at the end of its line. It returns nil unless the queue takes it.
func (q *Queue) Join(class Class, positions int, refusal error, now clock.Time) *Waiter {
	if !q.Takes(class, positions, now) {
		return nil
	}
	l := q.lines[class]
	if l == nil {
		l = &line{class: class}
		q.lines[class], l.turn = l, q.turnsOf(class).PushBack(l)
	}
	if q.requests == 0 {
		q.callAt = now + callEvery
	}
	w := &Waiter{Called: make(chan struct{}, 1), line: l, positions: positions, refusal: refusal}
	w.place = l.waiters.PushBack(w)
	q.requests, q.positions, l.positions = q.requests+1, q.positions+positions, l.positions+positions
	return w
}

// Stay keeps the place of a request that has tried in vain.
func (q *Queue) Stay(w *Waiter, refusal error) { w.trying, w.refusal = false, refusal }

// Leave gives a place up. If the request has had another answer than a lack of room, two more try at once.
// So the queue empties as fast as room comes, and at most every other try is in vain.
func (q *Queue) Leave(w *Waiter, answered bool) {
	l := w.line
	l.waiters.Remove(w.place)
	q.requests, q.positions, l.positions = q.requests-1, q.positions-w.positions, l.positions-w.positions
	if l.waiters.Len() == 0 {
		q.turnsOf(l.class).Remove(l.turn)
		delete(q.lines, l.class)
	}
	if answered {
		callNext(q.turnsOf(l.class))
		callNext(q.turnsOf(l.class))
	}
}

// Refused notes that a client has been told that there is no room.
func (q *Queue) Refused(class Class, now clock.Time) {
	if now >= q.forgetAt {
		maps.DeleteFunc(q.overloads, func(_ Class, o overload) bool { return now-o.last >= calmTime })
		q.forgetAt = now + calmTime
	}
	switch o, known := q.overloads[class]; {
	case known && now-o.last < calmTime:
		q.overloads[class] = overload{o.first, now, o.count + 1}
	case known || len(q.overloads) < maxOverloads:
		q.overloads[class] = overload{now, now, 1}
	}
}

// Tick calls the requests whose turn it is. Call it at Deadline.
func (q *Queue) Tick(now clock.Time) {
	if now >= q.Deadline() {
		q.callAt = now + callEvery
		for i := range q.turns {
			callNext(&q.turns[i])
		}
	}
}

// Deadline is the latest time for the next Tick.
func (q *Queue) Deadline() clock.Time {
	if q.requests == 0 {
		return clock.Never
	}
	return q.callAt
}

func (q *Queue) turnsOf(class Class) *list.List {
	if class.Tier == wire.Priority {
		return &q.turns[0]
	}
	return &q.turns[1]
}

// callNext calls the first request of the next line that is not trying already.
func callNext(turns *list.List) {
	if turns.Len() == 0 {
		return
	}
	turn := turns.Front()
	turns.MoveToBack(turn)
	l, _ := turn.Value.(*line)
	for place := l.waiters.Front(); place != nil; place = place.Next() {
		if w := waiterAt(place); !w.trying {
			w.trying = true
			w.Called <- struct{}{}
			return
		}
	}
}

func waiterAt(place *list.Element) *Waiter {
	w, _ := place.Value.(*Waiter)
	return w
}
