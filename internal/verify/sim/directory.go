package sim

import (
	"maps"
	"slices"
	"time"

	"fernhollow.example/baton/directory"
	"fernhollow.example/baton/internal/gateway/cells"
	"fernhollow.example/baton/internal/jury"
	"fernhollow.example/baton/internal/record"
	"fernhollow.example/baton/internal/sys/clock"
)

// registry is the directory. It keeps the rules of package jury and no more: a name is marked, or
// free, the very moment that they allow.
type registry struct {
	world          *world
	leases         map[string]*lease
	incarnation    uint64
	epochs         uint64
	changes        int
	outages        int
	grantsFrom     clock.Time // a wiped directory grants nothing for one lease
	closedUntil    clock.Time
	roll           jury.Roll
	deal           cells.Deal
	hidesDealsFrom *process
	ignoresScopeOf *process // a gateway whose record stays as it is
	cuts           []*directoryCut
	kept           map[string]keeping // the free names that only a guest's claim can take
	books          bookStore
	granted        map[string][]*lease // all that there have been, which no wipe erases
}

type keeping struct {
	holder *process
	until  clock.Time
}

type lease struct {
	directory.Record
	holder  *process
	tenure  *jury.Tenure // the holder's account, once it knows of the grant
	expires clock.Time
	version int
	jury    jury.Jury
	mark    *directory.Mark
	acks    map[uint64]bool
	traded  bool
	// rememberedUntil is set once it has run out.
	rememberedUntil clock.Time
}

func (s *registry) reachable(p *process) bool {
	return s.outages == 0 && p.cutOff == 0 && !slices.ContainsFunc(s.cuts, func(c *directoryCut) bool { return c.hits(p) })
}

// claim returns a lease or, if the name is only reserved, a guest's name.
func (s *registry) claim(p *process, record directory.Record) (_ *lease, guest string) {
	switch old, now := s.leases[record.Name], s.world.now; {
	case now < s.grantsFrom, old != nil && old.mark == nil, now < s.kept[record.Name].until && s.kept[record.Name].holder != p:
		return nil, ""
	case old != nil:
		return nil, jury.GuestName(record.Name, s.incarnation, old.mark.Key)
	case now < s.closedUntil && !jury.IsGuestIn(record.Name, s.incarnation):
		return nil, jury.GuestName(record.Name, s.incarnation, 0)
	}
	return s.grant(p, record), ""
}

const twoHolders = "gets a name whose last holder's lease still runs"

func (s *registry) grant(p *process, granted directory.Record) *lease {
	w := s.world
	s.epochs++
	granted.Epoch = directory.Epoch{Incarnation: s.incarnation, Number: s.epochs}
	l := &lease{Record: granted, holder: p, expires: w.now + w.lease}
	w.say("%v gets %s under epoch %v", p, l.Name, l.Epoch)
	p.Record(record.Event{Kind: record.Claimed, Until: w.now, Name: l.Name, Epoch: l.Epoch, Value: l.Instance})
	for _, old := range s.granted[l.Name] {
		if old.Instance != l.Instance && old.runs() {
			w.problem("%v %s: %s of %v", p, twoHolders, l.Name, old.holder)
		}
	}
	l.traded = s.kept[l.Name].holder == p && w.now < s.kept[l.Name].until
	delete(s.kept, l.Name)
	s.leases[l.Name], s.granted[l.Name] = l, append(s.granted[l.Name], l)
	s.changed()
	s.reap(l)
	return l
}

// runs reports whether the holder could still prove the lease.
func (l *lease) runs() bool { return l.tenure != nil && l.holder.clock() < l.tenure.Until() }

func (s *registry) renew(l *lease) bool {
	if l.mark != nil {
		return false
	}
	l.expires = s.world.now + s.world.lease
	return s.leases[l.Name] == l
}

func (s *registry) reap(l *lease) {
	w := s.world
	switch {
	case s.leases[l.Name] != l:
	case s.outages > 0:
		w.after(retryEvery, func() { s.reap(l) })
	case w.now < l.expires:
		w.after(min(l.expires-w.now, w.lease), func() { s.reap(l) })
	case l.mark == nil && len(l.jury.Jurors) > 0:
		s.mark(l)
		s.reap(l)
	default:
		s.expire(l)
	}
}

