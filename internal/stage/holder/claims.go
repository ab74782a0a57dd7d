package holder

import (
	"slices"

	"fernhollow.example/baton/internal/sys/clock"
	"fernhollow.example/baton/internal/wire"
)

// This file puts owners' claims in order. Each owner then decides whether its request fits behind the others.

// maxRoomClaims is far more than could all be accepted. Beyond it, a claim is answered and not kept.
const maxRoomClaims = 1024

type roomClaim struct {
	wire.Claim
	owner *owner
	until clock.Time
}

func (c *roomClaim) is(o *owner, id uint64) bool { return c.owner == o && c.ID == id }

func (h *Holder) takeClaim(o *owner, m *wire.Claim, now clock.Time) {
	h.roomClaims = slices.DeleteFunc(h.roomClaims, func(c *roomClaim) bool { return c.until < now })
	answer := wire.Claimed{ID: m.ID}
	place := 0
	for ; place < len(h.roomClaims) && !h.roomClaims[place].is(o, m.ID); place++ {
		if earlier := &h.roomClaims[place].Room; earlier.Competes(&m.Room) {
			answer.Ahead.Add(earlier)
		}
	}
	if place == len(h.roomClaims) && place < maxRoomClaims {
		h.roomClaims = append(h.roomClaims, &roomClaim{*m, o, now + wire.ClaimTime})
	}
	h.report(o, now)
	h.coder.Send(o.link, &answer)
}

func (h *Holder) takeUnclaim(o *owner, m *wire.Unclaim) {
	h.roomClaims = slices.DeleteFunc(h.roomClaims, func(c *roomClaim) bool { return c.is(o, m.ID) })
}
