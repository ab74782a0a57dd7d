package transporttest

import (
	"context"
	"errors"
	"time"

	"fernhollow.example/baton/transport"
)

func closeEndsBothEnds(r rig) {
	a, b := r.connect(r.listen())
	own := start(func() error { return receiveUntilError(a) })
	peer := start(func() error { return receiveUntilError(b) })
	r.do("close", a.Close)
	_ = r.await("receive on the closed end", own)
	_ = r.await("receive at the peer", peer)
	r.mustFail("send on the closed end", func() error { return a.Send([]byte{1}) })
	_ = r.await("close again", start(a.Close))
}

// closeAfterSendIsSeen catches a receiver that misses a close which comes with the last bytes.
func closeAfterSendIsSeen(r rig) {
	l := r.listen()
	for range 50 {
		a, b := r.connect(l)
		receiving := start(func() error { return receiveUntilError(b) })
		r.must("send", a.Send([]byte("last words")))
		r.must("close", a.Close())
		_ = r.await("receive at the peer", receiving)
	}
}

func connectionsAreSeparate(r rig) {
	l := r.listen()
	var accepted []transport.Conn
	for i := range byte(50) {
		a, b := r.connect(l)
		r.must("send", a.Send(noise(i, 100)...))
		accepted = append(accepted, b)
	}
	for i, b := range accepted {
		r.do("receive", func() error { return receiveAll(b, noise(byte(i), 100)) })
		r.must("close", b.Close())
	}
}

func contextBoundsOnlyTheDial(r rig) {
	l := r.listen()
	var accepted transport.Conn
	accepting := start(func() (err error) {
		accepted, err = l.Accept()
		return err
	})
	ctx, cancel := context.WithTimeout(r.Context(), patience)
	dialled, err := r.Dial(ctx, l.Address())
	cancel()
	r.must("dial", err)
	defer dialled.Close()
	r.must("accept", r.await("accept", accepting))
	defer accepted.Close()
	time.Sleep(quiet)
	r.carry(dialled, accepted, noise(1, 10))

	r.mustFail("dial with an ended context", func() error {
		_, err := r.Dial(ctx, l.Address())
		return err
	})
}

func addressInUse(r rig) {
	if second, err := r.Listen(r.listen().Address()); err == nil {
		_ = second.Close()
		r.Fatal("two listeners share an address")
	}
}

func closedListenerKeepsConnections(r rig) {
	l := r.listen()
	a, b := r.connect(l)
	accepting := start(func() error {
		_, err := l.Accept()
		return err
	})
	r.must("close the listener", l.Close())
	if r.await("accept", accepting) == nil {
		r.Error("a closed listener accepted a connection")
	}
	r.mustFail("dial a closed listener", func() error {
		_, err := r.Dial(r.Context(), l.Address())
		return err
	})
	r.carry(a, b, noise(1, 10))
	r.carry(b, a, noise(2, 10))
}

// watch starts an AwaitExit, checks that it waits, and skips the check if it is not supported.
func (r rig) watch(ctx context.Context, l transport.Listener) <-chan error {
	r.Helper()
	done := start(func() error { return r.AwaitExit(ctx, l.Address()) })
	r.stillWaits(done)
	return done
}

func (r rig) stillWaits(watch <-chan error) {
	r.Helper()
	select {
	case err := <-watch:
		if errors.Is(err, errors.ErrUnsupported) {
			r.Skip("the transport does not vouch for exits")
		}
		r.Fatalf("AwaitExit returned %v while the listener lives", err)
	case <-time.After(quiet):
	}
}

func awaitExitIsSilent(r rig) {
	l := r.listen()
	ctx, cancel := context.WithCancel(r.Context())
	defer cancel()
	cancelled, kept := r.watch(ctx, l), r.watch(r.Context(), l)

	// A watcher is not a connection to accept, and the end of a connection is no exit.
	a, b := r.connect(l)
	r.carry(a, b, noise(1, 10))
	r.must("close", errors.Join(b.Close(), a.Close()))

	cancel()
	if r.await("cancelled AwaitExit", cancelled) == nil {
		r.Error("AwaitExit vouched for an exit when its context ended")
	}
	r.stillWaits(kept)
}

func awaitExitVouches(r rig) {
	// Nothing shows when a watch has found its listener, and one that comes too late rightly fails.
	// So give the watches longer each time.
	for pause := time.Duration(0); ; pause = 2*pause + quiet {
		l := r.listen()
		first, second := r.watch(r.Context(), l), r.watch(r.Context(), l)
		time.Sleep(pause)
		r.must("close the listener", l.Close())
		err := errors.Join(r.await("AwaitExit", first), r.await("AwaitExit", second))
		if err == nil || pause > patience/8 {
			r.must("AwaitExit on a listener that was closed", err)
			return
		}
	}
}

func awaitExitNeedsProof(r rig) {
	l := r.listen()
	r.must("close the listener", l.Close())
	r.mustFail("AwaitExit where nothing listens", func() error { return r.AwaitExit(r.Context(), l.Address()) })
}
