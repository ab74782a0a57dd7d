package sim

import (
	"cmp"
	"slices"
	"time"

	"fernhollow.example/baton/internal/sys/clock"
	"fernhollow.example/baton/internal/verify/audit"
)

// A fault does something to a victim, and returns what undoes it, or nil.
type fault func(w *world, victim *process) (undo func())

// pick returns a random live process of those that fit, or nil.
func (w *world) pick(fits func(*process) bool) *process {
	var chosen *process
	seen := 0
	for _, p := range w.processes {
		if !p.dead && fits(p) {
			if seen++; w.random.IntN(seen) == 0 {
				chosen = p
			}
		}
	}
	return chosen
}

// report tells the checker of a fault on a process, from since until now. A dead one never recovers.
func (w *world) report(p *process, since clock.Time, covered bool) {
	f := audit.Fault{PID: p.pid, At: time.Unix(0, int64(since)), Covered: covered}
	if !p.dead {
		f.Until = time.Unix(0, int64(w.now))
	}
	w.checker.AddFault(f)
}

// reportCut tells the checker of a fault that has kept some stages from other processes, from since until now.
func (w *world) reportCut(since clock.Time, hit func(stage *process) bool) {
	for _, p := range w.processes {
		if w.allFaults && p.holder != nil && hit(p) {
			w.checker.AddFault(audit.Fault{PID: p.pid, At: time.Unix(0, int64(since)), Until: time.Unix(0, int64(w.now)), Cut: true, Lingers: true})
		}
	}
}

// reportPartition tells the checker which stages a cut has kept from a gateway, and which only from other stages.
func (w *world) reportPartition(c *cut) {
	for _, p := range w.processes {
		parted := func(q *process) bool { return q != p && c.parts(p, q) && !w.unplugs(c, q) }
		if !w.allFaults || p.holder == nil || cmp.Or(c.victim, p) != p || !slices.ContainsFunc(w.processes, parted) {
			continue
		}
		if since := w.partedSince(c, p); c.resets || w.now-since >= w.permit {
			beside := !slices.ContainsFunc(w.processes, func(q *process) bool { return q.owner != nil && parted(q) })
			hidden := c.total || slices.ContainsFunc(w.processes, func(q *process) bool { return q.holder != nil && parted(q) })
			w.reportFault(p, since, w.now, audit.Fault{Cut: true, Lingers: c.resets, Beside: beside, NoCarrier: hidden})
		}
	}
}

// partedSince is when a cut began, or an earlier one that still kept a stage from the same gateway then.
// Two short ones are one long one, unless a packet had time to pass between them.
func (w *world) partedSince(c *cut, stage *process) clock.Time {
	since := c.from
	for _, earlier := range slices.Backward(w.network.everyCut) {
		both := func(q *process) bool {
			return q.owner != nil && c.parts(stage, q) && earlier.parts(stage, q) && !w.unplugs(earlier, q)
		}
		if earlier.from < since && earlier.until >= since-w.latency && cmp.Or(earlier.victim, stage) == stage && slices.ContainsFunc(w.processes, both) {
			since = earlier.from
		}
	}
	return since
}

// cutting returns an undo that also reports the fault, as one that began now.
func (w *world) cutting(hit func(stage *process) bool, undo func()) func() {
	since := w.now
	return func() {
		w.reportCut(since, hit)
		undo()
	}
}

func anyStage(*process) bool { return true }

// through is the stages that a fault of one process can part from their gateway.
func through(victim *process) func(*process) bool {
	return func(p *process) bool { return p == victim || victim.owner != nil }
}

func (w *world) anyPoint() point { return oneOf(w.random, betweenTurns, beforeFlush, beforeSend) }

// replace starts a process for a name whose holder has gone, perhaps at a dead process's address.
func (w *world) replace(old *process) {
	if old.owner != nil {
		w.startGateway(old.info.Replica).runOn(old.host)
		return
	}
	address := ""
	for _, p := range w.processes {
		if p.dead && w.byAddress[p.address] == p && w.chance(0.5) {
			address = p.address
		}
	}
	w.startStage(old.info.Replica, old.info.Stage, address, false).runOn(old.host)
}

