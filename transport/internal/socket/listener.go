package socket

import (
	"cmp"
	"container/list"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"net"
	"sync"
	"time"

	"fernhollow.example/baton/transport"
)

// acceptRetry is the pause after a failed accept, such as one for want of descriptors.
const acceptRetry = 50 * time.Millisecond

var errCrowdedOut = errors.New("too many handshakes at once, and this was the oldest")

// listener has one goroutine for each listening socket, and one for each connection that is in
// its handshake, waits for Accept, or is a watcher's.
type listener struct {
	transport *Transport
	sockets   []net.Listener // TCP, then the Unix socket if there is one
	local     localID
	accepted  chan *conn
	refusals  refusalLog
	ctx       context.Context // ends at Close
	cancel    context.CancelFunc

	mu          sync.Mutex
	handshakes  list.List // of context.CancelCauseFunc, oldest first
	connections int
	advertised  string
}

// Listen implements [transport.Transport].
func (t *Transport) Listen(address string) (transport.Listener, error) {
	if t.err != nil {
		return nil, t.err
	}
	resolved, err := net.ResolveTCPAddr("tcp", address)
	if err != nil {
		return nil, fmt.Errorf("listen on %q: %w", address, err)
	}
	if t.secret == nil && !resolved.IP.IsLoopback() {
		return nil, fmt.Errorf("listening on %q, beyond loopback, needs a cluster key; make one with `baton keygen`", address)
	}
	config := net.ListenConfig{KeepAlive: keepAlive}
	config.SetMultipathTCP(false)
	socket, err := config.Listen(context.Background(), "tcp", resolved.String())
	if err != nil {
		return nil, err
	}
	l := &listener{transport: t, sockets: []net.Listener{socket}, accepted: make(chan *conn)}
	if t.local {
		l.local = newLocalID()
		local, err := config.Listen(context.Background(), "unix", l.local.path())
		if err != nil {
			return nil, errors.Join(err, socket.Close())
		}
		l.sockets = append(l.sockets, local)
	}
	l.refusals.logger = t.logger.With("listener", l.Address())
	l.ctx, l.cancel = context.WithCancel(context.Background())
	for _, socket := range l.sockets {
		go l.acceptFrom(socket)
	}
	return l, nil
}

func (l *listener) Address() string { return l.sockets[0].Addr().String() }

// Advertise implements [transport.Advertiser].
func (l *listener) Advertise(address string) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.advertised = address
}

func (l *listener) introduce(c *conn) introduction {
	size := segmentSize(c.raw)
	l.mu.Lock()
	defer l.mu.Unlock()
	return introduction{segmentSize: size, address: cmp.Or(l.advertised, c.socket.LocalAddr().String())}
}

func (l *listener) Accept() (transport.Conn, error) {
	select {
	case c := <-l.accepted:
		return c, nil
	case <-l.ctx.Done():
		return nil, net.ErrClosed
	}
}

func (l *listener) Close() (err error) {
	for _, socket := range l.sockets {
		err = errors.Join(err, socket.Close())
	}
	l.cancel()
	return err
}

func (l *listener) acceptFrom(listening net.Listener) {
	for {
		socket, err := listening.Accept()
		switch {
		case errors.Is(err, net.ErrClosed):
			return
		case err != nil:
			l.refusals.add(nil, err)
			time.Sleep(acceptRetry)
			continue
		}
		ctx, finish := l.beginHandshake()
		go func() {
			c := newConn(socket)
			p, err := l.handshake(ctx, c)
			finish()
			if err == nil {
				err = l.serve(c, p)
			}
			if err != nil && l.ctx.Err() == nil {
				l.refusals.add(socket.RemoteAddr(), err)
			}
		}()
	}
}

// beginHandshake makes room for a handshake. Pushing out the oldest, rather than refusing the
// newest, keeps peers that say nothing from locking out those that are quick.
func (l *listener) beginHandshake() (ctx context.Context, finish func()) {
	ctx, cancel := context.WithCancelCause(l.ctx)
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.handshakes.Len() >= l.transport.limits.handshakes {
		cancelOldest, _ := l.handshakes.Remove(l.handshakes.Front()).(context.CancelCauseFunc)
		cancelOldest(errCrowdedOut)
	}
	entry := l.handshakes.PushBack(cancel)
	return ctx, func() {
		cancel(nil)
		l.mu.Lock()
		defer l.mu.Unlock()
		l.handshakes.Remove(entry)
	}
}

func (l *listener) handshake(ctx context.Context, c *conn) (p purpose, err error) {
	t := l.transport
	call := &call{socket: c.socket, credentials: t.credentials, answer: t.greeting(l.local), introduction: l.introduce(c)}
	err = t.bounded(ctx, c.socket, func() (err error) {
		if p, err = call.respond(); err != nil || p != purposeData || t.tls == nil {
			return err
		}
		return c.startTLS(tls.Server, t.tls)
	})
	c.allowRings(call.hello, t.rings)
	if err != nil && errors.Is(context.Cause(ctx), errCrowdedOut) {
		err = errCrowdedOut
	}
	return p, err
}

// serve puts a proven connection to its purpose.
func (l *listener) serve(c *conn, p purpose) error {
	if p == purposeNone {
		return c.Close()
	}
	if !l.reserve() {
		reset(c.socket)
		return fmt.Errorf("the listener has its limit of %d connections", l.transport.limits.connections)
	}
	if p == purposeWatch {
		defer l.release()
		l.holdOpen(c.socket)
		return nil
	}
	c.onClose = l.release
	select {
	case l.accepted <- c:
		return nil
	case <-l.ctx.Done():
		return c.Close()
	}
}

// holdOpen keeps a watcher's side connection. Once it is acknowledged, an orderly close says that
// this listener is gone, so any other reason to end it must reset it.
func (l *listener) holdOpen(socket net.Conn) {
	defer reset(socket)
	if _, err := socket.Write([]byte{acknowledgement}); err != nil {
		return
	}
	defer context.AfterFunc(l.ctx, func() { _ = socket.Close() })()
	_, _ = io.ReadFull(socket, make([]byte, 1))
}

func (l *listener) reserve() bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.connections >= l.transport.limits.connections {
		return false
	}
	l.connections++
	return true
}

func (l *listener) release() {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.connections--
}
