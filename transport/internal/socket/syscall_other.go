//go:build !linux

package socket

import "golang.org/x/sys/unix"

func receive(fd uintptr, buffer []byte) (int, error) { return unix.Read(int(fd), buffer) }

// vectorWriter writes many pieces with one call.
type vectorWriter struct{}

func (vectorWriter) write(fd uintptr, pieces [][]byte) (int, error) {
	return unix.Writev(int(fd), pieces)
}
