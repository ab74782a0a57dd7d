package member

import (
	"container/list"
	"context"
	"crypto/tls"
	"errors"
	"io"
	"log/slog"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"fernhollow.example/baton/directory/etcd/internal/dial"
	"fernhollow.example/baton/internal/http/connlimit"
)

const (
	// maxConnections bounds each port, if the process may have that many descriptors.
	maxConnections = 1 << 16
	// ownDescriptors are kept for etcd's files, the member's own calls and its metrics port.
	// etcd ends the process if it cannot open a file.
	ownDescriptors = 512
	// maxStrangers bounds a port's connections that have yet to show whose they are, and
	// maxStrangerBytes what each may send.
	maxStrangers     = 4096
	maxStrangerBytes = 32 << 10
	// strangerGrace is how long one may stay even if others want its place.
	strangerGrace = 100 * time.Millisecond
)

// portLimits shares the process's descriptors between the two ports.
func portLimits() (clients, peers int) {
	descriptors := connlimit.Descriptors()
	free := max(descriptors-ownDescriptors, descriptors/2)
	peers = min(free/8, maxStrangers)
	return min(free-peers, maxConnections), peers
}

// lobby is a listener that gives only connections that have finished their TLS handshake, if there is
// one, and have begun to speak. Until then, the oldest of them makes way whenever room is short.
type lobby struct {
	net.Listener
	limit   int
	tls     *tls.Config // may be nil
	log     *slog.Logger
	warning rate.Sometimes
	spoken  chan *peeked
	open    context.Context
	shut    context.CancelFunc

	mu        sync.Mutex
	count     int
	strangers list.List // of *visitor, oldest first
}

func newLobby(inner net.Listener, limit int, config *tls.Config, gate *gate, log *slog.Logger) *lobby {
	l := &lobby{Listener: inner, limit: limit, log: log, warning: rate.Sometimes{Interval: time.Minute}, spoken: make(chan *peeked)}
	l.open, l.shut = context.WithCancel(context.Background())
	if config != nil {
		passes := dial.Passes(config)
		l.tls = config.Clone()
		l.tls.GetConfigForClient = func(hello *tls.ClientHelloInfo) (*tls.Config, error) {
			known := slices.ContainsFunc(hello.SupportedProtos, func(word string) bool { return slices.Contains(passes, word) })
			if v := hello.Conn.(*visitor); known {
				// Anyone can repeat a pass. So it keeps a place only while the member is the one that is waited for.
				v.stay()
				defer v.becomeStranger()
			}
			if err := gate.beforeHandshake(hello, known); err != nil || config.GetConfigForClient == nil {
				return nil, err
			}
			return config.GetConfigForClient(hello)
		}
	}
	return l
}

// run takes connections until the lobby is closed.
func (l *lobby) run() {
	for l.open.Err() == nil {
		conn, err := l.Listener.Accept()
		if err != nil && l.open.Err() == nil {
			l.log.Error("the directory member cannot accept a connection", "error", err)
			time.Sleep(time.Second)
		} else if err == nil {
			v := &visitor{Conn: conn, lobby: l}
			v.ctx, v.cancel = context.WithTimeout(l.open, dial.Patience)
			l.enter(v)
			go l.greet(v)
		}
	}
}

// enter waits for room. Further connections wait in the kernel's queue, where they cost no descriptor.
func (l *lobby) enter(v *visitor) {
	for {
		l.mu.Lock()
		if l.count < l.limit && l.strangers.Len() < maxStrangers || l.open.Err() != nil {
			l.count++
			v.since, v.place = time.Now(), l.strangers.PushBack(v)
			l.mu.Unlock()
			return
		}
		oldest := l.strangers.Front()
		l.mu.Unlock()

		l.warning.Do(func() {
			l.log.Warn("a port of the directory member is crowded, so connections that have not shown the key make way",
				"address", l.Addr(), "limit", l.limit, "descriptors", connlimit.Descriptors())
		})
		if oldest != nil && time.Since(oldest.Value.(*visitor).since) > strangerGrace {
			_ = oldest.Value.(*visitor).Close()
		} else {
			time.Sleep(strangerGrace / 10)
		}
	}
}

func (l *lobby) greet(v *visitor) {
	defer v.cancel()
	keep := context.AfterFunc(v.ctx, func() { _ = v.Close() })
	conn := &peeked{Conn: v, unread: make([]byte, 1)}
	if l.tls != nil {
		secure := tls.Server(v, l.tls)
		if err := secure.HandshakeContext(v.ctx); err != nil {
			l.log.Debug("a TLS handshake failed", "from", v.RemoteAddr(), "error", err)
			return
		}
		conn.Conn = secure
		v.stay()
	}
	if _, err := io.ReadFull(conn.Conn, conn.unread); err != nil {
		return
	}
	v.stay()
	v.trusted.Store(true)
	if keep() {
		select {
		case l.spoken <- conn:
		case <-l.open.Done():
			_ = v.Close()
		}
	}
}

// next returns a connection whose first byte has come.
func (l *lobby) next() (*peeked, error) {
	select {
	case conn := <-l.spoken:
		return conn, nil
	case <-l.open.Done():
		return nil, net.ErrClosed
	}
}

func (l *lobby) Accept() (net.Conn, error) { return l.next() }

func (l *lobby) Close() error {
	l.shut()
	return l.Listener.Close()
}

// visitor is a connection that counts against a lobby's limit.
type visitor struct {
	net.Conn
	lobby   *lobby
	ctx     context.Context // ends when it has spoken, or has been given up
	cancel  context.CancelFunc
	since   time.Time
	trusted atomic.Bool
	read    int // bytes, until it is trusted

	// Guarded by the lobby's lock.
	place  *list.Element // nil unless it is a stranger
	closed bool
}

// becomeStranger undoes stay.
func (v *visitor) becomeStranger() {
	v.lobby.mu.Lock()
	defer v.lobby.mu.Unlock()
	if !v.closed {
		v.since, v.place = time.Now(), v.lobby.strangers.PushBack(v)
	}
}

// stay keeps the connection from having to make way.
func (v *visitor) stay() {
	v.lobby.mu.Lock()
	defer v.lobby.mu.Unlock()
	if v.place != nil {
		v.lobby.strangers.Remove(v.place)
		v.place = nil
	}
}

func (v *visitor) Read(into []byte) (int, error) {
	if v.trusted.Load() {
		return v.Conn.Read(into)
	}
	if v.read >= maxStrangerBytes {
		return 0, errors.New("the handshake is too long")
	}
	n, err := v.Conn.Read(into[:min(len(into), maxStrangerBytes-v.read)])
	v.read += n
	return n, err
}

func (v *visitor) Close() error {
	v.cancel()
	err := v.Conn.Close()
	defer v.stay() // once it is closed, and so cannot become a stranger again
	v.lobby.mu.Lock()
	defer v.lobby.mu.Unlock()
	if !v.closed {
		v.closed = true
		v.lobby.count--
	}
	return err
}

// peeked is a connection with its first byte put back.
type peeked struct {
	net.Conn
	unread []byte
}

func (p *peeked) Read(into []byte) (int, error) {
	if len(p.unread) == 0 {
		return p.Conn.Read(into)
	}
	n := copy(into, p.unread)
	p.unread = p.unread[n:]
	return n, nil
}
