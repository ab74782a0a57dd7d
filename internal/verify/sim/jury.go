package sim

import (
	"slices"

	"fernhollow.example/baton/directory"
	"fernhollow.example/baton/internal/jury"
	"fernhollow.example/baton/internal/sys/clock"
)

// This file has the directory's part in juries, the calls that reach it, and the faults that test them.

func (s *registry) mark(l *lease) {
	w := s.world
	w.say("%s is marked", l.Name)
	l.mark, l.acks = &directory.Mark{ID: l.Name, Key: l.jury.Key, Jurors: l.jury.Jurors, Lease: w.lease}, map[uint64]bool{}
	l.expires = w.now + jury.RideOut
	l.version++
	s.changed()
}

func (s *registry) acknowledge(all []directory.Acknowledgement) {
	for _, one := range all {
		l := s.leases[one.Mark.ID]
		if l == nil || l.mark == nil || l.mark.Key != one.Mark.Key {
			continue
		}
		for _, id := range one.Jurors {
			l.acks[id] = true
		}
		if jury.Frees(*l.mark, len(l.acks)) {
			s.expire(l)
		}
	}
}

func (s *registry) report(report directory.Report) {
	closed := s.world.now < s.closedUntil
	if report.Incarnation != s.incarnation || !closed && len(report.Known) == 0 {
		return
	}
	if s.roll.Add(report); s.roll.Complete() {
		s.world.say("the directory is open")
		s.closedUntil = 0
	} else if !closed {
		s.closedUntil = s.world.now + jury.RideOut
	}
}

// replace gives a lease that the directory still has a new heartbeat.
func (s *registry) replace(l *lease, next jury.Jury) {
	s.world.say("%s has the jury %v", l.Name, next.Jurors)
	if l.jury, l.expires = next, s.world.now+s.world.lease; l.mark != nil {
		s.world.reach(markCleared)
		l.mark = nil
		l.version++
		s.changed()
	}
}

func (p *process) openCourt() {
	w := p.world
	p.court = jury.New(jury.Config{
		Juror: directory.Juror{ID: uint64(p.pid)}, Address: p.address, Apply: p.owner.Apply,
		Acknowledge: func(all []directory.Acknowledgement) {
			for _, one := range all {
				p.promise(one.Jurors, func(seat *jury.Seat) { seat.Refused = append(seat.Refused, one.Mark.Key) })
			}
			p.tellDirectory(func() { w.directory.acknowledge(all) })
		},
		Report: func(report directory.Report) {
			p.promise(report.Done, func(seat *jury.Seat) { seat.Incarnation = report.Incarnation })
			p.tellDirectory(func() { w.directory.report(report) })
		},
		Claim: func(id uint64) { p.later(w.latency, func(now clock.Time) { p.inherit(id, now) }) },
	})
	p.seat = seat{Seat: jury.Seat{ID: uint64(p.pid)}, holder: p}
	p.noteExits(p.clock())
	p.followExits()
	w.after(0, p.keepDeal)
	w.after(jury.InviteEvery, p.hostGuests)
	w.after(recallAfter, func() {
		if !p.view.seen {
			p.turn(p.recall)
		}
	})
}

// tellDirectory makes a call until it gets through. A try may land after its sender has died.
func (p *process) tellDirectory(call func()) {
	w := p.world
	w.after(w.latency+w.network.lag, func() {
		if w.directory.reachable(p) {
			call()
		} else {
			w.after(retryEvery, func() { p.turn(func(clock.Time) { p.tellDirectory(call) }) })
		}
	})
}

// seat is a juror's file, and the last process that has locked it.
type seat struct {
	jury.Seat
	holder  *process
	removed bool
}

func (p *process) promise(jurors []uint64, write func(*jury.Seat)) {
	for _, other := range p.world.processes {
		switch {
		case !slices.Contains(jurors, other.seat.ID):
		case other.seat.holder == p:
			write(&other.seat.Seat)
		default:
			other.seat.removed = true
		}
	}
}

