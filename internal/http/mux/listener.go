package mux

import (
	"net"
	"sync"
)

// Listener accepts the streams of any number of sessions.
type Listener struct {
	mu      sync.Mutex
	waiting chan *Stream
	closed  bool
}

// NewListener returns a listener with no session.
func NewListener() *Listener { return &Listener{waiting: make(chan *Stream, backlog)} }

// Serve returns the session of a connection whose other end is a [Client]. It closes conn when it ends.
func (l *Listener) Serve(conn *net.TCPConn) *Session { return start(conn, l) }

func (l *Listener) offer(stream *Stream) (taken bool) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.closed || len(l.waiting) == backlog {
		return false
	}
	l.waiting <- stream
	return true
}

// Accept returns a [*Stream].
func (l *Listener) Accept() (net.Conn, error) {
	if stream, open := <-l.waiting; open {
		return stream, nil
	}
	return nil, net.ErrClosed
}

// Close refuses the streams that have not been accepted. The others go on, and so do their sessions.
func (l *Listener) Close() error {
	l.mu.Lock()
	if !l.closed {
		l.closed = true
		close(l.waiting)
	}
	l.mu.Unlock()
	for stream := range l.waiting {
		_ = stream.Close()
	}
	return nil
}

// Addr implements [net.Listener]. Each stream has an address of its own.
func (l *Listener) Addr() net.Addr { return &net.TCPAddr{} }
