package socket

import (
	"crypto/tls"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"net"
	"os"
	"sync"
	"syscall"
	"time"

	"fernhollow.example/baton/internal/sys/rawio"
	"fernhollow.example/baton/transport"
)

// minRetransmit replaces TCP's 200 ms, which is longer than a permit. Most frames travel alone, so only
// that timer can repair their loss. At 20 ms it fired on every stall of a busy machine, which doubled the p99 wait.
const minRetransmit = 60 * time.Millisecond

// conn is a data connection.
type conn struct {
	socket  net.Conn
	raw     syscall.RawConn
	tls     *tls.Conn // nil for plain frames
	records *records  // under tls

	closeOnce sync.Once
	onClose   func()

	// The sender's.
	sendMu  sync.Mutex
	outbox  outbox
	headers []byte
	pieces  [][]byte

	// The receiver's.
	inbox   inbox
	tryRead func(fd uintptr) bool // bound once, so that a read allocates nothing
	readErr error
}

func newConn(socket net.Conn) *conn {
	c := &conn{socket: socket}
	if s, ok := socket.(syscall.Conn); ok {
		c.raw, _ = s.SyscallConn() // fails only for a zero value
		_ = c.raw.Control(func(fd uintptr) { rawio.SetMinRetransmit(fd, minRetransmit) })
	}
	if local, ok := socket.(*net.UnixConn); ok {
		// Unlike TCP's, its buffer does not grow by itself, and the default is less than one batch
		// of activations. The kernel may grant less, and uses only what is in flight.
		_ = local.SetWriteBuffer(transport.MaxFrame)
	}
	c.tryRead = c.readSocket
	c.outbox.init(socket, c.raw)
	return c
}

func (c *conn) Send(frames ...[]byte) error {
	c.sendMu.Lock()
	defer c.sendMu.Unlock()
	c.headers = c.headers[:0]
	for _, frame := range frames {
		if len(frame) > transport.MaxFrame {
			return frameSizeError(uint64(len(frame)))
		}
		c.headers = binary.LittleEndian.AppendUint32(c.headers, uint32(len(frame)))
	}
	c.pieces = c.pieces[:0]
	for i, frame := range frames {
		c.pieces = append(c.pieces, c.headers[i*headerBytes:][:headerBytes], frame)
	}
	defer clear(c.pieces)
	if c.tls != nil {
		return c.encrypt(c.pieces)
	}
	return c.outbox.write(c.pieces)
}

func (c *conn) Receive() ([]byte, error) {
	for c.readErr == nil {
		frame, ok, err := c.inbox.next()
		switch {
		case ok:
			return frame, nil
		case err != nil:
			c.readErr = err
			reset(c.socket)
		default:
			c.fill()
		}
	}
	if errors.Is(c.readErr, io.EOF) && !c.inbox.empty() {
		return nil, io.ErrUnexpectedEOF
	}
	return nil, c.readErr
}

func (c *conn) HasFrame() bool { return c.inbox.hasFrame() }

// Gaps implements transport.Lossy.
func (c *conn) Gaps() (gaps int) {
	if c.raw != nil {
		_ = c.raw.Control(func(fd uintptr) { gaps = rawio.OutOfOrder(fd) }) // a closed socket has none
	}
	return gaps
}

// QueueWait implements transport.Queueing.
func (c *conn) QueueWait() (wait time.Duration) {
	if c.raw != nil {
		_ = c.raw.Control(func(fd uintptr) { wait = rawio.QueueWait(fd) }) // a closed socket has none
	}
	return wait
}

// fill waits for more bytes, or sets readErr.
func (c *conn) fill() {
	if c.tls == nil {
		if err := c.raw.Read(c.tryRead); err != nil {
			c.readErr = err
		}
		return
	}
	n, err := c.tls.Read(c.inbox.space())
	c.inbox.commit(n)
	if n == 0 { // an error that comes with bytes comes again without them
		c.readErr = err
	}
}

// readSocket reports false if there is nothing to read yet.
//
// It always asks the kernel before it waits, even after a short read. The runtime's poller is
// edge-triggered and hides which event woke it, so a close that arrived with the last bytes would
// otherwise never be seen.
func (c *conn) readSocket(fd uintptr) bool {
	n, err := rawio.Read(fd, c.inbox.space())
	switch {
	case err == syscall.EAGAIN: //nolint:errorlint // A bare Errno, on the hot path.
		c.inbox.rest()
		return false
	case err == syscall.EINTR: //nolint:errorlint // Likewise.
	case err != nil:
		c.readErr = fmt.Errorf("receive from %v: %w", c.socket.RemoteAddr(), os.NewSyscallError("read", err))
	case n == 0:
		c.readErr = io.EOF
	default:
		c.inbox.commit(n)
	}
	return true
}

func (c *conn) Close() error {
	c.closeOnce.Do(func() {
		c.outbox.close()
		if c.onClose != nil {
			c.onClose()
		}
	})
	return nil
}
