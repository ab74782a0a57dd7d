package faulty_test

import (
	"context"
	"errors"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"fernhollow.example/baton/transport"
	"fernhollow.example/baton/transport/faulty"
	"fernhollow.example/baton/transport/memory"
	"fernhollow.example/baton/transport/tcp"
	"fernhollow.example/baton/transport/transporttest"
)

func TestConformance(t *testing.T) {
	transporttest.Run(t, func(*testing.T) transport.Transport { return faulty.New(tcp.New(tcp.Config{}), "self") })
}

// network is a process "a" that dials a process "b". Both follow one file.
type network struct {
	*testing.T
	path     string
	a        *faulty.Transport
	listener transport.Listener
}

func onNetwork(t *testing.T, test func(network)) {
	synctest.Test(t, func(t *testing.T) {
		inner := memory.New()
		a, b := faulty.New(inner, "a"), faulty.New(inner, "b")
		n := network{T: t, path: filepath.Join(t.TempDir(), "faults.json"), a: a}
		var err error
		n.listener, err = b.Listen("b:0")
		n.must(errors.Join(err, a.Follow(t.Context(), n.path), b.Follow(t.Context(), n.path)))
		defer n.listener.Close()
		test(n)
	})
}

func (n network) must(err error) {
	n.Helper()
	if err != nil {
		n.Fatal(err)
	}
}

func (n network) set(rules faulty.Rules) {
	n.must(rules.Save(n.path))
	time.Sleep(time.Second)
}

func (n network) connect() (a, b transport.Conn) {
	a, err := n.a.Dial(n.Context(), n.listener.Address())
	n.must(err)
	b, err = n.listener.Accept()
	n.must(err)
	n.Cleanup(func() { _, _ = a.Close(), b.Close() })
	return a, b
}

// start runs f until it returns or blocks.
func start(f func() error) chan error {
	done := make(chan error, 1)
	go func() { done <- f() }()
	synctest.Wait()
	return done
}

func receive(c transport.Conn) chan error {
	return start(func() error {
		_, err := c.Receive()
		return err
	})
}

func (n network) watch() chan error {
	return start(func() error { return n.a.AwaitExit(n.Context(), n.listener.Address()) })
}

func TestOneWayCutHoldsFramesUntilHealed(t *testing.T) {
	onNetwork(t, func(n network) {
		a, b := n.connect()
		n.set(faulty.Rules{Cuts: []faulty.Link{{From: "a", To: "b"}, {From: "c", To: faulty.Anyone}}})
		n.must(errors.Join(a.Send([]byte("held")), b.Send([]byte("passes"))))
		n.must(<-receive(a))
		held := receive(b)
		if len(held) > 0 {
			n.Fatal("a frame crossed the cut")
		}
		n.set(faulty.Rules{})
		n.must(<-held)
	})
}

func TestCutHoldsDials(t *testing.T) {
	for _, cut := range []faulty.Link{{From: "a", To: "b"}, {From: faulty.Anyone, To: "a"}} {
		onNetwork(t, func(n network) {
			n.set(faulty.Rules{Cuts: []faulty.Link{cut}})
			ctx, cancel := context.WithTimeout(n.Context(), time.Minute)
			defer cancel()
			if _, err := n.a.Dial(ctx, n.listener.Address()); !errors.Is(err, context.DeadlineExceeded) {
				n.Fatalf("with %v cut: got %v, want a timeout", cut, err)
			}
		})
	}
}

func TestCutHidesAnExit(t *testing.T) {
	onNetwork(t, func(n network) {
		a, b := n.connect()
		watch := n.watch()
		n.set(faulty.Rules{Cuts: []faulty.Link{{From: "b", To: faulty.Anyone}}})
		n.must(errors.Join(b.Close(), n.listener.Close()))
		closed := receive(a)
		if len(watch)+len(closed) > 0 {
			n.Fatal("news of the exit crossed the cut")
		}
		n.set(faulty.Rules{})
		n.must(<-watch)
		if <-closed == nil {
			n.Fatal("the closed connection gave a frame")
		}
	})
}

func TestResetBreaksConnectionsOnceAndVouchesForNothing(t *testing.T) {
	onNetwork(t, func(n network) {
		a, b := n.connect()
		watch := n.watch()
		rules := faulty.Rules{Resets: []faulty.Link{{From: "b", To: "a"}}}
		n.set(rules)
		if <-receive(a) == nil || <-receive(b) == nil || <-watch == nil {
			n.Fatal("something took no error from the reset")
		}

		a, b = n.connect()
		rules.Resets = append(rules.Resets, faulty.Link{From: "a", To: "c"})
		n.set(rules)
		n.must(a.Send([]byte("again")))
		n.must(<-receive(b))
	})
}

func TestMisspeltRuleIsNamed(t *testing.T) {
	onNetwork(t, func(n network) {
		n.must(os.WriteFile(n.path, []byte(`{"cut": []}`), 0o600))
		if err := n.a.Follow(n.Context(), n.path); err == nil || !strings.Contains(err.Error(), `"cut"`) {
			n.Fatalf("got %v, want the field named", err)
		}
	})
}
