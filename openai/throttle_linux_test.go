package openai

import (
	"log/slog"
	"net"
	"testing"

	"golang.org/x/sys/unix"
)

// dialled returns the two ends of a client's connection.
func dialled(t *testing.T) (client *net.TCPConn, server *connection) {
	t.Helper()
	inner, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer inner.Close()
	client, err = net.DialTCP("tcp", nil, inner.Addr().(*net.TCPAddr))
	if err != nil {
		t.Fatal(err)
	}
	conn, err := newConnections(slog.New(slog.DiscardHandler)).limit(inner, nil).Accept()
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _, _ = client.Close(), conn.Close() })
	return client, conn.(*connection)
}

// keep has the kernel cut each packet for a socket to at most so many bytes. With 0, it drops them.
func keep(t *testing.T, conn *net.TCPConn, bytes uint32) {
	t.Helper()
	socket, err := conn.SyscallConn()
	if err != nil {
		t.Fatal(err)
	}
	program := unix.SockFprog{Len: 1, Filter: &unix.SockFilter{Code: unix.BPF_RET | unix.BPF_K, K: bytes}}
	_ = socket.Control(func(fd uintptr) {
		err = unix.SetsockoptSockFprog(int(fd), unix.SOL_SOCKET, unix.SO_ATTACH_FILTER, &program)
	})
	if err != nil {
		t.Fatal(err)
	}
}

// follow returns the samples that the throttle takes around some writes.
func follow(conn *connection, write func()) vote {
	throttle := newThrottle()
	throttle.endPeriod()
	throttle.sample(conn)
	write()
	throttle.sample(conn)
	return throttle.votes[conn.host]
}

func TestASampleSeesALostPacketButNotASlowReader(t *testing.T) {
	t.Parallel()
	client, server := dialled(t)
	exchange := func(meanwhile func()) {
		_, _ = server.Write([]byte("x"))
		meanwhile()
		if _, err := client.Read(make([]byte, 1)); err != nil {
			t.Fatal(err)
		}
		_, _ = client.Write([]byte("y")) // which carries the acknowledgement
		if _, err := server.Conn.Read(make([]byte, 1)); err != nil {
			t.Fatal(err)
		}
	}
	wantSame(t, follow(server, func() { exchange(func() {}) }), vote{samples: 1})

	wantSame(t, follow(server, func() {
		keep(t, client, 0)
		exchange(func() {
			await(t, "a silent client to stop counting", func() bool {
				_, known := server.delivered()
				return !known
			})
			keep(t, client, 1<<20)
		})
	}), vote{held: 1, samples: 1})

	wantSame(t, follow(server, func() {
		go func() { _, _ = server.Conn.Write(make([]byte, 64<<20)) }() // until the clean-up
		await(t, "a client that does not read to stop counting", func() bool {
			_, known := server.delivered()
			return !known
		})
	}), vote{})
}
