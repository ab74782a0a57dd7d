package holder

import (
	"slices"
	"time"

	"fernhollow.example/baton/internal/sys/clock"
	"fernhollow.example/baton/internal/wire"
)

// This file finds the shared prefix that a new binding starts from.
//
// If another binding has those positions, or is getting them, the new one follows it: it reads no input and claims
// no memory until the prefix has been made. So a crowd computes, copies or loads a prefix once, as when a lost
// holder's streams all come at the same moment.

// maxLetdowns is how many stalled leaders a binding waits for. A stream that is running waits for fewer.
const maxLetdowns, maxLetdownsOfStream = 6, 2

// following is a binding's wait until its leader has computed the first wanted positions. A binding with no leader
// waits for its reader to say where it begins, and wanted is then a guess.
type following struct {
	leader           *binding
	wanted, letdowns int
	activated        bool // as an heir, whose owner takes no wire.Reused
}

// offer is what the holder has of a history: a prefix that is ready, and a leader that has more of it. Either may be nil.
type offer struct {
	base, leader *binding
	length       int
}

// findOffer searches for a binding, which may take at most some positions.
func (h *Holder) findOffer(b *binding, most int, now clock.Time) (o offer) {
	keys := b.keys[:min(len(b.keys), most/h.chunkPositions)]
	for {
		base := o.base
		for _, other := range h.prefixes.byNext[h.nextKey(keys, o.length)] {
			if other == b || other.base != base || !h.mayLend(other, h.runsAt(b)) {
				continue
			}
			switch length := h.commonLength(keys, other.keys); {
			case other.isPrefix && length == other.prompt:
				if o.base == base || length > o.base.prompt {
					o.base = other
				}
			case h.mayFollow(b, other, length, now) && (o.leader == nil || leadsBetter(other, length, o)):
				o.leader, o.length = other, length
			}
		}
		if o.base == base {
			return o
		}
		o = offer{base: o.base, length: o.base.prompt}
	}
}

func leadsBetter(b *binding, length int, than offer) bool {
	if length != than.length {
		return length > than.length
	}
	return !than.leader.forking && (b.forking || min(b.log.Len(), length) > than.leader.log.Len())
}

// mayLend reports whether a binding's positions may serve a stream that runs at some holder, as a stored chunk's may.
func (h *Holder) mayLend(b *binding, runsAt uint64) bool {
	sound := !h.uncacheable(h.withoutParted(b.makers)) && h.judgement.ledger.Trusts(b.doubts.Below(len(b.keys)*h.chunkPositions), uint32(runsAt))
	suspect := b.isolation.Level != wire.Trusted || b.isolation.Pinned
	return sound && !suspect && !b.stateless && b.residence != unloading && !b.yield.begun() && h.hasLogToShare(b)
}

// hasToFork reports whether a binding's first positions are in the engine, and known to be right.
func (b *binding) hasToFork(length int) bool {
	return b.isPrefix || min(b.log.Len(), b.compared(), b.room) >= length && b.consumed.Length == 0
}

// mayFollow reports whether a leader has some positions, or would get them as soon as a binding could by itself.
func (h *Holder) mayFollow(b, leader *binding, length int, now clock.Time) bool {
	if !h.isWorthSharing(leader, length) {
		return false
	}
	if leader.hasToFork(length) {
		return true
	}
	isNew, letdowns := b.known == b.prompt, maxLetdownsOfStream
	if isNew || b.role == wire.Copying && !b.urgent {
		letdowns = maxLetdowns
	}
	switch {
	case b.letdowns >= letdowns, now-b.workSince+h.costs.Bulk*time.Duration(max(length-leader.computed(), 0)) > wire.MaxFollowing:
		return false
	case leader.haste() < b.haste():
		return false
	case leader.residence.cold():
		return leader.residence != crowdedOut && h.mayLoadUpTo(h.takenBytes()+h.bytesOf(leader, max(leader.expected, leader.computed())))
	case isNew && leader.computed() == 0 && bySeniority(b, leader) < 0: // at another stage the younger may be following this one, and each would wait for the other
		return false
	case isNew && leader.target-leader.computed() > 2*b.prompt: // short prompts go first
		return false
	}
	return !h.isStalled(leader, now)
}

