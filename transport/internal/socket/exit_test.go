package socket

import (
	"bufio"
	"errors"
	"fmt"
	"io"
	"net"
	"os"
	"os/exec"
	"strings"
	"syscall"
	"testing"
	"time"
)

const childVariable = "SOCKET_TEST_CHILD"

// TestMain doubles as a process that only listens.
func TestMain(m *testing.M) {
	if os.Getenv(childVariable) == "" {
		os.Exit(m.Run())
	}
	l, err := New(Config{}).Listen("127.0.0.1:0")
	if err != nil {
		panic(err)
	}
	fmt.Println(l.Address())
	_, _ = io.Copy(io.Discard, os.Stdin) // lives no longer than the test
}

func TestAwaitExitTellsAKillFromAFreeze(t *testing.T) {
	child := exec.CommandContext(t.Context(), os.Args[0])
	child.Env = append(os.Environ(), childVariable+"=1")
	_, err := child.StdinPipe()
	must(t, err)
	output, err := child.StdoutPipe()
	must(t, err)
	must(t, child.Start())
	t.Cleanup(func() { _ = child.Wait() })
	address, err := bufio.NewReader(output).ReadString('\n')
	must(t, err)

	call, err := New(Config{}).call(t.Context(), "tcp", strings.TrimSpace(address))
	must(t, err)
	must(t, call.beginWatch())
	done := make(chan error, 1)
	go func() { done <- awaitOrderlyClose(t.Context(), call.socket) }()

	must(t, child.Process.Signal(syscall.SIGSTOP))
	select {
	case err := <-done:
		t.Fatalf("a frozen process gave %v", err)
	case <-time.After(300 * time.Millisecond):
	}
	must(t, child.Process.Kill())
	must(t, <-done)
}

func TestAwaitExitVouchesOnlyForAnOrderlyCloseAfterTheAcknowledgement(t *testing.T) {
	orderly := func(socket net.Conn) { _ = socket.Close() }
	for name, test := range map[string]struct {
		reply   []byte
		end     func(net.Conn)
		vouches bool
	}{
		"close":             {[]byte{acknowledgement}, orderly, true},
		"reset":             {[]byte{acknowledgement}, reset, false},
		"close before it":   {nil, orderly, false},
		"some other byte":   {[]byte{1}, orderly, false},
		"bytes, then close": {[]byte{acknowledgement, 1}, orderly, false},
	} {
		mock, err := net.Listen("tcp", "127.0.0.1:0")
		must(t, err)
		done := make(chan error, 1)
		go func() { done <- New(Config{}).AwaitExit(t.Context(), mock.Addr().String()) }()
		socket, err := mock.Accept()
		must(t, err)
		_, err = (&call{socket: socket, answer: greeting{version: version}}).respond()
		must(t, err)
		_, err = socket.Write(test.reply)
		must(t, err)
		test.end(socket)
		if err := <-done; (err == nil) != test.vouches {
			t.Errorf("%s: got %v", name, err)
		}
		must(t, mock.Close())
	}
}

func TestLiveListenerDropsAWatcherOnlyByReset(t *testing.T) {
	s := newServer(t, Config{})
	for name, misbehave := range map[string]func(*net.TCPConn){
		"speaks":      func(c *net.TCPConn) { _, _ = c.Write([]byte{1}) },
		"half-closes": func(c *net.TCPConn) { _ = c.CloseWrite() },
	} {
		call, err := New(Config{}).call(t.Context(), "tcp", s.Address())
		must(t, err)
		must(t, call.beginWatch())
		misbehave(call.socket.(*net.TCPConn))
		if err := awaitOrderlyClose(t.Context(), call.socket); !errors.Is(err, syscall.ECONNRESET) {
			t.Errorf("a watcher that %s: got %v, want a reset", name, err)
		}
	}
	s.awaitConnections(t, 0)
}
