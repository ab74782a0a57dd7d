package sim

import (
	"slices"
	"time"

	"fernhollow.example/baton/endpoint/link"
	"fernhollow.example/baton/internal/base/turns"
	"fernhollow.example/baton/internal/sys/clock"
	"fernhollow.example/baton/internal/sys/hosts"
)

// network carries frames between processes. It does what a transport may do: it delays frames,
// holds them through a cut and breaks connections. Under noise it also does what a transport must
// not: it loses, repeats and reorders frames on a connection that stays up.
type network struct {
	world    *world
	ends     []*end
	cuts     []*cut
	everyCut []*cut   // also those that have healed
	blocked  []func() // to try again when a cut heals
	noise    int      // faults that make it misbehave
	lag      time.Duration
	frames   framePool
	sent     int // frames
}

// cut blocks traffic in one direction. A firewall that resets also breaks connections and dials.
type cut struct {
	// ofStage means that it was aimed at a stage, which may be a gateway's only one.
	ofStage bool
	span
	blocks func(from, to *process) bool
	resets bool
	// total means that it also stops connections between those processes by way of a third.
	total bool
	// victim, if set, is the one process that the cut may cost a step.
	victim *process
}

// around matches all traffic to or from a process.
func around(p *process) func(from, to *process) bool {
	return func(from, to *process) bool { return from == p || to == p }
}

// sockets is one instance's [link.Network].
type sockets struct {
	process *process
	ends    map[link.ConnID]*end
	closed  bool
}

// end is one side of a connection, or a watch.
type end struct {
	sockets *sockets
	id      link.ConnID
	other   *end
	inbox   [][]byte // has arrived, or would have but for a cut; nil is the end of the stream
	lastAt  clock.Time
	waiting bool // for a cut to heal
	closed  bool
	orphan  bool  // the other end is gone, which only a write will show
	pipe    *pipe // in place of the inbox, between hosts
}

func (n *network) delay() time.Duration {
	w := n.world
	return w.latency/8 + w.upTo(w.latency*7/8+n.lag)
}

// lagBetween is what their machines' slow networks add to a packet between two processes.
func lagBetween(a, b *process) time.Duration {
	if a.host == nil || b.host == nil || a.host == b.host {
		return 0
	}
	return a.host.lag + b.host.lag
}

func (n *network) cutBetween(from, to *process) *cut {
	for _, c := range n.cuts {
		if c.blocks(from, to) {
			return c
		}
	}
	return nil
}

// barsBridge reports whether a frame asks for a bridge over a total cut. Only that frame is one byte and an address.
func (n *network) barsBridge(from *process, frame []byte) bool {
	return slices.ContainsFunc(n.cuts, func(c *cut) bool {
		if !c.total {
			return false
		}
		to := n.world.byAddress[string(frame[1:])]
		return to != nil && (c.blocks(from, to) || c.blocks(to, from))
	})
}

// partition adds a cut, and returns what heals it.
func (n *network) partition(c *cut) (undo func()) {
	n.cuts, n.everyCut = append(n.cuts, c), append(n.everyCut, c)
	c.from, c.until = n.world.now, clock.Never
	if c.resets {
		n.reset(c.blocks)
	}
	return func() {
		c.until = min(c.until, n.world.now)
		n.world.reportPartition(c)
		n.cuts = slices.DeleteFunc(n.cuts, func(other *cut) bool { return other == c })
		for _, retry := range n.blocked {
			n.world.after(n.delay(), retry)
		}
		n.blocked = nil
	}
}

// reset breaks connections, and loses what is on its way through them.
func (n *network) reset(between func(from, to *process) bool) {
	n.ends = slices.DeleteFunc(n.ends, func(e *end) bool { return e.closed })
	for _, e := range n.ends {
		if a, b := e.sockets.process, e.other.sockets.process; between(a, b) || between(b, a) {
			e.fail()
		}
	}
	for _, target := range n.world.processes {
		target.watchers = slices.DeleteFunc(target.watchers, func(e *end) bool {
			if between(e.sockets.process, target) || between(target, e.sockets.process) {
				e.fail()
			}
			return e.closed
		})
	}
}

