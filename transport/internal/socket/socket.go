// Package socket carries frames over stream sockets. It is the body of the tcp and unix transports.
//
// Every connection starts with the greetings in handshake.go. A data connection then carries
// frames, each a 4-byte little-endian length and that many bytes, inside TLS if both ends ask.
// Within a machine, large ones may go through shared memory: see ring.go.
package socket

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"sync"
	"time"

	"fernhollow.example/baton/internal/sys/hosts"
	"fernhollow.example/baton/internal/sys/spool"
	"fernhollow.example/baton/key"
	"fernhollow.example/baton/transport"
)

// keepAlive is how long a connection is silent before the kernel probes it. Failover does not
// rely on it: it only frees the connections of machines that have vanished.
const keepAlive = 30 * time.Second

// Config is the union of what the tcp and unix transports take.
type Config struct {
	Key    *key.Key
	TLS    bool
	Logger *slog.Logger
	// Local moves data connections to Unix sockets when both ends are on one host.
	Local bool
}

// limits bounds what others can make a listener hold.
type limits struct {
	handshakeTime time.Duration
	handshakes    int // unfinished at once; a newcomer pushes out the oldest
	connections   int // data and side connections; a newcomer is refused
}

// credentials are what one key gives a link. With no key they are empty.
type credentials struct {
	secret []byte
	tls    *tls.Config // nil for plain frames
}

func credentialsOf(config Config) []credentials {
	if config.Key == nil {
		return []credentials{{}}
	}
	var all []credentials
	for _, k := range config.Key.All() {
		c := credentials{secret: k.Derive("baton link handshake")}
		if config.TLS {
			c.tls = k.TLS()
			c.tls.DynamicRecordSizingDisabled = true // a frame is of no use until it is whole
		}
		all = append(all, c)
	}
	return all
}

// Transport implements [transport.Transport].
type Transport struct {
	credentials               // its listeners'
	accepted    []credentials // of the listeners that it may dial
	local       bool
	logger      *slog.Logger
	limits      limits
	refusals    refusalLog    // of its own dials
	rings       chan struct{} // has one for each that it writes to
	err         error         // what is wrong with the Config

	reportIndirect sync.Once
}

// Cleartext implements [transport.Cleartext].
func (t *Transport) Cleartext() bool { return t.tls == nil }

// New returns a transport. If config is invalid, each of its methods says why.
func New(config Config) *Transport {
	t := &Transport{
		local:  config.Local,
		rings:  make(chan struct{}, maxRings),
		limits: limits{handshakeTime: 5 * time.Second, handshakes: 2048, connections: 32768},
	}
	t.logger, _ = spool.Logger(cmp.Or(config.Logger, slog.Default())) // a stuck log must not stop accepts
	t.refusals.logger = t.logger
	t.accepted = credentialsOf(config)
	t.credentials = t.accepted[0]
	if config.TLS && config.Key == nil {
		t.err = errors.New("TLS needs a cluster key; make one with `baton keygen`")
	}
	return t
}

// Dial implements [transport.Transport].
func (t *Transport) Dial(ctx context.Context, address string) (transport.Conn, error) {
	call, err := t.callNode(ctx, net.Dialer{}, address)
	if err != nil {
		return nil, err
	}
	if t.local && call.answer.local != (localID{}) {
		call = t.preferLocal(ctx, call)
	}
	c := newConn(call.socket)
	c.allowRings(call.answer, t.rings)
	err = t.bounded(ctx, call.socket, func() error {
		if err := call.state(purposeData); err != nil || call.tls == nil {
			return err
		}
		return c.startTLS(tls.Client, call.tls)
	})
	if err != nil {
		return nil, fmt.Errorf("dial %s: %w", address, err)
	}
	return c, nil
}

// preferLocal moves a call to the listener's Unix socket, which only a process on its host can reach.
func (t *Transport) preferLocal(ctx context.Context, remote *call) *call {
	nearer, err := t.call(ctx, net.Dialer{}, "unix", remote.answer.local.path())
	if err != nil {
		return remote
	}
	if nearer.answer.local != remote.answer.local { // someone has taken the socket's name, and relays it
		_ = nearer.socket.Close()
		return remote
	}
	remote.hangUp()
	return nearer
}

// callNode calls the node that has an address, and no other.
func (t *Transport) callNode(ctx context.Context, dialer net.Dialer, address string) (*call, error) {
	c, err := t.call(ctx, dialer, "tcp", address)
	if err != nil {
		return nil, err
	}
	if err := c.checkAddress(address); err != nil {
		_ = c.socket.Close() // with no proof of ours, which a relay could use
		t.refusals.add(c.socket.RemoteAddr(), err)
		return nil, fmt.Errorf("dial %s: %w", address, err)
	}
	return c, nil
}

// call connects to a listener and checks its answer.
func (t *Transport) call(ctx context.Context, dialer net.Dialer, network, address string) (*call, error) {
	if t.err != nil {
		return nil, t.err
	}
	dialer.KeepAlive = keepAlive
	socket, err := hosts.Dialer{Dialer: dialer}.DialContext(ctx, network, address)
	if err != nil {
		return nil, err
	}
	c := &call{socket: socket, hello: t.greeting(localID{})}
	if err := t.bounded(ctx, socket, func() error { return c.greet(t.accepted) }); err != nil {
		if _, mismatch := errors.AsType[transport.MismatchError](err); mismatch {
			t.refusals.add(socket.RemoteAddr(), err)
		}
		return nil, fmt.Errorf("dial %s: %w", address, err)
	}
	return c, nil
}

// bounded runs part of a handshake under ctx and the time limit, and closes the socket if it fails.
func (t *Transport) bounded(ctx context.Context, socket net.Conn, talk func() error) error {
	ctx, cancel := context.WithTimeout(ctx, t.limits.handshakeTime)
	defer cancel()
	stop := context.AfterFunc(ctx, func() { reset(socket) })
	err := talk()
	if !stop() {
		return fmt.Errorf("the handshake did not finish: %w", ctx.Err())
	}
	if err != nil {
		_ = socket.Close()
	}
	return err
}

// reset closes a socket in a way that the peer cannot take for an orderly close.
func reset(socket net.Conn) {
	if tcp, ok := socket.(*net.TCPConn); ok {
		_ = tcp.SetLinger(0)
	}
	_ = socket.Close()
}
