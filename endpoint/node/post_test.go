package node

import (
	"bytes"
	"slices"
	"testing"

	"fernhollow.example/baton/directory/memory"
	"fernhollow.example/baton/internal/sys/clock"
	"fernhollow.example/baton/transport"
)

// recordedWire notes the frames that it is given until it is closed.
type recordedWire struct {
	transport.Conn
	frames [][]byte
	closed bool
}

func (w *recordedWire) Send(frames ...[]byte) error {
	for _, frame := range frames {
		if !w.closed {
			w.frames = append(w.frames, bytes.Clone(frame))
		}
	}
	return nil
}

func (w *recordedWire) Close() error {
	w.closed = true
	return nil
}

func TestFramesAreWrittenInOrderAndBeforeTheClose(t *testing.T) {
	n, wire := start(t, memory.New(testLease), nil), &recordedWire{}
	var sent [][]byte
	n.Do(func(clock.Time) {
		n.network.conns[1] = &conn{wire: wire}
		for i, size := range []int{1, maxParcel + 1, 2, 0, maxParcel - 2, 3, maxParcel, 4} {
			frame := bytes.Repeat([]byte{byte(i + 1)}, size)
			sent = append(sent, bytes.Clone(frame))
			n.network.Send(1, [][]byte{frame})
			clear(frame) // the table uses its buffers again
		}
		n.network.Close(1)
	})
	if !slices.EqualFunc(wire.frames, sent, bytes.Equal) {
		t.Errorf("the %d frames that were written differ from the %d that were sent", len(wire.frames), len(sent))
	}
}

func TestAWriteDoesNotHoldTheLock(t *testing.T) {
	n, written := start(t, memory.New(testLease), nil), false
	n.Do(func(clock.Time) {
		n.network.conns[1] = &conn{wire: watchedWire{onSend: func() { written = !n.line.isTaken() }}}
		n.network.Send(1, [][]byte{{1}})
		delete(n.network.conns, 1)
	})
	if !written {
		t.Error("the frame was not written after its turn")
	}
}

func (l *line) isTaken() bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.taken
}
