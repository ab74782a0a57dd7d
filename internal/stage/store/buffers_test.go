package store

import (
	"bytes"
	"runtime"
	"testing"
)

func TestABurstOfBuffersIsUsedAgain(t *testing.T) {
	const size, count = 128 << 10, 64
	var free buffers
	burst := map[*byte][]byte{}
	for range count {
		buffer := free.take(size)
		burst[&buffer[0]] = buffer
	}
	for _, buffer := range burst {
		free.giveBack(buffer)
	}
	for range count {
		buffer := free.take(size)
		if len(buffer) != size || burst[&buffer[0]] == nil {
			t.Fatalf("got a buffer of %d bytes that is new or already taken", len(buffer))
		}
		delete(burst, &buffer[0])
	}
}

func TestFewFreeBuffersOutliveACollection(t *testing.T) {
	const size, count = 128 << 10, 64
	var free buffers
	for range count {
		free.giveBack(bytes.Repeat([]byte{1}, size))
	}
	runtime.GC()
	kept := 0
	for range count {
		kept += size * int(free.take(size)[0])
	}
	if kept != maxFreeBytes {
		t.Errorf("%d bytes have outlived a collection, want %d", kept, maxFreeBytes)
	}
}
