package socket

import (
	"crypto/tls"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"net"
	"os"
	"slices"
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
	ringOut ringWriter

	// The receiver's.
	inbox   inbox
	ringIn  ringReader
	tryRead func(fd uintptr) bool // bound once, so that a read allocates nothing
	readErr error
	reader  reader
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

// allowRings lets large frames go through shared memory, if the peer can read a ring and seems to be on this machine.
func (c *conn) allowRings(peer greeting, slots chan struct{}) {
	near, isTCP := c.socket.LocalAddr().(*net.TCPAddr)
	far, _ := c.socket.RemoteAddr().(*net.TCPAddr)
	if peer.readsRings() && (!isTCP || far != nil && (far.IP.Equal(near.IP) || far.IP.IsLoopback())) {
		c.ringOut.slots, c.ringIn.allowed = slots, true
	}
}

func (c *conn) Send(frames ...[]byte) error { return c.SendSplit(frames, nil) }

// SendSplit implements transport.Gathering.
func (c *conn) SendSplit(heads, tails [][]byte) error {
	c.sendMu.Lock()
	defer c.sendMu.Unlock()
	tailOf := func(i int) []byte {
		if tails == nil {
			return nil
		}
		return tails[i]
	}
	for i, head := range heads {
		if size := len(head) + len(tailOf(i)); size > transport.MaxFrame {
			return frameSizeError(uint64(size))
		}
	}
	c.headers = slices.Grow(c.headers[:0], len(heads)*(headerBytes+placedBytes)) // so that pieces can point into it
	for i, head := range heads {
		c.addFrame(head, tailOf(i))
	}
	if note := c.ringOut.offer(); note != nil {
		c.addNote(note)
	}
	return c.flush()
}

func (c *conn) addFrame(head, tail []byte) {
	size, header := len(head)+len(tail), c.headers[len(c.headers):][:headerBytes+placedBytes]
	c.headers = c.headers[:len(c.headers)+len(header)]
	if size >= largeFrame && c.ringOut.slots != nil {
		if c.ringOut.sent += size; c.ringOut.timer == nil {
			c.ringOut.timer = time.AfterFunc(ringRest, c.tendRing)
		}
		if c.ringOut.place(head, tail, header[headerBytes:]) {
			binary.LittleEndian.PutUint32(header, noteFlag|placedBytes)
			c.pieces = append(c.pieces, header)
			return
		}
	}
	binary.LittleEndian.PutUint32(header, uint32(size))
	if c.pieces = append(c.pieces, header[:headerBytes], head); len(tail) > 0 {
		c.pieces = append(c.pieces, tail)
	}
}

func (c *conn) addNote(note []byte) {
	c.pieces = append(c.pieces, binary.LittleEndian.AppendUint32(nil, noteFlag|uint32(len(note))), note)
}

func (c *conn) flush() error {
	pieces := c.pieces
	c.pieces = c.pieces[:0]
	defer clear(pieces)
	if c.tls != nil {
		return c.encrypt(pieces)
	}
	return c.outbox.write(pieces)
}

// tendRing runs once in each ringRest while there are many large frames, and then frees their ring.
func (c *conn) tendRing() {
	c.sendMu.Lock()
	defer c.sendMu.Unlock()
	w := &c.ringOut
	if w.sent >= ringBytes/4 {
		w.sent = 0
		w.timer.Reset(ringRest)
		return
	}
	if w.timer, w.sent = nil, 0; w.ring != nil {
		w.drop()
		c.addNote([]byte{noteEnd})
		_ = c.flush() // the reader finds a broken connection too
	}
}

func (c *conn) Receive() ([]byte, error) {
	c.ringIn.release()
	for c.readErr == nil {
		frame, ok, err := c.inbox.next()
		if ok && c.inbox.isNote {
			if frame, err = c.ringIn.take(frame); frame == nil && err == nil {
				continue
			}
		}
		switch {
		case err != nil:
			c.readErr = err
			reset(c.socket)
		case ok:
			return frame, nil
		default:
			c.fill()
		}
	}
	c.ringIn.close()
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

// Drained implements transport.Peeking.
func (c *conn) Drained() (drained bool) {
	if c.raw != nil {
		_ = c.raw.Control(func(fd uintptr) { drained = c.reader.drained(fd) }) // a closed socket has its end to report
	}
	return drained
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
	n, err := c.reader.read(fd, c.inbox.space())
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
