package mux

import (
	"bytes"
	"io"
	"net"
	"os"
	"slices"
	"sync"
	"time"
)

// keptBytes is the most memory that a stream keeps once all has been read.
const keptBytes = 4 << 10

// Stream is one of the connections that a session carries. One goroutine may read while another writes.
// Its fields are guarded by the session's lock.
type Stream struct {
	session *Session
	id      uint64

	unread    bytes.Buffer
	granted   int // what the peer may still send
	reading   waiter
	intercept func(data []byte) (left []byte)

	credit  int // what we may still send
	writing waiter

	held bool // see Hold

	err error // why it has ended
}

func newStream(session *Session, id uint64) *Stream {
	s := &Stream{session: session, id: id, granted: window, credit: window}
	s.reading.L, s.writing.L = &session.mu, &session.mu
	return s
}

// Read gives what came before the stream's end, and then that end.
func (s *Stream) Read(p []byte) (int, error) {
	s.session.mu.Lock()
	defer s.session.mu.Unlock()
	for {
		switch {
		case s.reading.isLate():
			return 0, os.ErrDeadlineExceeded
		case s.unread.Len() > 0:
			n, _ := s.unread.Read(p)
			if s.unread.Len() == 0 && s.unread.Cap() > keptBytes {
				s.unread = bytes.Buffer{}
			}
			s.grant(window)
			return n, nil
		case s.err != nil:
			return 0, s.err
		}
		s.grant(min(len(p), maxWindow))
		s.reading.wait()
	}
}

// grant lets the peer fill a window of some size, unless it has used under half.
func (s *Stream) grant(size int) {
	if more := size - s.granted - s.unread.Len(); more > size/2 && s.err == nil {
		s.granted += more
		s.session.control(frame{s.id, kindCredit, more})
	}
}

func (s *Stream) receive(data []byte, behind bool) (allowed bool) {
	if s.granted -= len(data); s.granted < 0 {
		return false
	}
	if caughtUp := s.reading.waiting && s.unread.Len() == 0; caughtUp && !behind && s.intercept != nil {
		data = s.intercept(data)
	}
	if len(data) == 0 {
		s.grant(window)
		return true
	}
	s.unread.Write(data)
	s.reading.Broadcast()
	return true
}

// Intercept gives f the data that comes while Read waits, and Read only what f leaves, which must be no longer.
// Read cannot return meanwhile, and the whole session waits. So f must not block, or use the session.
func (s *Stream) Intercept(f func(data []byte) (left []byte)) {
	s.session.mu.Lock()
	defer s.session.mu.Unlock()
	s.intercept = f
}

// Write waits for its reader, and then for its turn among the streams that have data.
func (s *Stream) Write(p []byte) (written int, err error) {
	session := s.session
	session.mu.Lock()
	defer session.mu.Unlock()
	for written < len(p) && err == nil {
		if err = s.awaitTurn(); err == nil {
			written += s.put(p[written:])
		}
	}
	if err == io.EOF && session.listener == nil { //nolint:errorlint // it is our own, bare
		return len(p), nil // An HTTP client would report the failed write, and not the answer that came before it.
	}
	return written, err
}

func (s *Stream) awaitTurn() error {
	session := s.session
	for s.writeError() == nil && s.credit == 0 {
		s.writing.wait()
	}
	session.line = append(session.line, s)
	for s.writeError() == nil && (session.line[0] != s || session.isFull()) {
		s.writing.wait()
	}
	at := slices.Index(session.line, s)
	session.line = slices.Delete(session.line, at, at+1)
	session.callNextInLine()
	return s.writeError()
}

func (s *Stream) writeError() error {
	if s.writing.isLate() {
		return os.ErrDeadlineExceeded
	}
	return s.err
}

// TryWrite takes as much as it can without waiting.
func (s *Stream) TryWrite(p []byte) (written int) {
	session := s.session
	session.mu.Lock()
	defer session.mu.Unlock()
	if s.err != nil || len(session.line) > 0 {
		return 0
	}
	for written < len(p) && s.credit > 0 && !session.isFull() {
		written += s.put(p[written:])
	}
	return written
}

// put queues one frame of data, and returns its size.
func (s *Stream) put(p []byte) int {
	size := min(len(p), s.credit, maxData)
	s.credit -= size
	s.session.queue = append(frame{s.id, kindData, size}.append(s.session.queue), p[:size]...)
	s.session.flush()
	return size
}

// Congested reports whether the session has more to send than its connection has taken.
func (s *Stream) Congested() bool {
	s.session.mu.Lock()
	defer s.session.mu.Unlock()
	return s.session.isFull() || len(s.session.line) > 0
}

// Close never waits. What has been written is still delivered.
func (s *Stream) Close() error {
	s.session.mu.Lock()
	defer s.session.mu.Unlock()
	if s.err == nil {
		s.session.control(frame{s.id, kindClose, 0})
	}
	s.unread = bytes.Buffer{}
	s.end(net.ErrClosed)
	return nil
}

func (s *Stream) endByPeer() {
	if s.session.listener != nil {
		s.unread = bytes.Buffer{} // nobody waits for that request's answer
	}
	s.end(io.EOF)
}

func (s *Stream) end(err error) {
	s.err = err
	s.reading.Broadcast()
	s.writing.Broadcast()
	delete(s.session.streams, s.id)
	if s.session.retired {
		s.session.flush()
	}
}

// Carrier returns the connection that the stream shares.
func (s *Stream) Carrier() net.Conn { return s.session.conn }

// LocalAddr is the carrier's.
func (s *Stream) LocalAddr() net.Addr { return s.session.conn.LocalAddr() }

// RemoteAddr is the carrier's.
func (s *Stream) RemoteAddr() net.Addr { return s.session.conn.RemoteAddr() }

// SetDeadline implements [net.Conn].
func (s *Stream) SetDeadline(t time.Time) error {
	s.reading.setDeadline(t)
	return s.SetWriteDeadline(t)
}

// SetReadDeadline implements [net.Conn].
func (s *Stream) SetReadDeadline(t time.Time) error {
	s.reading.setDeadline(t)
	return nil
}

// SetWriteDeadline implements [net.Conn].
func (s *Stream) SetWriteDeadline(t time.Time) error {
	s.writing.setDeadline(t)
	return nil
}

// waiter is a condition with a deadline.
type waiter struct {
	sync.Cond
	deadline time.Time
	waiting  bool
}

func (w *waiter) setDeadline(t time.Time) {
	w.L.Lock()
	defer w.L.Unlock()
	w.deadline = t
	w.Broadcast()
}

func (w *waiter) isLate() bool { return !w.deadline.IsZero() && time.Until(w.deadline) <= 0 }

// wait also returns at the deadline.
func (w *waiter) wait() {
	if !w.deadline.IsZero() {
		defer time.AfterFunc(time.Until(w.deadline), func() {
			w.L.Lock() // so that it cannot come before the wait
			defer w.L.Unlock()
			w.Broadcast()
		}).Stop()
	}
	w.waiting = true
	w.Wait()
	w.waiting = false
}
