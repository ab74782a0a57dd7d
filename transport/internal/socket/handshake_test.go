package socket

import (
	"bytes"
	"context"
	"errors"
	"io"
	"log/slog"
	"net"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"time"

	"fernhollow.example/baton/key"
)

const patience = 30 * time.Second

func must(tb testing.TB, err error) {
	tb.Helper()
	if err != nil {
		tb.Fatal(err)
	}
}

func wantError(t *testing.T, err error, text string) {
	t.Helper()
	if err == nil || !strings.Contains(err.Error(), text) {
		t.Errorf("got error %v, want %q", err, text)
	}
}

func eventually(t *testing.T, what string, holds func() bool) {
	t.Helper()
	for deadline := time.Now().Add(patience); !holds(); time.Sleep(time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatalf("never saw %s", what)
		}
	}
}

// server is a listener and its log.
type server struct {
	*listener
	logMu sync.Mutex
	log   bytes.Buffer
}

func newServer(tb testing.TB, config Config, adjust ...func(*limits)) *server {
	tb.Helper()
	s := &server{}
	config.Logger = slog.New(slog.NewTextHandler(s, nil))
	t := New(config)
	for _, f := range adjust {
		f(&t.limits)
	}
	l, err := t.Listen("127.0.0.1:0")
	must(tb, err)
	tb.Cleanup(func() { _ = l.Close() })
	s.listener = l.(*listener)
	return s
}

func (s *server) Write(line []byte) (int, error) {
	s.logMu.Lock()
	defer s.logMu.Unlock()
	return s.log.Write(line)
}

func (s *server) logged(text string) int {
	s.logMu.Lock()
	defer s.logMu.Unlock()
	return strings.Count(s.log.String(), text)
}

func (s *server) awaitLog(t *testing.T, text string) {
	t.Helper()
	eventually(t, text, func() bool { return s.logged(text) > 0 })
}

func (s *server) awaitConnections(t *testing.T, want int) {
	t.Helper()
	eventually(t, "the count of connections", func() bool {
		s.mu.Lock()
		defer s.mu.Unlock()
		return s.connections == want
	})
}

// connect dials with the given transport, and checks that a frame gets through.
func (s *server) connect(tb testing.TB, t *Transport) (dialled, accepted *conn) {
	tb.Helper()
	a, err := t.Dial(tb.Context(), s.Address())
	must(tb, err)
	b, err := s.Accept()
	must(tb, err)
	tb.Cleanup(func() { _, _ = a.Close(), b.Close() })
	must(tb, a.Send([]byte("hello")))
	if frame, err := b.Receive(); string(frame) != "hello" {
		tb.Fatalf("got %q, %v", frame, err)
	}
	return a.(*conn), b.(*conn)
}

// sendRaw opens a plain socket and writes to it.
func (s *server) sendRaw(t *testing.T, data []byte) net.Conn {
	t.Helper()
	socket, err := net.Dial("tcp", s.Address())
	must(t, err)
	t.Cleanup(func() { _ = socket.Close() })
	_, err = socket.Write(data)
	must(t, err)
	return socket
}

func awaitHangUp(t *testing.T, socket net.Conn) {
	t.Helper()
	must(t, socket.SetDeadline(time.Now().Add(patience)))
	if _, err := io.Copy(io.Discard, socket); errors.Is(err, os.ErrDeadlineExceeded) {
		t.Fatal("the listener kept the connection")
	}
}

func noTimeLimit(l *limits) { l.handshakeTime = time.Hour }

func TestBothEndsNameAMismatch(t *testing.T) {
	ours, theirs := key.Generate(), key.Generate()
	for _, test := range []struct {
		dialler, listener Config
		cause             string
	}{
		{Config{Key: theirs}, Config{Key: ours}, "different cluster key"},
		{Config{Key: theirs, TLS: true, Local: true}, Config{Key: ours, TLS: true, Local: true}, "different cluster key"},
		{Config{}, Config{Key: ours}, "no cluster key"},
		{Config{Key: ours}, Config{}, "no cluster key"},
		{Config{Key: ours}, Config{Key: ours, TLS: true}, "without TLS"},
	} {
		s := newServer(t, test.listener)
		log := &server{}
		test.dialler.Logger = slog.New(slog.NewTextHandler(log, nil))
		_, err := New(test.dialler).Dial(t.Context(), s.Address())
		wantError(t, err, test.cause)
		log.awaitLog(t, test.cause)
		wantError(t, New(test.dialler).AwaitExit(t.Context(), s.Address()), test.cause)
		s.awaitLog(t, test.cause)
		s.awaitConnections(t, 0)
	}
}

func TestADiallerReachesTheListenersWhoseKeyItHolds(t *testing.T) {
	before, after := strings.Repeat("1", 64), strings.Repeat("2", 64)
	var steps []*key.Key
	for _, text := range []string{before, before + " accept " + after, after + " accept " + before, after} {
		path := filepath.Join(t.TempDir(), "key")
		must(t, os.WriteFile(path, []byte(text), 0o600))
		k, err := key.Load(path)
		must(t, err)
		steps = append(steps, k)
	}
	refused := map[[2]int]bool{{0, 2}: true, {0, 3}: true, {3, 0}: true, {3, 1}: true}
	for _, config := range []Config{{}, {TLS: true}, {TLS: true, Local: true}} {
		for from := range steps {
			for to := range steps {
				config.Key, config.Logger = steps[to], slog.New(slog.DiscardHandler)
				s := newServer(t, config)
				config.Key = steps[from]
				if !refused[[2]int{from, to}] {
					s.connect(t, New(config))
					continue
				}
				_, err := New(config).Dial(t.Context(), s.Address())
				wantError(t, err, "must finish a step")
				s.awaitLog(t, "must finish a step")
			}
		}
	}
}

