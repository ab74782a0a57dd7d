package holder

import (
	"cmp"
	"slices"
	"time"

	"fernhollow.example/baton/internal/base/running"
	"fernhollow.example/baton/internal/stage/store"
	"fernhollow.example/baton/internal/sys/clock"
	"fernhollow.example/baton/internal/wire"
)

// This file keeps what an ended generation leaves, for a resume or the conversation's next turn,
// and what a running one has of a new prompt.

const (
	// lingerTime is how long an ended generation stays for a resume, or for a save that makes no progress.
	// If its state is wanted sooner, its results stay: see transcripts.go and remnants.go.
	lingerTime = 5 * time.Second
	// trustExportCost is how long after a save the cost of exports can prevent the next. Saves may be all that measures it.
	trustExportCost   = 10 * time.Second
	maxHintsInMessage = 64 << 10
)

type cache struct {
	retired []*binding
	heldUp  []*binding // saves that wait for the disk
	running running.Prompts[*binding]
	savedAt clock.Time
	idle    idleTurns
}

func (h *Holder) unbind(b *binding, m *wire.Unbind, now clock.Time) {
	endedAt := now
	if b.owner.absent {
		endedAt = b.owner.absentAt - ownerSilence
	}
	h.retire(b, now)
	b.ended.cut, b.ended.replaced = b.ended.cut || m.Linger && !m.Replaced && b.hasCursor, m.Replaced
	if m.Replaced && b.role == wire.Copying { // it ran the steps before it became a copy
		b.role = wire.Current
	}
	b.ended.handedOff, b.ended.finished, b.delivered = m.HandedOff, m.Finished, m.Delivered
	b.ended.atRest = m.AtRest
	h.leaveTranscript(b, m.Transcript, now)
	if m.Linger || m.Finished {
		b.ended.until = endedAt + wire.ResultsTime
	}
	if b.ended.until > 0 && b.role == wire.Current && !b.ended.atRest {
		h.countResults(b, h.remnantBytes(b))
	}
	if m.Linger {
		h.expect(b, now)
	}
	if b.role == wire.Copying || m.Preempted { // an heir may not have loaded its standby yet
		h.keepCopy(b, m.Keys, h.keepTime(m), now)
	}
	if m.Preempted {
		h.saveVictim(b, m.Keys, now)
	} else if hints := h.hints(h.keep(b, m.Keys, h.config.KeepTurns, now), b.prompt, now); len(hints) > 0 && len(m.Route) > 0 {
		h.tellOwners(&wire.Kept{Hints: hints, Holders: m.Route, Standbys: m.Standbys, For: h.config.KeepTurns}, nil)
	}
	if !m.Preempted {
		h.noteIdleTurn(b, m.Keys, now)
	}
	if !m.Linger {
		h.forgetWholeLog(b)
	}
	b.workSince = now
	h.finishRetiring(b, now)
	if !b.life.dropped() && !b.life.remnant() {
		h.cache.retired = append(h.cache.retired, b)
	}
}

func (h *Holder) finishRetiring(b *binding, now clock.Time) {
	if b.owner == nil && (b.saving == nil || b.residence == unloading) && (b.ended.finished || now >= b.ended.until || b.isSavedVictim()) {
		h.shed(b, now)
	}
}

// borrow has the running binding that shares most of a new one's history store that part, where the new one will find it.
func (h *Holder) borrow(keys []wire.Key, now clock.Time) {
	lender, chunks := h.cache.running.Longest(keys, func(b *binding) int { return b.released / h.chunkPositions })
	if chunks == 0 || h.store.Named(keys[chunks-1]) != nil || h.store.Behind(now) {
		return
	}
	// A save that ran out of memory would cost the new binding a failover.
	needed := h.bytesFor(chunks * h.chunkPositions)
	if !h.store.Spills(now) {
		needed += int64(chunks * h.chunkPositions * h.copyBytes)
	}
	if h.free()+h.store.Spare() >= needed && lender.isolation.Level < wire.Apart && !lender.yield.begun() {
		h.keep(lender, keys[:chunks], h.config.KeepTurns, now)
	}
}

// keepCopy names the whole chunks that a standby has in the store, so that the next turn's standby starts from them.
func (h *Holder) keepCopy(b *binding, keys []wire.Key, lasts time.Duration, now clock.Time) {
	if lasts == 0 {
		return
	}
	size := h.chunkPositions
	for number := range min(len(b.stored), len(keys), min(b.loadTo, b.compared())/size) {
		c := h.wholeChunk(b, number)
		if c == nil || c.Lost() {
			continue
		}
		h.forgetOtherInput(keys[number], c.InSum)
		h.forgetDoubted(b, keys[number], (number+1)*size)
		h.forgetUnnoted(b, keys[number], number)
		if named := h.store.Named(keys[number]); named != nil {
			h.store.Name(named, keys[number], now+lasts)
		} else if c.Expires() == 0 {
			c.Number = number
			h.store.Name(c, keys[number], now+lasts)
			h.stamp(c, b.makers, b.doubts.Below((number+1)*size))
			h.saveNotes(b, c)
		}
	}
}

