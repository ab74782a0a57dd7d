package node

import (
	"io"
	"slices"
	"testing"

	"fernhollow.example/baton/directory/memory"
	"fernhollow.example/baton/transport"
)

// backlog is a connection whose frames have all arrived. It notes which are taken under the node's lock.
type backlog struct {
	transport.Conn
	node   *Node
	frames [][]byte
	locked []bool
}

func (b *backlog) HasFrame() bool { return len(b.frames) > 0 }

func (b *backlog) Receive() ([]byte, error) {
	if len(b.frames) == 0 {
		return nil, io.EOF
	}
	frame := b.frames[0]
	b.frames, b.locked = b.frames[1:], append(b.locked, b.node.line.isTaken())
	return frame, nil
}

func TestRunOfSmallFramesTakesOneTurn(t *testing.T) {
	n := start(t, memory.New(testLease), nil)
	small, large := make([]byte, smallFrame), make([]byte, smallFrame+1)
	wire := &backlog{node: n, frames: [][]byte{small, small, large, small, small}}
	n.network.read(&conn{}, wire)
	if want := []bool{false, true, true, false, true}; !slices.Equal(wire.locked, want) {
		t.Errorf("frames taken within a turn: %v, want %v", wire.locked, want)
	}
}
