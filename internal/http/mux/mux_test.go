package mux

import (
	"bytes"
	"crypto/rand"
	"errors"
	"io"
	"net"
	"os"
	"slices"
	"sync"
	"testing"
	"time"
)

const patience = 20 * time.Second

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func sockets(t *testing.T) (near, far *net.TCPConn) {
	t.Helper()
	t.Parallel()
	return socketPair(t)
}

func socketPair(t *testing.T) (near, far *net.TCPConn) {
	t.Helper()
	listener, err := net.ListenTCP("tcp", &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)})
	must(t, err)
	defer listener.Close()
	near, err = net.DialTCP("tcp", nil, listener.Addr().(*net.TCPAddr))
	must(t, err)
	far, err = listener.AcceptTCP()
	must(t, err)
	t.Cleanup(func() { _, _ = near.Close(), far.Close() })
	return near, far
}

type rig struct {
	t              *testing.T
	client, server *Session
	listener       *Listener
}

func newRig(t *testing.T) rig {
	t.Helper()
	near, far := sockets(t)
	listener := NewListener()
	return rig{t, Client(near), listener.Serve(far), listener}
}

func (r rig) open() (opened, accepted *Stream) {
	r.t.Helper()
	opened = r.client.Open()
	r.client.flush()
	conn, err := r.listener.Accept()
	must(r.t, err)
	must(r.t, errors.Join(opened.SetDeadline(time.Now().Add(patience)), conn.SetDeadline(time.Now().Add(patience))))
	return opened, conn.(*Stream)
}

func awaitEnd(t *testing.T, s *Session) {
	t.Helper()
	select {
	case <-s.Done():
	case <-time.After(patience):
		t.Fatal("the session goes on")
	}
}

func TestEachStreamGetsItsOwnBytesInOrder(t *testing.T) {
	r := newRig(t)
	var all sync.WaitGroup
	for i := range 60 {
		opened, accepted := r.open()
		want := make([]byte, 1+i*i*97)
		_, _ = rand.Read(want)
		all.Go(func() { _, _ = opened.Write(want[opened.TryWrite(want):]) })
		all.Go(func() {
			_, _ = io.CopyN(accepted, accepted, int64(len(want)))
			accepted.Close()
		})
		all.Go(func() {
			if got, err := io.ReadAll(opened); err != nil || !bytes.Equal(got, want) {
				t.Errorf("stream %d got %d of %d bytes, and %v", i, len(got), len(want), err)
			}
		})
	}
	all.Wait()
}

func TestReadersThatStopHoldOnlyAWindowEach(t *testing.T) {
	r := newRig(t)
	for range MaxStreams - 1 {
		_, stalled := r.open()
		_, err := stalled.Write(make([]byte, window))
		if must(t, err); stalled.TryWrite([]byte("more")) != 0 {
			t.Fatal("a stream took more than its window")
		}
	}
	opened, accepted := r.open()
	go func() { _, _ = accepted.Write(make([]byte, 10*window)) }()
	_, err := io.CopyN(io.Discard, opened, 10*window)
	must(t, err)
	if r.client.Open() != nil {
		t.Error("a full session opened a stream")
	}
	opened.Close()
	if _, err := accepted.Read(make([]byte, 1)); !errors.Is(err, io.EOF) {
		t.Errorf("a hang-up came as %v", err)
	}
	if _, err := accepted.Write([]byte("late")); err == nil {
		t.Error("a write to a client that has left did not fail")
	}
	r.open()
}

func TestAnEarlyAnswerOutlastsTheRequestsWrite(t *testing.T) {
	opened, accepted := newRig(t).open()
	accepted.TryWrite([]byte("no"))
	accepted.Close()
	_, err := opened.Write(make([]byte, 2*window))
	must(t, err)
	if got, err := io.ReadAll(opened); string(got) != "no" || err != nil {
		t.Errorf("got %q, %v", got, err)
	}
}

