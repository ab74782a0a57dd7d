package resume

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"net/http"
	"slices"
	"sync/atomic"
	"time"

	"fernhollow.example/baton/internal/base/ticket"
	"fernhollow.example/baton/internal/http/mux"
)

// connection is one request to one gateway, which the watch may hang up on.
type connection struct {
	watch   *watch
	gateway *gateway
	// version, protocol and counts are the gateway's when the request was sent.
	version  string
	protocol string
	counts   *Counts
	// cell is likely to have the request's state. confinedTo is the one that the request names, if any.
	cell, confinedTo string

	ctx    context.Context
	hangUp context.CancelCauseFunc
	reply  *http.Response
	shared *mux.Stream // nil if it has a socket of its own

	// waits is odd from when we wait for the gateway until it says something. A caller that stops reading so sees no silence.
	waits    atomic.Uint64
	answered atomic.Bool
	movable  atomic.Bool   // it has brought a token
	mark     atomic.Uint32 // of the request's ticket

	// Guarded by the watch's lock.
	lastWaits uint64
	quiet     time.Duration
	flowing   bool // the present silence follows a token, and its caller is reading
	pace      pace
	shed      bool // it counts in its gateway's moving, until its stream has gone on
}

// newConnection puts a connection under watch. The caller holds the lock.
func (w *watch) newConnection(ctx context.Context, g *gateway) *connection {
	c := &connection{watch: w, gateway: g, version: g.serves.Version, protocol: g.protocol, counts: g.counts, cell: g.cell}
	c.ctx, c.hangUp = context.WithCancelCause(ctx)
	g.connections[c] = struct{}{}
	return c
}

// send returns nil if the gateway answers 200, and otherwise a [*Reply] or [ErrUnreachable].
func (c *connection) send(r *Request) error {
	request, err := http.NewRequestWithContext(c.ctx, r.Method, c.gateway.base+r.Path, bytes.NewReader(r.Body))
	if err != nil {
		return err
	}
	if len(r.Body) > smallBody {
		defer lendBody(request, r.Body)()
	}
	if r.Header != nil {
		request.Header = r.Header.Clone() // a client with cookies adds to it
	}
	if request.Header.Del(ticket.CellHeader); c.confinedTo != "" { // a caller's would say nothing of our tries
		request.Header.Set(ticket.CellHeader, c.confinedTo)
	}
	c.mark.Store(ticket.Mark(r.Header.Get(ticket.Header)))
	c.waits.Add(1)
	c.shared = c.gateway.carrier.open(request)
	c.reply, err = c.gateway.carrier.do(request, c.shared) //nolint:bodyclose // close does
	if err != nil {
		return fmt.Errorf("%w: %w", ErrUnreachable, err)
	}
	c.waits.Add(1)
	c.answered.Store(true)
	if c.reply.StatusCode == http.StatusOK {
		return nil
	}
	reply, err := c.readReply()
	if err != nil {
		return err
	}
	return reply
}

// smallBody is the size up to which net/http can send a body in one write with its headers, if it knows the reader's type.
const smallBody = 4 << 10

// lendBody lets a request forget its body once that is sent and takeBack is called. net/http keeps a
// request for as long as its reply runs.
func lendBody(request *http.Request, body []byte) (takeBack func()) {
	var lent atomic.Pointer[[]byte]
	lent.Store(&body)
	request.GetBody = func() (io.ReadCloser, error) {
		return io.NopCloser(io.MultiReader(bytes.NewReader(*lent.Load()))), nil // which drops a reader at its end
	}
	request.Body, _ = request.GetBody()
	return func() { lent.Store(new([]byte)) }
}

func (c *connection) Read(p []byte) (int, error) {
	c.waits.Or(1)
	n, err := c.reply.Body.Read(p)
	if n > 0 {
		c.waits.Add(1)
	}
	return n, err
}

// waitsInLine reports whether the gateway says that it is working on this request or, if its last line
// leaves that open, on one of about its age. Sending it again would only lose its place, or its upload.
func (c *connection) waitsInLine() bool {
	g := c.gateway
	if c.answered.Load() || g.state != beating {
		return false
	}
	mark := c.mark.Load()
	absent := g.beat.Waiting != nil && mark%max(g.beat.Parts, 1) == g.beat.Part && !slices.Contains(g.beat.Waiting, mark)
	return !absent && g.beat.Waited > 0 && time.Duration(g.beat.Waited)*time.Second >= c.quiet/2
}

// countSilence is called at every tick.
func (c *connection) countSilence() {
	if waits := c.waits.Load(); waits == c.lastWaits && waits%2 == 1 {
		c.quiet += tick
	} else {
		if c.flowing {
			c.notePace()
		}
		c.lastWaits, c.quiet, c.flowing = waits, 0, c.movable.Load() && waits%2 == 1
	}
}

// close returns how long the connection had been silent.
func (c *connection) close() (quiet time.Duration) {
	if c.reply != nil {
		_ = c.reply.Body.Close()
	}
	if c.shared != nil { // the request may have failed before net/http took it
		_ = c.shared.Close()
	}
	c.hangUp(nil)
	c.watch.mu.Lock()
	defer c.watch.mu.Unlock()
	delete(c.gateway.connections, c)
	if c.waits.Load() != c.lastWaits { // it has spoken since the last tick
		return 0
	}
	return c.quiet
}
