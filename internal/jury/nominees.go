package jury

import (
	"slices"

	"fernhollow.example/baton/internal/sys/clock"
)

// This file gives a process that changes its name a jury in the claim itself. It has work, and the directory
// may go before a roll call and a second write could seat one.

// Nominate returns the jurors for a claim that is about to be sent. An instance's first claim has none.
func (c *Court) Nominate(now clock.Time) (ids []uint64) {
	if c.tenure == nil {
		return nil
	}
	c.findContacts()
	for _, juror := range choose(slices.DeleteFunc(c.candidates(now), c.isDoubtful)) {
		ids, c.nominees[juror.ID] = append(ids, juror.ID), juror
	}
	return slices.Sorted(slices.Values(ids))
}

func (c *Court) isDoubtful(juror *contact) bool {
	if c.config.Juror.ID == 0 {
		return len(juror.sessions) == 0
	}
	// A gateway needs no link with the others, but its predecessor may still be listed.
	return juror.ID != c.config.Juror.ID && RealName(juror.peer.Name) == RealName(c.links.Identity().Name)
}

// keepNominees brings back any whose link has ended since the claim was sent.
func (c *Court) keepNominees() {
	for _, juror := range c.nominees {
		if c.contacts[juror.ID] == nil {
			c.contacts[juror.ID] = juror
		}
	}
}

// Seat gives a new tenure the jury that its claim has named.
func (t *Tenure) Seat(first Jury) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.panels, t.wanted = []panel{{first, make([]clock.Time, len(first.Jurors))}}, first.Jurors
}