func (w *world) crash(p *process, at point, silent, covered bool) (undo func()) {
	p.stop(at, func() {
		p.die(silent)
		w.reportLostDeposits(p)
		w.report(p, w.now, covered)
	})
	return func() {
		p.halt()
		w.replace(p)
	}
}

func (w *world) freeze(p *process, at point, covered bool) (undo func()) {
	if p.paused || p.stopAt != nowhere {
		return nil
	}
	since := w.now
	p.stop(at, func() { w.say("%v pauses at point %d", p, at) })
	return func() {
		p.halt()
		w.report(p, since, covered)
		p.wake()
	}
}

func kill(w *world, p *process) func()     { return w.crash(p, w.anyPoint(), false, false) }
func powerCut(w *world, p *process) func() { return w.crash(p, w.anyPoint(), true, false) }
func pause(w *world, p *process) func()    { return w.freeze(p, w.anyPoint(), false) }

// soleVictim returns a stage that is cut off if its work has a healthy peer to go to, and otherwise nil.
// Its neighbours then have no cause to give up what they cannot deliver.
func (w *world) soleVictim(p *process) *process {
	if w.oneFault {
		return p
	}
	return nil
}

// cutOff blocks traffic from the victim to some others, from them to it, or both.
func cutOff(w *world, victim *process) func() {
	one := w.pick(func(p *process) bool { return p != victim })
	others := oneOf(w.random,
		func(*process) bool { return true },
		func(p *process) bool { return p == one },
		func(p *process) bool { return p.owner != nil },
		func(p *process) bool { return p.holder != nil },
		func(p *process) bool { return p.holder != nil && p.info.Stage == victim.info.Stage+1 },
		func(p *process) bool { return p.pid%2 == 0 },
	)
	out, in, resets := w.chance(0.75), w.chance(0.75), w.chance(0.2)
	w.say("the cut is outward: %v, inward: %v, with resets: %v", out || !in, in, resets)
	return w.network.partition(&cut{resets: resets, ofStage: victim.holder != nil, victim: w.soleVictim(victim), blocks: func(from, to *process) bool {
		return (out || !in) && from == victim && others(to) || in && to == victim && others(from)
	}})
}

// isolate cuts the victim from every other process and from the directory.
func isolate(w *world, victim *process) func() {
	reconnect := loseDirectory(w, victim)
	heal := w.network.partition(&cut{blocks: around(victim), ofStage: victim.holder != nil, victim: w.soleVictim(victim)})
	return func() { reconnect(); heal() }
}

func reset(w *world, victim *process) func() {
	w.network.reset(func(from, _ *process) bool { return from == victim })
	w.reportCut(w.now, through(victim))
	return nil
}

// resetAnyhow tells both ends, or for some victims only their own.
func resetAnyhow(w *world, victim *process) func() {
	if victim.pid%2 == 0 {
		return reset(w, victim)
	}
	w.network.forget(victim)
	w.reportCut(w.now, through(victim))
	return nil
}

func noise(w *world, _ *process) func() { return w.cutting(anyStage, raise(&w.network.noise, 1)) }

func lag(w *world, _ *process) func() {
	return w.cutting(anyStage, raise(&w.network.lag, between(w.random, 10*time.Millisecond, 800*time.Millisecond)))
}

func loseDirectory(_ *world, p *process) func() { return raise(&p.cutOff, 1) }

func staleView(w *world, _ *process) func() {
	if gateway := w.pick(func(p *process) bool { return p.owner != nil }); gateway != nil {
		return raise(&gateway.view.stale, 1)
	}
	return nil
}

func outage(w *world, _ *process) func() { return w.directory.outage() }

