package mux

import (
	"net"
	"sync"
)

// Listener accepts the streams of any number of sessions. Sessions take turns, so one that floods it delays only itself.
type Listener struct {
	mu      sync.Mutex
	offered sync.Cond
	turns   []*arrivals // of the sessions that have some
	waiting int         // streams, of all sessions
	closed  bool
}

// arrivals are the streams of one session that wait to be accepted. The listener's lock guards them.
type arrivals struct {
	streams []*Stream
	emptied sync.Cond
}

// NewListener returns a listener with no session.
func NewListener() *Listener {
	l := &Listener{}
	l.offered.L = &l.mu
	return l
}

// Serve returns the session of a connection whose other end is a [Client]. It closes conn when it ends.
func (l *Listener) Serve(conn *net.TCPConn) *Session { return start(conn, l) }

func (l *Listener) offer(from *arrivals, stream *Stream) (taken bool) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.closed {
		return false
	}
	if len(from.streams) == 0 {
		l.turns = append(l.turns, from)
	}
	from.streams = append(from.streams, stream)
	l.waiting++
	l.offered.Signal()
	return true
}

// awaitRoom holds a session's reader while the backlog is full, until its own streams have been accepted.
func (l *Listener) awaitRoom(from *arrivals) {
	l.mu.Lock()
	defer l.mu.Unlock()
	for l.waiting >= backlog && len(from.streams) > 0 {
		from.emptied.Wait()
	}
}

// Accept returns a [*Stream].
func (l *Listener) Accept() (net.Conn, error) {
	l.mu.Lock()
	defer l.mu.Unlock()
	for l.waiting == 0 {
		if l.closed {
			return nil, net.ErrClosed
		}
		l.offered.Wait()
	}
	return l.next(), nil
}

// next takes a stream from the session whose turn it is. It needs the lock.
func (l *Listener) next() *Stream {
	from := l.turns[0]
	stream := from.streams[0]
	l.turns[0], from.streams[0] = nil, nil
	l.turns, from.streams = l.turns[1:], from.streams[1:]
	if l.waiting--; len(from.streams) > 0 {
		l.turns = append(l.turns, from)
	} else {
		from.emptied.Signal()
	}
	return stream
}

// Close refuses the streams that have not been accepted. The others go on, and so do their sessions.
func (l *Listener) Close() error {
	var refused []*Stream
	l.mu.Lock()
	for l.closed = true; l.waiting > 0; {
		refused = append(refused, l.next())
	}
	l.offered.Broadcast()
	l.mu.Unlock()
	for _, stream := range refused {
		_ = stream.Close()
	}
	return nil
}

// Addr implements [net.Listener]. Each stream has an address of its own.
func (l *Listener) Addr() net.Addr { return &net.TCPAddr{} }
