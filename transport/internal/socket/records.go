package socket

import (
	"io"
	"net"
	"os"
	"sync"
	"syscall"
)

// recordBatch is how many bytes of TLS records share one system call.
const recordBatch = 512 << 10

// records is the socket as package tls sees it. That would make a system call for each record, and each of its
// reads would wake the runtime's monitor thread. Writes go through an outbox, and so never wait.
type records struct {
	net.Conn
	raw    syscall.RawConn
	outbox *outbox
	reader *reader

	mu       sync.Mutex // the receiver writes too, such as an alert
	gathered *[]byte    // nil unless writes wait for flush
	filled   int

	tryRead func(fd uintptr) bool // bound once, so that a read allocates nothing
	into    []byte                // cut to what was read
	readErr error
	ahead   *[]byte // holds unread; nil while the socket has no backlog
	unread  []byte
	backlog bool // the last read from the socket left some behind
}

func newRecords(c *conn) *records {
	r := &records{Conn: c.socket, raw: c.raw, outbox: &c.outbox, reader: &c.reader}
	r.tryRead = r.readSocket
	return r
}

// gather holds writes back until flush.
func (r *records) gather() {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.gathered = getBuffer(recordBatch)
}

func (r *records) flush() error {
	r.mu.Lock()
	defer r.mu.Unlock()
	err := r.outbox.write([][]byte{(*r.gathered)[:r.filled]})
	putBuffer(r.gathered)
	r.gathered, r.filled = nil, 0
	return err
}

func (r *records) Write(record []byte) (int, error) {
	r.mu.Lock()
	defer r.mu.Unlock()
	var err error
	switch {
	case r.gathered == nil:
		err = r.outbox.write([][]byte{record})
	case r.filled+len(record) <= recordBatch:
		r.filled += copy((*r.gathered)[r.filled:], record)
	default:
		err = r.outbox.write([][]byte{(*r.gathered)[:r.filled], record})
		r.filled = 0
	}
	if err != nil {
		return 0, err
	}
	return len(record), nil
}

func (r *records) Read(p []byte) (int, error) {
	if len(r.unread) == 0 {
		r.into = p
		if err := r.raw.Read(r.tryRead); err != nil {
			return 0, err
		}
		if r.ahead == nil {
			return len(r.into), r.readErr
		}
	}
	n := copy(p, r.unread)
	if r.unread = r.unread[n:]; len(r.unread) == 0 {
		r.dropAhead()
	}
	return n, nil
}

// readSocket reports false if there is nothing to read yet.
func (r *records) readSocket(fd uintptr) bool {
	space := r.into
	if r.backlog {
		r.ahead = getBuffer(recordBatch)
		space = *r.ahead
	}
	n, err := r.reader.read(fd, space)
	n = max(n, 0)
	r.backlog, r.readErr = n == len(space), nil
	if r.ahead != nil {
		if r.unread = space[:n]; n > 0 {
			return true
		}
		r.dropAhead()
	}
	switch {
	case err == syscall.EAGAIN: //nolint:errorlint // A bare Errno, on the hot path.
		return false
	case err == syscall.EINTR: //nolint:errorlint // Likewise. The caller reads again.
	case err != nil:
		r.readErr = os.NewSyscallError("read", err)
	case n == 0:
		r.readErr = io.EOF
	}
	r.into = r.into[:n]
	return true
}

func (r *records) dropAhead() {
	putBuffer(r.ahead)
	r.ahead, r.unread = nil, nil
}
