package store

import (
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

func TestFreeBuffersKeepNoMemory(t *testing.T) {
	const size = 128 << 10
	var free buffers
	buffer := free.take(size)
	buffer[0] = 1
	free.giveBack(buffer)
	runtime.GC()
	if got := free.take(size); len(got) != size || got[0] != 0 || len(free) != 0 {
		t.Error("a free buffer has outlived a collection")
	}
}
