package jury

import (
	"slices"

	"fernhollow.example/baton/directory"
	"fernhollow.example/baton/endpoint/link"
	"fernhollow.example/baton/internal/sys/clock"
)

// This file lets a restarted gateway vouch in its predecessor's place: rule 5. It is then that juror's heir. So stages
// keep their names through a restart of all gateways with no directory, and may deliver what they had computed.

// Seat is all that a juror which has exited, and its earlier heirs, have told the directory.
type Seat struct {
	ID uint64
	// Refused are the keys that they have acknowledged.
	Refused []uint64
	// Incarnation is the only one that the seat may vouch for, or 0 for any.
	Incarnation uint64
}

// Inherit takes a seat. No other process may answer for it while this one runs.
func (c *Court) Inherit(seat Seat, now clock.Time) {
	j := &c.juror
	if j.answeredFor[seat.ID] { // while the claim was under way, so the seat may lack that
		return
	}
	j.inherited[seat.ID] = seat.Incarnation
	for _, key := range seat.Refused {
		j.refused[key] = now
	}
}

// mayVouchAs reports whether an inherited seat is free to vouch for an incarnation. A seat is claimed only once a
// holder asks for it, since gateways of other clusters may share the folder, and would never see its marks.
func (c *Court) mayVouchAs(seat, incarnation uint64) bool {
	j := &c.juror
	only, inherited := j.inherited[seat]
	if _, exited := j.exited[seat]; exited && !inherited && !j.answeredFor[seat] {
		c.config.Claim(seat)
	}
	return inherited && (only == 0 || only == incarnation)
}

// mayBeHeir reports whether a gateway could have inherited a seat, whose file is on that juror's machine.
func mayBeHeir(gateway directory.Juror, of *contact) bool {
	return of.seated && gateway.ID != 0 && gateway.ID != of.ID && gateway.Host == of.Host
}

// asksAsHeir reports whether a gateway is asked in a juror's place. One that has had the directory has told it of the exit.
func asksAsHeir(s *link.Session, of *contact) bool {
	return mayBeHeir(s.Juror(), of) && (isMadeUp(s.Peer().Identity) || s.Juror().ID == of.heir)
}

// askHeirs sends an ask to the gateways that may have a juror's seat.
func (c *Court) askHeirs(juror *contact, a ask) {
	a.seat = juror.ID
	c.links.Each(func(s *link.Session) {
		if s.Connected() && !s.Ended() && asksAsHeir(s, juror) {
			c.send(s, a)
		}
	})
}

// awaitsHeirs reports whether a stage turns down a restarted gateway's invitation. As a guest it could deliver none of
// the results that it keeps for resumes, and it can once most of its jurors have restarted.
func (c *Court) awaitsHeirs(host directory.Juror) bool {
	jurors := c.tenure.jurors()
	return !slices.Contains(jurors, host.ID) && c.config.Stage != nil && c.config.Stage.KeepsResults() &&
		slices.ContainsFunc(jurors, func(id uint64) bool { return c.contacts[id] != nil && mayBeHeir(host, c.contacts[id]) })
}
