package call

import (
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"sync"

	"fernhollow.example/baton/endpoint"
)

// maxSends is how many links one call tries. Each adds a position to the request, beside MaxBody.
const maxSends = 32

// Client makes calls under its endpoint's name, with one link to each name that it calls.
// It is safe for concurrent use, and lasts as long as its endpoint.
type Client struct {
	self *endpoint.Endpoint

	mu      sync.Mutex
	conns   map[string]*conn
	ended   map[string][]*conn       // those whose replies the name's holder may be keeping
	dialing map[string]chan struct{} // closed when the dial ends
}

// NewClient returns a client that calls from self.
func NewClient(self *endpoint.Endpoint) *Client {
	return &Client{self: self, conns: map[string]*conn{}, ended: map[string][]*conn{}, dialing: map[string]chan struct{}{}}
}

// Call sends a body to whoever holds a name, and returns the reply. It waits through moves, and for
// the name to have a holder, until ctx ends.
//
// The id must differ from that of every other call to the name, by any caller; crypto/rand.Text makes
// one. Keep it to try again. A holder answers that from its last 65,536 replies or 64 MiB of them,
// and passes any other id to its service. See [ErrUnknown] for what an error means.
func (c *Client) Call(ctx context.Context, name, id string, body []byte) ([]byte, error) {
	o, err := c.call(ctx, name, id, body)
	if err != nil {
		return nil, fmt.Errorf("call %s: %w", name, err)
	}
	return o.result()
}

func (c *Client) call(ctx context.Context, name, id string, body []byte) (outcome, error) {
	if id == "" || len(id) > MaxID {
		return outcome{}, fmt.Errorf("an id must have 1 to %d bytes, and this has %d", MaxID, len(id))
	}
	if len(body) > MaxBody {
		return outcome{}, fmt.Errorf("a body of %d bytes exceeds the limit of %d", len(body), MaxBody)
	}
	var sent []position
	var err error
	for len(sent) < maxSends {
		var to *conn
		if to, err = c.connect(ctx, name); err != nil {
			break
		}
		defer to.calls.Done()
		var p *pending
		if p, err = to.send(ctx, request{id: id, earlier: sent}, body); err != nil {
			continue
		}
		sent = append(sent, p.position)
		var o outcome
		if o, err = to.await(ctx, p); err == nil {
			return o, nil
		}
	}
	if len(sent) > 0 {
		err = fmt.Errorf("%w: %w", ErrUnknown, err)
	}
	return outcome{}, err
}

// connect returns the link to a name, and adds to its calls. One caller at a time dials, and the rest wait for it.
func (c *Client) connect(ctx context.Context, name string) (*conn, error) {
	for ctx.Err() == nil {
		c.mu.Lock()
		open, dialing := c.conns[name], c.dialing[name]
		if open != nil {
			open.calls.Add(1)
		} else if dialing == nil {
			c.dialing[name] = make(chan struct{})
		}
		c.mu.Unlock()
		if open != nil {
			return open, nil
		}
		if dialing == nil {
			return c.open(ctx, name)
		}
		select {
		case <-dialing:
		case <-ctx.Done():
		}
	}
	return nil, ctx.Err()
}

func (c *Client) open(ctx context.Context, name string) (*conn, error) {
	link, w, err := c.dial(ctx, name)
	c.mu.Lock()
	defer c.mu.Unlock()
	close(c.dialing[name])
	delete(c.dialing, name)
	if err != nil {
		return nil, err
	}
	opened := newConn(link, w.link)
	opened.calls.Add(1)
	c.conns[name] = opened
	c.ended[name] = slices.DeleteFunc(c.ended[name], func(old *conn) bool { return !slices.Contains(w.owed, old.id) })
	for _, old := range c.ended[name] {
		go func() {
			old.calls.Wait()
			_ = link.Send(context.WithoutCancel(ctx), encode(receipt(old.id), nil)) // or else the next holder asks
		}()
	}
	go func() {
		opened.read()
		c.mu.Lock()
		defer c.mu.Unlock()
		delete(c.conns, name)
		c.ended[name] = append(c.ended[name], opened)
		close(opened.ended)
	}()
	return opened, nil
}

func (c *Client) dial(ctx context.Context, name string) (*endpoint.Link, welcome, error) {
	for {
		var w welcome
		link, err := c.self.Dial(ctx, name)
		if err != nil {
			return nil, w, err
		}
		if _, err = receive(ctx, link, &w); err == nil && w.version != version {
			err = fmt.Errorf("its holder's calls are of version %d, not %d", w.version, version)
		}
		if err == nil {
			return link, w, nil
		}
		link.Close()
		if !errors.Is(err, io.EOF) && !errors.Is(err, endpoint.ErrFenced) && !errors.Is(err, endpoint.ErrBroken) {
			return nil, w, err
		}
	}
}
