package socket

import (
	"errors"
	"fmt"
	"io"
	"testing"
	"time"

	"fernhollow.example/baton/key"
)

func TestOversizedHeaderBreaksTheConnection(t *testing.T) {
	a, b := newServer(t, Config{}).connect(t, New(Config{}))
	_, err := a.socket.Write([]byte{0xff, 0xff, 0xff, 0xff})
	must(t, err)
	_, err = b.Receive()
	wantError(t, err, "4294967295 bytes is over the limit")
	awaitHangUp(t, a.socket)
}

func TestCloseInsideAFrameIsNoCleanEnd(t *testing.T) {
	a, b := newServer(t, Config{}).connect(t, New(Config{}))
	_, err := a.socket.Write(encode(100)[:50])
	must(t, errors.Join(err, a.Close()))
	if _, err := b.Receive(); !errors.Is(err, io.ErrUnexpectedEOF) {
		t.Errorf("got %v, want an unexpected EOF", err)
	}
}

func TestOnlyTLSHidesFrames(t *testing.T) {
	for _, config := range []Config{{Key: key.Generate()}, {Key: key.Generate(), TLS: true}} {
		a, b := newServer(t, config).connect(t, New(config))
		must(t, a.Send([]byte("a private prompt")))
		wire := make([]byte, headerBytes+len("a private prompt"))
		_, err := io.ReadFull(b.socket, wire)
		must(t, err)
		if hidden := string(wire[headerBytes:]) != "a private prompt"; hidden != config.TLS {
			t.Errorf("with TLS %v the wire has %q", config.TLS, wire)
		}
	}
}

func TestAConnectionIsDrainedOnlyWhileItsReaderWaits(t *testing.T) {
	for _, config := range []Config{{}, {Key: key.Generate(), TLS: true}} {
		a, b := newServer(t, config).connect(t, New(config))
		frames := make(chan error)
		receive := func() {
			_, err := b.Receive()
			frames <- err
		}
		go receive()
		for deadline := time.Now().Add(time.Minute); !b.Drained(); time.Sleep(time.Millisecond) {
			if time.Now().After(deadline) {
				t.Fatalf("with TLS %v, a reader that waits has not drained it", config.TLS)
			}
		}
		must(t, a.Send([]byte("a heartbeat")))
		must(t, <-frames)
		if b.Drained() {
			t.Errorf("with TLS %v, it is drained while a frame is being handled", config.TLS)
		}
	}
}

func TestBytesInTheKernelAreNotDrained(t *testing.T) {
	a, b := newServer(t, Config{}).connect(t, New(Config{}))
	b.reader.waits.Store(true) // as for a reader that has yet to get a core
	must(t, a.Send([]byte("a heartbeat")))
	for deadline := time.Now().Add(time.Minute); b.Drained(); time.Sleep(time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatal("it is drained")
		}
	}
	if frame, err := b.Receive(); string(frame) != "a heartbeat" {
		t.Errorf("then it has %q and %v", frame, err)
	}
}

func TestFrameAllocatesNothing(t *testing.T) {
	a, b := newServer(t, Config{}).connect(t, New(Config{}))
	frames := [][]byte{make([]byte, 100), make([]byte, 9000)}
	allocations := testing.AllocsPerRun(1000, func() {
		must(t, a.Send(frames...))
		for range frames {
			_, err := b.Receive()
			must(t, err)
		}
	})
	if allocations != 0 {
		t.Errorf("two frames make %v allocations", allocations)
	}
}

// BenchmarkEcho sends a frame and waits for it to come back, so one operation is two hops.
func BenchmarkEcho(b *testing.B) {
	k := key.Generate()
	for _, plane := range []struct {
		name string
		Config
	}{{"tcp", Config{Key: k}}, {"unix", Config{Key: k, Local: true}}, {"tls", Config{Key: k, TLS: true}}} {
		for _, size := range []int{64, 8 << 10, 256 << 10} {
			b.Run(fmt.Sprint(plane.name, "/", size), func(b *testing.B) {
				near, far := newServer(b, plane.Config).connect(b, New(plane.Config))
				go func() {
					for {
						if frame, err := far.Receive(); err != nil || far.Send(frame) != nil {
							return
						}
					}
				}()
				frame := make([]byte, size)
				b.SetBytes(2 * int64(size))
				b.ReportAllocs()
				for b.Loop() {
					err := near.Send(frame)
					if err == nil {
						_, err = near.Receive()
					}
					if err != nil {
						b.Fatal(err)
					}
				}
			})
		}
	}
}