func TestALostSessionLeavesWhatHadComeAndIsNoProperEnd(t *testing.T) {
	r := newRig(t)
	opened, accepted := r.open()
	accepted.TryWrite([]byte("half"))
	_, err := opened.Read(make([]byte, 1))
	must(t, err)
	r.server.Close()
	awaitEnd(t, r.client)
	if got, err := io.ReadAll(opened); string(got) != "alf" || err == nil || errors.Is(err, io.EOF) || r.client.Open() != nil {
		t.Errorf("got %q, %v", got, err)
	}
}

func TestARetiredSessionEndsAfterItsStreams(t *testing.T) {
	r := newRig(t)
	opened, accepted := r.open()
	r.server.Retire()
	late := r.client.Open()
	_, _ = late.Write([]byte("late"))
	if _, err := late.Read(make([]byte, 1)); !errors.Is(err, io.EOF) {
		t.Errorf("a late stream got %v", err)
	}
	accepted.TryWrite([]byte("all"))
	accepted.Close()
	awaitEnd(t, r.server)
	if got, err := io.ReadAll(opened); string(got) != "all" || err != nil {
		t.Errorf("got %q, %v", got, err)
	}
}

func TestDeadlinesEndWaitsAndCanBeLifted(t *testing.T) {
	opened, accepted := newRig(t).open()
	must(t, opened.SetReadDeadline(time.Now().Add(10*time.Millisecond)))
	_, readErr := opened.Read(make([]byte, 1))
	time.AfterFunc(10*time.Millisecond, func() { _ = opened.SetWriteDeadline(time.Unix(1, 0)) })
	_, writeErr := opened.Write(make([]byte, 2*window))
	if !errors.Is(readErr, os.ErrDeadlineExceeded) || !errors.Is(writeErr, os.ErrDeadlineExceeded) {
		t.Fatalf("got %v and %v", readErr, writeErr)
	}
	must(t, opened.SetDeadline(time.Time{}))
	accepted.TryWrite([]byte("!"))
	_, err := opened.Read(make([]byte, 1))
	must(t, err)
}

func TestAPeerThatBreaksALimitLosesItsSession(t *testing.T) {
	open := frame{1, kindOpen, 0}.append(nil)
	data := append(frame{1, kindData, maxData}.append(nil), make([]byte, maxData)...)
	for name, frames := range map[string][]byte{
		"past the window": bytes.Repeat(data, window/maxData+1),
		"a large frame":   frame{1, kindData, maxData + 1}.append(nil),
		"too much credit": frame{1, kindCredit, maxWindow}.append(nil),
		"a number again":  open,
		"no frame":        []byte("GET / HTTP/1.1\r\n\r\n"),
	} {
		t.Run(name, func(t *testing.T) {
			near, far := sockets(t)
			session := NewListener().Serve(far)
			_, _ = near.Write(slices.Concat(open, frames))
			awaitEnd(t, session)
		})
	}
}

func TestAPeerThatOnlyOpensStreamsTakesBoundedMemoryAndShutsNobodyOut(t *testing.T) {
	r := newRig(t)
	near, far := socketPair(t)
	r.listener.Serve(far)
	defer r.listener.Close()
	var frames []byte
	for id := uint64(1); id <= 3*backlog; id++ {
		frames = frame{id, kindClose, 0}.append(frame{id, kindOpen, 0}.append(frames))
	}
	go func() { _, _ = near.Write(frames) }()
	awaitWaiting := func(want int) {
		t.Helper()
		for began := time.Now(); r.waiting() != want; time.Sleep(time.Millisecond) {
			if time.Since(began) > patience {
				t.Fatalf("%d streams wait, not %d", r.waiting(), want)
			}
		}
	}
	awaitWaiting(backlog)
	_, _ = r.client.Open().Write([]byte("!"))
	awaitWaiting(backlog + 1)
	_, _ = r.listener.Accept()
	if second, _ := r.listener.Accept(); second.(*Stream).session != r.server {
		t.Error("the other session's stream stands behind the flood")
	}
}

func (r rig) waiting() int {
	r.listener.mu.Lock()
	defer r.listener.mu.Unlock()
	return r.listener.waiting
}
