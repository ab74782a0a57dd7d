package socket

import (
	"bytes"
	"encoding/binary"
	"slices"
	"testing"

	"fernhollow.example/baton/transport"
)

func encode(sizes ...int) (stream []byte) {
	for _, size := range sizes {
		stream = binary.LittleEndian.AppendUint32(stream, uint32(size))
		for range size {
			stream = append(stream, byte(len(stream)%251))
		}
	}
	return stream
}

// decodeWhole is the obvious decoder, for a stream that is all there.
func decodeWhole(stream []byte) (frames [][]byte, oversized bool) {
	for len(stream) >= headerBytes {
		size, rest := int(binary.LittleEndian.Uint32(stream)&^noteFlag), stream[headerBytes:]
		if size > transport.MaxFrame || size > len(rest) {
			return frames, size > transport.MaxFrame
		}
		frames, stream = append(frames, rest[:size]), rest[size:]
	}
	return frames, false
}

// feed passes a stream through an inbox. Each byte of pace, in turn, sizes one read; 0 is a wait.
func feed(t *testing.T, in *inbox, stream, pace []byte) (frames [][]byte, oversized bool) {
	t.Helper()
	for turn := 0; ; turn++ {
		for {
			frame, ok, err := in.next()
			if err != nil {
				return frames, true
			}
			if !ok {
				break
			}
			frames = append(frames, bytes.Clone(frame))
		}
		if len(stream) == 0 {
			return frames, false
		}
		step := int(pace[turn%len(pace)])
		space := in.space()
		if len(space) == 0 {
			t.Fatal("there is no space to read into")
		}
		if step == 0 {
			in.rest()
			continue
		}
		n := copy(space, stream[:min(step*step*step, len(stream))])
		in.commit(n)
		stream = stream[n:]
	}
}

// FuzzInbox decodes well-formed frames of fuzzed sizes and then arbitrary bytes, cut at any point.
func FuzzInbox(f *testing.F) {
	f.Add([]byte{}, []byte("GET / HTTP/1.1\r\n"), []byte{1})
	f.Add([]byte{0, 1, 16, 16, 2}, []byte{0, 0, 0x40, 0, 1}, []byte{1, 0, 3})
	f.Add([]byte{40, 40, 3, 63, 32, 1, 33}, []byte{1, 0, 0x40, 0}, []byte{255, 0, 20, 31})
	f.Fuzz(func(t *testing.T, roots, tail, pace []byte) {
		var sizes []int
		for i, root := range roots[:min(len(roots), 48)] {
			side := int(root % 72)
			sizes = append(sizes, max(side*side*side-i%9, 0)) // just under a cube, as 4 KiB and 32 KiB are
		}
		stream := append(encode(sizes...), tail...)
		want, wantOversized := decodeWhole(stream)
		got, oversized := feed(t, new(inbox), stream, append(pace, 9))
		if oversized != wantOversized || !slices.EqualFunc(got, want, bytes.Equal) {
			t.Fatalf("got %d frames, oversized %v; want %d, %v", len(got), oversized, len(want), wantOversized)
		}
	})
}

func TestHeaderAloneClaimsNoMemory(t *testing.T) {
	var in inbox
	feed(t, &in, encode(transport.MaxFrame)[:100], []byte{1})
	if in.space(); len(*in.buffer) != minReadBuffer {
		t.Errorf("100 bytes took a buffer of %d", len(*in.buffer))
	}
}

func TestBufferFollowsTraffic(t *testing.T) {
	var in inbox
	feed(t, &in, encode(1<<20), []byte{255})
	feed(t, &in, encode(slices.Repeat([]int{4}, 1000)...), []byte{2})
	if in.space(); len(*in.buffer) != minReadBuffer {
		t.Errorf("after many small reads the buffer has %d bytes", len(*in.buffer))
	}
	if in.rest(); in.buffer != nil {
		t.Error("an idle inbox kept its buffer")
	}
}

func TestHasFrameIsTrueOnlyForAWholeOne(t *testing.T) {
	stream := encode(0, 9)
	for have := range len(stream) + 1 {
		var in inbox
		in.commit(copy(in.space(), stream[:have]))
		for more := true; more; {
			has := in.hasFrame()
			if _, more, _ = in.next(); has != more {
				t.Errorf("with %d bytes, hasFrame is %v and next gives a frame: %v", have, has, more)
			}
		}
	}
}
