package holder

import (
	"slices"
	"time"

	"fernhollow.example/baton/internal/protocol/wire"
	"fernhollow.example/baton/internal/runtime/clock"
	"fernhollow.example/baton/internal/verify/audit"
	"fernhollow.example/baton/model"
)

// kept is the position that yields a resumed generation's first token, when the state that the
// generation reuses already has it. It counts only once the same input has come again, so that
// the token still depends on every stage having checked its source.
type kept struct {
	position int
	inSum    uint32
	// delayedIn is the earlier binding, for as long as the position waits out its step delay there.
	delayedIn *binding
}

// reuse starts a binding from what an earlier generation of the same request left here, or else from
// up to some positions of a stored turn.
//
// If the earlier generation has ended or its owner is out of touch, the binding takes the state itself,
// since copying all of a dead gateway's state at once would be a herd. Otherwise it reads a copy, and
// disturbs nothing.
func (h *Holder) reuse(b *binding, m *wire.Bind, storedMost int, now clock.Time) {
	old := h.byGeneration[m.Earlier]
	switch {
	case old == nil || old.tag != b.tag || old.consumed.Length > 0 || old.paged || old.pagingOut:
	case b.role == wire.Current && h.logStart(old) > storedMost:
	case h.takeOver(b, old, m.Limit >= b.known, now):
		return
	case b.role == wire.Current && h.clone(b, old, now):
		return
	}
	h.reuseStored(b, m.Keys, storedMost, now)
}

// reuseWhenRead reports whether a binding has to wait for its reader before it reuses anything. State
// that comes with no log cannot feed a reader that has less.
func (h *Holder) reuseWhenRead(b *binding, m *wire.Bind) bool {
	if !h.copiesLog && (h.byGeneration[m.Earlier] != nil || len(m.Keys) > 0 && h.store.Has(m.Keys[0])) {
		b.undecided = m
	}
	return b.undecided != nil
}

// reuseForReader starts such a binding, now that its reader has asked for the log from a position on.
func (h *Holder) reuseForReader(b *binding, from int, now clock.Time) {
	m := b.undecided
	b.undecided = nil
	h.reuse(b, m, min(from, b.known-1), now)
	b.workFrom = b.in.Cursor
	h.connect(b, now)
	h.schedule(b, now)
}

// begin gives a binding the cursor of an earlier one that has some positions, and takes inSums for
// its own. It returns how many of the positions the binding will use, which may be one more than its cursor.
func (h *Holder) begin(b, old *binding, has int, inSums []uint32, now clock.Time) int {
	length := has
	if b.role == wire.Current {
		length = min(has, b.known-1)
	}
	b.in.Cursor, b.inSums = length, sums{latest: inSums[length], at: inSums[:length+1]}
	h.noteReuse(b, true, now)
	if has > length {
		b.kept = &kept{position: length, inSum: old.inSums.at[length+1]}
		if length++; old.delayed && has == length {
			b.kept.delayedIn, h.delayedKept = old, append(h.delayedKept, b)
		}
	}
	return length
}

func (h *Holder) clone(b, old *binding, now clock.Time) bool {
	// With no memory for the copy, pinning the original would keep that from ever coming free.
	if min(old.log.Len(), b.known-1) == 0 || old.known > b.known || !h.claim(b, b.known, now) || old.dropped {
		return false
	}
	old.cloned = true
	length, limit := h.begin(b, old, old.log.Len(), slices.Clone(old.inSums.at), now), h.costs.MaxExport
	for start := 0; start < length; start += limit {
		old.pins++
		b.clones = append(b.clones, transfer{from: old, to: b, start: start, count: min(limit, length-start)})
	}
	return true
}

func (h *Holder) startClone(b *binding) {
	t := b.clones[0]
	b.clones = slices.Delete(b.clones, 0, 1)
	h.addTransfer(t)
	h.unpin(t.from)
}

