package audit

import (
	"slices"

	"fernhollow.example/baton/internal/jury"
	"fernhollow.example/baton/internal/record"
	"fernhollow.example/baton/internal/sys/clock"
)

// checkGuests: a result belongs to the epoch in which it was computed, though a guest sends it under another name.
func (t *trial) checkGuests() {
	for i, o := range t.origins {
		name := jury.RealName(o.name)
		if name == o.name || o.source == nil || o.source.holder == nil {
			continue
		}
		old, visit := t.lastClaims(o, name)
		if old.process == nil {
			continue
		}
		newer, computed := t.successor(name, old.epoch), t.computedBefore(o.source, visit)
		for _, b := range t.bindings {
			stale := func(e entry) bool {
				if e.kind != record.Accepted || int(e.origin) != i || e.at-t.slack(b.holder, newer.process) <= newer.until {
					return false
				}
				end := min(e.to, computed)
				return max(e.from, t.firstNeeded(b)) < end && t.refilled(o.source, visit, e.at+t.slack(b.holder, visit.process)) < end
			}
			if at := slices.IndexFunc(b.entries, stale); at >= 0 {
				t.fail(NoOldEpoch, "%v took %v, which %s had computed under epoch %v, after epoch %v was granted", b, b.entries[at].span(), name, old.epoch, newer.epoch)
			}
		}
	}
}

// firstNeeded is the first position that a reader takes from its source. It only compares those that it has already,
// as an owner has its history, and a binding the inputs of an earlier generation.
func (t *trial) firstNeeded(b *binding) (first int32) {
	if b.isOwner() {
		return int32(t.prompt - 1)
	}
	for _, earlier := range t.earlierSelves() {
		for _, old := range earlier.bindings {
			if old.heir == b.number && old.stage == b.stage {
				first = max(first, old.received, old.had)
			}
		}
	}
	return first
}

// refilled is how far a guest had computed a binding's outputs again by some time.
func (t *trial) refilled(source *binding, visit claim, by clock.Time) (end int32) {
	for _, b := range t.bindings {
		if b.holder == source.holder && b.stage == source.stage && b.placed == never && b.wasBound.at >= visit.from {
			end = max(end, b.reach(record.Rebuilt, by))
		}
	}
	return end
}

// lastClaims returns a guest's last claim of its real name before it became one, and the claim by which it did.
func (t *trial) lastClaims(o origin, name string) (old, visit claim) {
	for _, cl := range t.claims[o.name] {
		if cl.process == o.source.holder && cl.epoch == o.epoch && visit.process == nil {
			visit = cl
		}
	}
	for _, cl := range t.claims[name] {
		if cl.process == visit.process && cl.instance == visit.instance && cl.until <= visit.until {
			old = cl
		}
	}
	return old, visit
}

// computedBefore is the end of the steps that a binding, or one that it took over, had run before its process made a claim.
func (t *trial) computedBefore(b *binding, cl claim) int32 {
	end := b.reach(record.Stepped, cl.from)
	for _, earlier := range t.earlierSelves() {
		for _, old := range earlier.bindings {
			if old.heir == b.number && old.began.process == cl.process && old.workedAt < cl.from {
				end = max(end, old.stepped)
			}
		}
	}
	return end
}
