package external

import (
	"context"
	"errors"
	"fmt"
	"net"
	"os"
	"time"
)

// This file gives an engine that overlaps a side connection. Runs keep the main one, and every other call
// about a state takes the side, so it need not wait for them. Losing either loses the engine.

// openSide returns the side connection, which all stages of the process share.
func (c *conn) openSide() (*conn, error) {
	if c.side != nil {
		return c.side, nil
	}
	var file *os.File
	err := c.do(call{kind: askSide, timeout: startTimeout, read: wantNoMore, takeFile: func(f *os.File) { file = f }})
	defer file.Close()
	if err != nil {
		return nil, err
	}
	socket, err := unixSocket(file)
	if err != nil {
		return nil, c.lose(fmt.Errorf("its reply to request %q came with no socket: %w", askSide, err))
	}
	context.AfterFunc(c.lifetime, func() { socket.Close() })
	c.side = (&conn{socket: socket, main: c, lifetime: c.lifetime}).begin()
	return c.side, nil
}

func unixSocket(file *os.File) (*net.UnixConn, error) {
	if file == nil {
		return nil, errors.New("it has no descriptor")
	}
	opened, err := net.FileConn(file)
	if err != nil {
		return nil, err
	}
	socket, ok := opened.(*net.UnixConn)
	if !ok {
		opened.Close()
		return nil, fmt.Errorf("it is a %T", opened)
	}
	return socket, nil
}

// awaitMainsEnd is for a side connection that has closed. If the process has died, the main one learns whether it crashed.
func (c *conn) awaitMainsEnd() {
	select {
	case <-c.lifetime.Done():
	case <-time.After(2 * exitGrace):
	}
}