func (o *owner) outOfTouch(now clock.Time) bool {
	return o == nil || !o.link.Connected() || o.permitUntil > 0 && now >= o.permitUntil && o.link.Silence(now) > o.patience()
}

// patience is how long the owner may be silent while it is well.
func (o *owner) patience() time.Duration { return 3*o.reportInterval() + o.link.Margin() }

// takeOver moves an earlier binding's state to a new one, if that is possible. confirmed means that
// the new generation has had its first token, so that a standby need not keep that position aside.
func (h *Holder) takeOver(b, old *binding, confirmed bool, now clock.Time) bool {
	has := max(old.log.Len(), old.loadTo)
	fits := old.known <= b.known && (has < b.known || has == b.known && (confirmed || b.role == wire.Current && !old.loading()))
	// Losing a standby costs a generation that still runs nothing but a new copy.
	mayTake := old.role == wire.Copying && !old.urgent || old.owner.outOfTouch(now)
	if !fits || !mayTake || min(has, b.known-1) == 0 || old.pins > 0 || old.kept != nil || len(old.clones) > 0 {
		return false
	}
	h.begin(b, old, has, old.inSums.at, now)
	b.state, old.state = old.state, nil
	b.log, old.log = old.log, b.log
	b.stored, b.fetched, b.loadFrom, b.loadTo = old.stored, old.fetched, old.loadFrom, old.loadTo
	old.stored, b.cold = nil, b.cold && b.log.Len() == 0
	room, claimed := old.room, old.claimed
	h.setClaim(old, 0, 0)
	h.setClaim(b, room, claimed)
	b.residentAt = now
	b.setKeptAside()
	b.logSums = old.logSums
	h.reblank(b, min(old.known-1, b.log.Len()))
	h.giveUp(old, wire.TakenOver, now)
	if length := b.log.Len(); length > 0 {
		h.record(audit.Produced, b, 0, length, b.logSums.latest, now)
		h.release(b, length)
	}
	return true
}

// reblank makes a log that was taken over, and its checksums, what the binding would have computed.
// Below a position, they are so already.
func (h *Holder) reblank(b *binding, from int) {
	if h.config.Stage < h.config.Spec.Stages-1 {
		from = b.log.Len()
	}
	b.logSums = sums{latest: b.logSums.at[from], at: b.logSums.at[:from+1]}
	for from < b.log.Len() {
		outputs, count := b.log.Run(from, b.log.Len()-from)
		h.blank(b, outputs, from)
		b.logSums.extend(outputs, h.outBytes)
		from += count
	}
}

// setKeptAside turns the kept position back into space, if the log has reached it, and returns 1 if so.
func (b *binding) setKeptAside() (count int) {
	if b.kept == nil || b.log.Len() <= b.kept.position {
		return 0
	}
	b.log.Commit(-1)
	return 1
}

// wakeKept goes on with the kept positions whose step delay has ended.
func (h *Holder) wakeKept(now clock.Time) {
	h.delayedKept = slices.DeleteFunc(h.delayedKept, func(b *binding) bool {
		if b.kept.delayedIn.delayed {
			return false
		}
		b.kept.delayedIn = nil
		h.schedule(b, now)
		return true
	})
}

// startKept begins the step of the kept position, which needs no call of the model.
func (h *Holder) startKept(b *binding, now clock.Time) {
	if b.kept.delayedIn != nil {
		b.queued = false
		return
	}
	b.stepping = true
	b.pins++
	h.job.kept = append(h.job.kept, b)
	h.record(audit.Stepped, b, b.log.Len(), 1, 0, now)
}

func (h *Holder) finishKept(b *binding, now clock.Time) {
	step := model.Step{Position: b.log.Len(), Count: 1}
	step.Out, _ = b.log.Space(1)
	if !b.dropped && b.inSums.at[step.Position+1] != b.kept.inSum {
		h.giveUp(b, wire.Diverged, now)
	}
	h.finishStep(b, &step, false, now)
	b.kept = nil
}
