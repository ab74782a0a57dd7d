package mux

import (
	"bufio"
	"errors"
	"fmt"
	"net"
	"sync"
	"syscall"
	"time"

	"fernhollow.example/baton/internal/sys/rawio"
)

const (
	// lingerTime is how long a session that has sent everything waits for its peer to close too.
	// Closing on unread bytes would reset the connection, and could lose what is still on its way.
	lingerTime = 2 * time.Second
	// maxIntercepted is the most of one read that is intercepted. When the reader is further behind,
	// the streams' own goroutines share the work among cores.
	maxIntercepted = 64 << 10
	// maxUnsent is what the socket holds beyond the bytes that are on their way. A hang-up waits behind them.
	maxUnsent = 128 << 10
	// minRetransmit replaces TCP's 200 ms, since every stream waits for a lost packet.
	minRetransmit = 60 * time.Millisecond
)

var errProtocol = errors.New("the peer broke the rules of a shared connection")

// Session is one end of a shared connection. One goroutine reads its socket and another writes it.
// Neither ever waits for a stream's user.
type Session struct {
	conn     *net.TCPConn
	socket   syscall.RawConn
	listener *Listener // nil at the end that opens streams
	arrivals arrivals
	wake     chan struct{}
	done     chan struct{}

	mu      sync.Mutex // also guards the streams
	streams map[uint64]*Stream
	opened  uint64
	queue   []byte    // frames for the socket
	line    []*Stream // those that have data and credit, and wait for room in the queue
	retired bool
	holds   bool // see AllowHolds
	err     error

	packets, early uint32 // at the last call of Arrivals
}

// Client returns the end that opens streams. It closes conn when it ends.
func Client(conn *net.TCPConn) *Session { return start(conn, nil) }

func start(conn *net.TCPConn, listener *Listener) *Session {
	s := &Session{
		conn: conn, listener: listener, streams: map[uint64]*Stream{},
		wake: make(chan struct{}, 1), done: make(chan struct{}),
	}
	if listener != nil {
		s.arrivals.emptied.L = &listener.mu
	}
	s.socket, _ = conn.SyscallConn() // it fails only for a zero value
	_ = s.socket.Control(func(fd uintptr) {
		rawio.LimitUnsent(fd, maxUnsent)
		rawio.RetransmitEvenly(fd)
		rawio.SetMinRetransmit(fd, minRetransmit)
	})
	go func() {
		defer close(s.done)
		s.fail(s.readFrames())
	}()
	go func() {
		s.writeFrames()
		_ = conn.CloseWrite()                                // the deadline ends it anyway
		_ = conn.SetReadDeadline(time.Now().Add(lingerTime)) // it fails only once closed
	}()
	return s
}

// Open returns a new stream at once, or nil if the session is full, retired or over.
func (s *Session) Open() *Stream {
	s.mu.Lock()
	defer s.mu.Unlock()
	if !s.hasRoom() {
		return nil
	}
	s.opened++
	s.queue = frame{s.opened, kindOpen, 0}.append(s.queue) // it leaves with the first data
	s.streams[s.opened] = newStream(s, s.opened)
	return s.streams[s.opened]
}

func (s *Session) hasRoom() bool { return s.err == nil && !s.retired && len(s.streams) < MaxStreams }

// Retire has the session take no more streams, and end when it has sent all of those that it has.
func (s *Session) Retire() {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.retired = true
	s.flush()
}

// Dismiss is Retire for the end that accepts streams. It warns the other end, and still takes those that are on their way.
func (s *Session) Dismiss() {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.control(frame{0, kindClose, 0})
	time.AfterFunc(lingerTime, s.Retire)
}

// Arrivals returns how many packets have come since the last call, and how many of them came ahead of a missing one. Only Linux counts them.
func (s *Session) Arrivals() (packets, early int) {
	s.mu.Lock()
	defer s.mu.Unlock()
	_ = s.socket.Control(func(fd uintptr) { // it fails only once closed
		all, ahead := rawio.Received(fd)
		packets, early = int(all-s.packets), int(ahead-s.early)
		s.packets, s.early = all, ahead
	})
	return packets, early
}

