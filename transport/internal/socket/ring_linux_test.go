package socket

import (
	"bytes"
	"encoding/binary"
	"math/rand/v2"
	"os"
	"testing"
	"time"

	"fernhollow.example/baton/key"
)

// numbered returns a frame that differs from others in every part.
func numbered(number, size int) []byte {
	return bytes.Repeat([]byte{byte(number), byte(number >> 8), 7}, size/3+1)[:size]
}

func expectFrame(t *testing.T, c *conn, want []byte) []byte {
	t.Helper()
	got, err := c.Receive()
	if must(t, err); !bytes.Equal(got, want) {
		t.Fatalf("got another frame than the one of %d bytes that was sent", len(want))
	}
	return got
}

// connectByRing returns a connection whose first end has earned a ring.
func connectByRing(t *testing.T, config Config) (a, b *conn) {
	t.Helper()
	a, b = newServer(t, config).connect(t, New(config))
	a.ringOut.timer = time.NewTimer(time.Hour) // so that a slow test keeps its ring
	for number := 0; b.ringIn.ring == nil; number++ {
		if number == 100 {
			t.Fatal("100 MiB of large frames have earned no ring")
		}
		must(t, a.Send(numbered(number, 1<<20)))
		expectFrame(t, b, numbered(number, 1<<20))
	}
	return a, b
}

func TestFramesKeepTheirOrderThroughARingThatFills(t *testing.T) {
	for _, config := range []Config{{}, {Local: true}, {Key: key.Generate(), TLS: true}} {
		a, b := connectByRing(t, config)
		random, number := rand.New(rand.NewPCG(1, 2)), 0
		for range 12 {
			var sent [][]byte
			for range 1 + random.IntN(24) {
				number++
				frame := numbered(number, 1+random.IntN(1<<(12+random.IntN(10))))
				cut := random.IntN(len(frame))
				must(t, a.SendSplit([][]byte{frame[:cut]}, [][]byte{frame[cut:]}))
				sent = append(sent, frame)
			}
			for _, frame := range sent {
				expectFrame(t, b, frame)
			}
		}
		if a.ringOut.written < 3*ringBytes {
			t.Errorf("the ring got only to position %d", a.ringOut.written)
		}
	}
}

func TestAFrozenReaderNeitherBlocksItsWriterNorLosesItsFrame(t *testing.T) {
	a, b := connectByRing(t, Config{})
	const size, frames = 300 << 10, 3 * ringBytes / (300 << 10)
	must(t, a.Send(numbered(0, size)))
	held := expectFrame(t, b, numbered(0, size))
	for number := 1; number <= frames; number++ {
		must(t, a.Send(numbered(number, size)))
	}
	if b.ringIn.end == 0 || !bytes.Equal(held, numbered(0, size)) {
		t.Error("the frame that the reader holds was not in the ring, or has changed")
	}
	for number := 1; number <= frames; number++ {
		expectFrame(t, b, numbered(number, size))
	}
}

func TestARingOutlastsItsWriterAndCannotBeShrunk(t *testing.T) {
	a, b := connectByRing(t, Config{})
	must(t, a.Send(numbered(1, 100<<10)))
	if a.ringOut.file.Truncate(0) == nil {
		t.Error("the ring's file could be emptied")
	}
	a.ringOut.drop()
	must(t, a.Close())
	expectFrame(t, b, numbered(1, 100<<10))
	if _, err := b.Receive(); err == nil || b.ringIn.ring != nil {
		t.Errorf("after the last frame, got %v, and the ring is %v", err, b.ringIn.ring)
	}
}

func TestAQuietConnectionGivesItsRingBack(t *testing.T) {
	a, b := connectByRing(t, Config{})
	a.ringOut.sent = 0
	a.tendRing()
	must(t, a.Send([]byte("small")))
	if expectFrame(t, b, []byte("small")); b.ringIn.ring != nil || len(a.ringOut.slots) > 0 {
		t.Error("an end has kept the ring")
	}
}

func TestABadPlaceBreaksTheConnection(t *testing.T) {
	a, b := connectByRing(t, Config{})
	note := binary.LittleEndian.AppendUint64([]byte{notePlaced}, 5*ringBytes-10)
	a.addNote(binary.LittleEndian.AppendUint32(note, 11))
	must(t, a.flush())
	_, err := b.Receive()
	wantError(t, err, "makes no sense")
}

// A peer in another container has numbers that mean something else here.
func TestOnlyTheOfferedRingIsOpened(t *testing.T) {
	name := ringName{Process: uint32(os.Getpid()), Token: [16]byte{1}}
	other, memory, err := createShared([16]byte{2}, ringHeadBytes+ringBytes)
	must(t, err)
	defer memory.close()
	defer func() { _ = other.Close() }()
	name.Descriptor = uint32(other.Fd())
	if _, err := openShared(name, ringHeadBytes+ringBytes); err == nil {
		t.Error("a file with another token was opened")
	}
}

func TestAnEarlierReleaseIsOfferedNoRing(t *testing.T) {
	a, _ := newServer(t, Config{}).connect(t, New(Config{}))
	a.ringOut.slots = nil
	if a.allowRings(greeting{version: version, nonce: [16]byte{9, 9, 9, 9}}, make(chan struct{}, 1)); a.ringOut.slots != nil {
		t.Error("it would be sent notes, which it takes for frames that are too large")
	}
}
