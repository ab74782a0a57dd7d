package node

import (
	"context"
	"errors"
	"log/slog"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"fernhollow.example/baton/directory"
	"fernhollow.example/baton/directory/memory"
	"fernhollow.example/baton/endpoint/link"
	"fernhollow.example/baton/internal/sys/clock"
	inprocess "fernhollow.example/baton/transport/memory"
)

const testLease = 300 * time.Millisecond

var shared = inprocess.New()

type idleMachine struct{}

func (idleMachine) Start(*link.Table)                               {}
func (idleMachine) Stop(clock.Time)                                 {}
func (idleMachine) Tick(clock.Time)                                 {}
func (idleMachine) Deadline() clock.Time                            { return clock.Never }
func (idleMachine) Message(*link.Session, []byte, clock.Time) error { return nil }
func (idleMachine) Closed(*link.Session, link.Reason, clock.Time)   {}

// meddled is a directory whose claims go through a test's function.
type meddled struct {
	directory.Directory
	claim func(context.Context, directory.Record) (directory.Lease, error)
}

func (m meddled) Claim(ctx context.Context, record directory.Record) (directory.Lease, error) {
	return m.claim(ctx, record)
}

func start(t *testing.T, dir directory.Directory, answer func(Question) ([]byte, error)) *Node {
	t.Helper()
	n, err := New(Config{
		Directory: dir, Transport: shared, Listen: "127.0.0.1:0", Logger: slog.New(slog.DiscardHandler),
		Load: func() int { return 0 }, Reclaim: true, Answer: answer,
	}, idleMachine{})
	must(t, err)
	n.Start()
	t.Cleanup(func() { n.Stop(ErrLeft) })
	return n
}

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// A try of a claim may be applied after the claim was refused. The name is then the newcomer's in
// the directory, under a lease that nobody renews.
func TestANewcomerDoesNotDrainItself(t *testing.T) {
	t.Parallel()
	dir := memory.New(testLease)
	var haunted, drained atomic.Bool
	n := start(t, meddled{dir, func(ctx context.Context, record directory.Record) (directory.Lease, error) {
		lease, err := dir.Claim(ctx, record)
		if err != nil || record.Name != "public" || haunted.Swap(true) {
			return lease, err
		}
		lease.Abandon()
		return nil, directory.ErrHeld
	}}, func(Question) ([]byte, error) {
		drained.Store(true)
		return nil, nil
	})
	must(t, n.TakeOver(t.Context(), "public", "temporary", func(directory.Record) error { return nil }))
	if drained.Load() {
		t.Error("the newcomer asked itself to drain")
	}
}

func TestALostTemporaryNameDoesNotDisplaceThePublicOne(t *testing.T) {
	for story, rival := range map[string]bool{"it is free again": false, "the next mover has it": true} {
		t.Run(story, func(t *testing.T) {
			t.Parallel()
			dir := memory.New(testLease)
			var temporary directory.Lease
			var slow sync.WaitGroup
			reclaiming := make(chan struct{})
			n := start(t, meddled{dir, func(ctx context.Context, record directory.Record) (_ directory.Lease, err error) {
				if record.Name == "public" {
					return dir.Claim(ctx, record)
				}
				if temporary == nil {
					temporary, err = dir.Claim(ctx, record)
					return temporary, err
				}
				close(reclaiming)
				slow.Wait()
				return dir.Claim(ctx, record)
			}}, nil)

			slow.Add(1)
			must(t, n.Claim(t.Context(), "temporary"))
			temporary.Abandon()
			<-reclaiming
			must(t, n.Claim(t.Context(), "public"))
			if rival {
				must(t, start(t, dir, nil).Claim(t.Context(), "temporary"))
			}
			slow.Done()

			time.Sleep(2 * testLease)
			_, err := dir.Lookup(t.Context(), "public")
			if err = errors.Join(err, context.Cause(n.Context())); err != nil || n.Name() != "public" {
				t.Errorf("the node is %q: %v", n.Name(), err)
			}
		})
	}
}

func TestAQuestionForAnotherInstanceIsRefused(t *testing.T) {
	t.Parallel()
	dir := memory.New(testLease)
	n := start(t, dir, func(q Question) ([]byte, error) { return []byte(q.Argument), nil })
	must(t, n.Claim(t.Context(), "a"))
	holder, err := dir.Lookup(t.Context(), "a")
	must(t, err)
	if body, err := Ask(t.Context(), shared, holder, "echo", "hello"); err != nil || string(body) != "hello" {
		t.Errorf("got %q, %v", body, err)
	}
	holder.Instance++
	if _, err := Ask(t.Context(), shared, holder, "echo", "hello"); err == nil {
		t.Error("the wrong process answered")
	}
}

// watchedLease says when it is released.
type watchedLease struct {
	directory.Lease
	released chan time.Time
}

func (l watchedLease) Release(ctx context.Context) error {
	l.released <- time.Now()
	return l.Lease.Release(ctx)
}

// Its name may be marked, and would then wait for its jury.
func TestALostLeaseIsReleasedBeforeTheNextClaim(t *testing.T) {
	t.Parallel()
	dir, leases, released := memory.New(testLease), make(chan directory.Lease, 2), make(chan time.Time, 2)
	n := start(t, meddled{dir, func(ctx context.Context, record directory.Record) (directory.Lease, error) {
		lease, err := dir.Claim(ctx, record)
		leases <- lease
		return watchedLease{lease, released}, err
	}}, nil)
	must(t, n.Claim(t.Context(), "a"))
	(<-leases).Abandon()
	if <-leases; len(released) == 0 {
		t.Error("it was not released")
	}
}
