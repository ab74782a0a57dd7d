package socket

import (
	"crypto/rand"
	"encoding/binary"
	"errors"
	"os"
	"sync/atomic"
	"time"
	"unsafe"

	"fernhollow.example/baton/transport"
)

// This file takes large frames between two processes of one machine through shared memory. That is one copy,
// where the kernel makes two. The socket still says of each frame where it is, so it orders, delays and ends them as before.
//
// Neither end waits for the other, or trusts it to finish anything:
//
//   - A frame is announced only once it is whole, so a writer that stops leaves no part of one.
//   - Its place is used again only once the reader has moved on. While the ring is full, frames take the socket.
//   - A ring serves one direction of one connection, and cannot be resized, so no access to it can fault.

const (
	ringBytes = transport.MaxFrame
	// ringHeadBytes come before the ring: one page, which has a ringHead.
	ringHeadBytes = 4096
	// A connection gets a ring once it has sent ringBytes of large frames within ringRest, and loses it after as long with a quarter of that.
	ringRest = 2 * time.Second
	// maxRings is how many a transport writes to at once.
	maxRings = 8
)

// A note is a frame with noteFlag in its header, which is for the connection itself. Its first byte is its kind.
const (
	noteOffer  = 1 // then a ringName
	notePlaced = 2 // then a frame's position (8 bytes) and size (4)
	noteEnd    = 3

	placedBytes = 1 + 8 + 4
)

var errBadNote = errors.New("the peer sent a note that makes no sense")

// ringHead is what a ring's reader tells its writer.
type ringHead struct {
	opened atomic.Bool
	read   atomic.Uint64 // the position below which it needs nothing
}

// ring is either end's mapping. Positions only grow, and a frame's offset is its position modulo ringBytes.
type ring struct {
	memory *mapping
	head   *ringHead
	bytes  []byte
}

func ringIn(m *mapping) *ring {
	return &ring{memory: m, head: (*ringHead)(unsafe.Pointer(&m.bytes[0])), bytes: m.bytes[ringHeadBytes:]}
}

// ringName tells a process of the same machine and user where a ring's file is. Token is in the file's name.
type ringName struct {
	Process, Descriptor uint32
	Token               [16]byte
}

// ringWriter is the sending end's. The connection's sendMu guards it.
type ringWriter struct {
	slots chan struct{} // the transport's, one for each ring; nil if the peer can read none

	ring          *ring
	file          *os.File
	written, free uint64 // the end of the last frame, and the position below which nothing is needed
	timer         *time.Timer
	sent          int // in large frames, since the timer was set
}

// offer returns a note to send, if the connection has just earned a ring.
func (w *ringWriter) offer() []byte {
	if w.ring != nil || w.sent < ringBytes {
		return nil
	}
	select {
	case w.slots <- struct{}{}:
	default:
		return nil
	}
	var name ringName
	_, _ = rand.Read(name.Token[:]) // documented never to fail
	file, memory, err := createShared(name.Token, ringHeadBytes+ringBytes)
	if err != nil {
		<-w.slots
		w.slots = nil
		return nil
	}
	w.ring, w.file, w.written, w.free = ringIn(memory), file, 0, 0
	name.Process, name.Descriptor = uint32(os.Getpid()), uint32(file.Fd())
	note, _ := binary.Append([]byte{noteOffer}, binary.LittleEndian, name) // fails only for a type with no fixed size
	return note
}

// place copies a frame, given in two parts, into the ring and fills in its note. It reports false if there is no room.
func (w *ringWriter) place(head, tail, note []byte) bool {
	if w.ring == nil || !w.ring.head.opened.Load() {
		return false
	}
	size, at := uint64(len(head)+len(tail)), w.written
	w.free = max(w.free, w.ring.head.read.Load())
	empty := w.free >= w.written
	if empty || at%ringBytes+size > ringBytes { // a reader that keeps up then uses only the start, which stays in the cache
		at = (at + ringBytes - 1) / ringBytes * ringBytes
	}
	if empty {
		w.free = at
	}
	if at+size > w.free+ringBytes {
		return false
	}
	room := w.ring.bytes[at%ringBytes:]
	copy(room[copy(room, head):], tail)
	w.written, note[0] = at+size, notePlaced
	binary.LittleEndian.PutUint64(note[1:], at)
	binary.LittleEndian.PutUint32(note[9:], uint32(size))
	return true
}

// drop leaves the ring to its reader.
func (w *ringWriter) drop() {
	if w.ring == nil {
		return
	}
	<-w.slots
	w.ring.memory.close()
	_ = w.file.Close()
	w.ring, w.file = nil, nil
}

// ringReader is the receiving end's.
type ringReader struct {
	allowed bool // the peer seems to be on this machine
	ring    *ring
	end     uint64 // of the frame that was last returned
}

// take returns the frame that a note stands for, or nil if it stands for none.
func (r *ringReader) take(note []byte) ([]byte, error) {
	var name ringName
	switch {
	case len(note) == placedBytes && note[0] == notePlaced && r.ring != nil:
		at, size := binary.LittleEndian.Uint64(note[1:]), uint64(binary.LittleEndian.Uint32(note[9:]))
		offset := at % ringBytes
		if at < r.end || size == 0 || offset+size > ringBytes {
			return nil, errBadNote
		}
		r.end = at + size
		return r.ring.bytes[offset : offset+size : offset+size], nil
	case len(note) == 1 && note[0] == noteEnd:
		r.close()
	case len(note) == 1+binary.Size(name) && note[0] == noteOffer && r.allowed:
		r.close()
		_, _ = binary.Decode(note[1:], binary.LittleEndian, &name)                // its size is right
		if memory, err := openShared(name, ringHeadBytes+ringBytes); err == nil { // or else the writer goes on without
			r.ring = ringIn(memory)
			r.ring.head.opened.Store(true)
		}
	case len(note) == 0 || note[0] != noteOffer:
		return nil, errBadNote
	}
	return nil, nil
}

// release gives the writer the place of every frame that has been returned.
func (r *ringReader) release() {
	if r.ring != nil {
		r.ring.head.read.Store(r.end)
	}
}

func (r *ringReader) close() {
	if r.ring != nil {
		r.ring.memory.close()
		r.ring, r.end = nil, 0
	}
}
