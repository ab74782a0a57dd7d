package socket

import (
	"math/bits"
	"sync"
)

// buffers holds spare buffers by the logarithm of their size. All connections share them, so the
// few that are busy reuse memory that is still in the cache.
var buffers [bits.UintSize]sync.Pool

// getBuffer returns a buffer whose length is the least power of two that holds size bytes.
func getBuffer(size int) *[]byte {
	class := sizeClass(size)
	if buffer, ok := buffers[class].Get().(*[]byte); ok {
		return buffer
	}
	buffer := make([]byte, 1<<class)
	return &buffer
}

func putBuffer(buffer *[]byte) { buffers[sizeClass(len(*buffer))].Put(buffer) }

func sizeClass(size int) int { return bits.Len(uint(size - 1)) }
