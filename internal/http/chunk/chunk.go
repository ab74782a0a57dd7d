// Package chunk reads and writes single chunks of an HTTP/1.1 body. Going round net/http spares each
// token several buffers, which are cold when there are many streams.
package chunk

import (
	"bytes"
	"slices"
	"strconv"
)

const lineEnd = "\r\n"

// Wrap makes a chunk of some data, in place. The data must not be empty, since that would end the body.
func Wrap(data []byte) []byte {
	var room [18]byte
	head := append(strconv.AppendInt(room[:0], int64(len(data)), 16), lineEnd...)
	return append(slices.Insert(data, 0, head...), lineEnd...)
}

// Unwrap returns the data of exactly one whole chunk, and nil for any other bytes.
func Unwrap(chunk []byte) []byte {
	head, rest, _ := bytes.Cut(chunk, []byte(lineEnd))
	data, ended := bytes.CutSuffix(rest, []byte(lineEnd))
	var room [16]byte
	if !ended || !bytes.Equal(head, strconv.AppendInt(room[:0], int64(len(data)), 16)) {
		return nil
	}
	return data
}

// keptBytes is the largest buffer that a stream keeps between writes.
const keptBytes = 24 << 10

// Reuse empties a buffer that has been written. It drops a large one, which a stream seldom needs twice.
func Reuse(buffer []byte) []byte {
	if cap(buffer) > keptBytes {
		return nil
	}
	return buffer[:0]
}
