package dial

import (
	"cmp"
	"errors"
	"io"
	"net"
	"syscall"

	"fernhollow.example/baton/internal/sys/rawio"
)

// Raw returns a connection that reads and writes through package rawio, which costs an idle process less.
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
	if len(into) == 0 {
		return 0, nil
	}
	n, err := transfer(c.raw.Read, rawio.Read, into)
	if n == 0 && err == nil {
		return 0, io.EOF
	}
	return n, err
}

func (c *rawConn) Write(data []byte) (written int, err error) {
	for written < len(data) && err == nil {
		var n int
		n, err = transfer(c.raw.Write, rawio.Write, data[written:])
		written += n
	}
	return written, err
}

// transfer makes one read or write, once the socket is ready for it.
func transfer(whenReady func(func(fd uintptr) bool) error, call func(uintptr, []byte) (int, error), buffer []byte) (int, error) {
	var n int
	var callErr error
	waitErr := whenReady(func(fd uintptr) bool {
		n, callErr = call(fd, buffer)
		return !errors.Is(callErr, syscall.EAGAIN)
	})
	if err := cmp.Or(waitErr, callErr); err != nil {
		return 0, err
	}
	return n, nil
}
