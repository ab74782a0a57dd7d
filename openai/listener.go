package openai

import (
	"fmt"
	"io"
	"log/slog"
	"net"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"golang.org/x/time/rate"
)

const (
	// maxConnections leaves room above a gateway's default of 20,000 generations.
	maxConnections = 25_000
	// maxRefusing bounds the connections that are being told that there are too many. Beyond it,
	// they are closed without a word.
	maxRefusing  = 128
	refusingTime = 250 * time.Millisecond

	// A client whose buffers are full is cut off after stallLimit, or drainStallLimit in a shutdown.
	stallLimit      = time.Minute
	drainStallLimit = 10 * time.Second
	// sendBufferBytes keeps the kernel from growing megabytes of buffer for each slow reader.
	sendBufferBytes = 64 << 10
)

// connections bounds how many clients are connected, and how long each may block a write.
type connections struct {
	logger   *slog.Logger
	warning  rate.Sometimes
	max      int
	refusing chan struct{}
	stall    atomic.Int64 // a time.Duration

	mu   sync.Mutex
	open map[*connection]struct{}
}

func newConnections(logger *slog.Logger) *connections {
	c := &connections{
		logger:   logger,
		warning:  rate.Sometimes{Interval: 10 * time.Second},
		max:      maxConnections,
		refusing: make(chan struct{}, maxRefusing),
		open:     map[*connection]struct{}{},
	}
	// Clients must not take the descriptors that the gateway needs to reach stages.
	var files syscall.Rlimit
	if syscall.Getrlimit(syscall.RLIMIT_NOFILE, &files) == nil {
		c.max = int(min(maxConnections, files.Cur/4*3))
	}
	c.stall.Store(int64(stallLimit))
	return c
}

// hurry shortens the wait for clients that have stopped reading, those already blocked included.
func (c *connections) hurry() {
	stall := min(time.Duration(c.stall.Load()), drainStallLimit)
	c.stall.Store(int64(stall))
	c.mu.Lock()
	defer c.mu.Unlock()
	for conn := range c.open {
		_ = conn.Conn.SetWriteDeadline(time.Now().Add(stall))
	}
}

func (c *connections) limit(inner net.Listener) net.Listener { return &listener{inner, c} }

// admit returns nil if there is no room.
func (c *connections) admit(raw net.Conn) *connection {
	c.mu.Lock()
	defer c.mu.Unlock()
	if len(c.open) >= c.max {
		return nil
	}
	conn := newConnection(raw, c)
	c.open[conn] = struct{}{}
	return conn
}

// refuse answers 429 without waiting for the request.
func (c *connections) refuse(raw net.Conn) {
	c.warning.Do(func() { c.logger.Warn("refusing HTTP connections", "limit", c.max) })
	select {
	case c.refusing <- struct{}{}:
	default:
		_ = raw.Close()
		return
	}
	go func() {
		defer func() { <-c.refusing }()
		defer raw.Close()
		_ = raw.SetDeadline(time.Now().Add(refusingTime))
		// Clients drop an answer that comes before their request has begun.
		_, _ = raw.Read(make([]byte, 1))
		_ = raw.SetDeadline(time.Now().Add(refusingTime))
		body := overloaded(fmt.Sprintf("the gateway has its limit of %d connections", c.max)).appendJSON(nil)
		fmt.Fprintf(raw, "HTTP/1.1 429 Too Many Requests\r\nRetry-After: %s\r\nConnection: close\r\n"+
			"Content-Type: application/json\r\nContent-Length: %d\r\n\r\n%s", retryAfter, len(body), body)
		// Closing with bytes unread sends a reset, which can overtake the answer.
		_, _ = io.Copy(io.Discard, raw)
	}()
}

type listener struct {
	net.Listener
	all *connections
}

func (l *listener) Accept() (net.Conn, error) {
	for {
		raw, err := l.Listener.Accept()
		if err != nil {
			return nil, err
		}
		if conn := l.all.admit(raw); conn != nil {
			return conn, nil
		}
		l.all.refuse(raw)
	}
}
