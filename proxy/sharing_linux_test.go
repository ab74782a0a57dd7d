package proxy

import (
	"net"
	"testing"

	"golang.org/x/sys/unix"
)

// The pulse goes on, so only the streams' silence shows that their socket is dead.
func TestStreamsLeaveASharedSocketThatFallsSilent(t *testing.T) {
	outliveSocket(t, func(socket *net.TCPConn) {
		raw, err := socket.SyscallConn()
		must(t, err)
		dropAll := unix.SockFprog{Len: 1, Filter: &unix.SockFilter{Code: unix.BPF_RET}}
		must(t, raw.Control(func(fd uintptr) {
			err = unix.SetsockoptSockFprog(int(fd), unix.SOL_SOCKET, unix.SO_ATTACH_FILTER, &dropAll)
		}))
		must(t, err)
	})
}
