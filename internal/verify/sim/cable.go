package sim

import (
	"time"

	"fernhollow.example/baton/internal/base/fifo"
	"fernhollow.example/baton/internal/sys/clock"
)

// This file limits a machine's bandwidth as the referee does, with a plain queue in each direction,
// and gives each connection the part of TCP that decides how full those queues get.

const (
	// A cable lets cableBurst bytes through at once, and drops what would wait longer than cableQueue.
	cableBurst = 256 << 10
	cableQueue = 50 * time.Millisecond
	// A packet carries packetBytes and costs packetHeader more. The kernel sends up to segmentBytes as one.
	packetBytes, packetHeader = 1448, 66
	segmentBytes              = 64 << 10
	firstWindowBytes          = congestionWindow * packetBytes
	// Linux keeps at most ownQueueBytes of a connection in its own machine's queue, and stops doubling
	// a window once packets wait for slowStartWait.
	ownQueueBytes = 2 * segmentBytes
	slowStartWait = 4 * time.Millisecond
)

// cable is one direction of a machine's link, which all its connections share. The zero value has no limit.
type cable struct {
	bytesPerSecond float64
	freeAt         clock.Time
}

func (h *host) plugIn(mbit int) {
	h.in.bytesPerSecond, h.out.bytesPerSecond = float64(mbit)*1e6/8, float64(mbit)*1e6/8
}

func (c *cable) limited() bool { return c.bytesPerSecond > 0 }

func (c *cable) timeFor(size int) time.Duration {
	return times(time.Second, float64(size)/c.bytesPerSecond)
}

// queue returns how long some bytes take to get through, or false if there is no room for them.
func (c *cable) queue(size int, now clock.Time) (wait time.Duration, ok bool) {
	if !c.limited() {
		return 0, true
	}
	if c.freeAt-now > cableQueue {
		return 0, false
	}
	size += (size/packetBytes + 1) * packetHeader
	c.freeAt = max(c.freeAt, now-c.timeFor(cableBurst)) + c.timeFor(size)
	return max(c.freeAt-now, 0), true
}

// flow takes a pipe's frames over two cables. Like CUBIC, it widens its window until something is dropped.
type flow struct {
	pipe     *pipe
	world    *world
	out, in  *cable
	unsent   fifo.Queue[*segment]
	sent     fifo.Queue[*segment]
	inFlight int
	queued   int // of those bytes, in the sender's cable
	// The window doubles with each round trip up to threshold, and then grows by a packet.
	window, threshold int
	narrowedAt        clock.Time
	queueWait         time.Duration // smoothed as TCP does its round trips
}

type segment struct {
	size    int
	last    bool // of its frame
	arrived bool
	sentAt  clock.Time
}

// newFlow returns nil if nothing limits the way between two hosts.
func newFlow(p *pipe, from, to *host) *flow {
	if from == to || !from.out.limited() && !to.in.limited() {
		return nil
	}
	return &flow{pipe: p, world: from.world, out: &from.out, in: &to.in, window: firstWindowBytes, threshold: 1 << 30}
}

// add sends the pipe's oldest frame that is not on its way yet.
func (f *flow) add(frameBytes int) {
	size := int(float64(frameBytes) * f.world.byteWeight)
	for ; size > segmentBytes; size -= segmentBytes {
		f.unsent.Push(&segment{size: segmentBytes})
	}
	f.unsent.Push(&segment{size: size, last: true})
	f.fillWindow()
}

func (f *flow) fillWindow() {
	for f.unsent.Len() > 0 && f.inFlight < f.window && f.queued < ownQueueBytes {
		s := f.unsent.Pop()
		f.inFlight += s.size
		f.queued += s.size
		f.sent.Push(s)
		f.leave(s)
	}
}

// leave takes a segment through the sender's cable. The sender sees when that is full, and tries again.
func (f *flow) leave(s *segment) {
	s.sentAt = f.world.now
	switch wait, ok := f.out.queue(s.size, s.sentAt); {
	case !ok:
		f.world.after(slowStartWait, func() { f.leave(s) })
	case wait > 0:
		f.world.after(wait, func() {
			f.queued -= s.size
			f.enter(s)
			f.fillWindow()
		})
	default:
		f.queued -= s.size
		f.enter(s)
	}
}

// enter takes a segment through the receiver's cable.
func (f *flow) enter(s *segment) {
	switch wait, ok := f.in.queue(s.size, f.world.now); {
	case !ok:
		f.drop(s)
	case wait > 0:
		f.world.after(wait, func() { f.arrive(s) })
	default:
		f.arrive(s)
	}
}

// drop sends a segment again after a round trip if later ones can show the gap, and otherwise by the timer.
func (f *flow) drop(s *segment) {
	w := f.world
	if s.sentAt > f.narrowedAt {
		f.threshold = max(f.window*7/10, 2*packetBytes)
		f.window, f.narrowedAt = f.threshold, w.now
	}
	w.after(cableQueue, func() {
		wait := firstTimeout
		if f.inFlight > s.size {
			wait = 0
		}
		w.after(wait, func() { f.enter(s) })
	})
}

func (f *flow) arrive(s *segment) {
	s.arrived = true
	f.queueWait += (f.world.now - s.sentAt - f.queueWait) / 8
	for f.sent.Len() > 0 && f.sent.First().arrived {
		done := f.sent.Pop()
		switch {
		case f.unsent.Len() == 0: // a window that is not used up does not grow
		case f.window < f.threshold && f.world.now-done.sentAt > slowStartWait:
			f.threshold = f.window
		case f.window < f.threshold:
			f.window += done.size
		default:
			f.window += packetBytes * done.size / f.window
		}
		f.inFlight -= done.size
		if done.last {
			f.pipe.arrive()
		}
	}
	if f.unsent.Len() > 0 {
		f.world.after(f.world.network.delay(), f.fillWindow)
	}
}
