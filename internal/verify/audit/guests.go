package audit

import (
	"slices"

	"fernhollow.example/baton/internal/jury"
	"fernhollow.example/baton/internal/record"
	"fernhollow.example/baton/internal/sys/clock"
)

// checkGuests: a result belongs to the epoch in which it was computed, though a guest sends it under another name, or a later epoch.
func (t *trial) checkGuests() {
	for i, o := range t.origins {
		if o.source == nil || o.source.holder == nil {
			continue
		}
		old, visit := o.lastVisit()
		if old.process == nil {
			continue
		}
		newer, computed := t.successor(old.name, old.epoch), t.computedBefore(o.source, visit)
		for _, b := range t.bindings {
			stale := func(e entry) bool {
				if e.kind != record.Accepted || int(e.origin) != i || e.at-t.slack(b.holder, newer.process) <= newer.until {
					return false
				}
				end := min(e.to, computed)
				return max(e.from, t.firstNeeded(b)) < end && t.refilled(o.source, visit, e.at+t.slack(b.holder, visit.process)) < end
			}
			if at := slices.IndexFunc(b.entries, stale); at >= 0 {
				t.fail(NoOldEpoch, "%v took %v, which %s had computed under epoch %v, after epoch %v was granted", b, b.entries[at].span(), old.name, old.epoch, newer.epoch)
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

// lastVisit returns the claim by which a sender last became a guest, and that of the name which it left then.
// Under a real name it counts only if it had lost its lease, and so made the guest's name up.
func (o origin) lastVisit() (old, visit claim) {
	claims := o.source.holder.claims
	own := slices.IndexFunc(claims, func(cl claim) bool { return cl.name == o.name && cl.epoch == o.epoch })
	for i := own; i > 0 && claims[i-1].instance == claims[own].instance; i-- {
		if old, visit = claims[i-1], claims[i]; !isGuest(old.name) && isGuest(visit.name) && (isGuest(o.name) || visit.epoch.Number == 0) {
			return old, visit
		}
	}
	return claim{}, claim{}
}

func isGuest(name string) bool { return jury.RealName(name) != name }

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