func (p *process) inherit(id uint64, now clock.Time) {
	for _, old := range p.world.processes {
		if old.seat.ID == id && old.seat.holder.dead && !old.seat.removed {
			old.seat.holder = p
			p.court.Inherit(old.seat.Seat, now)
		}
	}
}

// noteExits has gateways of one name share a folder.
func (p *process) noteExits(now clock.Time) {
	var ids []uint64
	for _, old := range p.world.processes {
		if old.dead && old.name == p.name && !old.folderLost && (old.seat.holder.dead || old.seat.holder == p) {
			ids = append(ids, uint64(old.pid))
		}
	}
	p.court.NoteExits(ids, p.world.lease, now)
}

func (p *process) followExits() {
	if p.court.Waits() && !p.paused {
		p.turn(p.noteExits)
	}
	if !p.dead {
		p.world.after(renewEvery, p.followExits)
	}
}

// beginChange starts to replace a heartbeat, unless the lease has lapsed.
func (p *process) beginChange(l *lease, now clock.Time) bool {
	p.world.keys++
	next, running := l.tenure.BeginChange(p.world.keys, now)
	if running {
		p.replace(l, next)
	}
	return running
}

func (p *process) replace(l *lease, next jury.Jury) {
	s := &p.world.directory
	var found *lease
	var incarnation uint64
	p.ask(func() bool {
		if found, incarnation = s.leases[l.Name], s.incarnation; found == l && !p.losesChanges {
			s.replace(l, next)
		}
		return !p.missesAnswers
	}, func(_, now clock.Time) {
		switch {
		case p.lease != l:
		case found == l:
			l.tenure.FinishChange()
			p.renew(l)
		case found == nil && l.runs():
			p.claimAgain(l, l.Name, next, incarnation)
		case incarnation != l.Epoch.Incarnation && l.runs():
			p.claimAgain(l, jury.GuestName(l.Name, incarnation, next.Key), next, incarnation)
		default:
			p.startAgain(now)
		}
	}, func(clock.Time) { p.replace(l, next) })
}

func (p *process) claimAgain(l *lease, name string, next jury.Jury, incarnation uint64) {
	s := &p.world.directory
	var granted *lease
	p.ask(func() bool {
		if s.incarnation == incarnation && s.leases[name] == nil {
			granted = s.grant(p, p.description(name))
			granted.jury, granted.tenure = next, l.tenure
		}
		return true
	}, func(_, now clock.Time) {
		switch {
		case p.lease != l:
		case granted == nil:
			p.replace(l, next)
		default:
			l.tenure.FinishChange()
			p.goBy(granted, now)
			p.renew(granted)
			if name != l.Name {
				p.claim(p.name)
			}
		}
	}, func(clock.Time) { p.claimAgain(l, name, next, incarnation) })
}

// split puts the directory and each process, present or to come, on one of two or three sides.
func split(w *world, _ *process) func() {
	sides, salt := 2+w.random.Uint64N(2), w.random.Uint64()
	sideOf := func(p *process) uint64 { return salt >> (p.pid % 16 * 4) % 16 % sides }
	away := &directoryCut{func(p *process) bool { return sideOf(p) != 0 }}
	if w.chance(0.5) { // the directory is on a network of its own
		away.hits = func(p *process) bool { return salt>>(p.pid%16*4+3)&1 == 0 }
	}
	w.directory.cuts = append(w.directory.cuts, away)
	heal := w.network.partition(&cut{blocks: func(from, to *process) bool { return sideOf(from) != sideOf(to) }})
	return w.cutting(anyStage, func() {
		w.directory.cuts = slices.DeleteFunc(w.directory.cuts, func(other *directoryCut) bool { return other == away })
		heal()
	})
}

// directoryCut keeps some processes from the directory.
type directoryCut struct{ hits func(*process) bool }

// seatJuries lets every process get to the renewal that brings its jury.
func (w *world) seatJuries() { w.runFor(2 * renewEvery) }
