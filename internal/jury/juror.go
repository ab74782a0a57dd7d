package jury

import (
	"maps"
	"slices"
	"time"

	"fernhollow.example/baton/directory"
	"fernhollow.example/baton/endpoint/link"
	"fernhollow.example/baton/internal/sys/clock"
)

// This file keeps a juror's promises: rules 3, 5 and 8.

// memory outlasts any lease that a jury could still extend, on any clock.
const memory = RideOut + time.Hour

// juror is what a process has promised to holders, and to the directory.
type juror struct {
	// These say when the last voucher runs out.
	byKey, byIncarnation map[uint64]clock.Time
	refused              map[uint64]clock.Time // the keys that it has acknowledged, and when
	exited               map[uint64]clock.Time // the jurors that it answers for, and since when
	inherited            map[uint64]uint64     // the Seat.Incarnation of those that it vouches for too
	answeredFor          map[uint64]bool       // the jurors in whose place it has told the directory anything
	// incarnations are those that it has seen since its last report, the present one last.
	// Once it has made a report, it vouches for no other.
	incarnations []uint64
	reported     bool
	owesReport   bool
	wasNamed     bool       // it has seen itself listed, and not as a guest
	exitsDueAt   clock.Time // when to report those that have exited
	dueAt        clock.Time
	prunedAt     clock.Time
}

func newJuror() juror {
	return juror{
		byKey: map[uint64]clock.Time{}, byIncarnation: map[uint64]clock.Time{}, refused: map[uint64]clock.Time{}, exited: map[uint64]clock.Time{},
		inherited: map[uint64]uint64{}, answeredFor: map[uint64]bool{}, exitsDueAt: clock.Never, dueAt: clock.Never,
	}
}

// vouch reports whether the juror answers an ask, and notes the promise.
func (c *Court) vouch(holder link.Peer, a ask, now clock.Time) bool {
	j, incarnation := &c.juror, holder.Epoch.Incarnation
	if a.key == 0 { // one that does not watch a name would never see its mark
		return c.docket.knows(holder)
	}
	if _, refused := j.refused[a.key]; refused || c.docket.hasSuccessor(holder) {
		return false
	}
	if j.reported && !slices.Contains(j.incarnations, incarnation) {
		return false
	}
	if a.seat != 0 && !c.mayVouchAs(a.seat, incarnation) {
		return false
	}
	if e := c.docket.entries[holder.Name]; e != nil {
		e.asked = true
	}
	j.prune(now)
	j.byKey[a.key] = max(j.byKey[a.key], now+a.lease)
	j.byIncarnation[incarnation] = max(j.byIncarnation[incarnation], now+a.lease)
	return true
}

func (j *juror) prune(now clock.Time) {
	if now-j.prunedAt < time.Minute {
		return
	}
	j.prunedAt = now
	maps.DeleteFunc(j.byKey, func(_ uint64, end clock.Time) bool { return now >= end })
	maps.DeleteFunc(j.refused, func(_ uint64, at clock.Time) bool { return now-at > memory })
}

// NoteExits takes the jurors whose processes are proven to have ended, and the length of the fleet's leases.
func (c *Court) NoteExits(ids []uint64, lease time.Duration, now clock.Time) {
	j := &c.juror
	maps.DeleteFunc(j.exited, func(id uint64, _ clock.Time) bool { return !slices.Contains(ids, id) })
	for _, id := range ids {
		if _, known := j.exited[id]; !known {
			j.exited[id], j.exitsDueAt, j.dueAt = now, now+lease, now
		}
	}
}

// Waits reports whether the directory may be waiting for a juror that has exited.
func (c *Court) Waits() bool { return len(c.docket.absent) > 0 || len(c.docket.lostJurors) > 0 }

func (c *Court) answerDirectory(now clock.Time) {
	c.juror.dueAt = clock.Never
	c.juror.prune(now)
	c.acknowledgeMarks(now)
	if len(c.juror.incarnations) > 0 {
		c.reportIfDone(now)
	}
}

// reached reports whether a time has come, and otherwise has the juror look again then.
func (j *juror) reached(at, now clock.Time) bool {
	if now < at {
		j.dueAt = min(j.dueAt, at)
	}
	return now >= at
}

func (c *Court) acknowledgeMarks(now clock.Time) {
	j := &c.juror
	var due []directory.Acknowledgement
	for _, e := range c.docket.absent {
		var ids []uint64
		e.unanswered = slices.DeleteFunc(e.unanswered, func(id uint64) bool {
			if !j.reached(c.vouchersEnd(id, e.mark), now) {
				return false
			}
			ids, j.answeredFor[id] = append(ids, id), true
			return true
		})
		if slices.ContainsFunc(ids, c.sitsAs) {
			j.refused[e.mark.Key] = now
		}
		if len(ids) > 0 {
			due = append(due, directory.Acknowledgement{Mark: *e.mark, Jurors: ids})
		}
	}
	if len(due) > 0 {
		c.config.Acknowledge(due)
	}
}

func (c *Court) sitsAs(id uint64) bool {
	_, inherited := c.juror.inherited[id]
	return inherited || id == c.config.Juror.ID
}

// vouchersEnd returns when all that a juror has given for a key have run out, or Never if this process cannot tell.
func (c *Court) vouchersEnd(id uint64, mark *directory.Mark) clock.Time {
	if id == c.config.Juror.ID {
		return c.juror.byKey[mark.Key]
	}
	if since, exited := c.juror.exited[id]; exited {
		return max(since+mark.Lease, c.juror.byKey[mark.Key])
	}
	return clock.Never
}

// noteIncarnation takes that of a record. A new one means that the directory has forgotten, so it is told whom to wait for.
func (c *Court) noteIncarnation(incarnation uint64, now clock.Time) {
	j := &c.juror
	if len(j.incarnations) > 0 && j.present() == incarnation {
		return
	}
	if j.incarnations = append(j.incarnations, incarnation); len(j.incarnations) > 1 {
		j.owesReport = true
		clear(j.exited) // so that they are reported again
		c.reportKnown(now)
	}
}

func (c *Court) reportKnown(now clock.Time, done ...uint64) {
	known := append(c.docket.knownJurors(now), c.config.Juror.ID)
	c.config.Report(directory.Report{Incarnation: c.juror.present(), Known: known, Done: done, Newcomer: !c.juror.wasNamed})
}

func (j *juror) present() uint64 { return j.incarnations[len(j.incarnations)-1] }

func (c *Court) reportIfDone(now clock.Time) {
	j := &c.juror
	var end clock.Time
	for incarnation, until := range j.byIncarnation {
		if incarnation != j.present() {
			end = max(end, until)
		}
	}
	if j.reached(j.exitsDueAt, now) && (len(j.inherited) == 0 || j.reached(end, now)) {
		j.exitsDueAt = clock.Never
		for id := range j.inherited {
			j.inherited[id] = j.present()
		}
		for id := range j.exited {
			j.answeredFor[id] = true
		}
		c.config.Report(directory.Report{Incarnation: j.present(), Done: slices.Sorted(maps.Keys(j.exited))})
	}
	// A forgotten holder that still proves its lease may have yet to ask.
	if j.owesReport && !c.docket.keepsForgotten(j.present()) && j.reached(end, now) {
		j.owesReport, j.reported, j.incarnations = false, true, []uint64{j.present()}
		c.reportKnown(now, c.config.Juror.ID)
	}
}
