package socket

import (
	"encoding/binary"
	"fmt"

	"fernhollow.example/baton/transport"
)

const (
	headerBytes = 4
	noteFlag    = 1 << 31 // see ring.go

	minReadBuffer = 4 << 10
	// maxBatchBuffer is how far a buffer grows just to take more frames in one read.
	maxBatchBuffer = 256 << 10
	// largeFrame is the size from which one more read costs less than moving part of a frame.
	largeFrame = 32 << 10
	// shrinkAfter is how many reads in a row must leave the buffer mostly unused before it halves.
	shrinkAfter = 32
)

func frameSizeError(size uint64) error {
	return fmt.Errorf("a frame of %d bytes is over the limit of %d", size, transport.MaxFrame)
}

// inbox cuts a stream of bytes into frames, in place. It does no I/O: when next has no frame, the
// caller reads into space and calls commit.
//
// Its buffer grows with the bytes that have come, never with what a header claims.
type inbox struct {
	buffer     *[]byte // nil while the connection is idle
	start, end int     // the bytes that are not yet returned
	want       int     // the size, with its header, of the frame at start; 0 until that is known
	isNote     bool    // what next last returned
	size       int     // what recent traffic says the buffer should be
	lightReads int
}

func (in *inbox) empty() bool { return in.start == in.end }

func (in *inbox) hasFrame() bool {
	unread := in.end - in.start - headerBytes
	return unread >= 0 && uint64(binary.LittleEndian.Uint32((*in.buffer)[in.start:])) <= uint64(unread)
}

// next returns the next frame, if all of it has come.
func (in *inbox) next() (frame []byte, ok bool, err error) {
	in.want = 0
	if in.end-in.start < headerBytes {
		return nil, false, nil
	}
	data := (*in.buffer)[in.start:in.end]
	header := binary.LittleEndian.Uint32(data)
	size := header &^ noteFlag
	if size > transport.MaxFrame {
		return nil, false, frameSizeError(uint64(header))
	}
	in.isNote = size != header
	if in.want = headerBytes + int(size); in.want > len(data) {
		return nil, false, nil
	}
	in.start += in.want
	return data[headerBytes:in.want:in.want], true, nil
}

// space returns room for at least one byte. Frames that next has returned are no longer valid.
func (in *inbox) space() []byte {
	unread := in.end - in.start
	in.size = max(in.size, minReadBuffer)
	for in.size <= unread {
		in.size *= 2
	}
	switch old := in.buffer; {
	case old == nil:
		in.buffer = getBuffer(in.size)
	case len(*old) != in.size:
		in.buffer = getBuffer(in.size)
		in.start, in.end = 0, copy(*in.buffer, (*old)[in.start:in.end])
		putBuffer(old)
	case in.start > 0 && (in.want < largeFrame || in.start+in.want > len(*old)):
		in.start, in.end = 0, copy(*old, (*old)[in.start:in.end])
	}
	limit := len(*in.buffer)
	if in.want >= largeFrame {
		// Stop after the next header, so that no more than that has to move.
		limit = min(limit, in.start+in.want+headerBytes)
	}
	return (*in.buffer)[in.end:limit]
}

// commit counts n bytes that were read into space, and adapts the buffer's size to them.
func (in *inbox) commit(n int) {
	in.end += n
	if in.end == in.size && in.size < maxBatchBuffer {
		in.size *= 2
	}
	if max(in.end, in.want) > in.size/4 {
		in.lightReads = 0
	} else if in.lightReads++; in.lightReads == shrinkAfter {
		in.size, in.lightReads = in.size/2, 0
	}
}

// rest gives the buffer back before a wait, if it holds nothing.
func (in *inbox) rest() {
	if in.empty() {
		putBuffer(in.buffer)
		in.buffer, in.start, in.end = nil, 0, 0
	}
}
