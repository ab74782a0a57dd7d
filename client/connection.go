package client

import (
	"bufio"
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"sync/atomic"
	"time"
)

const (
	maxLineBytes = 1 << 20
	// watchChecks is how often the watch looks within one Config.Silence. It counts looks and not
	// time, so a client that was itself frozen does not blame its gateway on waking.
	watchChecks = 5
)

// connection reads server-sent events from one gateway, and hangs up when the gateway is silent.
type connection struct {
	gateway *gateway
	body    io.ReadCloser
	hangUp  context.CancelCauseFunc
	lines   *bufio.Scanner
	id      []byte

	// reads is odd during a Read. A caller that stops reading so never sets off the watch.
	reads  atomic.Uint64
	closed chan struct{}
}

func newConnection(g *gateway, body io.ReadCloser, hangUp context.CancelCauseFunc, silence time.Duration) *connection {
	c := &connection{gateway: g, body: body, hangUp: hangUp, closed: make(chan struct{})}
	c.lines = bufio.NewScanner(c)
	c.lines.Buffer(nil, maxLineBytes)
	c.lines.Split(wholeLines)
	go c.watch(silence)
	return c
}

// wholeLines is [bufio.ScanLines], except that it drops a line that a cut left unfinished.
func wholeLines(data []byte, _ bool) (advance int, line []byte, err error) {
	return bufio.ScanLines(data, false)
}

func (c *connection) Read(p []byte) (int, error) {
	c.reads.Add(1)
	defer c.reads.Add(1)
	return c.body.Read(p)
}

func (c *connection) watch(silence time.Duration) {
	ticker := time.NewTicker(max(silence/watchChecks, time.Millisecond))
	defer ticker.Stop()
	var last uint64
	for stuck := 0; stuck < watchChecks; {
		select {
		case <-c.closed:
			return
		case <-ticker.C:
		}
		if reads := c.reads.Load(); reads == last && reads%2 == 1 {
			stuck++
		} else {
			last, stuck = reads, 0
		}
	}
	c.hangUp(errSilent)
}

// next returns an event's id and data, which are valid until the next call.
func (c *connection) next() (id, data []byte, err error) {
	c.id = c.id[:0]
	for c.lines.Scan() {
		name, value, _ := bytes.Cut(c.lines.Bytes(), []byte(":"))
		switch value = bytes.TrimSpace(value); string(name) {
		case "id":
			c.id = append(c.id, value...)
		case "data":
			return c.id, value, nil
		}
	}
	switch err := c.lines.Err(); {
	case err == nil:
		return nil, nil, io.ErrUnexpectedEOF
	case errors.Is(err, bufio.ErrTooLong):
		return nil, nil, fmt.Errorf("%w: a line is over %d bytes", ErrMalformed, maxLineBytes)
	default:
		return nil, nil, err
	}
}

// finish reads the end of the body, which lets the next request use the same socket.
func (c *connection) finish() { _, _ = io.CopyN(io.Discard, c, 512) }

func (c *connection) close() {
	close(c.closed)
	_ = c.body.Close()
	c.hangUp(nil)
}
