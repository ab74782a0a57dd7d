// Package memory is a data plane inside one process, for tests. It opens no sockets, so it also
// works under testing/synctest. It is the shortest example of a transport.
package memory

import (
	"context"
	"fmt"
	"net"
	"strconv"
	"sync"
	"syscall"

	"fernhollow.example/baton/transport"
)

// backlog is how many connections may wait for Accept. Further dials are refused.
const backlog = 4096

// New returns an empty network. Nodes reach each other if they share it. Like one machine, it tells
// listeners apart by port, whatever the host.
func New() transport.Transport { return &network{listeners: map[string]*listener{}} }

type network struct {
	mu        sync.Mutex
	listeners map[string]*listener // by port
	lastPort  int
}

func (n *network) Listen(address string) (transport.Listener, error) {
	host, port, err := net.SplitHostPort(address)
	if err != nil {
		return nil, fmt.Errorf("listen: %w", err)
	}
	n.mu.Lock()
	defer n.mu.Unlock()
	for pick := port == "0"; pick; pick = n.listeners[port] != nil {
		n.lastPort++
		port = strconv.Itoa(n.lastPort)
	}
	if n.listeners[port] != nil {
		return nil, fmt.Errorf("listen on %s: %w", address, syscall.EADDRINUSE)
	}
	l := &listener{network: n, host: host, port: port, waiting: make(chan *conn, backlog), closed: make(chan struct{})}
	n.listeners[port] = l
	return l, nil
}

func (n *network) Dial(ctx context.Context, address string) (transport.Conn, error) {
	n.mu.Lock()
	defer n.mu.Unlock()
	l, err := n.find(ctx, address)
	if err != nil {
		return nil, err
	}
	there, back := newPipe(), newPipe()
	select {
	case l.waiting <- &conn{in: there, out: back}:
		return &conn{in: back, out: there}, nil
	default:
		return nil, fmt.Errorf("dial %s: %d connections are already waiting", address, backlog)
	}
}

func (n *network) AwaitExit(ctx context.Context, address string) error {
	n.mu.Lock()
	l, err := n.find(ctx, address)
	n.mu.Unlock()
	if err != nil {
		return err
	}
	select {
	case <-l.closed:
		return nil
	case <-ctx.Done():
		return ctx.Err()
	}
}

// find needs mu.
func (n *network) find(ctx context.Context, address string) (*listener, error) {
	_, port, _ := net.SplitHostPort(address)
	if l := n.listeners[port]; l != nil {
		return l, ctx.Err()
	}
	return nil, fmt.Errorf("dial %s: %w", address, syscall.ECONNREFUSED)
}

type listener struct {
	network    *network
	host, port string
	waiting    chan *conn
	closed     chan struct{}
}

func (l *listener) Address() string { return net.JoinHostPort(l.host, l.port) }

func (l *listener) Accept() (transport.Conn, error) {
	if c, ok := <-l.waiting; ok {
		return c, nil
	}
	return nil, net.ErrClosed
}

func (l *listener) Close() error {
	l.network.mu.Lock()
	defer l.network.mu.Unlock()
	if l.network.listeners[l.port] != l {
		return net.ErrClosed
	}
	delete(l.network.listeners, l.port)
	close(l.closed)
	close(l.waiting)
	for c := range l.waiting {
		_ = c.Close()
	}
	return nil
}
