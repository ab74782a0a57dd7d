package store

import (
	"unsafe"
	"weak"
)

// buffers are those of freed chunks, all of one size. They are garbage that may be used again until it is
// collected, so they keep no memory, and a burst of any size makes no new garbage. Memory that is new to
// the process costs several times as much to fill. There are never more than the store once had in memory.
type buffers []weak.Pointer[byte]

// take returns a buffer with arbitrary contents.
func (b *buffers) take(size int) []byte {
	for len(*b) > 0 {
		last := len(*b) - 1
		start := (*b)[last].Value()
		*b = (*b)[:last]
		if start != nil {
			return unsafe.Slice(start, size)
		}
	}
	return make([]byte, size)
}

func (b *buffers) giveBack(buffer []byte) { *b = append(*b, weak.Make(&buffer[0])) }
