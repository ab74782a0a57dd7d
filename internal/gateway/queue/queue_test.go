package queue

import (
	"errors"
	"slices"
	"testing"
	"time"

	"fernhollow.example/baton/internal/sys/clock"
	"fernhollow.example/baton/internal/wire"
)

var (
	errFull = errors.New("full")
	a, b    = Class{Client: "a"}, Class{Client: "b"}
	urgent  = Class{Tier: wire.Priority, Client: "c"}
)

func join(q *Queue, classes ...Class) (waiters []*Waiter) {
	for _, class := range classes {
		waiters = append(waiters, q.Join(class, 100, errFull, 0))
	}
	return waiters
}

// expectCalled takes the calls that have been made.
func expectCalled(t *testing.T, waiters []*Waiter, want ...int) {
	t.Helper()
	var got []int
	for i, w := range waiters {
		select {
		case <-w.Called:
			got = append(got, i)
		default:
		}
	}
	if !slices.Equal(got, want) {
		t.Fatalf("requests %v were called, want %v", got, want)
	}
}

func TestKeysTakeTurnsAndEachTierHasItsOwn(t *testing.T) {
	q := New(time.Second)
	waiters := join(q, a, a, a, b, urgent)
	q.Tick(callEvery - 1)
	expectCalled(t, waiters)
	for i, want := range [][]int{{0, 4}, {3, 4}, {0, 4}} {
		q.Tick(clock.Time(i+1) * callEvery)
		expectCalled(t, waiters, want...)
		for _, called := range want {
			q.Stay(waiters[called], errFull)
		}
	}
}

func TestTheQueueEmptiesAsFastAsRoomComes(t *testing.T) {
	q := New(time.Second)
	waiters := join(q, slices.Repeat([]Class{a}, 7)...)
	q.Tick(callEvery)
	expectCalled(t, waiters, 0)
	q.Leave(waiters[0], true)
	expectCalled(t, waiters, 1, 2)
	q.Leave(waiters[1], true)
	q.Leave(waiters[2], true)
	expectCalled(t, waiters, 3, 4, 5, 6)
	for _, w := range waiters[3:] {
		q.Leave(w, false)
	}
	if q.Len() != 0 || q.positions != 0 || len(q.lines) != 0 || q.Deadline() != clock.Never {
		t.Errorf("the queue is not empty: %+v", q)
	}
}

func TestOnlyOtherKeysAndMuchSmallerRequestsPassALine(t *testing.T) {
	q := New(time.Second)
	join(q, a)
	if q.Ahead(a, 50) == nil || q.Ahead(a, 49) != nil || q.Ahead(b, 100) != nil {
		t.Errorf("got %v, %v and %v, want only the first to stand behind", q.Ahead(a, 50), q.Ahead(a, 49), q.Ahead(b, 100))
	}
}

func TestOneKeyCannotFillTheQueue(t *testing.T) {
	for positions, want := range map[int]int{1: MaxRequests / 2, MaxPositions / 100: 50} {
		q := New(time.Second)
		for range MaxRequests {
			q.Join(a, positions, errFull, 0)
		}
		if q.Len() != want || !q.Takes(b, positions, 0) {
			t.Errorf("one key has %d places for requests of %d positions, want %d and room for another", q.Len(), positions, want)
		}
	}
}

func TestALineIsClosedOnlyDuringALastingOverload(t *testing.T) {
	q, now := New(5*time.Second), clock.Time(0)
	for ; now <= 5*time.Second; now += 100 * time.Millisecond {
		if q.Refused(a, now); !q.Takes(a, 1, now) {
			t.Fatalf("it is closed after %v of refusals", now)
		}
	}
	if q.Refused(a, now); q.Takes(a, 1, now+calmTime-1) || !q.Takes(b, 1, now) {
		t.Error("want that key's line closed, and no other")
	}
	now += calmTime
	if q.Refused(a, now); !q.Takes(a, 1, now) {
		t.Error("one refusal after a calm time has closed it again")
	}
	if q.Refused(b, now+time.Minute); len(q.overloads) != 1 {
		t.Errorf("%d overloads are remembered, want only the latest", len(q.overloads))
	}
}

func TestTheLastClientOfABurstKeepsItsLineOpen(t *testing.T) {
	q := New(2 * time.Second)
	for now := clock.Time(0); now < time.Minute; now += 2 * time.Second {
		if q.Refused(a, now); !q.Takes(a, 1, now) {
			t.Fatalf("it is closed after %v", now)
		}
	}
}