// forget breaks a process's connections as a firewall does that tells only that process.
func (n *network) forget(p *process) {
	for _, e := range n.ends {
		if e.sockets.process == p && !e.closed {
			e.fail()
			e.other.orphan = true
		}
	}
}

// died closes a process's connections and ends the watches on it, unless its machine went too.
func (n *network) died(p *process) {
	if p.silent {
		return
	}
	p.sockets.closeAll()
	for _, e := range p.watchers {
		n.cross(p, e.sockets.process, func(reset bool) {
			if reset {
				e.fail()
			} else {
				e.tell((*link.Table).Exited)
			}
		})
	}
}

// cross calls arrived once a packet has got from one process to another, or has met a reset.
func (n *network) cross(from, to *process, arrived func(reset bool)) {
	var try func()
	try = func() {
		switch c := n.cutBetween(from, to); {
		case c != nil && c.resets:
			arrived(true)
		case from.host != nil && n.drops(from, to):
			n.world.after(dialTimeout, try)
		case c != nil:
			n.blocked = append(n.blocked, try)
		default:
			arrived(false)
		}
	}
	n.world.after(n.delay()+lagBetween(from, to), try)
}

// reach calls found with the process at an address, after a round trip, or else fails e.
func (n *network) reach(e *end, address string, found func(*process)) {
	from, to := e.sockets.process, n.world.byAddress[address]
	if to == nil {
		e.fail()
		return
	}
	answered := false
	try := func() {
		if answered || e.closed {
			return
		}
		n.cross(from, to, func(resetThere bool) {
			n.cross(to, from, func(resetBack bool) {
				if answered || e.closed || to.silent {
					return
				}
				if answered = true; resetThere || resetBack || to.dead {
					e.fail()
				} else {
					found(to)
				}
			})
		})
	}
	if try(); from.host != nil { // other processes lose no packets
		n.world.after(hosts.SecondTry, try)
		n.world.after(hosts.ThirdTry, try)
	}
}

func (s *sockets) open(id link.ConnID) *end {
	e := &end{sockets: s, id: id}
	s.ends[id] = e
	return e
}

func (s *sockets) Dial(id link.ConnID, address string) {
	n, e := &s.process.world.network, s.open(id)
	n.reach(e, address, func(to *process) {
		// The kernel accepts even for a process that is paused.
		far := &end{sockets: to.sockets, other: e}
		e.other, n.ends = far, append(n.ends, e, far)
		if to.host != nil {
			e.pipe, far.pipe = newPipe(e), newPipe(far)
		}
		to.turnIn(turns.Arrivals, func(now clock.Time) {
			if far.sockets = to.sockets; !far.closed {
				far.id = to.links.Accepted(now)
				to.sockets.ends[far.id] = far
				n.world.after(0, far.deliver)
			}
		})
		e.tell((*link.Table).Connected)
	})
}

func (s *sockets) Watch(id link.ConnID, address string) {
	if w, e := s.process.world, s.open(id); w.vouches {
		w.network.reach(e, address, func(to *process) { to.watchers = append(to.watchers, e) })
	}
}

func (s *sockets) Send(id link.ConnID, frames [][]byte) {
	if e := s.ends[id]; e != nil {
		w := s.process.world
		s.process.charge(w.costs.write)
		for _, frame := range frames {
			if w.network.barsBridge(s.process, frame) {
				continue
			}
			s.process.charge(w.costs.ofBytes(len(frame)))
			w.counts.frames++
			w.counts.bytes += len(frame)
			e.send(w.network.frames.clone(frame))
		}
	}
}

func (s *sockets) SendSplit(id link.ConnID, heads, tails [][]byte) {
	frames := make([][]byte, len(heads))
	for i, head := range heads {
		frames[i] = slices.Concat(head, tails[i])
	}
	s.Send(id, frames)
}