// keep names a binding's whole chunks, starts saving those that the store lacks, and returns their keys.
func (h *Holder) keep(b *binding, keys []wire.Key, lasts time.Duration, now clock.Time) []wire.Key {
	if h.uncacheable(b.makers) && !b.isSavedVictim() {
		return nil
	}
	size := h.chunkPositions
	keys = keys[:min(len(keys), min(b.log.Len(), b.compared())/size)]
	positions := len(keys) * size
	moving := time.Duration(positions*h.copyBytes) * FreshByteTime
	if now < h.cache.savedAt+trustExportCost {
		moving += 2 * h.costs.Export.Of(positions)
	}
	worthIt := moving < h.costs.Run.Of(positions) || b.isSavedVictim() || b.role == wire.Copying // whose engine may never have run
	if lasts == 0 || len(keys) == 0 || b.isolation.Pinned || b.residence == unloading || b.stateless || b.consumed.Length > 0 || !worthIt {
		return nil
	}
	s := cmp.Or(b.saving, &saving{})
	begun := s.end // a save that is under way only grows at its end
	s.chunks = append(s.chunks, make([]*store.Chunk, max(len(keys)-len(s.chunks), 0))...)
	for number, key := range slices.Backward(keys) {
		end := (number + 1) * size
		h.forgetOtherInput(key, b.inSums.at[end])
		h.forgetDoubted(b, key, end)
		h.forgetUnnoted(b, key, number)
		if c := h.store.Find(key, now); c != nil {
			h.store.Name(c, key, now+lasts)
			h.store.Release(c, false)
		} else if end > begun {
			c = h.store.Promise(b)
			c.Number, c.InSumBefore = number, b.inSums.at[end-size]
			c.InSum, s.chunks[number], s.end = b.inSums.at[end], c, max(s.end, end)
			h.store.Name(c, key, now+lasts)
			h.stamp(c, b.makers, b.doubts.Below(end))
			h.saveNotes(b, c)
		}
	}
	if s.end > 0 {
		b.saving, h.cache.savedAt = s, now
		h.offerSave(b)
	}
	return keys
}

// hints picks the chunks of a stored turn that owners are to hear of. The next turn repeats all of this
// one, or its prompt, or some part that only a trace knows. A part in use is told again before they forget it.
func (h *Holder) hints(keys []wire.Key, prompt int, now clock.Time) (hints []uint64) {
	size := h.chunkPositions
	for number, key := range slices.Backward(keys) {
		ends := number == len(keys)-1 || number == prompt/size-1
		if !ends && (number+1)*size%wire.HintEvery != 0 {
			continue
		}
		if c := h.store.Named(key); c != nil && (ends || c.HintedUntil < now+h.config.KeepTurns/2) {
			c.HintedUntil, hints = now+h.config.KeepTurns, append(hints, key.Hint())
		}
	}
	return hints
}

func (h *Holder) expireRetired(now clock.Time) {
	h.cache.retired = slices.DeleteFunc(h.cache.retired, func(b *binding) bool {
		if now >= b.workSince+lingerTime {
			b.ended.finished = true
			h.stopSaving(b, now)
			h.shed(b, now)
		} else {
			h.finishRetiring(b, now)
		}
		return b.life.dropped() || b.life.remnant()
	})
	h.expireResults(now, now)
	h.remnants.stopWaiting(now)
}

func (h *Holder) dropRetired(now clock.Time) {
	for _, b := range h.cache.retired {
		h.drop(b, now)
	}
	h.cache.retired = nil
	h.expireResults(clock.Never, now)
}

// announceCache tells a new owner what is stored here.
func (h *Holder) announceCache(o *owner) {
	var hints []uint64
	h.store.Each(func(c *store.Chunk) {
		if c.HintedUntil > 0 && len(hints) < maxHintsInMessage {
			hints = append(hints, c.Key().Hint())
		}
	})
	if len(hints) > 0 {
		slices.Sort(hints)
		h.coder.Send(o.link, h.keptHere(hints))
	}
}

// keptHere is news of this stage alone.
func (h *Holder) keptHere(hints []uint64) *wire.Kept {
	holders := make([]uint32, h.config.Spec.Stages)
	holders[h.config.Stage] = uint32(h.links.Instance())
	return &wire.Kept{Hints: hints, Holders: holders, For: h.config.KeepTurns}
}
