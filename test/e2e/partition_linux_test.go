package e2e

import (
	"bufio"
	"fmt"
	"net"
	"strings"
	"syscall"
	"testing"
	"time"

	"golang.org/x/sys/unix"
)

// deafen has a socket drop all that comes, as a partition would.
func deafen(t *testing.T, conn net.Conn) {
	t.Helper()
	socket, err := conn.(*net.TCPConn).SyscallConn()
	must(t, err)
	dropAll := unix.SockFprog{Len: 1, Filter: &unix.SockFilter{Code: unix.BPF_RET | unix.BPF_K}}
	must(t, socket.Control(func(fd uintptr) {
		must(t, unix.SetsockoptSockFprog(int(fd), unix.SOL_SOCKET, unix.SO_ATTACH_FILTER, &dropAll))
	}))
}

func TestAStreamWhoseClientIsCutOffEndsOnlyWithNoDirectory(t *testing.T) {
	begin(t)
	f := newFleet(t)
	url, _ := f.machine("alpha", "east")
	wantLiveAfterCut := func(live int, cut func()) {
		t.Helper()
		conn, err := net.Dial("tcp", strings.TrimPrefix(url, "http://"))
		must(t, err)
		t.Cleanup(func() { _ = conn.Close() })
		body := fmt.Sprintf(`{"model":"fake","prompt":"hi","stream":true,"resumable":true,"max_tokens":%d}`, endless)
		fmt.Fprintf(conn, "POST /v1/completions HTTP/1.1\r\nHost: localhost\r\nContent-Length: %d\r\n\r\n%s", len(body), body)
		_, err = bufio.NewReader(conn).ReadString('}')
		must(t, err)
		deafen(t, conn)
		cut()
		time.Sleep(2500 * time.Millisecond) // the 2 s, and time for a busy machine
		_, metrics := get(t, url+"/metrics", "")
		wantIn(t, metrics, fmt.Sprintf("\nbaton_gateway_generations %d\n", live))
	}
	wantLiveAfterCut(1, func() {})
	wantLiveAfterCut(0, func() { f.member.signal(syscall.SIGKILL) })
}
