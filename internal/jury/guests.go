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
	// From is zero if a process invites itself.
	From, Lost link.Peer
	// Juror is the sender as one.
	Juror directory.Juror
	// Location is that of the sender's directory, since a process of another cluster may be at the address.
	Location string
	// Incarnation and Lease are the fleet's.
	Incarnation uint64
	Lease       time.Duration
	// GuestsOnly means that the gateway has the directory, or no lease. It may use another gateway's guest, and makes
	// one only of a stage that has lost its jury, and so loses nothing, or that has waited in vain after a pause.
	GuestsOnly bool
	// Stranded means that it has no lease. It then also makes a guest of a stage that has no name, as after a restart.
	Stranded bool
}

type guests struct {
	tenure      *Tenure  // of the process's latest visit
	renamed     []*entry // for the next Tick to welcome
	lastInvited string   // an address
	recalled    []string // names that no watch has reported yet
	callBackAt  clock.Time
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
	if c.config.Stage != nil && c.KeepsInstance(now) {
		c.config.Stage.LeaveEpoch(now)
		c.links.Disown()
	}
	t := NewTenure(i.Lease, now)
	t.renewedAt -= i.Lease // so the directory counts as late from the start
	guest := link.Identity{
		Name: fmt.Sprintf("%s%s%016x", RealName(name), guestInfix, c.links.Instance()), Epoch: directory.Epoch{Incarnation: i.Incarnation},
	}
	c.guests.tenure = t
	c.Hold(t)
	c.links.SetName(guest, t.Until(), now)
	c.guests.callBackAt = now + lookEvery // by then a gateway has dialed its own stages
	return guest
}

