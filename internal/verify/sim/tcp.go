package sim

import (
	"math/bits"
	"time"

	"fernhollow.example/baton/endpoint/link"
	"fernhollow.example/baton/internal/base/fifo"
	"fernhollow.example/baton/internal/base/turns"
	"fernhollow.example/baton/internal/sys/clock"
)

const (
	// firstTimeout is when Linux sends a lost packet again, if no later one has shown the loss.
	firstTimeout = 200 * time.Millisecond
	// dialTimeout is the same for the first packet of a connection.
	dialTimeout = time.Second
	// congestionWindow is how many frames a sender gets through while no acknowledgement comes back.
	congestionWindow = 10
	// smallFrame is the size up to which a node takes the next frame in the same turn.
	smallFrame = 4 << 10
)

// pipe is what goes to one end of a connection between processes that have hosts. As under TCP,
// a lost frame comes late and holds up those behind it.
type pipe struct {
	to      *end
	flow    *flow // nil if no cable limits it
	flying  fifo.Queue[[]byte]
	arrived fifo.Queue[[]byte]
	reading bool // the reader's thread has a task for it

	held    [][]byte      // a lost frame, and those sent since
	timeout time.Duration // until it is sent again
	probed  bool          // it has been, so only the timer can help now
	losses  int           // tells the present timer from older ones
	unacked int
	gaps    int // frames that got through behind a lost one

	onArrival, onRead func()
}

func newPipe(to *end) *pipe {
	p := &pipe{to: to}
	p.onArrival, p.onRead = p.arrive, p.read
	p.flow = newFlow(p, to.other.sockets.process.host, to.sockets.process.host)
	return p
}

// drops draws whether the network loses a packet.
func (n *network) drops(from, to *process) bool {
	return n.cutBetween(from, to) != nil || from.host != to.host && from.losesPacket()
}

func (p *process) losesPacket() bool {
	return p.host != nil && p.host.loss > 0 && p.world.chance(p.host.loss)
}

// lossDelay draws the time that a lone packet of the process loses to retransmissions.
func (p *process) lossDelay() (delay time.Duration) {
	for timeout := firstTimeout; delay < time.Minute && p.losesPacket(); timeout *= 2 {
		delay += timeout
	}
	return delay
}

func (p *pipe) loses() bool {
	from, to := p.to.other.sockets.process, p.to.sockets.process
	n := &to.world.network
	if p.unacked++; n.cutBetween(to, from) == nil {
		p.unacked = 0
	}
	return p.unacked > congestionWindow || n.drops(from, to)
}

func (p *pipe) send(frame []byte) {
	lost := p.loses()
	if len(p.held) == 0 && !lost {
		p.launch(frame)
		return
	}
	if p.held = append(p.held, frame); !lost && p.timeout == firstTimeout { // once its timer has run out, a sender only repeats
		p.gaps++
	}
	switch {
	case len(p.held) == 1:
		p.losses++
		p.timeout, p.probed = firstTimeout, false
		p.setTimer()
	case !lost && !p.probed: // this frame shows the receiver the gap
		p.retransmit()
	}
}

func (p *pipe) setTimer() {
	loss := p.losses
	p.to.sockets.process.world.after(p.timeout, func() {
		if p.losses != loss || len(p.held) == 0 || p.to.closed || p.to.other.sockets.process.silent {
			return
		}
		if p.retransmit(); len(p.held) > 0 {
			p.timeout *= 2
			p.setTimer()
		}
	})
}

func (p *pipe) retransmit() {
	if p.probed = true; p.loses() {
		return
	}
	for _, frame := range p.held {
		p.launch(frame)
	}
	p.held = nil
}

// launch sends a frame once its sender has worked off what came before it.
func (p *pipe) launch(frame []byte) {
	e := p.to
	w := e.sockets.process.world
	leavesAt := w.now + min(e.other.sockets.process.main.owed, timeSlice)
	e.lastAt = max(e.lastAt, leavesAt+w.network.delay()+lagBetween(e.sockets.process, e.other.sockets.process))
	p.flying.Push(frame)
	if p.flow == nil {
		w.queue.Push(p.onArrival, e.lastAt)
	} else {
		w.queue.Push(func() { p.flow.add(len(frame)) }, e.lastAt)
	}
}

func (p *pipe) arrive() {
	p.arrived.Push(p.flying.Pop())
	p.wakeReader()
}

func (p *pipe) wakeReader() {
	if e := p.to; !p.reading && p.arrived.Len() > 0 && e.id != 0 && !e.closed && !e.sockets.process.dead {
		p.reading = true
		switch reader := e.sockets.process; {
		case !reader.hasLock():
			reader.main.add(p.onRead)
		case link.IsUrgent(p.arrived.First()):
			reader.awaitLock(turns.Vital, p.readUnderLock)
		default:
			reader.awaitLock(turns.Arrivals, p.readUnderLock)
		}
	}
}

func (p *pipe) read() {
	reader := p.to.sockets.process
	p.takeRun(reader.clock())
	reader.settle()
	p.readOn()
}

func (p *pipe) readUnderLock(now clock.Time) {
	p.takeRun(now)
	p.readOn()
}

func (p *pipe) readOn() {
	p.reading = false
	p.wakeReader()
}

// takeRun takes a run of small frames in one turn, as a node does.
func (p *pipe) takeRun(now clock.Time) {
	e := p.to
	reader := e.sockets.process
	w := reader.world
	reader.charge(w.costs.read)
	for size := 0; size <= smallFrame && p.arrived.Len() > 0 && !e.closed; {
		frame := p.arrived.Pop()
		size = len(frame)
		reader.charge(w.costs.ofBytes(size))
		e.take(frame, now)
		w.network.frames.recycle(frame)
	}
}

func (e *end) take(frame []byte, now clock.Time) {
	links := e.sockets.process.links
	if frame == nil {
		e.closed = true
		links.Broken(e.id, now)
	} else {
		links.Received(e.id, frame, now)
	}
}

// framePool holds spare buffers of 1<<n bytes at n. Big runs would otherwise be mostly garbage collection.
type framePool [32][][]byte

func (p *framePool) clone(frame []byte) []byte {
	class := bits.Len(uint(len(frame)))
	last := len(p[class]) - 1
	if last < 0 {
		return append(make([]byte, 0, 1<<class), frame...)
	}
	buffer := p[class][last]
	p[class] = p[class][:last]
	return append(buffer[:0], frame...)
}

func (p *framePool) recycle(frame []byte) {
	if frame != nil {
		class := bits.Len(uint(len(frame)))
		p[class] = append(p[class], frame)
	}
}
