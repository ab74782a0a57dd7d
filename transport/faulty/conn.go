package faulty

import (
	"context"
	"net"

	"fernhollow.example/baton/transport"
)

// conn applies cuts where frames are received. So a sender notices nothing, and its frames back up
// in the wrapped transport as they would behind a real partition.
type conn struct {
	transport.Conn
	transport *Transport
	tie       *tie
}

func (t *Transport) newConn(inner transport.Conn, peer string) *conn {
	c := &conn{Conn: inner, transport: t, tie: t.tieTo(context.Background(), peer)}
	context.AfterFunc(c.tie.ctx, func() { _ = inner.Close() })
	return c
}

func (c *conn) Receive() ([]byte, error) {
	frame, err := c.Conn.Receive()
	if err := c.transport.awaitLink(c.tie.ctx, c.tie.peer, c.transport.name); err != nil {
		return nil, err
	}
	return frame, err
}

func (c *conn) Close() error {
	c.tie.sever(net.ErrClosed)
	return c.Conn.Close()
}

// listener hands a connection over once the dialler has named itself.
type listener struct {
	transport.Listener
	accepted chan transport.Conn
	ctx      context.Context // ends when the wrapped listener does
}

// Listen implements [transport.Transport].
func (t *Transport) Listen(address string) (transport.Listener, error) {
	inner, err := t.inner.Listen(address)
	if err != nil {
		return nil, err
	}
	ctx, cancel := context.WithCancel(context.Background())
	l := &listener{Listener: inner, accepted: make(chan transport.Conn), ctx: ctx}
	go func() {
		defer cancel()
		for {
			c, err := inner.Accept()
			if err != nil {
				return
			}
			go l.introduce(t, c)
		}
	}()
	return l, nil
}

func (l *listener) introduce(t *Transport, inner transport.Conn) {
	_ = inner.Send([]byte(t.name)) // if this fails, so does the next line
	peer, err := receiveName(l.ctx, inner)
	if err != nil {
		_ = inner.Close()
		return
	}
	c := t.newConn(inner, peer)
	select {
	case l.accepted <- c:
	case <-l.ctx.Done():
		_ = c.Close()
	}
}

// Advertise implements [transport.Advertiser].
func (l *listener) Advertise(address string) {
	if inner, ok := l.Listener.(transport.Advertiser); ok {
		inner.Advertise(address)
	}
}

func (l *listener) Accept() (transport.Conn, error) {
	select {
	case c := <-l.accepted:
		return c, nil
	case <-l.ctx.Done():
		return nil, net.ErrClosed
	}
}
