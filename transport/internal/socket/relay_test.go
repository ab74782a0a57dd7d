package socket

import (
	"errors"
	"io"
	"net"
	"sync/atomic"
	"testing"

	"fernhollow.example/baton/key"
	"fernhollow.example/baton/transport"
)

// relay is a TCP proxy in front of one address.
type relay struct {
	net.Listener
	forwarded atomic.Int64 // bytes from diallers, on connections that have ended
}

func newRelay(t *testing.T, to string) *relay {
	t.Helper()
	l, err := net.Listen("tcp", "127.0.0.1:0")
	must(t, err)
	t.Cleanup(func() { _ = l.Close() })
	r := &relay{Listener: l}
	go func() {
		for {
			front, err := l.Accept()
			if err != nil {
				return
			}
			go r.forward(front, to)
		}
	}()
	return r
}

func (r *relay) forward(front net.Conn, to string) {
	defer front.Close()
	back, err := net.Dial("tcp", to)
	if err != nil {
		return
	}
	defer back.Close()
	go func() { _, _ = io.Copy(front, back) }()
	n, _ := io.Copy(back, front)
	r.forwarded.Add(n)
}

func TestAHandshakeCannotBeRelayedToAnotherNode(t *testing.T) {
	for _, config := range []Config{{Key: key.Generate()}, {Key: key.Generate(), TLS: true}, {Key: key.Generate(), Local: true}} {
		s := newServer(t, config)
		s.Advertise(s.Address())
		r := newRelay(t, s.Address())
		_, err := New(config).Dial(t.Context(), r.Addr().String())
		if _, mismatch := errors.AsType[transport.MismatchError](err); !mismatch {
			t.Fatalf("the dial gives %v", err)
		}
		eventually(t, "the end of the connection", func() bool { return r.forwarded.Load() > 0 })
		if got, want := r.forwarded.Load(), len(greeting{}.encode()); got != int64(want) {
			t.Errorf("the relay got %d bytes, want only a greeting's %d", got, want)
		}
	}
}

func TestANodeIsReachedThroughTheProxyThatItAdvertises(t *testing.T) {
	config := Config{Key: key.Generate()}
	s := newServer(t, config)
	front := newRelay(t, s.Address()).Addr().String()
	s.Advertise(front)
	dialled, err := New(config).Dial(t.Context(), front)
	must(t, err)
	defer dialled.Close()
	s.awaitConnections(t, 1)

	if err := New(config).AwaitExit(t.Context(), front); !errors.Is(err, errors.ErrUnsupported) {
		t.Errorf("a watch through the proxy gives %v", err)
	}
}
