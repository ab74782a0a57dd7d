package node

import (
	"io"
	"sync"
	"testing"
	"time"

	"fernhollow.example/baton/directory/memory"
	"fernhollow.example/baton/internal/base/turns"
	"fernhollow.example/baton/internal/sys/clock"
	"fernhollow.example/baton/transport"
)

// holdLock keeps the node's lock until release is called.
func holdLock(n *Node) (release func()) {
	held, released := make(chan struct{}), make(chan struct{})
	go n.Inspect(func(clock.Time) {
		close(held)
		<-released
	})
	<-held
	return sync.OnceFunc(func() { close(released) })
}

func awaitQueue(t *testing.T, n *Node, q turns.Queue, length int) {
	t.Helper()
	for end := time.Now().Add(time.Minute); ; time.Sleep(time.Millisecond) {
		n.line.mu.Lock()
		present := n.line.waiting.Len(q)
		n.line.mu.Unlock()
		if present >= length {
			return
		}
		if time.Now().After(end) {
			t.Fatalf("queue %d has %d events, want %d", q, present, length)
		}
	}
}

func TestNoKindOfEventWaitsBehindAnother(t *testing.T) {
	const size = 1000
	for flooded := range turns.Queues {
		n := start(t, memory.New(testLease), nil)
		release := holdLock(n)
		defer release()
		var all sync.WaitGroup
		served, others := 0, int(turns.Queues)-1
		for range size {
			all.Go(func() {
				n.run(flooded, true, func(clock.Time) {
					if served++; others > 0 {
						time.Sleep(turns.Slice)
					}
				})
			})
		}
		awaitQueue(t, n, flooded, size)
		for q := range turns.Queues {
			if q == flooded {
				continue
			}
			all.Go(func() {
				n.run(q, true, func(clock.Time) {
					if others--; served > 1 {
						t.Errorf("an event of queue %d waited for %d of queue %d", q, served, flooded)
					}
				})
			})
			awaitQueue(t, n, q, 1)
		}
		release()
		if all.Wait(); served != size {
			t.Errorf("queue %d had %d of its %d events served", flooded, served, size)
		}
	}
}

// oneFrame is a connection that ends after its frame.
type oneFrame struct {
	transport.Conn
	frame []byte
}

func (o *oneFrame) Receive() (frame []byte, err error) {
	if frame, o.frame = o.frame, nil; frame == nil {
		return nil, io.EOF
	}
	return frame, nil
}

func TestAJurorsFrameDoesNotQueueWithOthers(t *testing.T) {
	const data, court = 4, 11 // as in package link
	n := start(t, memory.New(testLease), nil)
	defer holdLock(n)()
	go n.network.read(&conn{}, &oneFrame{frame: []byte{data}})
	go n.network.read(&conn{}, &oneFrame{frame: []byte{court}})
	awaitQueue(t, n, turns.Arrivals, 1)
	awaitQueue(t, n, turns.Vital, 1)
}

// tickCounter is a machine that counts its ticks.
type tickCounter struct {
	idleMachine
	ticks int
}

func (c *tickCounter) Tick(clock.Time) { c.ticks++ }

func TestEventsThatWaitShareATick(t *testing.T) {
	const size = 200
	n, counter := start(t, memory.New(testLease), nil), &tickCounter{}
	n.Inspect(func(clock.Time) { n.machine = counter })
	release := holdLock(n)
	defer release()
	var all sync.WaitGroup
	for range size {
		all.Go(func() { n.Do(func(clock.Time) {}) })
	}
	awaitQueue(t, n, turns.Vital, size)
	release()
	all.Wait()
	n.Inspect(func(clock.Time) {
		if counter.ticks == 0 || counter.ticks > size/2 {
			t.Errorf("%d events had %d ticks", size, counter.ticks)
		}
	})
}

func TestALeaseIsRenewedDuringALongTurn(t *testing.T) {
	t.Parallel()
	n := start(t, memory.New(time.Minute), nil)
	must(t, n.Claim(t.Context(), "busy"))
	n.Inspect(func(clock.Time) {
		since, last := time.Now(), n.lease.Remaining()
		for renewals := 0; renewals < 2; time.Sleep(time.Millisecond) { // the first may have been under way
			left := n.lease.Remaining()
			if left > last {
				renewals++
			}
			if last = left; time.Since(since) > 10*time.Second {
				t.Errorf("%d renewals came", renewals)
				return
			}
		}
	})
}

func TestAStuckNodesLeaseRunsOut(t *testing.T) {
	t.Parallel()
	n := start(t, memory.New(testLease), nil)
	must(t, n.Claim(t.Context(), "stuck"))
	n.Inspect(func(clock.Time) {
		for since := time.Now(); n.lease.Remaining() > 0; time.Sleep(time.Millisecond) {
			if time.Since(since) > 10*time.Second {
				t.Error("its lease is still being renewed")
				return
			}
		}
	})
}

func TestAStoppedNodeTakesOnlyLooks(t *testing.T) {
	n := start(t, memory.New(testLease), nil)
	n.Stop(ErrLeft)
	looked := false
	if n.Inspect(func(clock.Time) { looked = true }); !looked {
		t.Error("it returned without looking")
	}
	if n.Do(func(clock.Time) { t.Error("an event ran") }) {
		t.Error("Do reported that its event ran")
	}
}