func (s *sockets) Gaps(id link.ConnID) int {
	if e := s.ends[id]; e != nil && e.pipe != nil {
		return e.pipe.gaps
	}
	return 0
}

func (s *sockets) QueueWait(id link.ConnID) time.Duration {
	e := s.ends[id]
	if e == nil || e.pipe == nil {
		return 0
	}
	wait := time.Microsecond + 2*lagBetween(s.process, e.other.sockets.process)
	if flow := e.other.pipe.flow; flow != nil {
		wait += flow.queueWait + e.pipe.flow.queueWait // acknowledgements wait on their way back
	}
	return wait
}

// Peek cannot tell for a process with no host, so that transports which cannot are tried too.
func (s *sockets) Peek(id link.ConnID) link.Backlog {
	if e := s.ends[id]; e != nil && e.pipe != nil {
		return link.BacklogIf(e.pipe.arrived.Len() > 0)
	}
	return link.UnknownBacklog
}

func (s *sockets) Close(id link.ConnID) {
	if e := s.ends[id]; e != nil {
		delete(s.ends, id)
		e.send(nil)
		e.closed = true
	}
}

func (s *sockets) closeAll() {
	s.closed = true
	for _, e := range s.process.world.network.ends {
		if e.sockets == s && !e.closed {
			e.send(nil)
			e.closed = true
		}
	}
}

// tell gives the end's table news of it.
func (e *end) tell(news func(*link.Table, link.ConnID, clock.Time)) {
	p := e.sockets.process
	p.turnIn(turns.Arrivals, func(now clock.Time) {
		if !e.sockets.closed && e.sockets.ends[e.id] == e {
			news(p.links, e.id, now)
		}
	})
}

func (e *end) fail() {
	if !e.closed {
		w := e.sockets.process.world
		e.closed = true
		w.after(w.network.delay(), func() { e.tell((*link.Table).Broken) })
	}
}

func (e *end) send(frame []byte) {
	p := e.sockets.process
	p.world.network.sent++
	switch {
	case e.closed || e.other == nil:
	case e.orphan:
		p.world.network.cross(p, e.other.sockets.process, func(bool) { e.fail() })
	case p.holding || len(p.unsent) > 0 && !p.dead:
		p.unsent = append(p.unsent, func() { e.other.carry(frame) })
	default:
		e.other.carry(frame)
	}
}

// carry puts a frame on its way to this end.
func (e *end) carry(frame []byte) {
	if e.pipe != nil {
		e.pipe.send(frame)
		return
	}
	w := e.sockets.process.world
	arrive := func() {
		e.inbox = append(e.inbox, frame)
		e.deliver()
	}
	if w.network.noise > 0 && frame != nil {
		switch w.random.IntN(12) {
		case 0: // lost
			return
		case 1: // repeated, perhaps much later
			w.after(between(w.random, w.latency, 3*time.Second), arrive)
		case 2: // overtaken
			w.after(between(w.random, w.latency, time.Second), arrive)
			return
		}
	}
	e.lastAt = max(e.lastAt, w.now+w.network.delay()+e.sockets.process.readsLateBy)
	w.queue.Push(arrive, e.lastAt)
}

// deliver hands the process what has arrived, as far as cuts and pauses allow.
func (e *end) deliver() {
	if e.pipe != nil {
		e.pipe.wakeReader()
		return
	}
	p := e.sockets.process
	n := &p.world.network
	for len(e.inbox) > 0 && !e.closed && !e.waiting && !p.dead && e.id != 0 {
		retry := &p.deferred
		if !p.paused {
			retry = &n.blocked
		}
		if p.paused || n.cutBetween(e.other.sockets.process, p) != nil {
			e.waiting = true
			*retry = append(*retry, func() { e.waiting = false; e.deliver() })
			return
		}
		frame := e.inbox[0]
		e.inbox = slices.Delete(e.inbox, 0, 1)
		e.take(frame, p.clock())
		p.settle()
	}
}
