package socket

// Evidence of an exit. A watcher keeps a silent side connection to a listener, and vouches that the
// listener is gone only if all three of these hold:
//
//  1. The connection runs from kernel to kernel. The watcher's SYN asks for an unusual segment size,
//     and the listener says what size it got. Routers and NAT pass a SYN on. A proxy sends its own,
//     even if it keeps both addresses, as a transparent sidecar can.
//  2. It is closed in an orderly way. The kernel does that when the process ends, and a live
//     listener drops a watcher only by reset.
//  3. A new connection is then refused, in case something on the way forged the close.

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"syscall"
)

const (
	// markedSegment is a segment size that no network gives by itself, and too small to be clamped.
	markedSegment = 731
	// maxOptionBytes is how much of a segment TCP's options, such as timestamps, may take.
	maxOptionBytes = 40
)

var errIndirect = fmt.Errorf("the connection may end at a proxy, so its close would prove nothing: %w", errors.ErrUnsupported)

// AwaitExit implements [transport.Transport].
func (t *Transport) AwaitExit(ctx context.Context, address string) error {
	call, err := t.watch(ctx, address)
	if err == nil {
		err = t.awaitExit(ctx, call.socket)
	}
	if err != nil {
		return fmt.Errorf("watch %s: %w", address, err)
	}
	return nil
}

// watch opens a side connection. Before the listener's acknowledgement, a close may be a mere refusal.
func (t *Transport) watch(ctx context.Context, address string) (*call, error) {
	call, err := t.callNode(ctx, net.Dialer{Control: markSegmentSize}, address)
	if err != nil {
		return nil, err
	}
	if size := call.introduction.segmentSize; size > markedSegment || size < markedSegment-maxOptionBytes {
		call.hangUp()
		t.reportIndirect.Do(func() {
			t.logger.Info("a node's exit cannot be seen from here, as behind a proxy, so its failover will wait for a permit to run out", "address", address)
		})
		return nil, errIndirect
	}
	return call, t.bounded(ctx, call.socket, call.beginWatch)
}

func (t *Transport) awaitExit(ctx context.Context, side net.Conn) error {
	if err := awaitOrderlyClose(ctx, side); err != nil {
		return err
	}
	return t.confirmExit(ctx, side.RemoteAddr().String())
}

func awaitOrderlyClose(ctx context.Context, socket net.Conn) error {
	defer reset(socket)
	defer context.AfterFunc(ctx, func() { reset(socket) })()
	_, err := socket.Read(make([]byte, 1))
	switch {
	case errors.Is(err, io.EOF):
		return nil
	case ctx.Err() != nil:
		return ctx.Err()
	case err == nil:
		return errors.New("the listener broke its silence")
	}
	return err
}

// confirmExit returns nil if nothing listens at an address any more.
func (t *Transport) confirmExit(ctx context.Context, address string) error {
	call, err := t.call(ctx, net.Dialer{}, "tcp", address)
	switch {
	case err == nil:
		call.hangUp()
		return errors.New("the side connection was closed, but a node still answers")
	// The kernel closes a dead process's sockets one by one. The listening one may be last, and
	// then resets the connections that it has queued.
	case errors.Is(err, syscall.ECONNREFUSED), errors.Is(err, syscall.ECONNRESET), errors.Is(err, syscall.EPIPE):
		return nil
	}
	return err
}

// markSegmentSize is a [net.Dialer.Control]. Where it has no effect, exits are simply not vouched for.
func markSegmentSize(_, _ string, raw syscall.RawConn) error {
	return raw.Control(func(fd uintptr) {
		_ = syscall.SetsockoptInt(int(fd), syscall.IPPROTO_TCP, syscall.TCP_MAXSEG, markedSegment)
	})
}

// segmentSize returns the size of the segments that a socket sends, or 0 if it is not TCP.
func segmentSize(raw syscall.RawConn) (size int) {
	_ = raw.Control(func(fd uintptr) {
		size, _ = syscall.GetsockoptInt(int(fd), syscall.IPPROTO_TCP, syscall.TCP_MAXSEG)
	})
	return max(size, 0)
}
