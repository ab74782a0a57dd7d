package openai

import (
	"container/list"
	"errors"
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
	maxConnections = 32_000
	// A gateway needs descriptors for the directory and its files, and for a link and a watch to each stage.
	ownDescriptors, descriptorsPerStage = 64, 2

	// evictionGrace is the time that a client has to begin a request, even at the limit.
	evictionGrace = 20 * time.Millisecond

	// A client whose buffers are full is cut off after stallLimit, or drainStallLimit in a shutdown.
	stallLimit      = time.Minute
	drainStallLimit = 10 * time.Second
	// firstRequestInDrain is how long a shutdown waits for a new connection's request.
	firstRequestInDrain = 100 * time.Millisecond
	// sendBufferBytes keeps the kernel from growing megabytes of buffer for each slow reader.
	sendBufferBytes = 64 << 10
)

// connections bounds how many clients are connected, and how long each may block a write.
//
// No connection is refused, since nobody knows whose it is until its request has come. Instead
// requests may pin only part of the limit, and at the limit a new connection takes the place of the
// one that has been unpinned for longest. So probes and keys under their share always get in.
type connections struct {
	logger  *slog.Logger
	warning rate.Sometimes
	stall   atomic.Int64 // a time.Duration

	// The parts of the limit. What they leave, 3/32, is for connections that have yet to ask.
	requests       resource
	pulses, probes *pool

	mu       sync.Mutex
	max      int
	open     map[*connection]struct{}
	unpinned list.List // of *connection, oldest first
}

func newConnections(logger *slog.Logger) *connections {
	c := &connections{
		logger:   logger,
		warning:  rate.Sometimes{Interval: 10 * time.Second},
		requests: resource{newPool(0), newPool(0)},
		pulses:   newPool(0),
		probes:   newPool(0),
		open:     map[*connection]struct{}{},
	}
	c.setLimit(connectionLimit(descriptorLimit(), 0))
	c.stall.Store(int64(stallLimit))
	return c
}

func descriptorLimit() int {
	files := syscall.Rlimit{Cur: 1024}
	_ = syscall.Getrlimit(syscall.RLIMIT_NOFILE, &files) // it cannot fail for this resource
	return int(min(files.Cur, 1<<30))
}

// connectionLimit keeps clients from taking the descriptors that the gateway needs to reach stages.
// A sixteenth is spare, for stages that join.
func connectionLimit(descriptors, stages int) int {
	left := descriptors - descriptors/16 - ownDescriptors - descriptorsPerStage*stages
	return min(max(left, descriptors/8), maxConnections)
}

func (c *connections) setLimit(limit int) {
	c.mu.Lock()
	c.max = limit
	c.mu.Unlock()
	part := func(thirtySeconds int) int64 { return int64(max(limit*thirtySeconds/32, 1)) }
	c.requests.common.resize(part(24))
	c.requests.reserve.resize(part(2))
	c.pulses.resize(part(2))
	c.probes.resize(part(1))
}

func (c *connections) count() (open, limit int) {
	c.mu.Lock()
	defer c.mu.Unlock()
	return len(c.open), c.max
}

// crowded reports whether a connection that stays idle would soon be closed under its client.
func (c *connections) crowded() bool {
	open, limit := c.count()
	return open >= limit-limit/32
}

// hurry shortens the wait for clients that have stopped reading, those already blocked included.
func (c *connections) hurry() {
	stall := min(time.Duration(c.stall.Load()), drainStallLimit)
	c.stall.Store(int64(stall))
	c.mu.Lock()
	defer c.mu.Unlock()
	for conn := range c.open {
		_ = conn.Conn.SetWriteDeadline(time.Now().Add(stall))
		if !conn.asked { // net/http would wait 5 s for a connection that a client opened in reserve
			_ = conn.SetReadDeadline(time.Now().Add(firstRequestInDrain))
		}
	}
}

// pin keeps a connection from being evicted until unpin. The caller holds a part of the limit for it.
func (c *connections) pin(conn *connection) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.unlist(conn)
	conn.asked = true
}

func (c *connections) unpin(conn *connection) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.unlist(conn)
	conn.asked = true
	if _, open := c.open[conn]; open {
		c.enlist(conn)
	}
}

func (c *connections) enlist(conn *connection) {
	conn.place, conn.unpinnedAt = c.unpinned.PushBack(conn), time.Now()
}

func (c *connections) unlist(conn *connection) {
	if conn.place != nil {
		c.unpinned.Remove(conn.place)
		conn.place = nil
	}
}

func (c *connections) forget(conn *connection) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.unlist(conn)
	delete(c.open, conn)
}

// admit makes room for a connection, which takes a moment at most.
func (c *connections) admit(raw net.Conn) *connection {
	conn := newConnection(raw, c)
	for !c.tryAdmit(conn) {
		c.evict()
	}
	return conn
}

func (c *connections) tryAdmit(conn *connection) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	// The limit falls when stages join, and pinned connections may then fill it.
	if len(c.open) >= c.max && c.unpinned.Len() > c.max/32 {
		return false
	}
	c.open[conn] = struct{}{}
	c.enlist(conn)
	return true
}

// evict closes one connection, or waits a little if none has had its grace yet.
func (c *connections) evict() {
	victim := c.pickVictim()
	if victim == nil {
		time.Sleep(time.Millisecond)
		return
	}
	_ = victim.Close()
	c.warning.Do(func() {
		open, limit := c.count()
		c.logger.Warn("closing idle HTTP connections to make room", "open", open, "limit", limit, "descriptors", descriptorLimit())
	})
}

func (c *connections) pickVictim() *connection {
	c.mu.Lock()
	defer c.mu.Unlock()
	for place := c.unpinned.Front(); place != nil; place = place.Next() {
		conn := place.Value.(*connection)
		age := time.Since(conn.unpinnedAt)
		if age < evictionGrace {
			break
		}
		// A request that the server has been too busy to read is not its client's fault.
		if age > time.Second || !conn.hasUnread() {
			return conn
		}
	}
	return nil
}

func (c *connections) limit(inner net.Listener) net.Listener { return &listener{inner, c} }

type listener struct {
	net.Listener
	all *connections
}

func (l *listener) Accept() (net.Conn, error) {
	for {
		raw, err := l.Listener.Accept()
		switch {
		case err == nil:
			return l.all.admit(raw), nil
		case errors.Is(err, syscall.EMFILE), errors.Is(err, syscall.ENFILE):
			l.all.evict() // net/http would only sleep, while clients hang in the queue
		default:
			return nil, err
		}
	}
}
