package jury

import (
	"maps"
	"slices"
	"time"

	"fernhollow.example/baton/directory"
	"fernhollow.example/baton/endpoint/link"
	"fernhollow.example/baton/internal/sys/clock"
)

// This file keeps two clusters apart. Members that all start empty cannot know of a fleet that lives on its
// juries, and may give its names to others. A gateway uses none of those while it keeps a holder of the old fleet.

// sortChange enters a change of a holder that the docket has. Any other waits among the arrivals.
func (c *Court) sortChange(change directory.Change, now clock.Time) {
	d := &c.docket
	old := d.entries[change.Name]
	if old != nil && old.Instance != change.Instance && old.Epoch.Incarnation != change.Epoch.Incarnation {
		if d.replaced[link.PeerOf(old.Record).Identity] = true; !old.unlisted() {
			c.enter(directory.Change{Record: old.Record, Gone: true, Forgotten: true}, now)
		}
		old = nil
	}
	if delete(d.arrivals, change.Name); old == nil {
		d.arrivals[change.Name] = change
	} else {
		c.enter(change, now)
	}
}

// admitArrivals enters the fleet's own first, since the others may wait for just those.
func (c *Court) admitArrivals(now clock.Time) {
	d := &c.docket
	hasJoined := func(change directory.Change) bool { return !d.keepsForgotten(change.Epoch.Incarnation) }
	for _, admits := range []func(directory.Change) bool{d.isOfFleet, hasJoined} {
		for _, name := range slices.Sorted(maps.Keys(d.arrivals)) {
			if change := d.arrivals[name]; admits(change) {
				delete(d.arrivals, name)
				c.enter(change, now)
			}
		}
	}
}

// isOfFleet also holds for a guest, since only a directory that knows of the fleet reserves a name.
func (d *docket) isOfFleet(change directory.Change) bool {
	return RealName(change.Name) != change.Name || slices.ContainsFunc(d.absent, func(e *entry) bool { return e.Instance == change.Instance })
}

// keepsForgotten reports whether the gateway uses a holder that has yet to join an incarnation.
func (d *docket) keepsForgotten(incarnation uint64) bool {
	return slices.ContainsFunc(d.absent, func(e *entry) bool { return e.Epoch.Incarnation != incarnation && e.shown && d.has(e) })
}

// repeatExitsFor takes a name that is listed. A guest's may mean that the directory is closed, and
// empty members ignore a report of exits that comes before that. The wait lets many guests share one report.
func (j *juror) repeatExitsFor(name string, now clock.Time) {
	if RealName(name) != name && len(j.exited) > 0 && j.exitsDueAt == clock.Never {
		j.exitsDueAt = now + time.Second
	}
}
