package endpoint_test

import (
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"sync/atomic"
	"testing"
	"time"

	"fernhollow.example/baton/directory"
	"fernhollow.example/baton/directory/memory"
	"fernhollow.example/baton/endpoint"
	"fernhollow.example/baton/transport"
	inprocess "fernhollow.example/baton/transport/memory"
)

func claim(t *testing.T, dir directory.Directory, name string) *endpoint.Endpoint {
	t.Helper()
	return claimOver(t, nil, dir, name)
}

func claimOver(t *testing.T, via transport.Transport, dir directory.Directory, name string) *endpoint.Endpoint {
	t.Helper()
	e, err := endpoint.Claim(t.Context(), name, endpoint.Config{Directory: dir, Transport: via, Logger: slog.New(slog.DiscardHandler)})
	must(t, err)
	t.Cleanup(e.Close)
	return e
}

func connect(t *testing.T, from, to *endpoint.Endpoint) (dialed, accepted *endpoint.Link) {
	t.Helper()
	dialed, err := from.Dial(t.Context(), to.Name())
	must(t, err)
	accepted, err = to.Accept(t.Context())
	must(t, err)
	return dialed, accepted
}

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func TestMessagesArriveInOrderBeyondTheWindow(t *testing.T) {
	t.Parallel()
	dir := memory.New(2 * time.Second)
	dialed, accepted := connect(t, claim(t, dir, "a"), claim(t, dir, "b"))
	const messages = 300
	message := func(i int) []byte { return fmt.Appendf(make([]byte, 100_000), "%d", i) }
	go func() {
		defer dialed.Close()
		for i := range messages {
			if err := dialed.Send(t.Context(), message(i)); err != nil {
				t.Error(err)
			}
		}
	}()
	for i := range messages {
		got, err := accepted.Receive(t.Context())
		if must(t, err); string(got) != string(message(i)) {
			t.Fatalf("message %d ends in %q", i, got[100_000:])
		}
	}
	if _, err := accepted.Receive(t.Context()); !errors.Is(err, io.EOF) {
		t.Errorf("after the last message: %v, want EOF", err)
	}
}

func TestDialFollowsANameThatMoved(t *testing.T) {
	t.Parallel()
	dir := memory.New(time.Hour) // so the name is free only because it was released
	client, first := claim(t, dir, "client"), claim(t, dir, "service")
	old, _ := connect(t, client, first)
	first.Release(t.Context())
	second := claim(t, dir, "service")
	if _, err := old.Receive(t.Context()); !errors.Is(err, endpoint.ErrFenced) {
		t.Errorf("the old link: %v, want ErrFenced", err)
	}
	if moved, _ := connect(t, client, second); moved.PeerEpoch().Number <= old.PeerEpoch().Number {
		t.Errorf("epoch %v does not follow %v", moved.PeerEpoch(), old.PeerEpoch())
	}
}

// dialCounter counts dials, and never vouches for an exit, as after a power cut.
type dialCounter struct {
	transport.Transport
	dials atomic.Int64
}

func (d *dialCounter) Dial(ctx context.Context, address string) (transport.Conn, error) {
	d.dials.Add(1)
	return d.Transport.Dial(ctx, address)
}

func (*dialCounter) AwaitExit(context.Context, string) error { return errors.ErrUnsupported }

func TestAClosedLinkStopsDialingAPeerThatVanished(t *testing.T) {
	t.Parallel()
	dir, via := memory.New(500*time.Millisecond), &dialCounter{Transport: inprocess.New()}
	peer := claimOver(t, via, dir, "b")
	dialed, _ := connect(t, claimOver(t, via, dir, "a"), peer)
	dialed.Close()
	peer.Close()
	for range 10 {
		before := via.dials.Load()
		if time.Sleep(time.Second); via.dials.Load() == before {
			return
		}
	}
	t.Errorf("still dialing, after %d tries", via.dials.Load())
}

// unrenewed hands out leases that a test can stop renewing without their holder being told.
type unrenewed struct {
	directory.Directory
	lease directory.Lease
}

type unawareLease struct{ directory.Lease }

func (unawareLease) Lost() <-chan struct{} { return nil }

func (d *unrenewed) Claim(ctx context.Context, record directory.Record) (directory.Lease, error) {
	lease, err := d.Directory.Claim(ctx, record)
	d.lease = lease
	return unawareLease{lease}, err
}

func TestAZombieIsFenced(t *testing.T) {
	t.Parallel()
	dir := memory.New(500 * time.Millisecond)
	zombieDir := &unrenewed{Directory: dir}
	fromZombie, atStore := connect(t, claim(t, zombieDir, "writer"), claim(t, dir, "store"))
	must(t, fromZombie.Send(t.Context(), []byte("sent in time, and read too late")))
	zombieDir.lease.Abandon()
	claim(t, dir, "writer")
	must(t, fromZombie.Send(t.Context(), []byte("sent too late")))
	if got, err := atStore.Receive(t.Context()); !errors.Is(err, endpoint.ErrFenced) {
		t.Errorf("got %q, %v; want ErrFenced", got, err)
	}
}
