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

	watcher := New(Config{})
	call, err := watcher.watch(t.Context(), strings.TrimSpace(address))
	must(t, err)
	done := make(chan error, 1)
	go func() { done <- watcher.awaitExit(t.Context(), call.socket) }()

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
		listens bool
		vouches bool
	}{
		"close":                          {[]byte{acknowledgement}, orderly, false, true},
		"reset":                          {[]byte{acknowledgement}, reset, false, false},
		"close before it":                {nil, orderly, false, false},
		"some other byte":                {[]byte{1}, orderly, false, false},
		"bytes, then close":              {[]byte{acknowledgement, 1}, orderly, false, false},
		"close by a listener that stays": {[]byte{acknowledgement}, orderly, true, false},
	} {
		mock, err := net.Listen("tcp", "127.0.0.1:0")
		must(t, err)
		done := make(chan error, 1)
		go func() { done <- New(Config{}).AwaitExit(t.Context(), mock.Addr().String()) }()
		socket, err := mock.Accept()
		must(t, err)
		must(t, respond(socket))
		if test.listens {
			go func() {
				if again, err := mock.Accept(); err == nil {
					_ = errors.Join(respond(again), again.Close())
				}
			}()
		} else {
			must(t, mock.Close())
		}
		_, err = socket.Write(test.reply)
		must(t, err)
		test.end(socket)
		if err := <-done; (err == nil) != test.vouches {
			t.Errorf("%s: got %v", name, err)
		}
		_ = mock.Close()
	}
}

// respond is a listener's handshake with no key.
func respond(socket net.Conn) error {
	c := &call{socket: socket, answer: greeting{version: version}, introduction: introduction{segmentSize: segmentSize(newConn(socket).raw)}}
	_, err := c.respond()
	return err
}

// An unmarked SYN is what a listener gets from a proxy, even one that keeps both addresses.
func TestOnlyAMarkedConnectionHasTheMarkedSize(t *testing.T) {
	s := newServer(t, Config{})
	plain, err := New(Config{}).callNode(t.Context(), net.Dialer{}, s.Address())
	must(t, err)
	defer plain.hangUp()
	if size := plain.introduction.segmentSize; size <= markedSegment {
		t.Errorf("an unmarked connection has segments of %d bytes", size)
	}
}

func TestLiveListenerDropsAWatcherOnlyByReset(t *testing.T) {
	s := newServer(t, Config{})
	for name, misbehave := range map[string]func(*net.TCPConn){
		"speaks":      func(c *net.TCPConn) { _, _ = c.Write([]byte{1}) },
		"half-closes": func(c *net.TCPConn) { _ = c.CloseWrite() },
	} {
		call, err := New(Config{}).watch(t.Context(), s.Address())
		must(t, err)
		misbehave(call.socket.(*net.TCPConn))
		if err := awaitOrderlyClose(t.Context(), call.socket); !errors.Is(err, syscall.ECONNRESET) {
			t.Errorf("a watcher that %s: got %v, want a reset", name, err)
		}
	}
	s.awaitConnections(t, 0)
}
