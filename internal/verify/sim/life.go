package sim

import (
	"cmp"
	"slices"
	"sync"
	"time"

	"fernhollow.example/baton/directory"
	"fernhollow.example/baton/endpoint/link"
	"fernhollow.example/baton/internal/jury"
	"fernhollow.example/baton/internal/roster"
	"fernhollow.example/baton/internal/sys/clock"
)

const (
	renewEvery = 500 * time.Millisecond
	retryEvery = 100 * time.Millisecond
	// From strayReplicas up are the names that draining stages take when theirs has been taken.
	strayReplicas = 1 << 20
)

// life is one instance of a process: it lasts until the process loses its name.
type life struct {
	links     *link.Table
	sockets   *sockets
	lease     *lease // of its present name
	guest     *lease // of a name that it has made up, or nil
	leaseEnd  clock.Time
	retired   bool
	rejoining bool // it lost its name, and gives up if it is not free
}

// begin starts a new instance, which claims the public name. An incoming one first takes the
// temporary name, and asks the public name's holder to leave.
func (p *process) begin(incoming bool) {
	w := p.world
	p.life = life{sockets: &sockets{process: p, ends: map[link.ConnID]*end{}}}
	p.links = link.NewTable(w.random.Uint64(), p.sockets, p, w.random, quiet)
	p.court.Start(p.links)
	p.machine.Start(p.links)
	if incoming {
		p.claim(roster.Incoming(p.name))
	} else {
		p.claim(p.name)
	}
}

// later gives this instance a turn after a while, if it is still the process's present one.
func (p *process) later(d time.Duration, handle func(now clock.Time)) {
	links := p.links
	p.world.after(d, func() {
		p.turn(func(now clock.Time) {
			if p.links == links {
				handle(now)
			}
		})
	})
}

// ask makes a round trip to the directory. request runs there and returns whether to answer, and
// answer learns when it was sent.
func (p *process) ask(request func() bool, answer func(sent, now clock.Time), retry func(clock.Time)) {
	w, links := p.world, p.links
	sent := p.clock()
	w.after(w.upTo(w.latency)+p.lossDelay(), func() {
		switch {
		case p.links != links:
		case w.directory.reachable(p) && request():
			p.later(w.upTo(w.latency)+p.answerDelay, func(now clock.Time) { answer(sent, now) })
		default:
			p.later(retryEvery, retry)
		}
	})
}

func (p *process) description(name string) directory.Record {
	info := p.info
	info.Draining = p.draining
	return directory.Record{Name: name, Address: p.address, Instance: p.links.Instance(), Meta: info.Encode(), Juror: p.court.Juror()}
}

func (p *process) claim(name string) {
	if p.retired {
		return
	}
	w := p.world
	var granted *lease
	first := jury.Jury{Jurors: p.court.Nominate(p.clock())}
	if len(first.Jurors) > 0 {
		w.keys++
		first.Key = w.keys
	}
	p.ask(func() bool {
		var guest string
		granted, guest = w.directory.claim(p, p.description(name))
		if granted != nil {
			granted.jury = first
		}
		switch old := w.directory.leases[name]; {
		case guest != "" && p.lease == nil:
			name = guest // for the next try
			w.reach(guestServes)
		case granted != nil || old == nil || old.mark != nil:
		case p.lease != nil:
			if moves := p.lease.Name == roster.Incoming(name); moves && !p.dead && !p.draining { // asking takes a message of its own
				old.holder.drain()
			}
		case p.guest != nil, old.holder == p: // it waits
		case p.rejoining && p.draining:
			name = roster.StageName(w.spec.Name, strayReplicas+p.pid, p.info.Stage)
			p.name = name
		case p.rejoining:
			p.later(0, func(clock.Time) { // another process has taken the name
				p.die(false)
				w.replace(p)
			})
		case name != roster.Incoming(p.name):
			name = p.name
		}
		return granted != nil
	}, func(sent, now clock.Time) {
		if old := p.lease; old != nil {
			p.later(max(p.leaseEnd-now, 0)*101/100, func(clock.Time) { w.directory.release(old) })
		}
		granted.tenure = jury.NewTenure(w.lease, sent)
		granted.tenure.Seat(first)
		p.goBy(granted, now)
		if p.court.Hold(granted.tenure); granted.traded && p.holder != nil {
			p.holder.RegainEpoch()
		}
		p.renewLater(granted)
		if name != p.name {
			p.claim(p.name)
		}
	}, func(clock.Time) { p.claim(name) })
}

