package store

import (
	"slices"
	"unsafe"
	"weak"
)

// maxFreeBytes bounds the free buffers that outlive a collection.
const maxFreeBytes = 1 << 20

// buffers are those of freed chunks, all of one size. Memory that is new to the process costs several
// times as much to fill.
type buffers struct {
	kept [][]byte
	// surplus is garbage that may be used again until it is collected. So it keeps no memory, and a
	// burst makes no new garbage. It is never more than the store once had in memory.
	surplus []weak.Pointer[byte]
}

// take returns a buffer with arbitrary contents.
func (b *buffers) take(size int) []byte {
	if len(b.kept) > 0 {
		return pop(&b.kept)
	}
	for len(b.surplus) > 0 {
		if start := pop(&b.surplus).Value(); start != nil {
			return unsafe.Slice(start, size)
		}
	}
	return make([]byte, size)
}

func (b *buffers) giveBack(buffer []byte) {
	if len(b.kept)*len(buffer) < maxFreeBytes {
		b.kept = append(b.kept, buffer)
	} else {
		b.surplus = append(b.surplus, weak.Make(&buffer[0]))
	}
}

func pop[T any](stack *[]T) T {
	last := len(*stack) - 1
	top := (*stack)[last]
	*stack = slices.Delete(*stack, last, last+1)
	return top
}
