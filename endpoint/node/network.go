package node

import (
	"context"
	"errors"
	"time"

	"fernhollow.example/baton/endpoint/link"
	"fernhollow.example/baton/internal/base/turns"
	"fernhollow.example/baton/internal/sys/clock"
	"fernhollow.example/baton/transport"
)

// smallFrame is the size up to which a frame costs less than the write that would answer it.
const smallFrame = 4 << 10

// network carries out one table's actions. Its methods run under the node's lock.
type network struct {
	node  *Node
	links *link.Table
	conns map[link.ConnID]*conn
}

// conn is a connection, a dial or a watch.
type conn struct {
	id     link.ConnID
	wire   transport.Conn // nil unless connected
	cancel context.CancelFunc
	closed bool
	outlet outlet
}

// report applies an event of a connection, unless the table has closed it since.
func (w *network) report(c *conn, event func(link.ConnID, clock.Time)) (open bool) {
	w.node.run(turns.Arrivals, true, func(now clock.Time) {
		if open = !c.closed; open {
			event(c.id, now)
		}
	})
	return open
}

func (w *network) begin(id link.ConnID) (*conn, context.Context) {
	ctx, cancel := context.WithCancel(w.node.ctx)
	w.conns[id] = &conn{id: id, cancel: cancel}
	return w.conns[id], ctx
}

func (w *network) Dial(id link.ConnID, address string) {
	c, ctx := w.begin(id)
	go func() {
		began := clock.Now()
		wire, err := w.node.config.Transport.Dial(ctx, address)
		w.node.run(turns.Arrivals, false, func(now clock.Time) { w.node.noteDial(address, err, now-began) })
		if err != nil {
			w.node.config.Logger.Debug("a dial failed", "address", address, "error", err)
			w.report(c, w.links.Broken)
			return
		}
		connected := w.report(c, func(id link.ConnID, now clock.Time) {
			c.wire = wire
			w.links.Connected(id, now)
		})
		if connected {
			w.read(c, wire)
		} else {
			_ = wire.Close()
		}
	}()
}

func (w *network) Watch(id link.ConnID, address string) {
	c, ctx := w.begin(id)
	go func() {
		switch err := w.node.config.Transport.AwaitExit(ctx, address); {
		case err == nil:
			w.report(c, w.links.Exited)
		case !errors.Is(err, errors.ErrUnsupported):
			w.report(c, w.links.Broken)
		}
	}()
}

func (w *network) Send(id link.ConnID, frames [][]byte) {
	w.node.commitAudit()
	if c := w.conns[id]; c != nil {
		w.node.post.send(&c.outlet, c.wire, frames)
	}
}

// SendSplit implements link.Gatherer.
func (w *network) SendSplit(id link.ConnID, heads, tails [][]byte) {
	w.node.commitAudit()
	if c := w.conns[id]; c != nil {
		w.node.post.writeSplit(&c.outlet, c.wire, heads, tails)
	}
}

func (w *network) Gaps(id link.ConnID) int {
	if c := w.conns[id]; c != nil {
		if wire, ok := c.wire.(transport.Lossy); ok {
			return wire.Gaps()
		}
	}
	return 0
}

func (w *network) QueueWait(id link.ConnID) time.Duration {
	if c := w.conns[id]; c != nil {
		if wire, ok := c.wire.(transport.Queueing); ok {
			return wire.QueueWait()
		}
	}
	return 0
}

// Peek implements link.Peeker.
func (w *network) Peek(id link.ConnID) link.Backlog {
	if c := w.conns[id]; c != nil {
		if wire, ok := c.wire.(transport.Peeking); ok {
			return link.BacklogIf(!wire.Drained())
		}
	}
	return link.UnknownBacklog
}

func (w *network) Close(id link.ConnID) {
	c := w.conns[id]
	if c == nil {
		return
	}
	delete(w.conns, id)
	c.closed = true
	if c.cancel != nil {
		c.cancel()
	}
	if c.wire != nil {
		w.node.post.write(&c.outlet, c.wire, nil) // its last words, such as a refusal
		_ = c.wire.Close()
	}
}

func (w *network) closeAll() {
	for id := range w.conns {
		w.Close(id)
	}
}

// read takes a run of small frames in one turn, and answers it once. If each cost a turn and a write,
// a starved gateway would fall ever further behind on its busiest links, until their proofs had run
// out before they were read.
func (w *network) read(c *conn, wire transport.Conn) {
	buffered, _ := wire.(transport.Buffered)
	var frame []byte
	var err error
	open := true
	takeRun := func(now clock.Time) {
		if open = !c.closed; !open {
			return
		}
		for ; err == nil; frame, err = wire.Receive() {
			w.links.Received(c.id, frame, now)
			if c.closed || len(frame) > smallFrame || buffered == nil || !buffered.HasFrame() {
				return
			}
		}
		w.links.Broken(c.id, now)
	}
	for open && err == nil {
		q := turns.Arrivals
		if frame, err = wire.Receive(); link.IsUrgent(frame) {
			q = turns.Vital
		}
		if !w.node.run(q, true, takeRun) {
			return
		}
	}
}

func (n *Node) accept() {
	for {
		wire, err := n.listener.Accept()
		if err != nil {
			return
		}
		go n.serve(wire)
	}
}

// serve reads an accepted connection, which is a link or a question.
func (n *Node) serve(wire transport.Conn) {
	defer func() { _ = wire.Close() }()
	var w *network
	c := &conn{wire: wire}
	if !n.run(turns.Arrivals, true, func(now clock.Time) {
		w, c.id = n.network, n.links.Accepted(now) // which also limits the wait for the first frame
		w.conns[c.id] = c
	}) {
		return
	}
	frame, err := wire.Receive()
	switch {
	case err != nil:
		w.report(c, w.links.Broken)
	case len(frame) > 0 && frame[0] == frameQuestion:
		n.answer(wire, frame[1:], func() {
			w.report(c, func(id link.ConnID, now clock.Time) {
				c.wire = nil
				w.links.Broken(id, now)
			})
		})
		w.report(c, w.links.Broken)
	case w.report(c, func(id link.ConnID, now clock.Time) { w.links.Received(id, frame, now) }):
		w.read(c, wire)
	}
}