func (p *process) goBy(l *lease, now clock.Time) {
	p.lease = l
	p.links.SetName(link.PeerOf(l.Record).Identity, l.tenure.Until(), now)
}

// setLeaseEnd also notes, in true time, when the process has no lease.
func (p *process) setLeaseEnd(leaseEnd, now clock.Time) {
	w, last := p.world, len(p.unleased)-1
	if p.unleased[last].covers(w.now) {
		p.unleased[last].until = w.now
	} else {
		p.unleased = p.unleased[:last]
	}
	p.leaseEnd, p.unleased = leaseEnd, append(p.unleased, span{w.now + leaseEnd - now, clock.Never})
}

func (p *process) renewLater(l *lease) {
	renew := sync.OnceFunc(func() {
		l.tenure.OnWant(nil)
		p.renew(l)
	})
	l.tenure.OnWant(func() { p.later(0, func(clock.Time) { renew() }) })
	p.later(renewEvery-p.world.upTo(retryEvery), func(clock.Time) { renew() })
}

func (p *process) renew(l *lease) {
	var held bool
	p.ask(func() bool {
		held = p.lease == l && p.world.directory.renew(l)
		return true
	}, func(sent, now clock.Time) {
		if p.lease != l {
			return
		}
		if held {
			l.tenure.Renewed(sent)
			p.links.Renew(l.tenure.Until(), now)
			p.court.Renewed(now)
		}
		switch changes := !held || l.tenure.WantsChange(); {
		case changes && p.beginChange(l, now):
		case held:
			p.renewLater(l)
		default:
			p.startAgain(now)
		}
	}, func(clock.Time) { p.renew(l) })
}

// startAgain is what a process does when it learns that it has lost its name.
func (p *process) startAgain(now clock.Time) {
	p.world.say("%v has lost its name", p)
	lost := cmp.Or(p.lease, p.guest)
	lost.tenure.End()
	p.setLeaseEnd(now, now)
	p.machine.Stop(now)
	p.world.restarts++
	if p.retired {
		p.die(false)
		return
	}
	p.sockets.closeAll()
	p.giveUp(lost, p.world.directory.release)
	p.begin(false)
	p.rejoining = true
	if p.draining {
		p.later(0, p.leave)
	}
}

func (p *process) giveUp(lost *lease, release func(*lease)) {
	lost.tenure.End()
	if p.world.directory.reachable(p) {
		release(lost)
	} else {
		p.tellDirectory(func() { release(lost) })
	}
}

// drain makes a stage hand its generations over, release its name and exit.
func (p *process) drain() {
	if p.draining {
		return
	}
	w := p.world
	w.say("%v drains", p)
	p.draining = true
	w.after(0, func() {
		p.turn(func(now clock.Time) {
			p.holder.Drain(now)
			if p.lease != nil && w.directory.reachable(p) {
				w.directory.markDraining(p.lease)
			}
			p.later(w.upTo(retryEvery), p.leave)
		})
	})
}

// drainWithin is drain with a timeout.
func (p *process) drainWithin(timeout time.Duration) {
	p.drain()
	p.world.after(timeout, func() { p.turn(func(now clock.Time) { p.timedOutAt = now }) })
}

func (p *process) mayLeave(now clock.Time) bool {
	if p.timedOutAt == 0 {
		return p.holder.Drained(now)
	}
	return p.holder.Halt(now)
}

func (p *process) leave(now clock.Time) {
	if !p.retired && p.mayLeave(now) {
		p.retired, p.record.Drained = true, p.timedOutAt == 0
		p.links.Retire(now)
		p.leftWith = slices.DeleteFunc(slices.Clone(p.world.processes), func(g *process) bool { return g.owner == nil || g.dead })
	}
	if !p.links.Releasable(now) {
		p.later(retryEvery/4, p.leave)
		return
	}
	if p.lease != nil && p.world.directory.reachable(p) {
		p.lease.tenure.End()
		p.world.directory.release(p.lease)
	}
	p.die(false)
}
