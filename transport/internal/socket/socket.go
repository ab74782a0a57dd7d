// Package socket carries frames over stream sockets. It is the body of the tcp and unix transports.
//
// Every connection starts with the greetings in handshake.go. A data connection then carries
// frames, each a 4-byte little-endian length and that many bytes, inside TLS if both ends ask.
package socket

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net"
	"time"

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

// Transport implements [transport.Transport].
type Transport struct {
	secret   []byte      // nil without a key
	tls      *tls.Config // nil for plain frames
	local    bool
	logger   *slog.Logger
	limits   limits
	refusals refusalLog // of its own dials
	err      error      // what is wrong with the Config
}

// New returns a transport. If config is invalid, each of its methods says why.
func New(config Config) *Transport {
	t := &Transport{
		local:  config.Local,
		logger: config.Logger,
		limits: limits{handshakeTime: 5 * time.Second, handshakes: 2048, connections: 32768},
	}
	if t.logger == nil {
		t.logger = slog.Default()
	}
	t.refusals.logger = t.logger
	if config.Key != nil {
		t.secret = config.Key.Derive("baton link handshake")
	}
	switch {
	case config.TLS && config.Key == nil:
		t.err = errors.New("TLS needs a cluster key; make one with `baton keygen`")
	case config.TLS:
		t.tls = config.Key.TLS()
		t.tls.DynamicRecordSizingDisabled = true // a frame is of no use until it is whole
	}
	return t
}

// Dial implements [transport.Transport].
func (t *Transport) Dial(ctx context.Context, address string) (transport.Conn, error) {
	call, err := t.call(ctx, "tcp", address)
	if err != nil {
		return nil, err
	}
	if t.local && call.answer.local != (localID{}) {
		// Only a process on the listener's host can reach this socket. Others stay on TCP.
		if nearer, err := t.call(ctx, "unix", call.answer.local.path()); err == nil {
			_ = call.state(purposeNone) // a courtesy that keeps the listener's log quiet
			_ = call.socket.Close()
			call = nearer
		}
	}
	c := newConn(call.socket)
	err = t.bounded(ctx, call.socket, func() error {
		if err := call.state(purposeData); err != nil || t.tls == nil {
			return err
		}
		return c.startTLS(tls.Client, t.tls)
	})
	if err != nil {
		return nil, fmt.Errorf("dial %s: %w", address, err)
	}
	return c, nil
}

// AwaitExit implements [transport.Transport]. It vouches only for an orderly close that follows
// the listener's acknowledgement, since before that the close may be a mere refusal.
func (t *Transport) AwaitExit(ctx context.Context, address string) error {
	call, err := t.call(ctx, "tcp", address)
	if err != nil {
		return err
	}
	if err = t.bounded(ctx, call.socket, call.beginWatch); err == nil {
		err = awaitOrderlyClose(ctx, call.socket)
	}
	if err != nil {
		return fmt.Errorf("watch %s: %w", address, err)
	}
	return nil
}

func awaitOrderlyClose(ctx context.Context, socket net.Conn) error {
	defer reset(socket)
	defer context.AfterFunc(ctx, func() { reset(socket) })()
	_, err := socket.Read(make([]byte, 1))
	switch {
	case errors.Is(err, io.EOF):
		return nil
	case ctx.Err() != nil:
		return ctx.Err()
	case err == nil:
		return errors.New("the listener broke its silence")
	}
	return err
}

// call connects to a listener and checks its answer.
func (t *Transport) call(ctx context.Context, network, address string) (*call, error) {
	if t.err != nil {
		return nil, t.err
	}
	dialer := net.Dialer{KeepAlive: keepAlive}
	socket, err := dialer.DialContext(ctx, network, address)
	if err != nil {
		return nil, err
	}
	c := &call{socket: socket, secret: t.secret, hello: t.greeting(localID{})}
	if err := t.bounded(ctx, socket, c.greet); err != nil {
		if _, mismatch := errors.AsType[mismatchError](err); mismatch {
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
