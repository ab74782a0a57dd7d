package socket

import (
	"fmt"
	"net"
	"os"
	"sync"
	"syscall"

	"fernhollow.example/baton/internal/sys/rawio"
	"fernhollow.example/baton/transport"
)

const (
	// maxPieces is the most that one vectored write takes, on Linux and macOS alike.
	maxPieces  = 1024
	chunkBytes = 64 << 10
)

var errQueueFull = fmt.Errorf("the peer is not reading, and %d MiB are already queued for it", transport.MaxQueued>>20)

// outbox writes to a socket and never waits. Bytes go straight to the kernel if it takes them.
// The rest are queued, and a goroutine exists exactly as long as some are.
type outbox struct {
	socket   net.Conn
	raw      syscall.RawConn
	tryWrite func(fd uintptr) // bound once, so that a write allocates nothing

	mu      sync.Mutex
	err     error
	writer  rawio.VectorWriter
	pending [][]byte  // what the present call has yet to write
	chunks  []*[]byte // the queue; each is full but the last
	filled  int       // of the last chunk
	queued  int       // bytes in chunks, and those that drain has taken and not yet written
}

func (o *outbox) init(socket net.Conn, raw syscall.RawConn) {
	o.socket, o.raw, o.tryWrite = socket, raw, o.writePending
}

// write sends or queues all of pieces. It keeps none of them.
func (o *outbox) write(pieces [][]byte) error {
	o.mu.Lock()
	defer o.mu.Unlock()
	o.pending = append(o.pending[:0], pieces...)
	whole := o.pending
	draining := o.queued > 0
	if o.err == nil && !draining {
		if err := o.raw.Control(o.tryWrite); err != nil {
			o.fail(err)
		}
	}
	for _, piece := range o.pending {
		o.enqueue(piece)
	}
	if o.err == nil && !draining && o.queued > 0 {
		go o.drain()
	}
	clear(whole)
	o.pending = whole
	return o.err
}

// writePending writes until the kernel will take no more, and leaves the rest in pending.
func (o *outbox) writePending(fd uintptr) {
	for len(o.pending) > 0 {
		offered := o.pending[:min(len(o.pending), maxPieces)]
		n, err := o.writer.Write(fd, offered)
		if err != nil {
			if err != syscall.EAGAIN && err != syscall.EINTR { //nolint:errorlint // A bare Errno.
				o.err = fmt.Errorf("send to %v: %w", o.socket.RemoteAddr(), os.NewSyscallError("write", err))
			}
			return
		}
		for _, piece := range offered {
			if n < len(piece) {
				o.pending[0] = piece[n:]
				return
			}
			n, o.pending = n-len(piece), o.pending[1:]
		}
	}
}

func (o *outbox) enqueue(data []byte) {
	if o.queued+len(data) > transport.MaxQueued {
		o.fail(errQueueFull)
	}
	for o.err == nil && len(data) > 0 {
		if len(o.chunks) == 0 || o.filled == chunkBytes {
			o.chunks, o.filled = append(o.chunks, getBuffer(chunkBytes)), 0
		}
		n := copy((*o.chunks[len(o.chunks)-1])[o.filled:], data)
		data, o.filled, o.queued = data[n:], o.filled+n, o.queued+n
	}
}

// drain writes the queue out, waiting for the peer as it must.
func (o *outbox) drain() {
	const chunksAtOnce = 16
	scratch := make(net.Buffers, 0, chunksAtOnce)
	o.mu.Lock()
	defer o.mu.Unlock()
	for o.err == nil && o.queued > 0 {
		count := min(len(o.chunks), chunksAtOnce)
		taken, data := o.chunks[:count], scratch
		for _, chunk := range taken {
			data = append(data, *chunk)
		}
		if o.chunks = o.chunks[count:]; len(o.chunks) == 0 {
			o.chunks, data[count-1] = nil, data[count-1][:o.filled]
		}

		o.mu.Unlock()
		n, err := data.WriteTo(o.socket)
		for _, chunk := range taken {
			putBuffer(chunk)
		}
		clear(taken)
		o.mu.Lock()

		o.queued -= int(n)
		if err != nil && o.err == nil {
			o.err, o.chunks = err, nil
		}
	}
}

// fail breaks the connection, for the receiver too. It needs mu.
func (o *outbox) fail(err error) {
	if o.err == nil {
		o.err, o.chunks = err, nil
		reset(o.socket)
	}
}

// close drops the queue and closes the socket, which still delivers what it has taken.
func (o *outbox) close() {
	o.mu.Lock()
	o.err, o.chunks = net.ErrClosed, nil
	o.mu.Unlock()
	_ = o.socket.Close()
}
