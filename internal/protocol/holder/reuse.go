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

// reuse starts a binding from the state that an earlier generation of the same request left here.
//
// If that generation's owner is out of touch, the binding takes the state itself, since copying all
// of a dead gateway's state at once would be a herd. Otherwise it reads a copy, and disturbs nothing.
func (h *Holder) reuse(b *binding, earlier uint64, now clock.Time) {
	old := h.byGeneration[earlier]
	if old == nil || old.tag != b.tag || old.consumed.Length > 0 {
		return
	}
	length := min(old.log.Len(), b.known-1)
	if length == 0 {
		return
	}
	b.in.Cursor = length
	for _, sum := range old.inSums.at[1 : length+1] {
		b.inSums.push(sum)
	}
	h.stats.Reused += uint64(length)
	h.record(audit.Reused, b, 0, length, 0, now)
	if old.log.Len() > length {
		b.kept = &kept{position: length, inSum: old.inSums.at[length+1]}
		if length++; old.delayed && old.log.Len() == length {
			b.kept.delayedIn, h.delayedKept = old, append(h.delayedKept, b)
		}
	}
	if old.owner.outOfTouch(now) && old.pins == 0 && old.kept == nil && old.log.Len() <= b.known {
		h.takeOver(b, old, now)
		return
	}
	for start := 0; start < length; start += h.transferLimit() {
		old.pins++
		b.imports = append(b.imports, transfer{from: old, to: b, start: start, count: min(h.transferLimit(), length-start)})
	}
	h.schedule(b, now)
}

func (o *owner) outOfTouch(now clock.Time) bool {
	return !o.link.Connected() || now >= o.permitUntil && o.link.Silence(now) > time.Second
}

func (h *Holder) takeOver(b, old *binding, now clock.Time) {
	length := b.in.Cursor
	b.state, old.state = old.state, nil
	b.log, old.log = old.log, b.log
	b.logSums = sums{latest: old.logSums.at[length], at: old.logSums.at[:length+1]}
	b.setKeptAside()
	h.giveUp(old, wire.TakenOver, now)
	h.record(audit.Produced, b, 0, length, b.logSums.latest, now)
	h.release(b, length)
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
