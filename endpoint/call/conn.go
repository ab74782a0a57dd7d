package call

import (
	"context"
	"errors"
	"sync"

	"golang.org/x/sync/semaphore"

	"fernhollow.example/baton/endpoint"
)

var errNoReply = errors.New("the link ended with no reply")

// conn is a client's link to one holder, and the calls that await replies on it.
type conn struct {
	link  *endpoint.Link
	id    uint64
	ended chan struct{}  // closed once the client has dropped it
	calls sync.WaitGroup // those that were given this conn, until they return

	sending *semaphore.Weighted // keeps requests in the order of their numbers
	sent    uint64

	waiting sync.Map // of *pending, by number
}

type pending struct {
	position position
	reply    chan outcome
}

func newConn(link *endpoint.Link, id uint64) *conn {
	return &conn{link: link, id: id, ended: make(chan struct{}), sending: semaphore.NewWeighted(1)}
}

// send fails only if nothing was sent, and then either the conn or ctx has ended.
func (c *conn) send(ctx context.Context, r request, body []byte) (*pending, error) {
	if err := c.sending.Acquire(ctx, 1); err != nil {
		return nil, err
	}
	c.sent++
	r.number = c.sent
	p := &pending{position{c.id, r.number}, make(chan outcome, 1)}
	c.waiting.Store(r.number, p)
	err := c.link.Send(ctx, encode(&r, body))
	c.sending.Release(1)
	if err != nil {
		_, err = c.await(ctx, p)
	}
	return p, err
}

func (c *conn) await(ctx context.Context, p *pending) (o outcome, err error) {
	defer c.waiting.Delete(p.position.Number)
	select {
	case o = <-p.reply:
		return o, nil
	case <-c.ended:
		err = errNoReply
	case <-ctx.Done():
		err = ctx.Err()
	}
	if len(p.reply) > 0 { // it came just before
		return <-p.reply, nil
	}
	return o, err
}

// read passes replies to their callers until the link ends.
func (c *conn) read() {
	defer c.link.Close()
	for {
		var r reply
		body, err := receive(context.Background(), c.link, &r)
		if err != nil {
			return
		}
		if p, ok := c.waiting.LoadAndDelete(r.number); ok {
			p.(*pending).reply <- outcome{r.ending, body}
		}
	}
}
