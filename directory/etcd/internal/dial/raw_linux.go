package dial

import (
	"io"
	"net"
	"os"
	"syscall"
	"unsafe"
)

// Raw returns a connection whose calls skip the runtime's bookkeeping for calls that might block.
// That bookkeeping wakes the runtime's monitor thread, which costs an idle process more than the call.
func Raw(conn net.Conn) net.Conn {
	socket, ok := conn.(syscall.Conn)
	if !ok {
		return conn
	}
	raw, err := socket.SyscallConn()
	if err != nil {
		return conn
	}
	return &rawConn{conn, raw}
}

type rawConn struct {
	net.Conn
	raw syscall.RawConn
}

func (c *rawConn) Read(into []byte) (int, error) {
	n, err := transfer(c.raw.Read, syscall.SYS_READ, into)
	if n == 0 && err == nil && len(into) > 0 {
		return 0, io.EOF
	}
	return n, err
}

func (c *rawConn) Write(data []byte) (written int, err error) {
	for written < len(data) && err == nil {
		var n int
		n, err = transfer(c.raw.Write, syscall.SYS_WRITE, data[written:])
		written += n
	}
	return written, err
}

// transfer makes one read or write, once the socket is ready for it.
func transfer(whenReady func(func(fd uintptr) bool) error, call uintptr, buffer []byte) (int, error) {
	var n uintptr
	var errno syscall.Errno
	err := whenReady(func(fd uintptr) bool {
		n, _, errno = syscall.RawSyscall(call, fd, uintptr(unsafe.Pointer(unsafe.SliceData(buffer))), uintptr(len(buffer)))
		return errno != syscall.EAGAIN
	})
	switch {
	case err != nil:
		return 0, err
	case errno != 0:
		return 0, os.NewSyscallError("socket", errno)
	}
	return int(n), nil
}
