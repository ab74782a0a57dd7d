package jury

import (
	"maps"
	"slices"
	"strings"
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
	byAddress  map[string][]*entry         // the same, by name
	instances  map[uint64]int              // how many entries each has
	absent     []*entry                    // those that are marked or unlisted
	arrivals   map[string]directory.Change // see arrivals.go
	passed     []directory.Change          // what the gateway has yet to be told
	jurors     map[uint64]directory.Record // those that are listed
	lostJurors map[uint64]clock.Time       // those that the directory has forgotten, and when
	replaced   map[link.Identity]bool      // forgotten holders whose names it has given to others
	dials      budget.Budget
	dueAt      clock.Time
}

type entry struct {
	directory.Record
	shown  bool          // to the gateway
	asked  bool          // the holder has had a voucher from this process
	gaveUp link.Identity // a guest's last name, which the directory may still list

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
		byAddress: map[string][]*entry{}, instances: map[uint64]int{},
		arrivals: map[string]directory.Change{}, replaced: map[link.Identity]bool{}, dials: budget.New(dialBurst, dialEvery), dueAt: clock.Never,
	}
}

// unlisted reports whether the directory has no record of the holder. No change will ever say that it is gone.
func (e *entry) unlisted() bool { return e.absentAt != 0 && e.mark == nil }

func (d *docket) has(e *entry) bool { return d.entries[e.Name] == e }

// put enters a holder in place of its name's last.
func (d *docket) put(e *entry) {
	d.drop(e.Name)
	at, _ := slices.BinarySearchFunc(d.byAddress[e.Address], e, func(a, b *entry) int { return strings.Compare(a.Name, b.Name) })
	d.entries[e.Name], d.byAddress[e.Address] = e, slices.Insert(d.byAddress[e.Address], at, e)
	d.instances[e.Instance]++
}

func (d *docket) drop(name string) {
	e := d.entries[name]
	if e == nil {
		return
	}
	delete(d.entries, name)
	if d.byAddress[e.Address] = slices.DeleteFunc(d.byAddress[e.Address], func(other *entry) bool { return other == e }); len(d.byAddress[e.Address]) == 0 {
		delete(d.byAddress, e.Address)
	}
	if d.instances[e.Instance]--; d.instances[e.Instance] == 0 {
		delete(d.instances, e.Instance)
	}
}

// Shown returns the records that Config.Apply has been given and not told to drop, in no order.
func (c *Court) Shown() (records []directory.Record) {
	for _, e := range c.docket.entries {
		if e.shown {
			records = append(records, e.Record)
		}
	}
	return records
}

// Observe takes the changes that a watch reports, and passes them on to Config.Apply.
func (c *Court) Observe(changes []directory.Change, now clock.Time) {
	c.forgetRecalled(now)
	for _, forgotten := range []bool{true, false} { // so that a holder's new record ends all its old ones
		for _, change := range changes {
			if change.Forgotten == forgotten {
				c.sortChange(change, now)
			}
		}
	}
	for _, change := range changes {
		if change.Juror.ID == c.config.Juror.ID && RealName(change.Name) == change.Name {
			c.juror.wasNamed = true
		}
		if !change.Gone {
			c.noteIncarnation(change.Epoch.Incarnation, now)
		}
	}
	c.passOn(now)
}

func (c *Court) passOn(now clock.Time) {
	d := &c.docket
	c.admitArrivals(now)
	d.absent = slices.DeleteFunc(d.absent, func(e *entry) bool { return !d.has(e) })
	passed := d.passed
	d.passed, c.juror.dueAt = nil, now
	c.config.Apply(passed, now)
}

func (c *Court) enter(change directory.Change, now clock.Time) {
	d := &c.docket
	d.retire(change, now)
	switch old := d.entries[change.Name]; {
	case change.Mark != nil || change.Forgotten:
		e := &entry{Record: change.Record, mark: change.Mark}
		if e.mark != nil {
			e.unanswered = slices.Clone(e.mark.Jurors)
		}
		if old != nil && old.Instance != e.Instance {
			d.show(old, false)
		}
		e.shown = old != nil && old.shown
		d.addAbsent(e, now)
	case change.Gone:
		d.drop(change.Name)
		d.passed = append(d.passed, change)
	default:
		d.put(&entry{Record: change.Record, shown: true})
		d.passed = append(d.passed, change)
		c.noteListed(change.Record, now)
		c.juror.repeatExitsFor(change.Name, now)
	}
}

func (d *docket) addAbsent(e *entry, now clock.Time) {
	d.put(e)
	e.absentAt, d.absent, d.dueAt = now, append(d.absent, e), min(d.dueAt, now+lookEvery)
}

func (d *docket) show(e *entry, shown bool) {
	if e.shown != shown {
		e.shown, d.passed = shown, append(d.passed, directory.Change{Record: e.Record, Gone: !shown})
	}
	if !shown && e.unlisted() {
		e.endProbe()
		d.drop(e.Name)
	}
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
}

func (c *Court) noteListed(record directory.Record, now clock.Time) {
	for _, e := range c.docket.absent {
		if e.Instance == record.Instance && e.unlisted() && c.docket.has(e) && e.gaveUp != link.PeerOf(record).Identity { // it has another name now
			c.docket.show(e, false)
		}
	}
	if id := record.Juror.ID; id != 0 {
		if c.docket.jurors[id] = record; c.contacts[id] == nil {
			c.rollCall.noteNewcomer(now)
		}
	}
}

func (d *docket) hasSuccessor(holder link.Peer) bool { return d.replaced[holder.Identity] }

// knownJurors returns those of earlier incarnations that may still be vouching.
func (d *docket) knownJurors(now clock.Time) []uint64 {
	return slices.DeleteFunc(slices.Sorted(maps.Keys(d.lostJurors)), func(id uint64) bool { return now-d.lostJurors[id] > memory })
}

func (c *Court) reviewDocket(now clock.Time) {
	d := &c.docket
	connected := map[uint64][]*link.Session{}
	c.links.Each(func(s *link.Session) {
		if s.Connected() && !s.Ended() {
			connected[s.Peer().Instance] = append(connected[s.Peer().Instance], s)
		}
	})
	d.dueAt = clock.Never
	late := c.DirectoryIsLate(now)
	for _, e := range d.absent {
		if e.unlisted() && late { // the view stands still, and the gateway judges this holder as it does the rest
			e.misses = 0
		} else if now >= e.lookAt && d.has(e) {
			c.look(e, connected[e.Instance], now)
		}
		if d.has(e) {
			d.dueAt = min(d.dueAt, max(e.lookAt, now+lookEvery))
		}
	}
	if len(d.passed) > 0 {
		c.passOn(now)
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
	if e.misses = 0; e.probe != nil {
		e.rest = min(max(2*e.rest, minRest), maxRest)
		e.lookAt = now + e.rest
		e.endProbe()
	}
	c.docket.show(e, proven)
}

// seekProof reports whether a holder has proven that its lease runs, and asks it to otherwise.
// Any name will do, since the gateway may be the last to hear of a new one.
func (c *Court) seekProof(e *entry, sessions []*link.Session, now clock.Time) bool {
	if e.Instance == c.links.Instance() {
		return c.links.Leased(now)
	}
	return slices.ContainsFunc(sessions, func(s *link.Session) bool { return s.Proven(now) })
}

func (e *entry) endProbe() {
	if e.probe != nil {
		e.probe.Close()
		e.probe = nil
	}
}
