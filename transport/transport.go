// Package transport defines the data plane: it carries opaque frames between processes.
//
// A transport knows nothing of names, epochs or retries. A connection may break at any time and
// lose the frames in flight; the layer above reconnects and sends them again.
//
// To use your own, set it as Node.Transport on every node, and test it with package transporttest. It must authenticate
// its peers, since baton trusts every frame. Key.Derive of package key gives it a secret.
package transport

import (
	"context"
	"time"
)

const (
	// MaxFrame is the largest frame that a transport must carry. It refuses larger ones.
	MaxFrame = 4 << 20
	// MaxQueued is how many bytes a connection may hold for a peer that is not reading.
	MaxQueued = 256 << 20
)

// MismatchError is a difference between two ends' settings, such as their keys, which no retry will
// cure. Its text is fit to show to an operator.
type MismatchError string

func (e MismatchError) Error() string { return string(e) }

// Transport opens connections. It is safe for concurrent use.
type Transport interface {
	// Listen accepts connections at host:port. Port 0 picks a free one.
	Listen(address string) (Listener, error)
	// Dial connects to a listener. ctx bounds only the connecting.
	Dial(ctx context.Context, address string) (Conn, error)
	// AwaitExit returns nil once it can vouch that the listener that it found at address has been
	// closed or its process has ended. It returns an error when it cannot tell: a reset or a
	// refusal proves nothing, because a firewall can cause both, and nor does a close that a proxy
	// may have made. Where it can never vouch, the error wraps errors.ErrUnsupported, and failover
	// then waits for a permit to run out.
	AwaitExit(ctx context.Context, address string) error
}

// Listener accepts connections.
type Listener interface {
	// Accept returns the next connection, already authenticated if the transport does that.
	// The layer above trusts every frame. A secret for this can come from key.Key.Derive.
	// Accept returns an error only once the listener is closed.
	Accept() (Conn, error)
	// Address is the host:port that the listener is bound to.
	Address() string
	// Close stops accepting, and ends every AwaitExit on this listener. Connections stay open.
	Close() error
}

// Advertiser is a Listener that proves to those who dial it which address is its own, so that nobody
// can pass their connections on to another node. A Listener that wraps one must pass the call on.
type Advertiser interface {
	// Advertise gives the address that peers dial. Without it, they must dial the listener directly.
	Advertise(address string)
}

// Cleartext is a Transport that can say that it does not encrypt. Only then do gateways send each other
// requests over plain HTTP. A Transport that wraps one should pass the call on.
type Cleartext interface {
	Cleartext() bool
}

// Conn carries frames both ways, whole and in order. One goroutine may send while another receives.
type Conn interface {
	// Send queues frames and never waits for the peer or keeps the slices. It should put them on
	// the wire before it returns if it can. Past MaxQueued it breaks the connection.
	Send(frames ...[]byte) error
	// Receive waits for the next frame, which stays valid until the next call.
	Receive() ([]byte, error)
	// Close ends the connection without waiting. Frames already on the wire may still arrive.
	Close() error
}

// Lossy is a Conn that can tell when the network loses packets. A node then waits for their repair
// before it takes a silent peer for failed.
type Lossy interface {
	// Gaps is a count that grows when data arrives while earlier data is missing.
	Gaps() int
}

// Queueing is a Conn that can tell a full network from a slow reader. A node then keeps its bulk data from
// holding heartbeats up.
type Queueing interface {
	// QueueWait is how much longer the smoothed round trip of packets is than the quickest.
	QueueWait() time.Duration
}

// Buffered is a Conn that reads ahead. A node that has fallen behind then answers a run of frames at once.
type Buffered interface {
	// HasFrame reports whether the next frame is already read, so that Receive will return it with no I/O.
	HasFrame() bool
}

// Peeking is a Conn that can tell a silent peer from a late reader. A node that is busy then finds a failure as soon as one that is idle.
type Peeking interface {
	// Drained reports whether Receive is waiting, and nothing has arrived for it. Any goroutine may call it.
	Drained() bool
}

// Gathering is a Conn that can send a frame from two slices. A node then need not copy bulk data to put a header before it.
type Gathering interface {
	// SendSplit is Send for the frames heads[i] followed by tails[i].
	SendSplit(heads, tails [][]byte) error
}
