package dial_test

import (
	"errors"
	"net"
	"syscall"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"fernhollow.example/baton/directory/etcd/internal/dial"
)

func TestABrokenPathEndsTheWait(t *testing.T) {
	t.Parallel()
	for name, request := range map[string]string{"while sending": "lost", "while waiting for an answer": ""} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			must := func(err error) {
				t.Helper()
				if err != nil {
					t.Fatal(err)
				}
			}
			listener, err := net.ListenTCP("tcp", &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)})
			must(err)
			defer listener.Close()
			conn, err := dial.Member(t.Context(), listener.Addr().String())
			must(err)
			defer conn.Close()
			member, err := listener.AcceptTCP()
			must(err)
			defer member.Close()
			must(member.SetKeepAlive(false))
			must(dropPackets(member))

			must(conn.SetDeadline(time.Now().Add(dial.Patience / 2)))
			_, err = conn.Write([]byte(request))
			must(err)
			if _, err := conn.Read(make([]byte, 1)); !errors.Is(err, syscall.ETIMEDOUT) {
				t.Errorf("got %v, want the kernel to give up", err)
			}
		})
	}
}

// dropPackets makes the kernel ignore all that arrives for one socket.
func dropPackets(conn *net.TCPConn) error {
	raw, err := conn.SyscallConn()
	if err != nil {
		return err
	}
	keepNothing := unix.SockFprog{Len: 1, Filter: &unix.SockFilter{Code: unix.BPF_RET | unix.BPF_K}}
	controlErr := raw.Control(func(fd uintptr) {
		err = unix.SetsockoptSockFprog(int(fd), unix.SOL_SOCKET, unix.SO_ATTACH_FILTER, &keepNothing)
	})
	return errors.Join(controlErr, err)
}
