package external

import (
	"bufio"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"os"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"fernhollow.example/baton/internal/sys/rawio"
	"fernhollow.example/baton/model"
)

// conn is a connection to an engine. Calls take turns, and wait in Go's poller, so they hold no
// thread. A goroutine reads all the time, which also shows an engine's death between calls.
type conn struct {
	socket *net.UnixConn
	child  *child // nil if baton did not start the engine
	main   *conn  // nil unless this is a side connection
	side   *conn  // guarded by Model.loading

	lifetime context.Context // ends when the engine is lost
	end      context.CancelCauseFunc
	released chan struct{} // closed once the socket and the child are gone

	turn    sync.Mutex
	request []byte      // guarded by turn
	awaited atomic.Bool // a call wants a reply, and is done with the last one's body
	calls   atomic.Uint64
	replies chan frame
	unread  atomic.Bool // the engine hung up before it had read the last request

	memory memory      // guarded by turn
	idle   *time.Timer // frees the memory's pages

	reported sync.Once // its loss

	unreported atomic.Pointer[error] // the first failure of a call that can return none
}

type frame struct {
	kind  byte
	body  []byte
	offer offer
}

// call is one request and what to do with its reply.
type call struct {
	kind byte
	// in is the request's payload, and out the place for the reply's.
	in, out payload
	// write appends the rest of the request's body, if it has one.
	write func(dst []byte) []byte
	// read gets the rest of the reply's body, and must not keep it. Its error means a broken engine.
	read func(body []byte) error
	// readStepError is like read, for a call that may have a step error.
	readStepError func(body []byte) error
	// takeFile gets the descriptor that comes with the reply, which is then no offer of memory.
	takeFile func(*os.File)
	// timeout is how long the engine may take before it counts as lost. Zero is for ever.
	timeout time.Duration
}

func newConn(socket *net.UnixConn, child *child) *conn {
	c := &conn{socket: socket, child: child}
	c.lifetime, c.end = context.WithCancelCause(context.Background())
	return c.begin()
}

func (c *conn) begin() *conn {
	c.released, c.replies = make(chan struct{}), make(chan frame, 1)
	c.idle = time.AfterFunc(sharedIdleTime, c.freePages)
	go c.follow()
	return c
}

// lostInCallError is the loss of an engine that had been given a call, which may be the cause.
type lostInCallError struct{ error }

func (e lostInCallError) Unwrap() error { return e.error }

func endedEngine(err error) bool { return errors.As(err, new(lostInCallError)) }

// crashError is an ending that the engine has reported itself, or that its guard has seen and was no kill.
type crashError struct{ error }

var errNoAnswer = errors.New("it did not answer")

// do makes a call. An error that does not wrap [model.ErrEngineLost] leaves the engine usable.
func (c *conn) do(request call) error {
	c.turn.Lock()
	defer c.turn.Unlock()
	if request.timeout > 0 {
		tooLate := fmt.Errorf("%w in %v", errNoAnswer, request.timeout)
		timer := time.AfterFunc(request.timeout, func() { _ = c.lose(tooLate) })
		defer timer.Stop()
	}
	if err := c.send(request); err != nil {
		return err
	}
	err := c.receive(request)
	if errors.Is(err, model.ErrEngineLost) && !c.unread.Load() && !errors.Is(err, errClosed) {
		return lostInCallError{err}
	}
	return err
}

func (c *conn) receive(request call) error {
	reply, ok := <-c.replies
	if !ok {
		return context.Cause(c.lifetime)
	}
	if request.takeFile != nil {
		request.takeFile(reply.offer.file)
	} else if reply.offer.made {
		defer c.accept(reply.offer) // this reply's payload is still in the old memory
	}
	var err error
	switch {
	case reply.kind == replyError:
		return errors.New(string(reply.body))
	case reply.kind == replyLost:
		return c.lose(crashError{errors.New(string(reply.body))})
	case reply.kind == replyStepError && request.readStepError != nil:
		if err = c.readBody(request, reply.body, request.readStepError); err != nil {
			err = fmt.Errorf("blames no step: it %w", err)
		}
	case reply.kind == replyStepError:
		err = errors.New("is a step error")
	case request.read != nil:
		err = c.readBody(request, reply.body, request.read)
	}
	if err != nil {
		return c.lose(fmt.Errorf("its reply to request %q %w", request.kind, err))
	}
	return nil
}

// readBody copies a reply's payload to its place, and has the rest read.
func (c *conn) readBody(request call, body []byte, read func(rest []byte) error) error {
	l := layoutOf(request)
	if c.memory.suits(l) {
		if err := c.memory.get(request.out, l); err != nil {
			return fmt.Errorf("cannot be read: %w", err)
		}
		return read(body)
	}
	if len(body) < l.outBytes {
		return wantSize(body, l.outBytes)
	}
	return read(request.out.fillFrom(body))
}

func (c *conn) accept(o offer) {
	c.memory.close()
	c.memory = mapMemory(o.file)
}

func (c *conn) freePages() {
	c.turn.Lock()
	defer c.turn.Unlock()
	if c.lifetime.Err() == nil { // a sidecar that was given up may still be in its call
		c.memory.freePages()
	}
}

