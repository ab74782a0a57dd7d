package connlimit

import (
	"bufio"
	"io"
	"log/slog"
	"net"
	"net/http"
	"runtime"
	"syscall"
	"testing"
	"time"
)

// rig is a limited listener, which accepts only when a test says so.
type rig struct {
	*testing.T
	listener net.Listener
}

func newRig(t *testing.T, limit int) rig {
	t.Parallel()
	inner, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = inner.Close() })
	return rig{t, New(limit, slog.New(slog.DiscardHandler)).Listen(inner)}
}

func (r rig) keep(conn net.Conn, err error) net.Conn {
	r.Helper()
	if err != nil {
		r.Fatal(err)
	}
	r.Cleanup(func() { _ = conn.Close() })
	_ = conn.SetDeadline(time.Now().Add(time.Minute))
	return conn
}

func (r rig) dial() net.Conn { return r.keep(net.Dial("tcp", r.listener.Addr().String())) }
func (r rig) accept() *Conn  { return r.keep(r.listener.Accept()).(*Conn) }

func TestASilentClientGetsItsGraceAndThenAnAnswer(t *testing.T) {
	r := newRig(t, 1)
	began := time.Now()
	silent := r.dial()
	r.accept()
	r.dial()
	r.accept()
	if waited := time.Since(began); waited < 400*time.Millisecond {
		t.Errorf("the client lost its place after %v", waited)
	}
	_, _ = io.WriteString(silent, "GET / HTTP/1.1\r\n\r\n")
	reply, err := http.ReadResponse(bufio.NewReader(silent), nil)
	if err != nil {
		t.Fatal(err)
	}
	defer reply.Body.Close()
	body, err := io.ReadAll(reply.Body)
	if err != nil || reply.StatusCode != http.StatusTooManyRequests || string(body) != refusalBody {
		t.Errorf("got HTTP %d %s, %v", reply.StatusCode, body, err)
	}
}

func TestAnIdleConnectionGoesQuietlyAndAPinnedOneStays(t *testing.T) {
	r := newRig(t, 2)
	r.dial()
	pinned := r.accept()
	pinned.Pin()
	idle := r.dial()
	served := r.accept()
	_, _ = io.WriteString(served, "a reply")
	served.Unpin()
	r.dial()
	r.accept()
	if rest, err := io.ReadAll(idle); err != nil || string(rest) != "a reply" {
		t.Errorf("the idle connection got %q, %v", rest, err)
	}
	if _, err := io.WriteString(pinned, "still here"); err != nil {
		t.Error(err)
	}
}

func TestTheGraceIncludesTheTimeInTheQueue(t *testing.T) {
	if runtime.GOOS != "linux" {
		t.Skip("only Linux tells a connection's age")
	}
	r := newRig(t, 1)
	r.dial()
	time.Sleep(grace)
	if left := time.Until(r.accept().graceEnd); left > readTime {
		t.Errorf("it has %v left", left)
	}
}

func TestASlowReaderHoldsLittleOfTheKernelsMemory(t *testing.T) {
	r := newRig(t, 1)
	r.dial()
	conn := r.accept()
	_ = conn.SetWriteDeadline(time.Now().Add(100 * time.Millisecond))
	_, _ = conn.Write(make([]byte, 16<<20)) // until the deadline, so that the kernel may grow the buffer
	var size int
	var err error
	conn.control(func(fd int) { size, err = syscall.GetsockoptInt(fd, syscall.SOL_SOCKET, syscall.SO_SNDBUF) })
	if err != nil || size > 256<<10 {
		t.Errorf("the send buffer has %d bytes: %v", size, err)
	}
}
