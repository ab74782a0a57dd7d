package jury

import (
	"cmp"
	"maps"
	"slices"

	"fernhollow.example/baton/directory"
	"fernhollow.example/baton/endpoint/link"
	"fernhollow.example/baton/internal/sys/clock"
)

// This file has a holder ask its jurors.

// asksPerLease is as often as a holder renews, so that it may pause for as long without the directory as with it.
const asksPerLease = 5

// contact is a gateway that is on the holder's jury, or could be.
type contact struct {
	directory.Juror
	peer     link.Peer
	seated   bool
	heir     uint64          // the gateway that last vouched in its place, or 0
	left     bool            // it has ended its last link, as when it drains or goes to another cell
	sessions []*link.Session // those that are connected
	own      *link.Session   // the one that the holder has dialed, if any
	// These are the times of the latest ask for a voucher, and of the latest ask of either kind that it has answered.
	asked, answered clock.Time
	owesSince       clock.Time // the time of the first ask for a voucher since its last answer
	vouchedAt       clock.Time // when its latest voucher arrived
	invitesUntil    clock.Time // if that was an invitation too
}

func (j *contact) owes() bool { return j.answered < j.asked }

// Renewed takes the news of a renewal by the directory, which puts the Deadline off.
func (c *Court) Renewed(now clock.Time) {
	if c.tenure != nil {
		c.askAt = max(c.askAt, c.tenure.lateAt()+c.tenure.slowness(now))
	}
}

// DirectoryIsLate implements link.Court.
func (c *Court) DirectoryIsLate(now clock.Time) bool {
	return c.tenure != nil && now >= c.tenure.lateAt()
}

// mayAsk reports whether the lease runs, or the holder has been asking ever since it ran. Then it was the jury that
// was away, perhaps from the whole fleet. A holder that has paused would only keep the name from a successor.
func (c *Court) mayAsk(now clock.Time) bool {
	return now < max(c.tenure.Until(), c.askingUntil)
}

func (c *Court) askIfLate(now clock.Time) {
	if !c.DirectoryIsLate(now) {
		c.askAt = c.tenure.lateAt()
		return
	}
	c.askAt = now + c.askEvery()
	if end := c.tenure.Until(); now >= end && c.lapseSeenAt < end {
		c.lapseSeenAt = now
	}
	if !c.mayAsk(now) {
		return
	}
	c.askingUntil = now + 2*c.askEvery()
	c.findContacts()
	juries := c.tenure.juries()
	var due []*contact
	for _, jury := range juries {
		due = append(due, c.nextToAsk(jury, now)...)
	}
	for _, jury := range juries {
		for _, id := range jury.Jurors {
			if juror := c.contacts[id]; slices.Contains(due, juror) {
				c.askForVoucher(juror, jury.Key, now)
			}
		}
	}
}

// nextToAsk keeps asks from feeding a shortage of CPU, which makes every renewal late. It takes a bare majority of those
// that have answered, in turn, since one that is left out would acknowledge a mark. The rest are asked half as often.
func (c *Court) nextToAsk(jury Jury, now clock.Time) (due []*contact) {
	var ready []*contact
	for _, id := range jury.Jurors {
		switch juror := c.contacts[id]; {
		case !c.reaches(juror), juror.owes() && now-juror.asked >= 2*c.askEvery():
			due = append(due, juror)
		case !juror.owes():
			ready = append(ready, juror)
		}
	}
	slices.SortStableFunc(ready, func(a, b *contact) int { return cmp.Compare(a.asked, b.asked) })
	return append(due, ready[:min(len(ready), majority(jury.Jurors))]...)
}

func (c *Court) askEvery() clock.Time { return c.tenure.length / asksPerLease }

func (c *Court) reaches(juror *contact) bool {
	return len(juror.sessions) > 0 || juror.ID == c.config.Juror.ID
}

// askForVoucher relies on the gateway's own link if it can. That remakes one only when it needs it, but a late
// answer does not show that, and a gateway that is behind would fall further behind if every holder dialed it.
func (c *Court) askForVoucher(juror *contact, key uint64, now clock.Time) {
	if juror.answered >= juror.owesSince {
		juror.owesSince = now
	}
	if !c.reaches(juror) || now-juror.owesSince > rollCallEvery {
		c.dial(juror, now)
	}
	juror.asked = now
	c.ask(juror, key, now)
}