// callBack keeps the seats of a juror that has started anew. Its holders would dial its old instance, and be refused.
func (c *Court) callBack(now clock.Time) {
	c.guests.callBackAt = clock.Never
	linked := map[uint64]bool{}
	c.links.Each(func(s *link.Session) { linked[s.Peer().Instance] = true })
	for _, name := range slices.Sorted(maps.Keys(c.docket.entries)) {
		if e := c.docket.entries[name]; e.asked && !linked[e.Instance] && e.Address != c.config.Address {
			c.links.Dial(link.PeerOf(e.Record), false, now).User = c
		}
	}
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

// MayVisit reports whether the process may become a guest. If it has had a name, it must start anew unless it
// [Court.KeepsInstance]. One that would lose work by that waits, since the directory may yet renew its lease.
func (c *Court) MayVisit(i Invitation, mayStartAnew func(clock.Time) bool, now clock.Time) bool {
	if c.wokeInVain(now) {
		return true
	}
	if c.KeepsInstance(now) && isMadeUp(i.From.Identity) && c.awaitsHeirs(i.Juror) {
		return false
	}
	if i.Stranded && c.links.Identity().Name == "" {
		return true
	}
	if i.GuestsOnly {
		return c.KeepsInstance(now) && c.Stranded(now)
	}
	return c.KeepsInstance(now) || !c.links.Leased(now) && mayStartAnew(now)
}

// wokeInVain reports whether a stage that paused past its lease has since waited a whole lease for the directory.
// No jury renews it, so the work that it keeps would only fail. A directory that had been up would have ended that work too.
func (c *Court) wokeInVain(now clock.Time) bool {
	isStage := c.config.Juror.ID == 0
	return c.Stranded(now) && isStage && !c.mayAsk(now) && now-c.lapseSeenAt > c.tenure.length
}

// Accepts reports whether the process is a guest that an invitation is for. A gateway that has the directory
// must get none of another incarnation, for which it would hold back all arrivals.
func (c *Court) Accepts(i Invitation, now clock.Time) bool {
	isOfUse := c.links.Leased(now) && c.links.Identity().Epoch.Incarnation == i.Incarnation
	return c.Guest() != nil && (isOfUse || !i.GuestsOnly)
}

// KeepsInstance reports whether a stage has lost its lease only because its jury is away. As a guest it then goes
// on with its links and state, whose steps permits guard. It has not paused, so there is nothing to fence.
func (c *Court) KeepsInstance(now clock.Time) bool {
	isStage := c.config.Juror.ID == 0
	return isStage && !c.links.Leased(now) && c.tenure != c.Guest() && now < c.askingUntil
}

// JoinsGuest returns the invitation that such a stage takes from its link with a gateway that is a guest, or from a voucher.
// Real ones come in turn, and the first stages to get one would be given the others' work.
func (c *Court) JoinsGuest(now clock.Time) (i Invitation, joins bool) {
	if !c.KeepsInstance(now) {
		return i, false
	}
	c.links.Each(func(s *link.Session) {
		if host, id := s.Peer(), s.Juror().ID; c.isInvitedBy(id, now) || id != 0 && isMadeUp(host.Identity) && !c.awaitsHeirs(s.Juror()) && s.Proven(now) {
			i, joins = Invitation{From: host, Incarnation: host.Epoch.Incarnation, Lease: c.tenure.length}, true
		}
	})
	return i, joins
}

func (c *Court) isInvitedBy(id uint64, now clock.Time) bool {
	if juror := c.contacts[id]; juror == nil || now >= juror.invitesUntil {
		return false
	}
	return !c.juryIsOnlyLate(now)
}

// ridesOut reports whether the lease is being extended with no directory. One that merely runs out, since its jury
// has gone with the holder's, has under half left by the holder's last asks.
func (c *Court) ridesOut(now clock.Time) bool {
	return c.tenure != nil && now >= c.tenure.renewedUntil() && c.tenure.Until()-now > c.tenure.length/2
}

func isMadeUp(name link.Identity) bool { return name.Epoch.Number == 0 }

// Stranded reports whether neither the directory nor its jury will renew a process. A gateway then invites itself.
// One that has just woken from a pause first has time to send a renewal.
func (c *Court) Stranded(now clock.Time) bool {
	lapsed := c.tenure != nil && c.lapseSeenAt >= c.tenure.Until() && now-c.lapseSeenAt > c.askEvery()
	return lapsed && !c.juryIsOnlyLate(now)
}

// juryIsOnlyLate reports whether most jurors still vouch, as in a fleet that is short of CPU. They will renew the lease
// once that ends. A new instance would remake all its links, and so make the other gateways' juries late too.
func (c *Court) juryIsOnlyLate(now clock.Time) bool {
	isSilent := func(id uint64) bool { return c.contacts[id] == nil || now-c.contacts[id].vouchedAt > c.tenure.length }
	return c.mayAsk(now) && !slices.ContainsFunc(c.tenure.juries(), func(j Jury) bool {
		return len(slices.DeleteFunc(slices.Clone(j.Jurors), isSilent)) < majority(j.Jurors)
	})
}

// Invitations takes the lost holders in turn. A gateway that has the directory takes only the urgent ones,
// since most of the others have left for good. So does one that is stranded, which needs those to become a guest itself.
func (c *Court) Invitations(vacancies, urgent func(clock.Time) []link.Peer, now clock.Time) (all []Invitation) {
	leased := c.links.Leased(now)
	if c.tenure == nil || !leased && !c.Stranded(now) {
		return nil
	}
	guestsOnly := !leased || now < c.tenure.renewedUntil()
	if guestsOnly {
		vacancies = urgent
	}
	self, lost := link.Peer{Identity: c.links.Identity(), Instance: c.links.Instance(), Address: c.config.Address}, vacancies(now)
	slices.SortFunc(lost, func(a, b link.Peer) int { return strings.Compare(a.Address, b.Address) })
	first := max(0, slices.IndexFunc(lost, func(p link.Peer) bool { return p.Address > c.guests.lastInvited }))
	for i := range min(len(lost), maxInvitations) {
		next := lost[(first+i)%len(lost)]
		all = append(all, Invitation{
			From: self, Lost: next, Juror: c.config.Juror, Incarnation: self.Epoch.Incarnation, Lease: c.tenure.length,
			GuestsOnly: guestsOnly, Stranded: !leased,
		})
		c.guests.lastInvited = next.Address
	}
	return all
}

// Welcome gives the gateway a guest, in place of whoever had its address, for as long as it proves its lease.
func (c *Court) Welcome(guest directory.Record, now clock.Time) {
	if !c.docket.knows(link.PeerOf(guest)) { // or else the answer came late, or its link will tell
		c.docket.welcome(&entry{Record: guest}, now)
		c.passOn(now)
	}
}

// Renamed implements link.Court. A holder that is now a guest will release its old name, and must keep its work then.
func (c *Court) Renamed(was, is link.Peer) {
	if was.Name != "" && isMadeUp(was.Identity) && !isMadeUp(is.Identity) { // if it is a gateway, it may now sit
		c.rollCall.hasten()
	}
	e := c.docket.entries[was.Name]
	if e != nil && e.Epoch == was.Epoch && isMadeUp(is.Identity) {
		guest := &entry{Record: e.Record, gaveUp: was.Identity}
		guest.Name, guest.Epoch = is.Name, is.Epoch
		c.guests.renamed = append(c.guests.renamed, guest)
	}
}

func (c *Court) welcomeRenamed(now clock.Time) {
	if len(c.guests.renamed) == 0 {
		return
	}
	for _, guest := range c.guests.renamed {
		if c.docket.entries[guest.Name] == nil {
			c.docket.welcome(guest, now)
		}
	}
	if c.guests.renamed = nil; len(c.docket.passed) > 0 {
		c.passOn(now)
	}
}

func (d *docket) welcome(guest *entry, now clock.Time) {
	for _, e := range slices.Clone(d.byAddress[guest.Address]) {
		d.show(e, false)
	}
	d.addAbsent(guest, now)
	d.show(guest, true)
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
	return d.entries[holder.Name] != nil || d.instances[holder.Instance] > 0
}
