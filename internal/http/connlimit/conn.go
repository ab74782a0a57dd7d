package connlimit

import (
	"container/list"
	"fmt"
	"io"
	"net"
	"sync/atomic"
	"syscall"
	"time"

	"fernhollow.example/baton/internal/http/mux"
	"fernhollow.example/baton/internal/sys/rawio"
)

// sendBufferBytes keeps the kernel from growing megabytes of buffer for each slow reader.
const sendBufferBytes = 64 << 10

const refusalBody = `{"error":{"message":"overloaded: the server has no room for this connection",` +
	`"type":"rate_limit_error","param":null,"code":"overloaded"}}` + "\n"

// refusal is what a client that asks too late finds waiting for it.
var refusal = fmt.Appendf(nil, "HTTP/1.1 429 Too Many Requests\r\nConnection: close\r\nRetry-After: 1\r\n"+
	"Content-Type: application/json\r\nContent-Length: %d\r\n\r\n%s", len(refusalBody), refusalBody)

// Conn is a client's connection.
type Conn struct {
	net.Conn
	limiter *Limiter
	socket  syscall.RawConn // nil if Conn is not a plain socket

	// answered means that the server has spoken last, so the client is waiting for nothing.
	answered atomic.Bool

	head      head
	overlong  bool        // the head is over its limits
	pipelines atomic.Bool // see [Guard]
	sending   atomic.Bool // the client may still be sending a large body

	// Guarded by the limiter's lock. place is nil while the connection is pinned.
	place    *list.Element
	graceEnd time.Time
	asked    bool
}

func newConn(raw net.Conn, limiter *Limiter) *Conn {
	c := &Conn{Conn: raw, limiter: limiter}
	if socket, ok := raw.(*net.TCPConn); ok {
		_ = socket.SetWriteBuffer(sendBufferBytes) // only a saving
		c.socket, _ = socket.SyscallConn()
	}
	return c
}

func (c *Conn) Read(p []byte) (int, error) {
	if !c.overlong {
		n, err := c.Conn.Read(p)
		if n > 0 {
			c.answered.Store(false)
		}
		if c.head.fits(p[:n]) {
			return n, err
		}
		c.overlong = true
	}
	// In place of the rest, net/http gets a line with no end. So it keeps no more headers, and answers 431.
	for i := range p {
		p[i] = 'x'
	}
	return len(p), nil
}

func (c *Conn) Write(p []byte) (int, error) {
	c.answered.Store(true)
	return c.Conn.Write(p)
}

// TryWrite writes what it can without waiting, which may be nothing. A later Write reports any error.
func (c *Conn) TryWrite(p []byte) (written int) {
	if stream, ok := c.Conn.(*mux.Stream); ok {
		return stream.TryWrite(p)
	}
	return rawio.TryWrite(c.socket, p)
}

// Pin keeps the connection from being evicted until Unpin.
func (c *Conn) Pin() {
	c.limiter.mu.Lock()
	defer c.limiter.mu.Unlock()
	c.limiter.unlist(c)
	c.asked = true
}

// Unpin follows every request, pinned or not. It starts a new grace.
func (c *Conn) Unpin() {
	l := c.limiter
	l.mu.Lock()
	defer l.mu.Unlock()
	l.unlist(c)
	c.asked = true
	if _, open := l.open[c]; open {
		l.enlist(c, grace)
	}
}

// Answered is for a request that was read and answered without the server's knowledge.
func (c *Conn) Answered() {
	c.head.expect()
	c.Unpin()
}

// Asked reports whether the connection has had a request.
func (c *Conn) Asked() bool {
	c.limiter.mu.Lock()
	defer c.limiter.mu.Unlock()
	return c.asked
}

// Close also frees the connection's place.
func (c *Conn) Close() error {
	sending := c.sending.Swap(false)
	if !sending && !c.pipelines.Load() {
		return c.closeNow()
	}
	// Closing on unread bytes resets the connection, which could lose the client its answer.
	time.AfterFunc(lingerTime, func() { _ = c.closeNow() })
	if sending { // Some clients read nothing until they have sent it all.
		go func() {
			if _, err := io.CopyN(io.Discard, c.Conn, maxDiscard); err != nil {
				_ = c.closeNow()
			}
		}()
	}
	return c.CloseWrite()
}

func (c *Conn) closeNow() error {
	c.limiter.mu.Lock()
	c.limiter.unlist(c)
	delete(c.limiter.open, c)
	c.limiter.mu.Unlock()
	return c.Conn.Close()
}

// CloseWrite lets net/http deliver a refusal to a client that is still sending.
func (c *Conn) CloseWrite() error {
	if half, ok := c.Conn.(interface{ CloseWrite() error }); ok {
		return half.CloseWrite()
	}
	return nil
}

// dismiss answers a request that has begun, or a first one in advance. Clients expect a connection that
// has served them to be closed when idle, and dial again, but they take any other loss for a failure.
func (c *Conn) dismiss() {
	if !c.answered.Load() {
		c.TryWrite(refusal)
		c.control(func(fd int) { _ = syscall.Shutdown(fd, syscall.SHUT_WR) })
	}
}

// hasUnread reports whether the client has sent bytes that the server has not read.
func (c *Conn) hasUnread() (unread bool) {
	c.control(func(fd int) {
		n, _, _ := syscall.Recvfrom(fd, make([]byte, 1), syscall.MSG_PEEK|syscall.MSG_DONTWAIT)
		unread = n > 0
	})
	return unread
}

// age returns how long ago a connection that we have not written to was made, or 0 if that is not known.
func (c *Conn) age() (age time.Duration) {
	c.control(func(fd int) { age = sinceLastSent(fd) })
	return age
}

// control does nothing unless the connection is an open socket.
func (c *Conn) control(do func(fd int)) {
	if c.socket != nil {
		_ = c.socket.Control(func(fd uintptr) { do(int(fd)) })
	}
}
