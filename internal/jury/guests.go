package jury

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"fernhollow.example/baton/directory"
	"fernhollow.example/baton/endpoint/link"
	"fernhollow.example/baton/internal/sys/clock"
)

// This file lets processes start while the directory is away: rule 6. Such a guest makes a name up, which no other
// instance can have. So its lease guards nothing, and it extends that itself. A gateway finds guests by inviting
// whoever is at the addresses of the stages that it has lost.

const (
	// InviteEvery is the time between two calls of Invitations, each of which returns at most maxInvitations.
	InviteEvery, maxInvitations = 500 * time.Millisecond, 8
)

// Invitation asks the process at a lost holder's address to serve as a guest.
type Invitation struct {
	From, Lost link.Peer
	// Incarnation and Lease are the fleet's.
	Incarnation uint64
	Lease       time.Duration
	// Exited has the jurors whose exits the gateway has proof of.
	Exited []uint64
}

type guests struct {
	tenure      *Tenure    // of the process's latest visit
	juryDueBy   clock.Time // see Invited
	lastInvited string     // an address
	recalled    []string   // names that no watch has reported yet
}

// Guest returns the process's tenure if its present name is made up, and otherwise nil.
func (c *Court) Guest() *Tenure {
	if c.guests.tenure != c.tenure {
		return nil
	}
	return c.tenure
}

// Visit makes a guest of an instance that has no name. The caller must record the claim, and then call RenewGuest.
func (c *Court) Visit(name string, i Invitation, now clock.Time) link.Identity {
	t := NewTenure(i.Lease, now)
	t.renewedAt -= i.Lease // so the directory counts as late from the start
	guest := link.Identity{
		Name: fmt.Sprintf("%s%s%016x", RealName(name), guestInfix, c.links.Instance()), Epoch: directory.Epoch{Incarnation: i.Incarnation},
	}
	c.guests.tenure = t
	c.Hold(t)
	c.links.SetName(guest, t.Until(), now)
	return guest
}

// RenewGuest extends a guest's running lease, and returns how soon to do so again, or 0 for never.
func (c *Court) RenewGuest(now clock.Time) time.Duration {
	t := c.Guest()
	if t == nil || !c.links.Leased(now) {
		return 0
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	t.end = min(now+clock.Shorten(t.length), t.rideEnd())
	c.links.Renew(t.end, now)
	return t.length / asksPerLease
}

// MayVisit reports whether the process may become a guest, as a new instance if it has had a name.
// One that would lose work by that waits, since the directory may yet renew its lease.
func (c *Court) MayVisit(mayStartAnew func(clock.Time) bool, now clock.Time) bool {
	return !c.links.Leased(now) && mayStartAnew(now) && !c.awaitsJury(now)
}

// Invited takes the news that a gateway reaches this stage. Its jurors get one lease more, since links come back one by one.
func (c *Court) Invited(i Invitation, now clock.Time) {
	switch {
	case c.tenure == nil:
	case slices.ContainsFunc(c.tenure.juries(), i.dissolves):
		c.guests.juryDueBy = 0
	case c.guests.juryDueBy < c.tenure.Until()+c.tenure.length: // it is the first since the lapse
		c.guests.juryDueBy = now + c.tenure.length
	}
}

// dissolves reports whether so many jurors have exited that the rest are no majority.
func (i Invitation) dissolves(jury Jury) bool {
	left := slices.DeleteFunc(slices.Clone(jury.Jurors), func(id uint64) bool { return slices.Contains(i.Exited, id) })
	return len(left) < majority(jury.Jurors)
}

func (c *Court) awaitsJury(now clock.Time) bool { return now < min(c.askingUntil, c.guests.juryDueBy) }

// Stranded reports whether a gateway should become a guest. Nobody invites it.
// One that has just woken from a pause first has time to send a renewal.
func (c *Court) Stranded(now clock.Time) bool {
	return c.tenure != nil && c.lapseSeenAt >= c.tenure.Until() && now-c.lapseSeenAt > c.askEvery()
}

// Invitations takes the lost holders in turn, if the gateway serves without the directory.
func (c *Court) Invitations(vacancies func() []link.Peer, now clock.Time) (all []Invitation) {
	if !c.links.Leased(now) || c.tenure == nil || now < c.tenure.renewedUntil() {
		return nil
	}
	self, lost := link.Peer{Identity: c.links.Identity(), Instance: c.links.Instance(), Address: c.config.Address}, vacancies()
	slices.SortFunc(lost, func(a, b link.Peer) int { return strings.Compare(a.Address, b.Address) })
	first := max(0, slices.IndexFunc(lost, func(p link.Peer) bool { return p.Address > c.guests.lastInvited }))
	exited := slices.Sorted(maps.Keys(c.juror.exited))
	for i := range min(len(lost), maxInvitations) {
		next := lost[(first+i)%len(lost)]
		all, c.guests.lastInvited = append(all, Invitation{self, next, self.Epoch.Incarnation, c.tenure.length, exited}), next.Address
	}
	return all
}

// Welcome gives the gateway a guest, in place of whoever had its address, for as long as it proves its lease.
func (c *Court) Welcome(guest directory.Record, now clock.Time) {
	d := &c.docket
	for _, name := range slices.Sorted(maps.Keys(d.entries)) {
		if e := d.entries[name]; e.Instance == guest.Instance {
			return // the answer came late
		} else if e.Address == guest.Address {
			d.show(e, false)
		}
	}
	e := &entry{Record: guest}
	d.addAbsent(e, now)
	d.show(e, true)
	c.passOn(now)
}

// Recall gives a gateway that has yet to hear from the directory the records that an earlier one saved.
func (c *Court) Recall(records []directory.Record, now clock.Time) {
	for _, record := range records {
		record.Juror = directory.Juror{} // it may be long gone, and no directory must wait for it on this gateway's word
		c.enter(directory.Change{Record: record}, now)
		c.guests.recalled = append(c.guests.recalled, record.Name)
	}
	c.passOn(now)
}

// forgetRecalled comes before the watch's first view. The holders that are in use may live on their juries.
func (c *Court) forgetRecalled(now clock.Time) {
	if len(c.guests.recalled) == 0 {
		return
	}
	connected := map[uint64]bool{}
	c.links.Each(func(s *link.Session) { connected[s.Peer().Instance] = connected[s.Peer().Instance] || s.Greeted() })
	for _, name := range c.guests.recalled {
		e := c.docket.entries[name]
		c.enter(directory.Change{Record: e.Record, Gone: true, Forgotten: connected[e.Instance]}, now)
	}
	c.guests.recalled = nil
}

// Listed returns the records that are worth saving for Recall.
func (c *Court) Listed() (records []directory.Record) {
	for _, name := range slices.Sorted(maps.Keys(c.docket.entries)) {
		if e := c.docket.entries[name]; !e.unlisted() {
			records = append(records, e.Record)
		}
	}
	return records
}

// knows also holds for a holder whose new name the watch has yet to report. It has work, and needs a jury at once.
func (d *docket) knows(holder link.Peer) bool {
	if d.entries[holder.Name] != nil {
		return true
	}
	for _, e := range d.entries {
		if e.Instance == holder.Instance {
			return true
		}
	}
	return false
}
