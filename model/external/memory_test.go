package external

import (
	"bytes"
	"errors"
	"io"
	"os"
	"slices"
	"syscall"
	"testing"
	"time"

	"fernhollow.example/baton/model"
)

// sharer is the engine's end of a connection, which a test works by hand.
type sharer struct {
	t      *testing.T
	conn   *conn
	socket *os.File
	file   *os.File // on offer
}

const sharerBytes = 4 * minSharedBytes

var question, answer = bytes.Repeat([]byte("q"), minSharedBytes+1), bytes.Repeat([]byte("a"), minSharedBytes)

func newSharer(t *testing.T) *sharer {
	t.Helper()
	s := &sharer{t: t}
	ours, theirs, err := socketPair()
	s.check(err)
	s.conn, s.socket = newConn(ours, nil), theirs
	s.file, err = os.CreateTemp(t.TempDir(), "")
	s.check(err)
	t.Cleanup(func() { s.conn.close(errClosed); theirs.Close(); s.file.Close() })
	s.check(s.file.Truncate(sharerBytes))
	s.offer(s.file)
	return s
}

func (s *sharer) check(err error) {
	s.t.Helper()
	if err != nil {
		s.t.Fatal(err)
	}
}

// serve makes a call, and has reply answer it. It returns the kind of the request's frame.
func (s *sharer) serve(request call, reply func(body []byte)) (byte, error) {
	done := make(chan error, 1)
	go func() { done <- s.conn.do(request) }()
	var header [headerBytes]byte
	_, err := io.ReadFull(s.socket, header[:])
	s.check(err)
	body, err := io.ReadAll(io.LimitReader(s.socket, int64(littleEndian.Uint32(header[1:]))))
	s.check(err)
	reply(body)
	return header[0], <-done
}

func (s *sharer) sayDone(offers ...*os.File) {
	var control []byte
	for _, file := range offers {
		control = syscall.UnixRights(int(file.Fd()))
	}
	s.check(syscall.Sendmsg(int(s.socket.Fd()), []byte{replyDone, 0, 0, 0, 0}, control, nil, 0))
}

func (s *sharer) offer(file *os.File) {
	_, err := s.serve(call{kind: askClose}, func([]byte) { s.sayDone(file) })
	s.check(err)
}

// run answers a question through the file, and calls finish to reply.
func (s *sharer) run(finish func()) ([]byte, error) {
	out := make([]byte, len(answer))
	_, err := s.serve(call{kind: askRun, in: payloadOf(question), out: payloadOf(out), read: wantNoMore}, func(body []byte) {
		outAt, contents := littleEndian.Uint32(body[4:]), s.contents()
		if !bytes.Equal(contents[:littleEndian.Uint32(body)], question) || !isZero(contents[outAt:]) || outAt%sharedAlignment != 0 {
			s.t.Errorf("the question is wrong, or the answer's place at %d is not clear and aligned", outAt)
		}
		_, err := s.file.WriteAt(answer, int64(outAt))
		s.check(err)
		finish()
	})
	return out, err
}

func (s *sharer) kindOfImport(size int) byte {
	kind, err := s.serve(call{kind: askImport, in: payloadOf(make([]byte, size))}, func([]byte) { s.sayDone() })
	s.check(err)
	return kind
}

func (s *sharer) contents() []byte {
	contents, err := os.ReadFile(s.file.Name())
	s.check(err)
	return contents
}

func isZero(data []byte) bool { return !slices.ContainsFunc(data, func(b byte) bool { return b != 0 }) }

func TestAnEngineCannotChangeWhatWasAccepted(t *testing.T) {
	s := newSharer(t)
	for range 2 {
		out, err := s.run(func() { s.sayDone() })
		s.check(err)
		_, err = s.file.WriteAt(question, minSharedBytes)
		s.check(err)
		if !bytes.Equal(out, answer) {
			t.Error("the output is not what the engine had written when it replied")
		}
	}
}

func TestOnlyLargeCallsThatFitAreShared(t *testing.T) {
	s := newSharer(t)
	for size, want := range map[int]byte{
		minSharedBytes - 1: askImport, minSharedBytes: askShared, sharerBytes: askShared, sharerBytes + 1: askImport,
	} {
		if got := s.kindOfImport(size); got != want {
			t.Errorf("%d bytes went as %q, want %q", size, got, want)
		}
	}
	s.check(s.file.Truncate(2 * maxSharedBytes))
	s.offer(s.file)
	if mapped := len(s.conn.memory.bytes); mapped != maxSharedBytes {
		t.Errorf("%d bytes are mapped", mapped)
	}
}

func TestAFileThatShrinksLosesOnlyTheEngine(t *testing.T) {
	s := newSharer(t)
	_, during := s.run(func() { s.check(s.file.Truncate(0)); s.sayDone() })
	s = newSharer(t)
	s.check(s.file.Truncate(0))
	before := s.conn.do(call{kind: askImport, in: payloadOf(question)})
	for _, err := range []error{during, before} {
		if !errors.Is(err, model.ErrEngineLost) || !errors.Is(err, errFault) {
			t.Errorf("got %v", err)
		}
	}
}

func TestAnOfferWithNoRoomEndsTheLastOne(t *testing.T) {
	for _, path := range []string{os.DevNull, "memory_test.go"} { // one is empty, and the other not open for writing
		s := newSharer(t)
		useless, err := os.Open(path)
		s.check(err)
		out, err := s.run(func() { s.sayDone(useless) })
		useless.Close()
		if err != nil || !bytes.Equal(out, answer) {
			t.Errorf("the reply that came with %s was not read from the old memory: %v", path, err)
		}
		s.conn.freePages()
		if s.kindOfImport(minSharedBytes) != askImport || !bytes.HasPrefix(s.contents(), question) {
			t.Errorf("the old memory was touched after %s", path)
		}
	}
}

func TestIdlePagesAreFreed(t *testing.T) {
	s := newSharer(t)
	for range 2 {
		s.conn.idle.Stop()
		_, err := s.run(func() { s.sayDone() })
		s.check(err)
		if !s.conn.idle.Reset(0) {
			t.Fatal("the call set no timer")
		}
		for began := time.Now(); !isZero(s.contents()); time.Sleep(time.Millisecond) {
			if time.Since(began) > time.Minute {
				t.Fatal("the pages are still there")
			}
		}
	}
}

// A sidecar may still be in the call, and a fault would end all its connections.
func TestALostEnginesFileIsLetGoUnchanged(t *testing.T) {
	s := newSharer(t)
	_, err := s.run(func() { s.conn.close(errClosed) })
	s.conn.freePages()
	if !errors.Is(err, model.ErrEngineLost) || s.conn.memory.file != nil || !bytes.HasPrefix(s.contents(), question) {
		t.Errorf("got %v, and the file %v", err, s.conn.memory.file)
	}
}
