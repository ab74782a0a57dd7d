package link

import (
	"encoding/binary"
	"math/bits"
	"sync"
)

const (
	lengthBytes   = 4
	minChunkBytes = 1 << 10
	maxChunkBytes = 256 << 10 // unless one message needs more
)

// chunkPools[n] holds buffers of 1<<n bytes.
var chunkPools [32]sync.Pool

// outbox keeps a session's frames until the peer has them. Messages are lent, or copied once into the
// frame that carries them. Frames are cut from pooled chunks, so an idle session holds nothing.
type outbox struct {
	frames   []outFrame // numbered from acked+1
	acked    uint64
	bytes    int
	messages uint64 // ever

	chunk *[]byte
	used  int // of chunk
	start int // where the open frame starts in chunk; it is open if start < used
}

type outFrame struct {
	bytes []byte
	frees *[]byte // the chunk that ends with this frame
	tail  []byte  // follows bytes, and is on loan
	loan  Loan
}

func (f *outFrame) size() int { return len(f.bytes) + len(f.tail) }

func (o *outbox) last() uint64 { return o.acked + uint64(len(o.frames)) }

// add puts one message, given in two parts, into the open frame.
func (o *outbox) add(head, body []byte) {
	room := o.reserveMessage(len(head)+len(body), 0)
	copy(room[copy(room, head):], body)
}

// reserveMessage returns room for the first n bytes of a message that has some more on loan.
func (o *outbox) reserveMessage(n, lent int) []byte {
	o.messages++
	room := o.reserve(frameData, lengthBytes+n)
	binary.LittleEndian.PutUint32(room, uint32(n+lent))
	return room[lengthBytes:]
}

// reserve returns n more bytes of the open frame, and opens one of the given kind if need be.
func (o *outbox) reserve(kind uint8, n int) []byte {
	if o.chunk == nil || o.used+headerBytes+n > len(*o.chunk) {
		o.replaceChunk(headerBytes + n)
	}
	if !o.open() {
		(*o.chunk)[o.start] = kind
		o.used += headerBytes
		o.bytes += headerBytes
	}
	o.used += n
	o.bytes += n
	return (*o.chunk)[o.used-n : o.used]
}

func (o *outbox) replaceChunk(need int) {
	o.closeFrame()
	if o.chunk != nil {
		// The chunk has a frame that is not acknowledged, or ack would have freed it.
		o.frames[len(o.frames)-1].frees = o.chunk
	}
	class := bits.Len(uint(max(need, min(max(2*o.bytes, minChunkBytes), maxChunkBytes)) - 1))
	chunk, ok := chunkPools[class].Get().(*[]byte)
	if !ok {
		chunk = new(make([]byte, 1<<class))
	}
	o.chunk, o.start, o.used = chunk, 0, 0
}

func (o *outbox) open() bool { return o.start < o.used }

func (o *outbox) closeFrame() {
	if o.open() {
		o.frames = append(o.frames, outFrame{bytes: (*o.chunk)[o.start:o.used]})
		o.start = o.used
	}
}

// ack drops the frames up to a number, and reports whether there were any.
func (o *outbox) ack(sequence uint64) bool {
	if sequence <= o.acked || sequence > o.last() {
		return false
	}
	n := int(sequence - o.acked)
	for _, frame := range o.frames[:n] {
		o.bytes -= frame.size()
		freeChunk(frame.frees)
	}
	returnLoans(o.frames[:n])
	left := copy(o.frames, o.frames[n:])
	clear(o.frames[left:])
	o.frames, o.acked = o.frames[:left], sequence
	if o.bytes == 0 {
		freeChunk(o.chunk)
		o.chunk, o.start, o.used = nil, 0, 0
	}
	return true
}

func freeChunk(chunk *[]byte) {
	if chunk != nil {
		chunkPools[bits.Len(uint(len(*chunk)-1))].Put(chunk)
	}
}