// Close ends the session and its streams at once.
func (s *Session) Close() { s.fail(net.ErrClosed) }

// Done is closed when the session has ended.
func (s *Session) Done() <-chan struct{} { return s.done }

func (s *Session) fail(cause error) {
	s.mu.Lock()
	if s.err == nil {
		s.err = fmt.Errorf("the shared connection ended: %v", cause) //nolint:errorlint // io.EOF would pass for a stream's proper end
	}
	for _, stream := range s.streams {
		stream.end(s.err)
	}
	s.mu.Unlock()
	_ = s.conn.Close()
}

// flush wakes the writer. What is queued until it runs shares its write, so no frame waits for a timer.
func (s *Session) flush() {
	select {
	case s.wake <- struct{}{}:
	default:
	}
}

// control sends a frame that has no data. It needs the lock.
func (s *Session) control(f frame) {
	s.queue = f.append(s.queue)
	s.flush()
}

func (s *Session) isFull() bool { return len(s.queue) >= fullQueue }

func (s *Session) callNextInLine() {
	if len(s.line) > 0 {
		s.line[0].writing.Broadcast()
	}
}

// writeFrames returns when there will be nothing more to write, or writing has failed.
func (s *Session) writeFrames() {
	var frames []byte
	for last := false; !last; {
		select {
		case <-s.wake:
		case <-s.done:
			return
		}
		s.mu.Lock()
		frames, s.queue = s.queue, frames[:0]
		last = s.retired && len(s.streams) == 0
		s.callNextInLine()
		s.mu.Unlock()
		if len(frames) > 0 && s.write(frames) != nil {
			return
		}
	}
}

func (s *Session) write(frames []byte) (err error) {
	if rest := frames[rawio.TryWrite(s.socket, frames):]; len(rest) > 0 {
		_, err = s.conn.Write(rest)
	}
	return err
}

func (s *Session) readFrames() error {
	in := bufio.NewReaderSize(rawio.Reader{Socket: s.socket}, fullQueue)
	for {
		raw, err := in.Peek(frameBytes)
		if err != nil {
			return err
		}
		f := parseFrame(raw)
		if f.kind == kindData {
			if f.size > maxData {
				return errProtocol
			}
			if raw, err = in.Peek(frameBytes + f.size); err != nil {
				return err
			}
		}
		if !s.take(f, raw[frameBytes:], in.Buffered() > maxIntercepted) {
			return errProtocol
		}
		_, _ = in.Discard(len(raw)) // they are in the buffer
		if f.kind == kindOpen {
			s.listener.awaitRoom(&s.arrivals)
		}
	}
}

// take acts on a frame, and reports whether the peer may send it.
func (s *Session) take(f frame, data []byte, behind bool) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	stream := s.streams[f.stream]
	switch {
	case f.kind < kindOpen || f.kind > kindReleased || len(s.queue) > maxQueue:
		return false
	case f.kind == kindOpen:
		return s.accept(f.stream)
	case f.kind == kindClose && f.stream == 0:
		s.retired = true
		s.flush()
	case stream == nil: // we have closed it
	case f.kind == kindData:
		return stream.receive(data, behind)
	case f.kind == kindCredit:
		stream.credit += f.size
		stream.writing.Broadcast()
		return stream.credit <= maxWindow
	case f.kind == kindClose:
		stream.endByPeer()
	default:
		return stream.takeHold(f.kind)
	}
	return true
}

func (s *Session) accept(id uint64) (allowed bool) {
	if s.listener == nil || id <= s.opened {
		return false
	}
	s.opened = id
	if stream := newStream(s, id); s.hasRoom() && s.listener.offer(&s.arrivals, stream) {
		s.streams[id] = stream
	} else {
		s.control(frame{id, kindClose, 0})
	}
	return true
}