func TestOtherVersionIsNamed(t *testing.T) {
	s := newServer(t, Config{})
	awaitHangUp(t, s.sendRaw(t, greeting{version: version + 1}.encode()))
	s.awaitLog(t, "speaks version 3")
}

func TestListenerTakesOnlyAFreshProof(t *testing.T) {
	config := Config{Key: key.Generate(), Local: true}
	s := newServer(t, config)
	earlier, err := New(config).call(t.Context(), net.Dialer{}, "tcp", s.Address())
	must(t, err)
	defer earlier.socket.Close()
	for network, address := range map[string]string{"tcp": s.Address(), "unix": s.local.path()} {
		for _, proof := range []func(*call) []byte{
			(*call).listenerProof,
			func(*call) []byte { return earlier.diallerProof(purposeData) },
			func(c *call) []byte { return c.diallerProof(purposeWatch) },
		} {
			socket, err := net.Dial(network, address)
			must(t, err)
			c := &call{socket: socket, credentials: earlier.credentials, hello: earlier.hello}
			must(t, c.greet(credentialsOf(config)))
			_, err = socket.Write(append([]byte{byte(purposeData)}, proof(c)...))
			must(t, err)
			awaitHangUp(t, socket)
			must(t, socket.Close())
		}
	}
	s.awaitConnections(t, 0)
}

func TestUnsafeSettingsAreRefused(t *testing.T) {
	for _, address := range []string{":0", "0.0.0.0:0", "[::]:0"} {
		_, err := New(Config{}).Listen(address)
		wantError(t, err, "baton keygen")
	}
	_, err := New(Config{TLS: true}).Listen("127.0.0.1:0")
	wantError(t, err, "TLS needs a cluster key")
	_, err = New(Config{}).Listen("8080")
	wantError(t, err, "missing port")
}

func TestGarbageIsRefusedAtOnceWithoutFloodingTheLog(t *testing.T) {
	s := newServer(t, Config{}, noTimeLimit)
	for range 50 {
		awaitHangUp(t, s.sendRaw(t, []byte("G")))
	}
	s.awaitLog(t, "does not speak")
	if lines := s.logged("\n"); lines >= 25 {
		t.Errorf("50 refusals took %d lines", lines)
	}
	s.connect(t, New(Config{}))
}

func TestSlowHandshakeIsCut(t *testing.T) {
	s := newServer(t, Config{}, func(l *limits) { l.handshakeTime = 50 * time.Millisecond })
	awaitHangUp(t, s.sendRaw(t, []byte("bat")))
	s.awaitLog(t, "handshake did not finish")
}

func TestSilentPeersLockNobodyOut(t *testing.T) {
	s := newServer(t, Config{}, noTimeLimit, func(l *limits) { l.handshakes = 4 })
	oldest := s.sendRaw(t, nil)
	for range 10 {
		s.sendRaw(t, nil)
	}
	s.connect(t, New(Config{}))
	awaitHangUp(t, oldest)
	s.awaitLog(t, "too many handshakes")
}

func TestConnectionsAreLimited(t *testing.T) {
	s, dialler := newServer(t, Config{}, func(l *limits) { l.connections = 1 }), New(Config{})
	_, accepted := s.connect(t, dialler)
	call, err := dialler.callNode(t.Context(), net.Dialer{}, s.Address())
	must(t, err)
	defer call.socket.Close()
	wantError(t, call.beginWatch(), "acknowledgement")
	s.awaitLog(t, "limit of 1 connections")
	must(t, accepted.Close())
	s.connect(t, dialler)
}

func TestDialGivesUpOnASilentListener(t *testing.T) {
	silent, err := net.Listen("tcp", "127.0.0.1:0")
	must(t, err)
	defer silent.Close()
	ctx, cancel := context.WithTimeout(t.Context(), 50*time.Millisecond)
	defer cancel()
	if _, err := New(Config{}).Dial(ctx, silent.Addr().String()); !errors.Is(err, context.DeadlineExceeded) {
		t.Errorf("got %v, want a timeout", err)
	}
}

func TestUnixSocketIsUsedOnlyWhenBothEndsCan(t *testing.T) {
	check := func(s *server, local bool, want string) {
		t.Helper()
		if dialled, _ := s.connect(t, New(Config{Local: local})); dialled.socket.RemoteAddr().Network() != want {
			t.Errorf("connected to %v, want %s", dialled.socket.RemoteAddr(), want)
		}
	}
	check(newServer(t, Config{}), true, "tcp")
	s := newServer(t, Config{Local: true})
	check(s, true, "unix")
	check(s, false, "tcp")
	must(t, s.sockets[1].Close()) // as it looks from another host
	check(s, true, "tcp")
	if lines := s.logged("\n"); lines > 0 {
		t.Errorf("the listener logged %d refusals", lines)
	}
}
