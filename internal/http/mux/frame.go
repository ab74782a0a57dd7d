// Package mux carries many connections over one, so that many streams' tokens share a write.
//
// A [Stream] is a [net.Conn], and ordinary HTTP/1.1 runs over it. So a request is handled by the same code
// whether it has a socket of its own or not. One side of a [Session] opens streams, and the other has a [Listener].
// journal/front-door.md compares this with HTTP/2 and with two libraries.
package mux

import "encoding/binary"

// A frame is, in little-endian order:
//
//	8 bytes  the stream's number, which rises with each that is opened
//	1 byte   the kind
//	3 bytes  a size
type frame struct {
	stream uint64
	kind   kind
	size   int
}

const frameBytes = 12

type kind uint8

const (
	// kindOpen begins a stream. Each side may then send a window of data.
	kindOpen kind = iota + 1
	// kindData is followed by size bytes, at most maxData.
	kindData
	// kindCredit lets the other side send size bytes more.
	kindCredit
	// kindClose ends a stream in both directions. It gets no answer, and later frames of the stream are ignored.
	// For stream 0, which never exists, it asks the other side to open no more.
	kindClose
	// kindHold, kindRelease and kindReleased are of hold.go. Only a side that has asked for them gets the first two.
	kindHold
	kindRelease
	kindReleased
)

const (
	// MaxStreams is how many streams a session carries at once.
	MaxStreams = 1024
	// window is what a stream holds for a reader that does not read. A reader that waits with a larger
	// buffer may be sent that much, up to maxWindow. So memory follows what the reader has budgeted.
	window, maxWindow = 32 << 10, 1 << 20
	// maxData is what one stream sends before the next has its turn.
	maxData = 4 << 10
	// Data waits while fullQueue bytes are queued for the socket. Other frames never wait,
	// and a peer that lets them reach maxQueue loses its session.
	fullQueue, maxQueue = 256 << 10, 1 << 20
	// backlog is how many streams may wait to be accepted. Beyond it, each session may add only one at a time.
	backlog = 4096
)

func (f frame) append(dst []byte) []byte {
	dst = binary.LittleEndian.AppendUint64(dst, f.stream)
	return binary.LittleEndian.AppendUint32(dst, uint32(f.kind)|uint32(f.size)<<8)
}

func parseFrame(raw []byte) frame {
	word := binary.LittleEndian.Uint32(raw[8:])
	return frame{binary.LittleEndian.Uint64(raw), kind(word), int(word >> 8)}
}