func wipe(w *world, _ *process) func() {
	w.directory.wipe()
	w.reportCut(w.now, anyStage)
	return nil
}

func slowModel(w *world, p *process) func() {
	return raise(&p.engine.slowness, oneOf(w.random, 5, 20, 100))
}

func stuckModel(w *world, p *process) func() {
	p.engine.stuckFor = between(w.random, 500*time.Millisecond, oneOf(w.random, 5*time.Second, 20*time.Second))
	return nil
}

func failModel(_ *world, p *process) func() {
	p.engine.failsNext = true
	return nil
}

func breakModel(_ *world, p *process) func() {
	p.engine.broken = true
	return func() { p.engine.broken = false }
}

// breakReplica is a bad rollout: all of one replica's engines fail.
func breakReplica(w *world, victim *process) func() {
	stages := slices.DeleteFunc(slices.Clone(w.processes), func(p *process) bool { return p.info.Replica != victim.info.Replica })
	return forAll(stages, func(p *process) func() { return breakModel(w, p) })
}

func flakyModel(w *world, p *process) func() {
	p.engine.flaky = oneOf(w.random, 0.02, 0.2, 0.6)
	return func() { p.engine.flaky = 0 }
}

func hangModel(_ *world, p *process) func() {
	p.engine.hangsNext = true
	return nil
}

func fillDisk(w *world, victim *process) func() {
	return toDisks(w, victim, func(d *disk) func() { return raise(&d.full, 1) })
}

func damageDisk(w *world, victim *process) func() {
	return toDisks(w, victim, func(d *disk) func() { return raise(&d.damaging, 1) })
}

func slowDisk(w *world, victim *process) func() {
	by := between(w.random, 20*time.Millisecond, 3*time.Second)
	return toDisks(w, victim, func(d *disk) func() { return raise(&d.slowness, by) })
}

// toDisks does something to the victim's disk, or to all, as if they were one.
func toDisks(w *world, victim *process, do func(*disk) (undo func())) (undo func()) {
	victims := []*process{victim}
	if w.chance(0.5) {
		victims = w.processes
	}
	return forAll(victims, func(p *process) func() { return do(&p.disk) })
}

func drain(w *world, p *process) func() {
	if p.holder == nil || p.draining {
		return nil
	}
	p.drain()
	return func() { w.replace(p) }
}

func drainBriefly(w *world, p *process) func() {
	heal := drain(w, p)
	if heal != nil {
		p.drainWithin(time.Duration(p.pid) * time.Millisecond)
	}
	return heal
}

func move(w *world, p *process) func() {
	if p.holder != nil {
		w.startStage(p.info.Replica, p.info.Stage, "", true).runOn(p.host)
	}
	return nil
}

func join(w *world, _ *process) func() {
	w.replicas++
	w.join(w.replicas - 1)
	return nil
}

func cancel(w *world, _ *process) func() {
	oneOf(w.random, w.clients...).cancel()
	return nil
}

func resume(w *world, _ *process) func() {
	if i := slices.IndexFunc(w.clients, func(c *client) bool { return c.stream != nil }); i >= 0 {
		w.clients[i].resume()
	}
	return nil
}

// drainGateway hands a gateway's streams off, each as soon as it may be after some stage has begun a call.
func drainGateway(w *world, _ *process) func() {
	gateway := w.pick(func(p *process) bool { return p.owner != nil && p.owner.Live() > 0 })
	for _, c := range w.clients {
		if s := c.stream; s != nil && s.gateway == gateway {
			c.leaving = s
		}
	}
	return nil
}

// handOffDue cuts the streams of draining gateways, at some time during a call that has just begun.
func (w *world) handOffDue(call time.Duration) {
	for _, c := range w.clients {
		if c.leaving != nil && c.leaving == c.stream && w.chance(0.3) {
			w.after(w.upTo(call), c.handOff)
		}
	}
}

func raise[T ~int | ~int64](level *T, by T) (undo func()) {
	*level += by
	return func() { *level -= by }
}
