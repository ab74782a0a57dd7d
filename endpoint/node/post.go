package node

import (
	"sync"

	"fernhollow.example/baton/internal/base/fifo"
	"fernhollow.example/baton/transport"
)

// This file takes writes out of the node's lock. A write costs more than the event that caused it, so a turn
// only copies its frames. They are written when it has ended, while another core takes the next turn.

// maxParcel is the most bytes that wait for one connection. More are written at once, since copying them would cost as much.
const maxParcel = 32 << 10

// parcel is the frames that wait for one connection.
type parcel struct {
	bytes  [maxParcel]byte
	used   int
	frames [][]byte
}

var parcels = sync.Pool{New: func() any { return new(parcel) }}

// outlet is the sending end of a connection.
type outlet struct {
	writing sync.Mutex // keeps the frames in order; taken before post.mu
	parcel  *parcel    // guarded by post.mu; nil if nothing waits
}

// post has the connections with frames to write. Every goroutine that ends a turn helps, so one
// that loses its core holds up a single connection.
type post struct {
	mu  sync.Mutex
	due fifo.Queue[delivery]
}

type delivery struct {
	outlet *outlet
	wire   transport.Conn
}

// send does not keep the frames.
func (p *post) send(o *outlet, wire transport.Conn, frames [][]byte) {
	if !p.pack(o, wire, frames) {
		p.write(o, wire, frames)
	}
}

// pack reports whether the frames fit in the connection's parcel.
func (p *post) pack(o *outlet, wire transport.Conn, frames [][]byte) bool {
	size := 0
	for _, frame := range frames {
		size += len(frame)
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	if size > maxParcel || o.parcel != nil && o.parcel.used+size > maxParcel {
		return false
	}
	if o.parcel == nil {
		o.parcel, _ = parcels.Get().(*parcel)
		p.due.Push(delivery{o, wire})
	}
	for _, frame := range frames {
		packed := append(o.parcel.bytes[o.parcel.used:o.parcel.used], frame...)
		o.parcel.frames, o.parcel.used = append(o.parcel.frames, packed), o.parcel.used+len(frame)
	}
	return true
}

// deliver writes the parcels that are due now. Later ones are left to their own turns.
func (p *post) deliver() {
	p.mu.Lock()
	defer p.mu.Unlock()
	for left := p.due.Len(); left > 0 && p.due.Len() > 0; left-- {
		next := p.due.Pop()
		p.mu.Unlock()
		p.write(next.outlet, next.wire, nil)
		p.mu.Lock()
	}
}

// write sends a connection's parcel, if it has one, and then some more frames.
func (p *post) write(o *outlet, wire transport.Conn, frames [][]byte) {
	o.writing.Lock()
	defer o.writing.Unlock()
	p.mu.Lock()
	waiting := o.parcel
	o.parcel = nil
	p.mu.Unlock()
	if waiting != nil {
		frames = append(waiting.frames, frames...)
		defer func() {
			clear(frames)
			waiting.frames, waiting.used = frames[:0], 0
			parcels.Put(waiting)
		}()
	}
	if len(frames) > 0 && wire.Send(frames...) != nil {
		_ = wire.Close() // its reader reports the break
	}
}

// writeSplit is write for frames in two parts. Only a turn calls it, so no new parcel can come between its two writes.
func (p *post) writeSplit(o *outlet, wire transport.Conn, heads, tails [][]byte) {
	p.write(o, wire, nil)
	o.writing.Lock()
	defer o.writing.Unlock()
	if sendSplit(wire, heads, tails) != nil {
		_ = wire.Close()
	}
}

var joinedFrames = sync.Pool{New: func() any { return new([]byte) }}

func sendSplit(wire transport.Conn, heads, tails [][]byte) (err error) {
	if gathering, ok := wire.(transport.Gathering); ok {
		return gathering.SendSplit(heads, tails)
	}
	joined, _ := joinedFrames.Get().(*[]byte)
	defer joinedFrames.Put(joined)
	for i := 0; i < len(heads) && err == nil; i++ {
		*joined = append(append((*joined)[:0], heads[i]...), tails[i]...)
		err = wire.Send(*joined)
	}
	return err
}
