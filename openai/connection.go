package openai

import (
	"context"
	"net"
	"net/netip"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"fernhollow.example/baton/internal/http/connlimit"
	"fernhollow.example/baton/internal/http/mux"
	"fernhollow.example/baton/internal/sys/rawio"
)

// writeBytes is the most that is written under one deadline, and that a stream formats at a time.
const writeBytes = 16 << 10

// connection is a client's socket. It keeps its own write deadline, and can be written without
// blocking. One goroutine writes at a time.
type connection struct {
	*connlimit.Conn
	all   *connections
	armed time.Time // when the deadline was last moved

	// For Close: the client was found behind, its reply is all written, and a write to it has failed.
	behind, idle, failed atomic.Bool
	lingering            sync.Once

	// awaited means that the last request is over, and no byte of the next has been read.
	awaited atomic.Bool
	regular regular

	turns   *turns
	hasTurn atomic.Bool // the present request has had its turn

	// While eager is set, Write never blocks or fails, and keeps what the socket would not take.
	eager   bool
	backlog []byte

	// For the throttle: the client's address, and the packets resent when a sample began.
	host     netip.Addr
	followed bool
	resent   uint32

	socket syscall.RawConn // nil unless it runs over plain TCP
	stream *mux.Stream     // nil unless that socket is shared
}

type connectionKey struct{}

func withConnection(ctx context.Context, conn net.Conn) context.Context {
	return context.WithValue(ctx, connectionKey{}, conn)
}

func connectionOf(ctx context.Context) *connection { return ctx.Value(connectionKey{}).(*connection) }

func newConnection(conn *connlimit.Conn, all *connections, turns *turns) *connection {
	c := &connection{Conn: conn, all: all, turns: turns}
	carrier := conn.Conn
	if c.stream, _ = carrier.(*mux.Stream); c.stream != nil {
		carrier = c.stream.Carrier()
	}
	if socket, ok := carrier.(*net.TCPConn); ok {
		c.socket, _ = socket.SyscallConn()
		_ = c.socket.Control(rawio.RetransmitEvenly) // or three losses in a row look like a dead gateway
		c.host = socket.RemoteAddr().(*net.TCPAddr).AddrPort().Addr()
	}
	return c
}

func (c *connection) Read(p []byte) (int, error) {
	n, err := c.Conn.Read(p)
	for n > 0 && err == nil && len(p) == readBuffer && c.awaited.Load() && c.refuseAtOnce(p[:n]) {
		n, err = c.Conn.Read(p)
	}
	if n > 0 {
		c.awaited.Store(false)
	}
	if n > 0 && !c.hasTurn.Load() {
		c.hasTurn.Store(true)
		c.turns.await(p[:n])
		growStack(n)
	}
	return n, err
}

// growStack has a request's stack reach its usual size while it has few frames. Go would otherwise
// move it twice, the second time with dozens, which is a tenth of what accepting a resume costs.
//
//go:noinline
func growStack(n int) byte {
	var room [10 << 10]byte
	return room[n%len(room)]
}

// delivered is [rawio.Delivered].
func (c *connection) delivered() (delivery rawio.Delivery, known bool) {
	if c.socket != nil {
		_ = c.socket.Control(func(fd uintptr) { delivery, known = rawio.Delivered(fd) })
	}
	if c.stream != nil { // TCP slows one busy connection well, so its losses matter only once a queue has formed
		delivery = rawio.Delivery{Held: delivery.Held && c.stream.Congested()}
	}
	return delivery, known
}

func (c *connection) endRequest() { c.hasTurn.Store(false) }

func (c *connection) Write(p []byte) (int, error) {
	if c.eager {
		written := 0
		if len(c.backlog) == 0 {
			written = c.TryWrite(p)
		}
		c.backlog = append(c.backlog, p[written:]...)
		return len(p), nil
	}
	if err := c.writeBacklog(); err != nil {
		return 0, err
	}
	return c.writeAll(p)
}

func (c *connection) writeBacklog() error {
	_, err := c.writeAll(c.backlog)
	c.backlog = nil
	return err
}

// writeAll moves the deadline at most once a second.
func (c *connection) writeAll(p []byte) (int, error) {
	written := 0
	for written < len(p) {
		if time.Since(c.armed) > time.Second {
			c.armed = time.Now()
			_ = c.Conn.SetWriteDeadline(c.armed.Add(time.Duration(c.all.stall.Load())))
		}
		n, err := c.Conn.Write(p[written:min(len(p), written+writeBytes)])
		if written += n; err != nil {
			c.failed.Store(true)
			return written, err
		}
	}
	return written, nil
}

// SetWriteDeadline does nothing, because net/http would clear the deadline after each reply.
func (c *connection) SetWriteDeadline(time.Time) error { return nil }
