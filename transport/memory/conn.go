package memory

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"net"
	"sync"

	"fernhollow.example/baton/transport"
)

// frameOverhead is what a queued frame costs beside its bytes, so that empty ones are bounded too.
const frameOverhead = 24

var errQueueFull = fmt.Errorf("the peer is not reading, and %d MiB are already queued for it", transport.MaxQueued>>20)

type conn struct{ in, out *pipe }

func (c *conn) Send(frames ...[]byte) error {
	for _, frame := range frames {
		if len(frame) > transport.MaxFrame {
			return fmt.Errorf("a frame of %d bytes is over the limit of %d", len(frame), transport.MaxFrame)
		}
	}
	err := c.out.push(frames)
	if errors.Is(err, errQueueFull) {
		_ = c.Close()
	}
	return err
}

func (c *conn) Receive() ([]byte, error) { return c.in.pop() }

func (c *conn) Close() error {
	c.in.end(net.ErrClosed)
	c.out.end(io.EOF)
	return nil
}

// pipe is one direction of a connection.
type pipe struct {
	mu      sync.Mutex
	changed sync.Cond
	frames  [][]byte
	queued  int
	err     error // what the reader gets after the last frame
}

func newPipe() *pipe {
	p := &pipe{}
	p.changed.L = &p.mu
	return p
}

func (p *pipe) push(frames [][]byte) error {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.err != nil {
		return net.ErrClosed
	}
	for _, frame := range frames {
		if p.queued += len(frame) + frameOverhead; p.queued > transport.MaxQueued {
			return errQueueFull
		}
		p.frames = append(p.frames, bytes.Clone(frame))
	}
	p.changed.Signal()
	return nil
}

func (p *pipe) pop() ([]byte, error) {
	p.mu.Lock()
	defer p.mu.Unlock()
	for len(p.frames) == 0 {
		if p.err != nil {
			return nil, p.err
		}
		p.changed.Wait()
	}
	frame := p.frames[0]
	p.frames[0], p.frames = nil, p.frames[1:]
	p.queued -= len(frame) + frameOverhead
	return frame, nil
}

func (p *pipe) end(err error) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.err == nil {
		p.err = err
	}
	p.changed.Broadcast()
}
