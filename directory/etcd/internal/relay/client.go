package relay

import (
	"context"
	"crypto/tls"
	"encoding/binary"
	"errors"
	"io"
	"net"
	"sync"
	"time"

	"fernhollow.example/baton/directory/etcd/internal/dial"
)

var (
	errBusy   = errors.New("the last renewal is still unanswered")
	errFailed = errors.New("the member could not commit the renewal")
)

// Client is one holder's connection to one relay. It dials when it needs to.
type Client struct {
	address func() string
	tls     *tls.Config

	mu     sync.Mutex // held for a whole exchange
	conn   net.Conn
	dialed int
	closed bool
}

// NewClient returns a client for a member's client address. The TLS configuration may be nil.
func NewClient(address func() string, config *tls.Config) *Client {
	return &Client{address: address, tls: config}
}

// Renew sends a renewal and waits for its outcome, for [dial.Patience] at most. It cannot be
// cancelled, since that would cost every holder a new connection at every election.
func (c *Client) Renew(renewal Renewal) (Reply, error) {
	if !c.mu.TryLock() {
		return Reply{}, errBusy
	}
	defer c.mu.Unlock()
	if c.closed {
		return Reply{}, net.ErrClosed
	}
	var reply [replyBytes]byte
	if err := c.exchange(renewal, reply[:]); err != nil {
		c.hangUp()
		return Reply{}, err
	}
	if reply[0] != held && reply[0] != gone {
		return Reply{}, errFailed
	}
	return Reply{Held: reply[0] == held, Revision: int64(binary.BigEndian.Uint64(reply[1:])), Connection: c.dialed}, nil
}

func (c *Client) exchange(renewal Renewal, reply []byte) error {
	var frame []byte
	if c.conn == nil {
		conn, err := c.connect()
		if err != nil {
			return err
		}
		c.conn, frame = conn, []byte(Greeting)
		c.dialed++
	}
	if err := c.conn.SetDeadline(time.Now().Add(dial.Patience)); err != nil {
		return err
	}
	if _, err := c.conn.Write(renewal.appendTo(frame)); err != nil {
		return err
	}
	_, err := io.ReadFull(c.conn, reply)
	return err
}

// connect leaves the TLS handshake to the first write.
func (c *Client) connect() (net.Conn, error) {
	conn, err := dial.Member(context.Background(), c.address())
	if err != nil {
		return nil, err
	}
	conn = dial.Raw(conn)
	if c.tls == nil {
		return conn, nil
	}
	config := dial.WithPass(c.tls, dial.Urgent, dial.GRPC)
	if config.ServerName == "" {
		config.ServerName, _, _ = net.SplitHostPort(c.address()) // it has just been dialled
	}
	return tls.Client(conn, config), nil
}

func (c *Client) hangUp() {
	if c.conn != nil {
		_ = c.conn.Close() // nothing is waiting to be sent
		c.conn = nil
	}
}

// Close hangs up, once an exchange under way has ended. It does not wait for that.
func (c *Client) Close() {
	go func() {
		c.mu.Lock()
		defer c.mu.Unlock()
		c.closed = true
		c.hangUp()
	}()
}