func (c *conn) closeMemory() {
	c.turn.Lock()
	defer c.turn.Unlock()
	c.idle.Stop()
	c.memory.close()
}

func (c *conn) noteUnreported(doing string, err error) {
	if err != nil {
		wrapped := fmt.Errorf("%s: %w", doing, err)
		cmp.Or(c.main, c).unreported.CompareAndSwap(nil, &wrapped)
	}
}

func (c *conn) send(request call) error {
	if c.lifetime.Err() != nil {
		return context.Cause(c.lifetime)
	}
	if err := c.compose(request); err != nil {
		return c.lose(err)
	}
	size := len(c.request) - headerBytes
	if size > maxBodyBytes {
		c.request = nil
		return fmt.Errorf("a request has %d bytes, and the limit is %d", size, maxBodyBytes)
	}
	littleEndian.PutUint32(c.request[1:], uint32(size))
	c.calls.Add(1)
	c.awaited.Store(true)
	if _, err := c.socket.Write(c.request); err != nil {
		c.unread.Store(true)
		_ = c.socket.CloseRead() // the reader then finds out why
	}
	return nil
}

// compose makes a request's frame, all but its length.
func (c *conn) compose(request call) error {
	c.request = append(c.request[:0], request.kind, 0, 0, 0, 0)
	l := layoutOf(request)
	shared := c.memory.suits(l)
	if shared {
		c.request[0] = askShared
		c.request = append(appendInt(appendInt(appendInt(c.request, l.inBytes), l.outAt), l.outBytes), request.kind)
	}
	if request.write != nil {
		c.request = request.write(c.request)
	}
	if !shared {
		c.request = request.in.appendTo(c.request)
		return nil
	}
	c.idle.Reset(sharedIdleTime)
	return c.memory.put(request.in, l)
}

// follow passes replies on until the connection ends, and then cleans up.
func (c *conn) follow() {
	defer close(c.released)
	err := c.readReplies()
	c.socket.Close()
	if c.child != nil {
		defer c.child.stop() // last, so that failover does not wait for it
		if c.lifetime.Err() != nil {
			// It was given up, and its stage is about to exit. The call must return first, or nobody learns who was in it.
			defer c.child.exit() //nolint:errcheck // it only gives the engine time
		} else if exit := c.child.exit(); exit != nil && errors.Is(err, errHungUp) {
			err = exit
		}
	}
	if c.main != nil && errors.Is(err, errHungUp) {
		c.awaitMainsEnd()
	}
	_ = c.lose(err)
	close(c.replies)
	c.closeMemory()
}

var errHungUp = errors.New("it closed its socket")

func (c *conn) readReplies() error {
	offers := &offerReader{socket: c.socket}
	defer offers.discard()
	reader := bufio.NewReaderSize(offers, 64<<10)
	var header [headerBytes]byte
	var body []byte
	for {
		if _, err := io.ReadFull(reader, header[:]); err != nil {
			c.noteUnread(err)
			return errHungUp
		}
		kind, size := header[0], littleEndian.Uint32(header[1:])
		known := kind == replyDone || kind == replyError || kind == replyStepError || kind == replyLost
		if !known || size > maxBodyBytes {
			return fmt.Errorf("it sent %q, which starts no reply of protocol %d", header, protocolVersion)
		}
		if !c.awaited.CompareAndSwap(true, false) {
			return errors.New("it sent a reply to no request")
		}
		body = slices.Grow(body[:0], int(size))[:size]
		if _, err := io.ReadFull(reader, body); err != nil {
			return errHungUp
		}
		c.replies <- frame{kind, body, offers.take()}
	}
}

// noteUnread follows the error that ended reading. A socket that is closed unread is reset, unless
// a process that the engine started still holds it.
func (c *conn) noteUnread(err error) {
	_ = c.socket.CloseWrite() // or a request that is written after this look would count as read
	unread := errors.Is(err, syscall.ECONNRESET)
	if socket, err := c.socket.SyscallConn(); err == nil {
		_ = socket.Control(func(fd uintptr) { unread = unread || rawio.Unread(fd) })
	}
	c.unread.CompareAndSwap(false, unread)
}

// lose gives the engine up, and returns the first reason that there was for it.
func (c *conn) lose(reason error) error {
	if c.main != nil {
		return c.main.lose(reason)
	}
	kind := model.ErrEngineLost
	if errors.As(reason, new(crashError)) {
		kind = model.ErrEngineCrashed
	}
	c.end(fmt.Errorf("%w: %w", kind, reason))
	c.socket.Close()
	return context.Cause(c.lifetime)
}

// close returns once an engine that baton started is gone.
func (c *conn) close(reason error) {
	_ = c.lose(reason)
	<-c.released
}

func wantNoMore(rest []byte) error {
	if len(rest) > 0 {
		return fmt.Errorf("has %d bytes too many", len(rest))
	}
	return nil
}

func wantSize(body []byte, size int) error {
	if len(body) != size {
		return fmt.Errorf("has %d bytes, want %d", len(body), size)
	}
	return nil
}
