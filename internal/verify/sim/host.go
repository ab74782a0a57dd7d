package sim

import (
	"slices"
	"time"

	"fernhollow.example/baton/internal/base/fifo"
	"fernhollow.example/baton/internal/sys/clock"
	"fernhollow.example/baton/internal/sys/cputime"
)

const (
	// timeSlice is how long a thread may keep a core that others want, as under Linux.
	timeSlice = 3 * time.Millisecond
	// hogPeriod is the cycle of a noisy neighbour, which takes its share at the start of each.
	hogPeriod = 20 * time.Millisecond
)

// host is a machine. Its cores go to the waiting thread that has had the least time.
// A process with no host pays nothing for CPU and never waits for it.
type host struct {
	world    *world
	name     string
	zone     string
	cores    int
	slowness int // of its engines; 0 is 1
	idle     []*core
	waiting  []*thread
	hogs     int           // of those waiting
	pace     time.Duration // the time that its busy threads have had
	busy     time.Duration // of all cores together, hogs aside
	hogged   time.Duration
	loss     float64       // the share of its packets that the network drops
	lag      time.Duration // added to its packets, each way
	in, out  cable
}

// core runs one thread at a time.
type core struct {
	host     *host
	thread   *thread
	sliceEnd clock.Time
	onFree   func()
}

// thread does tasks in order. A task acts at once, and the thread then works off what it cost.
type thread struct {
	host    *host
	process *process // nil in a hog
	tasks   fifo.Queue[func()]
	next    func()        // goes before the tasks
	owed    time.Duration // CPU time that must pass before the next task
	had     time.Duration
	active  bool // it has a core, or waits for one

	queuedAt clock.Time
	times    cputime.Times
}

func (w *world) newHost(name string, cores int) *host {
	h := &host{world: w, name: name, cores: cores}
	for range cores {
		c := &core{host: h}
		c.onFree = c.run
		h.idle = append(h.idle, c)
	}
	return h
}

// squeeze takes a share of every core, whoever else wants it, until undo.
func (h *host) squeeze(share float64) (undo func()) {
	over := false
	for range h.cores {
		hog := &thread{host: h}
		var spin func()
		spin = func() {
			if !over {
				hog.owed += time.Duration(share * float64(hogPeriod))
				hog.rouse()
				h.world.after(hogPeriod, spin)
			}
		}
		h.world.after(h.world.upTo(hogPeriod), spin)
	}
	return func() { over = true }
}

// cpuTimes is what the kernel would say of a stage.
func (p *process) cpuTimes() cputime.Times {
	if p.main == nil {
		return cputime.Times{}
	}
	return p.main.times
}

func (p *process) idleTime() time.Duration {
	if p.host == nil {
		return 0
	}
	return p.world.now*time.Duration(p.host.cores) - p.host.busy - p.host.hogged
}

func (t *thread) add(task func()) {
	t.tasks.Push(task)
	t.rouse()
}

func (t *thread) hog() bool { return t.process == nil }

func (t *thread) runnable() bool {
	if p := t.process; p != nil && (p.paused || p.dead) {
		return false
	}
	return t.owed > 0 || t.next != nil || t.tasks.Len() > 0
}

// rouse gets a sleeping thread in line for a core. It runs no task, since waking up comes first.
func (t *thread) rouse() {
	if t.active || !t.runnable() {
		return
	}
	h := t.host
	t.active = true
	t.owed += max(h.world.costs.wake, 1)
	t.had = max(t.had, h.pace-timeSlice) // sleep earns one slice at most
	h.enqueue(t)
	if last := len(h.idle) - 1; last >= 0 {
		c := h.idle[last]
		h.idle = h.idle[:last]
		c.run()
	}
}

func (h *host) enqueue(t *thread) {
	h.waiting, t.queuedAt = append(h.waiting, t), h.world.now
	if t.hog() {
		h.hogs++
	}
}

func (h *host) dequeue() *thread {
	best := 0
	for i, t := range h.waiting {
		if t.hog() {
			best = i
			h.hogs--
			break
		}
		if t.had < h.waiting[best].had {
			best = i
		}
	}
	t := h.waiting[best]
	h.waiting = slices.Delete(h.waiting, best, best+1)
	t.times.Queued += h.world.now - t.queuedAt
	t.times.Waits++
	if !t.hog() {
		h.pace = max(h.pace, t.had)
	}
	return t
}

// run goes on until the core has time to spend, or nothing to do.
func (c *core) run() {
	h := c.host
	for c.choose() {
		t := c.thread
		if t.owed == 0 {
			t.doTask()
			continue
		}
		spent := min(t.owed, c.sliceEnd-h.world.now)
		t.owed -= spent
		if !t.hog() {
			t.had += spent
			t.times.Ran += spent
			h.busy += spent
		} else {
			h.hogged += spent
		}
		h.world.after(spent, c.onFree)
		return
	}
	h.idle = append(h.idle, c)
}

// choose gives the core a thread with work and time left, and reports whether there was one.
func (c *core) choose() bool {
	h := c.host
	for {
		switch t := c.thread; {
		case t == nil:
		case !t.runnable():
			t.active = false
		case h.world.now >= c.sliceEnd || h.hogs > 0 && !t.hog():
			h.enqueue(t)
		default:
			return true
		}
		if len(h.waiting) == 0 {
			c.thread = nil
			return false
		}
		c.thread, c.sliceEnd = h.dequeue(), h.world.now+timeSlice
	}
}

func (t *thread) doTask() {
	task := t.next
	if t.next = nil; task == nil {
		task = t.tasks.Pop()
	}
	task()
}