func (c *Court) ask(juror *contact, key uint64, now clock.Time) {
	a := ask{key: key, lease: c.tenure.length, at: now}
	if juror.ID == c.config.Juror.ID && c.vouch(link.Peer{Identity: c.links.Identity(), Instance: c.links.Instance()}, a, now) {
		c.takeVoucher(juror.ID, a, now)
	}
	for _, s := range juror.sessions {
		c.send(s, a)
	}
	if key != 0 {
		c.askHeirs(juror, a)
	}
}

func (c *Court) dial(juror *contact, now clock.Time) {
	if dialed := juror.own != nil && !juror.own.Ended(); !dialed && juror.ID != c.config.Juror.ID {
		juror.own = c.links.Dial(juror.peer, false, now)
		juror.own.User = c
	}
}

func (c *Court) takeVoucher(id uint64, a ask, now clock.Time) {
	juror := c.contacts[cmp.Or(a.seat, id)]
	if juror == nil || c.tenure == nil {
		return
	}
	if a.seat != 0 {
		juror.heir = id
	}
	juror.answered = max(juror.answered, a.at)
	if a.key != 0 {
		juror.vouchedAt, juror.invitesUntil = now, 0
	}
	if a.invites {
		juror.invitesUntil = a.at + 2*c.askEvery()
	}
	if a.key == 0 {
		c.rollCall.quiet = 0
		c.endRollCallIfAnswered(now)
	} else if c.mayAsk(now) && c.tenure.takeVoucher(juror.ID, a.key, a.at, now) {
		c.links.Renew(c.tenure.Until(), now)
	}
}

// Parted implements link.Court. A gateway that has only gone to another cell still vouches, so it keeps its seat until
// the next regular call. Otherwise a new deal of cells would have every stage change its jury at once, and several times.
func (c *Court) Parted(s *link.Session, goodbye bool) {
	if juror := c.contacts[s.Juror().ID]; juror != nil && goodbye && c.wasLastLink(s) {
		if juror.left = true; juror.own != nil && juror.own != s {
			juror.own.Close()
		}
	}
	if !goodbye || s.PeerRetired() {
		c.rollCall.hasten()
	}
}

// wasLastLink reports whether a gateway has no other link of its own with this stage. Gateways need none with each other.
func (c *Court) wasLastLink(ended *link.Session) bool {
	last := c.config.Juror.ID == 0
	c.links.Each(func(s *link.Session) {
		if s != ended && s.User != c && s.Juror().ID == ended.Juror().ID {
			last = false
		}
	})
	return last
}

// Met implements link.Court. It repeats the asks that found no connection, or were lost with one.
func (c *Court) Met(s *link.Session, now clock.Time) {
	c.rollCall.noteNewcomer(now)
	if c.rollCall.awaits(c.contacts[s.Juror().ID]) {
		c.send(s, ask{at: now})
	}
	if !c.DirectoryIsLate(now) || !c.mayAsk(now) {
		return
	}
	for _, jury := range c.tenure.juries() {
		if slices.Contains(jury.Jurors, s.Juror().ID) {
			c.send(s, ask{key: jury.Key, lease: c.tenure.length, at: now})
		}
		for _, id := range jury.Jurors {
			if juror := c.contacts[id]; juror != nil && asksAsHeir(s, juror) {
				c.send(s, ask{key: jury.Key, seat: id, lease: c.tenure.length, at: now})
			}
		}
	}
}

// findContacts keeps the jurors, and adds the gateways that the process has links with, or sees in the directory.
func (c *Court) findContacts() {
	seated := c.tenure.jurors()
	found := map[uint64]bool{}
	note := func(juror directory.Juror, peer link.Peer) *contact {
		if c.contacts[juror.ID] == nil {
			c.contacts[juror.ID] = &contact{Juror: juror}
		}
		found[juror.ID], c.contacts[juror.ID].peer, c.contacts[juror.ID].left = true, peer, false
		return c.contacts[juror.ID]
	}
	for id, juror := range c.contacts {
		juror.sessions, juror.seated = nil, slices.Contains(seated, id)
	}
	for _, record := range c.docket.jurors {
		note(record.Juror, link.PeerOf(record))
	}
	c.links.Each(func(s *link.Session) {
		if s.Juror().ID != 0 && s.Connected() && !s.Ended() {
			juror := note(s.Juror(), s.Peer())
			juror.sessions = append(juror.sessions, s)
		}
	})
	maps.DeleteFunc(c.contacts, func(id uint64, juror *contact) bool { return !found[id] && !juror.seated })
}