// haste orders bindings as the scheduler would.
func (b *binding) haste() int {
	switch {
	case b.isBatch():
		return 0
	case b.role == wire.Copying && !b.urgent:
		return 1
	case b.known == b.prompt:
		return 2
	}
	return 3
}

// follow has an undecided binding wait for a leader, and reports whether it does. Otherwise it returns the prefix
// to start from, or nil.
func (h *Holder) follow(b *binding, now clock.Time) (base *binding, waits bool) {
	o := h.findOffer(b, b.reusable, now)
	if old := b.leader; old != nil && old != o.leader && old.owner != nil && h.isStalled(old, now) {
		b.letdowns++
	}
	switch {
	case o.leader == nil:
	case o.leader.forking:
	case o.leader.hasToFork(o.length):
		h.orderPrefix(o.leader, o.length)
	case o.leader.residence.cold():
		h.load(o.leader, wire.InTime, now)
	}
	if o.leader == nil {
		h.setLeader(b, nil, 0)
		return o.base, false
	}
	h.setLeader(b, o.leader, o.length)
	return nil, true
}

func (h *Holder) setLeader(b, leader *binding, wanted int) {
	p := &h.prefixes
	if b.wanted == 0 && wanted > 0 {
		p.followers = append(p.followers, b)
	} else if b.wanted > 0 && wanted == 0 {
		p.followers = slices.DeleteFunc(p.followers, func(other *binding) bool { return other == b })
	}
	if b.leader, b.wanted = leader, wanted; b.reserved > 0 {
		h.reserve(b, true)
	}
}

// noteLeaderGrew is for any binding whose log has grown by some positions.
func (h *Holder) noteLeaderGrew(b *binding, count int) {
	if len(h.prefixes.followers) > 0 && b.log.Len()-count < max(b.prompt, b.resume) {
		h.prefixes.changed = true
	}
}

// tendFollowers starts those that need wait no longer.
func (h *Holder) tendFollowers(now clock.Time) {
	p := &h.prefixes
	if !p.changed {
		return
	}
	p.changed = false
	for _, b := range slices.Clone(p.followers) {
		if b.leader != nil {
			h.decide(b, now)
		}
	}
}

// chooseAgain is for a spare that has become current. A standby that has nothing yet may share what it would rebuild.
func (h *Holder) chooseAgain(b *binding, now clock.Time) {
	b.activated, h.prefixes.changed = true, true
	if b.received() > 0 || b.in.Source != 0 || b.undecided != nil || len(b.keys) == 0 || b.isolation.Pinned {
		return
	}
	h.delist(b)
	if h.choose(b, b.keys, min(b.resume, b.reusable), now) {
		h.list(b)
	}
}

// stopDeciding has a binding start with nothing, if it has yet to decide.
func (h *Holder) stopDeciding(b *binding) {
	if b.undecided != nil {
		b.undecided = nil
		h.setLeader(b, nil, 0)
	}
}

// likelyShared is the positions of a Bind that would take no memory.
func (h *Holder) likelyShared(m *wire.Bind, now clock.Time) int {
	keys := h.sharableKeys(m.Keys, m.Prompt)
	if len(h.prefixes.byNext[h.nextKey(keys, 0)]) == 0 {
		return 0
	}
	b := &binding{role: m.Role, tier: m.Tier, prompt: m.Prompt, known: m.Known}
	b.urgent, b.source, b.workSince, b.generation = m.Urgent, m.Source, now, m.Generation
	b.keys, b.born = keys, m.Born
	return h.findOffer(b, m.Prompt, now).length
}
