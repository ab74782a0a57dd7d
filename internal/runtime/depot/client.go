//go:build linux

package depot

import (
	"context"
	"encoding/binary"
	"errors"
	"io"
	"net"
	"slices"
	"strings"
	"sync"
	"time"

	"golang.org/x/sys/unix"

	"fernhollow.example/baton/internal/runtime/clock"
	"fernhollow.example/baton/transport"
)

// Client implements holder.Depot. Its state is guarded by the lock that do takes.
type Client struct {
	network transport.Transport
	do      func(event func(now clock.Time)) bool
	address string
	arena   int
	peers   map[string]*peer
	unsent  []*peer

	mu    sync.Mutex
	freed []byte
}

// peer is a connection to another machine's store.
type peer struct {
	conn    transport.Conn // nil while it is dialled
	frames  [][]byte
	waiting []func(place uint64)
}

// Join connects to a host's store, and calls start if there is none.
func Join(host string, network transport.Transport, start func() error) (*Client, error) {
	conn, err := net.DialUnix("unix", nil, socketOf(host))
	if err != nil {
		if err := start(); err != nil {
			return nil, err
		}
	}
	for giveUp := time.Now().Add(20 * time.Second); err != nil; conn, err = net.DialUnix("unix", nil, socketOf(host)) {
		if time.Now().After(giveUp) {
			return nil, err
		}
		time.Sleep(10 * time.Millisecond)
	}
	text, control := make([]byte, 256), make([]byte, 64)
	n, controlBytes, _, _, err := conn.ReadMsgUnix(text, control)
	if err != nil {
		return nil, err
	}
	messages, _ := unix.ParseSocketControlMessage(control[:controlBytes])
	if len(messages) != 1 {
		return nil, errors.New("the store sent no arena")
	}
	files, err := unix.ParseUnixRights(&messages[0])
	if err != nil {
		return nil, err
	}
	c := &Client{network: network, address: string(text[:n]), arena: files[0], peers: map[string]*peer{}}
	go c.sendFreed(conn)
	return c, nil
}

// Run gives the client its way to report events.
func (c *Client) Run(do func(event func(now clock.Time)) bool) { c.do = do }

func (c *Client) Address() string { return c.address }

func (c *Client) Read(place uint64, into ...[]byte) error {
	n, err := unix.Preadv(c.arena, into, int64(place))
	for _, part := range into {
		n -= len(part)
	}
	if err == nil && n != 0 {
		return io.ErrUnexpectedEOF
	}
	return err
}

func (c *Client) Free(place uint64) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.freed = binary.LittleEndian.AppendUint64(c.freed, place)
}

func (c *Client) sendFreed(conn net.Conn) {
	for range time.Tick(200 * time.Millisecond) {
		c.mu.Lock()
		freed := c.freed
		c.freed = nil
		c.mu.Unlock()
		if len(freed) > 0 {
			_, _ = conn.Write(freed) // a store that has ended needs nothing freed
		}
	}
}

func (c *Client) Put(address string, bytes []byte, done func(place uint64)) {
	p := c.peers[address]
	if p == nil {
		p = new(peer)
		c.peers[address] = p
		go c.connect(address, p)
	}
	if p.conn == nil {
		bytes = slices.Clone(bytes)
	} else if len(p.frames) == 0 {
		c.unsent = append(c.unsent, p)
	}
	p.frames, p.waiting = append(p.frames, bytes), append(p.waiting, done)
}

func (c *Client) Flush() {
	for _, p := range c.unsent {
		p.flush()
	}
	c.unsent = c.unsent[:0]
}

func (p *peer) flush() {
	if p.conn.Send(p.frames...) != nil {
		_ = p.conn.Close() // its reader reports the break
	}
	p.frames = nil
}

func (c *Client) connect(address string, p *peer) {
	defer c.do(func(clock.Time) {
		delete(c.peers, address)
		for _, done := range p.waiting {
			done(0)
		}
	})
	stage, hostPort, _ := strings.Cut(address, " ")
	ctx, cancel := context.WithTimeout(context.Background(), 3*time.Second)
	defer cancel()
	conn, err := c.network.Dial(ctx, hostPort)
	if err != nil {
		return
	}
	defer conn.Close()
	c.do(func(clock.Time) {
		p.conn, p.frames = conn, slices.Insert(p.frames, 0, []byte(stage))
		p.flush()
	})
	for places, err := conn.Receive(); err == nil; places, err = conn.Receive() {
		c.do(func(clock.Time) {
			for ; len(places) >= 8 && len(p.waiting) > 0; places = places[8:] {
				done := p.waiting[0]
				p.waiting = p.waiting[1:]
				done(binary.LittleEndian.Uint64(places))
			}
		})
	}
}
