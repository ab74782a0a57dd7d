package sim

import "time"

// preemptAfter is how long Go lets the model's call keep a stage's one thread from its I/O.
const preemptAfter = 10 * time.Millisecond

// call is a stage's job in the model. Other events go on until it ends.
type call struct {
	process    *process
	busy, idle time.Duration // still to pass

	onStart, onCompute, onWait func()
}

func (c *call) init(p *process) {
	c.process, c.onStart, c.onCompute, c.onWait = p, c.start, c.compute, c.wait
}

// request starts the next job: at once, or on a host after the tasks that are already waiting.
func (c *call) request() {
	p := c.process
	p.working = true
	if p.host == nil {
		c.start()
	} else {
		p.main.add(c.onStart)
	}
}

func (c *call) start() {
	p := c.process
	w, now := p.world, p.clock()
	if p.working = p.runJob(now); !p.working {
		return
	}
	w.noteHang(p)
	c.busy, c.idle = p.engine.elapsed()
	p.callEndsAt = w.now + c.busy + c.idle
	w.handOffDue(c.busy + c.idle)
	switch {
	case p.engine.job.hangs:
	case p.host == nil:
		w.after(c.busy+c.idle, c.end)
	default:
		p.links.Flush(now)
		c.compute()
	}
}

func (c *call) compute() {
	t := c.process.main
	spent := min(c.busy, preemptAfter)
	t.owed += spent
	if c.busy -= spent; c.busy > 0 {
		t.add(c.onCompute)
	} else {
		t.next = c.onWait
	}
}

func (c *call) wait() {
	p := c.process
	if c.idle > 0 {
		p.world.after(c.idle, c.end)
		return
	}
	p.finishJob(p.clock())
	p.settle()
}

func (c *call) end() { c.process.turn(c.process.finishJob) }
