package node

import (
	"context"
	"errors"
	"net"
	"slices"
	"sync"

	"fernhollow.example/baton/transport"
)

// This file carries a stream of bytes to a server in another node's process, as privately as the links.

const (
	topicTunnel = "tunnel"
	// A frame of bytes is answered once they are written, and the next waits for that. So a tunnel holds
	// at most tunnelBytes each way, however slow its reader is.
	frameBytes, frameWritten = 'b', 'w'
	tunnelBytes              = 16 << 10
)

// Tunnel connects to the server of a process that has called [Node.AcceptTunnels]. ctx bounds only the connecting.
func Tunnel(ctx context.Context, via transport.Transport, address string, instance uint64) (net.Conn, error) {
	wire, err := via.Dial(ctx, address)
	if err != nil {
		return nil, err
	}
	if _, err := put(ctx, wire, Question{Instance: instance, Topic: topicTunnel}); err != nil {
		_ = wire.Close()
		return nil, err
	}
	near, far := net.Pipe()
	go splice(wire, far)
	return near, nil
}

// AcceptTunnels joins each tunnel to a connection that dial makes.
func (n *Node) AcceptTunnels(dial func() (net.Conn, error)) { n.dialServer.Store(&dial) }

// AcceptsTunnels reports whether AcceptTunnels has been called.
func (n *Node) AcceptsTunnels() bool { return n.dialServer.Load() != nil }

// serveTunnel returns when the tunnel has ended. It outlasts the node, as a server's other connections do.
func (n *Node) serveTunnel(wire transport.Conn, detach func()) error {
	dial := n.dialServer.Load()
	if dial == nil {
		return errors.New("this process has no server")
	}
	conn, err := (*dial)()
	if err != nil {
		return err
	}
	detach()
	_ = sendAnswer(wire, nil, nil) // splice finds a broken connection too
	splice(wire, conn)
	return nil
}

// sharedWire lets two goroutines send, which a transport's connection need not allow.
type sharedWire struct {
	transport.Conn
	sending sync.Mutex
}

func (w *sharedWire) Send(frames ...[]byte) error {
	w.sending.Lock()
	defer w.sending.Unlock()
	return w.Conn.Send(frames...)
}

// splice copies both ways until either end closes, and then closes both.
func splice(wire transport.Conn, conn net.Conn) {
	wire = &sharedWire{Conn: wire}
	arrived, written := make(chan []byte, 1), make(chan struct{}, 1)
	go receiveFrames(wire, arrived, written)
	go sendBytes(wire, conn, written)
	for bytes := range arrived {
		// Errors show in the reads. A server may close without reading all, and its reply must still get through.
		_, _ = conn.Write(bytes)
		_ = wire.Send([]byte{frameWritten})
	}
	_ = conn.Close()
}

func sendBytes(wire transport.Conn, conn net.Conn, written <-chan struct{}) {
	defer func() { _ = wire.Close() }()
	frame := make([]byte, 1+tunnelBytes)
	frame[0] = frameBytes
	for open := true; open; _, open = <-written {
		count, _ := conn.Read(frame[1:])
		if count == 0 || wire.Send(frame[:1+count]) != nil {
			return
		}
	}
}

// receiveFrames ends at a frame that comes out of turn, so it waits only for the wire.
func receiveFrames(wire transport.Conn, arrived chan<- []byte, written chan<- struct{}) {
	defer close(arrived)
	defer close(written)
	for {
		switch frame, err := wire.Receive(); {
		case err != nil || len(frame) == 0:
			return
		case frame[0] == frameBytes && len(arrived) == 0:
			arrived <- slices.Clone(frame[1:])
		case frame[0] == frameWritten && len(written) == 0:
			written <- struct{}{}
		default:
			return
		}
	}
}
