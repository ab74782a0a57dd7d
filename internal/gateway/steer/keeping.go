package steer

import (
	"fernhollow.example/baton/internal/gateway/owner"
	"fernhollow.example/baton/internal/wire"
)

// This file decides which finished turns are stored. Each costs a copy and a message to every gateway, so
// it is paid for with credit, which prompts earn by repeating earlier ones. They earn it whether or not
// those were stored, so nothing need be stored to learn that the traffic has changed.

const (
	// firstCredit is the positions that each replica may store before any prompt has repeated another.
	firstCredit = 128 << 10
	// creditPerRepeat is the positions that a repeated one pays for.
	creditPerRepeat = 8
)

type keeping struct {
	balance int // earned less spent
	// seen has a part of the key of each recent chunk. A new one takes the place of any other.
	seen *[maxRemembered]uint32
}

// see notes a prompt's chunks, and returns how many of them it had seen before.
func (k *keeping) see(keys []wire.Key) (repeated int) {
	if k.seen == nil {
		k.seen = new([maxRemembered]uint32)
	}
	for i, key := range keys {
		place, mark := &k.seen[key[0]%maxRemembered], uint32(key[1])|1
		if *place == mark {
			repeated = i + 1
		}
		*place = mark
	}
	return repeated
}

func (s *Gateway) firstCredit() int { return firstCredit * s.fleet.Replicas() / s.fleet.Gateways() }

// earnCredit is for an accepted prompt, of which some positions are known to be stored. It returns how many it repeats.
func (s *Gateway) earnCredit(r *owner.Request, stored int) (repeated int) {
	k := &s.keeping
	repeated = max(stored, k.see(r.Names.Chunks)*wire.ChunkPositions(s.config.Spec))
	earned := creditPerRepeat * repeated
	if earned >= len(r.Prompt)-repeated { // traffic that pays its way does not pay the debts of other traffic
		k.balance = max(k.balance, -s.firstCredit())
	}
	k.balance += earned
	return repeated
}

func (s policy) Keeps(g *owner.Generation) bool {
	if s.keeping.balance+s.firstCredit() <= 0 {
		return false
	}
	s.keeping.balance -= g.Length() - planOf(g).repeated
	return true
}
