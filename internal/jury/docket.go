package jury

import (
	"maps"
	"slices"
	"time"

	"fernhollow.example/baton/directory"
	"fernhollow.example/baton/endpoint/link"
	"fernhollow.example/baton/internal/base/budget"
	"fernhollow.example/baton/internal/sys/clock"
)

// This file stands between a gateway and its watch. A holder that the directory has marked or
// forgotten may live on its jury, so the gateway keeps it for as long as it proves its lease.

const (
	// A holder is dropped after proofLooks looks with no proof. They are counted, so that the gateway's own pause drops nobody.
	proofLooks, lookEvery = 6, 100 * time.Millisecond
	// One with which the gateway has no link is dialed again after minRest, and then ever more rarely.
	minRest, maxRest = time.Second, time.Minute
	// These ration those dials, since a wipe takes every cell's holders at once.
	dialBurst, dialEvery = 32, 50 * time.Millisecond
)

// docket is a juror's view of the directory.
type docket struct {
	entries    map[string]*entry
	absent     []*entry                    // those that are marked or forgotten
	jurors     map[uint64]directory.Record // those that are listed
	lostJurors map[uint64]clock.Time       // those that the directory has forgotten, and when
	replaced   map[link.Identity]bool      // forgotten holders whose names it has given to others
	dials      budget.Budget
	dueAt      clock.Time
}

type entry struct {
	directory.Record
	shown bool // to the gateway

	absentAt   clock.Time      // or 0
	mark       *directory.Mark // nil unless it is marked
	unanswered []uint64        // the jurors of the mark for which this process has not acknowledged it
	misses     int
	probe      *link.Session // dialed for the present looks, or nil
	lookAt     clock.Time
	rest       time.Duration
}

func newDocket() docket {
	return docket{
		entries: map[string]*entry{}, jurors: map[uint64]directory.Record{}, lostJurors: map[uint64]clock.Time{},
		replaced: map[link.Identity]bool{}, dials: budget.New(dialBurst, dialEvery), dueAt: clock.Never,
	}
}

func (e *entry) forgotten() bool { return e.absentAt != 0 && e.mark == nil }

// Observe takes the changes that a watch reports, and passes them on to Config.Apply.
func (c *Court) Observe(changes []directory.Change, now clock.Time) {
	d := &c.docket
	passed := make([]directory.Change, 0, len(changes))
	for _, change := range changes {
		d.retire(change, now)
		switch old := d.entries[change.Name]; {
		case change.Mark != nil || change.Forgotten:
			e := &entry{Record: change.Record, absentAt: now, mark: change.Mark, shown: old != nil && old.shown}
			if e.mark != nil {
				e.unanswered = slices.Clone(e.mark.Jurors)
			}
			if e.shown && old.Instance != e.Instance {
				e.shown, passed = false, append(passed, directory.Change{Record: old.Record, Gone: true})
			}
			d.entries[change.Name], d.absent, d.dueAt = e, append(d.absent, e), min(d.dueAt, now+lookEvery)
		case change.Gone:
			delete(d.entries, change.Name)
			passed = append(passed, change)
		default:
			d.entries[change.Name] = &entry{Record: change.Record, shown: true}
			passed = append(passed, change)
		}
	}
	d.absent = slices.DeleteFunc(d.absent, func(e *entry) bool { return d.entries[e.Name] != e })
	for _, change := range changes {
		if !change.Gone {
			c.noteListed(change.Record, now)
		}
	}
	c.juror.dueAt = now
	c.config.Apply(passed, now)
}

// retire notes what a change means for the record that it replaces.
func (d *docket) retire(change directory.Change, now clock.Time) {
	old := d.entries[change.Name]
	if old == nil {
		return
	}
	old.endProbe()
	if d.jurors[old.Juror.ID].Name == old.Name {
		delete(d.jurors, old.Juror.ID)
	}
	if !change.Forgotten && change.Epoch.Incarnation == old.Epoch.Incarnation {
		return
	}
	if old.Juror.ID != 0 {
		d.lostJurors[old.Juror.ID] = now
	}
	if change.Instance != old.Instance {
		d.replaced[link.PeerOf(old.Record).Identity] = true
	}
}

func (c *Court) noteListed(record directory.Record, now clock.Time) {
	c.noteIncarnation(record.Epoch.Incarnation, now)
	if id := record.Juror.ID; id != 0 {
		if c.docket.jurors[id] = record; c.contacts[id] == nil {
			c.rollCall.hasten()
		}
	}
}

func (d *docket) hasSuccessor(holder link.Peer) bool { return d.replaced[holder.Identity] }

func (d *docket) keepsForgotten() bool {
	return slices.ContainsFunc(d.absent, func(e *entry) bool { return e.forgotten() && e.shown })
}

// knownJurors returns those of earlier incarnations that may still be vouching.
func (d *docket) knownJurors(now clock.Time) []uint64 {
	return slices.DeleteFunc(slices.Sorted(maps.Keys(d.lostJurors)), func(id uint64) bool { return now-d.lostJurors[id] > memory })
}

func (c *Court) reviewDocket(now clock.Time) {
	d := &c.docket
	d.absent = slices.DeleteFunc(d.absent, func(e *entry) bool {
		if e.forgotten() && now-e.absentAt > memory { // no change will ever say that it is gone
			delete(d.entries, e.Name)
		}
		return d.entries[e.Name] != e
	})
	connected := map[uint64][]*link.Session{}
	c.links.Each(func(s *link.Session) {
		if s.Connected() && !s.Ended() {
			connected[s.Peer().Instance] = append(connected[s.Peer().Instance], s)
		}
	})
	var changes []directory.Change
	d.dueAt = clock.Never
	for _, e := range d.absent {
		if shown := e.shown; now >= e.lookAt {
			if c.look(e, connected[e.Instance], now); e.shown != shown {
				changes = append(changes, directory.Change{Record: e.Record, Gone: shown})
			}
		}
		d.dueAt = min(d.dueAt, max(e.lookAt, now+lookEvery))
	}
	if len(changes) > 0 {
		c.juror.dueAt = now
		c.config.Apply(changes, now)
	}
}

func (c *Court) look(e *entry, sessions []*link.Session, now clock.Time) {
	if unlinked := len(sessions) == 0 && e.Instance != c.links.Instance(); unlinked && e.probe == nil {
		if !c.docket.dials.Take(now) {
			return
		}
		e.probe, e.misses = c.links.Dial(link.PeerOf(e.Record), false, now), 0
	}
	proven := c.seekProof(e, sessions, now)
	if e.misses++; !proven && e.misses < proofLooks {
		return
	}
	if e.shown, e.misses = proven, 0; e.probe != nil {
		e.rest = min(max(2*e.rest, minRest), maxRest)
		e.lookAt = now + e.rest
		e.endProbe()
	}
}

// seekProof reports whether a holder has proven that its lease runs, and asks it to otherwise.
func (c *Court) seekProof(e *entry, sessions []*link.Session, now clock.Time) bool {
	if e.Instance == c.links.Instance() {
		return c.links.Identity().Name == e.Name && c.links.Leased(now)
	}
	return slices.ContainsFunc(sessions, func(s *link.Session) bool { return s.Peer().Name == e.Name && s.Proven(now) })
}

func (e *entry) endProbe() {
	if e.probe != nil {
		e.probe.Close()
		e.probe = nil
	}
}
