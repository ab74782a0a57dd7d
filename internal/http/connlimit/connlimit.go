// Package connlimit bounds the connections of an HTTP server, and what each may cost (guard.go).
//
// No connection is refused, since nobody knows whose it is until its request has come. Instead the
// server pins those that it is serving, which must stay under the limit. At the limit, a new connection
// takes the place of the one that has been unpinned for longest, once that one has had its grace.
// Until then it waits in the kernel's queue, which costs no descriptor, and its request can arrive there.
package connlimit

import (
	"container/list"
	"errors"
	"log/slog"
	"maps"
	"net"
	"slices"
	"sync"
	"syscall"
	"time"

	"golang.org/x/time/rate"
)

const (
	// grace is the time that a client has to begin a request, even at the limit. It includes the time in
	// the kernel's queue, so silent connections delay a new one by about this much, however many they are.
	grace = 500 * time.Millisecond
	// readTime is the least that the server gets to read a request that was waiting in that queue.
	readTime = 20 * time.Millisecond
	// unreadGrace is added for a request that the server has been too busy to read.
	unreadGrace = time.Second
)

// Limiter is safe for concurrent use.
type Limiter struct {
	logger  *slog.Logger
	warning rate.Sometimes

	mu       sync.Mutex
	limit    int
	open     map[*Conn]struct{}
	unpinned list.List // of *Conn, oldest first
}

// New returns a limiter with no connection.
func New(limit int, logger *slog.Logger) *Limiter {
	return &Limiter{logger: logger, warning: rate.Sometimes{Interval: 10 * time.Second}, limit: limit, open: map[*Conn]struct{}{}}
}

// Descriptors returns how many files the process may have open.
func Descriptors() int {
	files := syscall.Rlimit{Cur: 1024}
	_ = syscall.Getrlimit(syscall.RLIMIT_NOFILE, &files) // it cannot fail for this resource
	return int(min(files.Cur, 1<<30))
}

// SetLimit changes the limit. It closes nothing until a new connection needs room.
func (l *Limiter) SetLimit(limit int) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.limit = limit
}

// Count returns the number of connections, and their limit.
func (l *Limiter) Count() (open, limit int) {
	l.mu.Lock()
	defer l.mu.Unlock()
	return len(l.open), l.limit
}

// Crowded reports whether a connection that stays idle would soon be closed under its client.
// A reply should then say that it is the last.
func (l *Limiter) Crowded() bool {
	open, limit := l.Count()
	return open >= limit-limit/32
}

// Conns returns the open connections.
func (l *Limiter) Conns() []*Conn {
	l.mu.Lock()
	defer l.mu.Unlock()
	return slices.Collect(maps.Keys(l.open))
}

// Listen returns a listener whose connections are each a [*Conn], and count against the limit.
func (l *Limiter) Listen(inner net.Listener) net.Listener { return &listener{inner, l} }

type listener struct {
	net.Listener
	limiter *Limiter
}

func (l *listener) Accept() (net.Conn, error) {
	for {
		raw, err := l.Listener.Accept()
		switch {
		case err == nil:
			return l.limiter.admit(raw), nil
		case errors.Is(err, syscall.EMFILE), errors.Is(err, syscall.ENFILE):
			l.limiter.evict() // net/http would only sleep, while clients hang in the queue
		default:
			return nil, err
		}
	}
}

// admit makes room for a connection, which takes one grace at most.
func (l *Limiter) admit(raw net.Conn) *Conn {
	conn := newConn(raw, l)
	for !l.tryAdmit(conn) {
		l.evict()
	}
	return conn
}

func (l *Limiter) tryAdmit(conn *Conn) bool {
	queued := conn.age()
	l.mu.Lock()
	defer l.mu.Unlock()
	// If the limit has been lowered, pinned connections may fill it.
	if len(l.open) >= l.limit && l.unpinned.Len() > l.limit/32 {
		return false
	}
	l.open[conn] = struct{}{}
	l.enlist(conn, max(grace-queued, readTime))
	return true
}

func (l *Limiter) enlist(conn *Conn, grace time.Duration) {
	conn.place, conn.graceEnd = l.unpinned.PushBack(conn), time.Now().Add(grace)
}

func (l *Limiter) unlist(conn *Conn) {
	if conn.place != nil {
		l.unpinned.Remove(conn.place)
		conn.place = nil
	}
}

// evict closes one connection, or waits a little if none has had its grace yet.
func (l *Limiter) evict() {
	victim := l.dismissOldest()
	if victim == nil {
		time.Sleep(time.Millisecond)
		return
	}
	_ = victim.closeNow()
	l.warning.Do(func() {
		open, limit := l.Count()
		l.logger.Warn("closing idle HTTP connections to make room", "open", open, "limit", limit, "descriptors", Descriptors())
	})
}

// dismissOldest returns the connection to close, or nil.
func (l *Limiter) dismissOldest() *Conn {
	l.mu.Lock()
	defer l.mu.Unlock()
	for place := l.unpinned.Front(); place != nil; place = place.Next() {
		conn := place.Value.(*Conn)
		overdue := time.Since(conn.graceEnd)
		if overdue < 0 {
			break
		}
		if overdue > unreadGrace || !conn.hasUnread() {
			conn.dismiss()
			return conn
		}
	}
	return nil
}
