package node

import (
	"io"
	"net"
	"sync/atomic"
	"testing"
	"time"
)

// echoWire returns each frame that it is sent, and notes sends that overlap.
type echoWire struct {
	frames              chan []byte
	sending, overlapped atomic.Bool
}

func (w *echoWire) Send(frames ...[]byte) error {
	if w.sending.Swap(true) {
		w.overlapped.Store(true)
	}
	defer w.sending.Store(false)
	w.frames <- append([]byte(nil), frames[0]...)
	time.Sleep(10 * time.Millisecond)
	return nil
}

func (w *echoWire) Receive() ([]byte, error) { return <-w.frames, nil }

func (w *echoWire) Close() error {
	w.frames <- nil
	return nil
}

func TestATunnelSendsFromOneGoroutineAtATime(t *testing.T) {
	t.Parallel()
	wire := &echoWire{frames: make(chan []byte, 8)}
	near, far := net.Pipe()
	defer near.Close()
	go splice(wire, far)
	go near.Write(make([]byte, 5*tunnelBytes)) //nolint:errcheck // the read shows a failure
	if _, err := io.CopyN(io.Discard, near, 5*tunnelBytes); err != nil || wire.overlapped.Load() {
		t.Errorf("sends overlapped: %t, and the echo ended with %v", wire.overlapped.Load(), err)
	}
}