func (s *registry) expire(l *lease) {
	s.release(l)
	l.rememberedUntil = s.world.now + jury.RegainTime
}

func (s *registry) release(l *lease) {
	if s.leases[l.Name] == l {
		s.world.say("%s is free", l.Name)
		delete(s.leases, l.Name)
		s.changed()
	}
}

// trade is release for a guest that is about to claim the name again.
func (s *registry) trade(l *lease) {
	all := s.granted[l.Name]
	isLast := all[len(all)-1] == l && l.Epoch.Incarnation == s.incarnation
	if s.leases[l.Name] == l || isLast && s.world.now < l.rememberedUntil {
		if s.kept == nil {
			s.kept = map[string]keeping{}
		}
		s.kept[l.Name] = keeping{l.holder, s.world.now + s.world.lease}
	}
	s.release(l)
}

func (s *registry) markDraining(l *lease) {
	info := l.holder.info
	info.Draining = true
	l.Meta = info.Encode()
	l.version++
	s.changed()
}

// outage takes the quorum away, and returns what brings it back. Leases do not age meanwhile.
func (s *registry) outage() (undo func()) {
	began := s.world.now
	s.outages++
	return func() {
		s.outages--
		for _, l := range s.leases {
			l.expires += s.world.now - began
		}
	}
}

// wipe has the directory forget everything, and know that it has.
func (s *registry) wipe() {
	s.startEmpty()
	s.closedUntil = s.world.now + jury.RideOut
}

func (s *registry) startEmpty() {
	s.roll, s.closedUntil, s.deal = jury.Roll{}, 0, cells.Deal{}
	// Incarnations are random numbers, so a later one may well be lower.
	s.incarnation, s.epochs, s.grantsFrom = s.world.random.Uint64(), 0, s.world.now+s.world.lease
	clear(s.leases)
	clear(s.kept)
	s.books = newBookStore()
	s.changed()
}

func (s *registry) changed() {
	s.changes++
	for _, p := range s.world.processes {
		if p.owner != nil && !p.dead {
			p.refreshView()
		}
	}
}

// view is what a gateway has been told of the directory.
type view struct {
	told    map[string]lease
	seen    bool // at least once
	pending bool
	stale   int // faults that hold its watch up
	// saved is set if the copy in its folder has fallen behind.
	saved []directory.Record
}

// refreshView tells a gateway, after a delay, how the directory differs from its view. Changes
// that come close together are merged, as they are after a compaction.
func (p *process) refreshView() {
	if !p.view.pending {
		p.view.pending = true
		p.readView(p.world.upTo(4 * p.world.latency))
	}
}

func (p *process) readView(delay time.Duration) {
	w := p.world
	w.after(delay, func() {
		if p.view.stale > 0 || !w.directory.reachable(p) {
			p.readView(retryEvery)
			return
		}
		changes := p.view.update(&w.directory)
		readAt, version := w.now, w.directory.changes
		p.turn(func(now clock.Time) {
			if !p.view.seen {
				p.readBooks()
			}
			p.view.seen = true
			p.court.Observe(changes, now)
			if p.view.pending = false; w.now > readAt && (p.host == nil || w.directory.changes > version) {
				p.refreshView() // more may have changed during a pause, or the wait for a core
			}
		})
	})
}

func (v *view) update(s *registry) []directory.Change {
	leases := s.leases
	var changes []directory.Change
	for _, name := range slices.Sorted(maps.Keys(v.told)) {
		if leases[name] == nil {
			changes = append(changes, directory.Change{Record: v.told[name].Record, Gone: true, Forgotten: v.told[name].Epoch.Incarnation != s.incarnation})
			delete(v.told, name)
		}
	}
	for _, name := range slices.Sorted(maps.Keys(leases)) {
		if l, old := leases[name], v.told[name]; l.Epoch != old.Epoch || l.version != old.version {
			changes = append(changes, directory.Change{Record: l.Record, Gone: l.mark != nil, Mark: l.mark})
			v.told[name] = *l
		}
	}
	if len(changes) > 0 && changes[0].Forgotten { // a real watch reports those last
		slices.Reverse(changes)
	}
	return changes
}
