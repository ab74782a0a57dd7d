package holder

import (
	"slices"
	"time"

	"fernhollow.example/baton/internal/protocol/store"
	"fernhollow.example/baton/internal/protocol/wire"
	"fernhollow.example/baton/internal/runtime/clock"
)

// This file keeps what an ended generation leaves, for a resume or the conversation's next turn.

const (
	// lingerTime is how long an ended generation's state stays in the engine, for a resume or until it is saved.
	lingerTime = 5 * time.Second
	// trustExportCost is how long after a save the cost of exports can prevent the next. Saves may be all that measures it.
	trustExportCost = 10 * time.Second

	// Storing a position costs one credit. A hit earns several, so all conversations are stored, while
	// traffic that never hits soon runs out. Credit also refills slowly, in case the traffic changes.
	firstKeepCredit   = 128 << 10
	keepCreditPerHit  = 8
	keepCreditEvery   = 4 * time.Millisecond
	hintEvery         = 512 // positions
	maxHintsInMessage = 64 << 10
)

type cache struct {
	retired    []*binding
	heldUp     []*binding // saves that wait for the disk
	credit     int
	creditedAt clock.Time
	savedAt    clock.Time
}

func (c *cache) hasCredit(now clock.Time) bool {
	if c.creditedAt > 0 && c.credit < firstKeepCredit {
		c.credit = min(c.credit+int((now-c.creditedAt)/keepCreditEvery), firstKeepCredit)
	}
	c.creditedAt = now - (now-c.creditedAt)%keepCreditEvery
	return c.credit > 0
}

func (h *Holder) unbind(b *binding, m *wire.Unbind, now clock.Time) {
	h.retire(b, now)
	b.handedOff = m.HandedOff
	if m.Linger {
		b.retireUntil = now + lingerTime
	}
	if hints := h.keep(b, m.Keys, now); len(hints) > 0 && len(m.Route) > 0 {
		h.tellOwners(&wire.Kept{Hints: hints, Holders: m.Route, For: h.config.KeepTurns}, nil)
	}
	if !m.Linger {
		h.forgetWholeLog(b)
	}
	b.workSince = now
	h.finishRetiring(b, now)
	if !b.dropped {
		h.cache.retired = append(h.cache.retired, b)
	}
}

func (h *Holder) finishRetiring(b *binding, now clock.Time) {
	if (b.saving == nil || b.pagingOut) && (now >= b.retireUntil || h.draining && !b.handedOff) {
		h.drop(b, now)
	}
}

// keep names a binding's whole chunks, starts saving those that the store lacks, and returns hints for owners.
func (h *Holder) keep(b *binding, keys []wire.Key, now clock.Time) (hints []uint64) {
	size := h.chunkPositions
	keys = keys[:min(len(keys), b.log.Len()/size)]
	positions := len(keys) * size
	moving := time.Duration(positions*h.copyBytes) * FreshByteTime
	if now < h.cache.savedAt+trustExportCost {
		moving += 2 * h.costs.Export.Of(positions)
	}
	worthIt := moving < h.costs.Run.Of(positions)
	if h.config.KeepTurns == 0 || len(keys) == 0 || b.trial.Pinned || b.pagingOut || b.paged || b.consumed.Length > 0 || !worthIt || !h.cache.hasCredit(now) {
		return nil
	}
	s := &saving{chunks: make([]*store.Chunk, len(keys))}
	for number, key := range slices.Backward(keys) {
		end := (number + 1) * size
		c := h.store.Find(key, now)
		isNew := c == nil
		if isNew {
			c = h.store.Promise(b)
			c.InSum, s.chunks[number], s.end = b.inSums.at[end], c, max(s.end, end)
			h.cache.credit -= size
		}
		h.store.Name(c, key, now+h.config.KeepTurns)
		// The next turn repeats all of this one, or its prompt, or some part that only a trace knows.
		if number == len(keys)-1 || number == b.prompt/size-1 || isNew && end%hintEvery == 0 {
			c.Hinted, hints = true, append(hints, key.Hint())
		}
		if !isNew {
			h.store.Release(c, false)
		}
	}
	if s.end > 0 {
		b.saving, h.cache.savedAt = s, now
		h.offerSave(b)
	}
	return hints
}

func (h *Holder) expireRetired(now clock.Time) {
	h.cache.retired = slices.DeleteFunc(h.cache.retired, func(b *binding) bool {
		if now >= b.workSince+lingerTime {
			h.drop(b, now)
		} else {
			h.finishRetiring(b, now)
		}
		return b.dropped
	})
}

func (h *Holder) dropRetired(now clock.Time) {
	for _, b := range h.cache.retired {
		h.drop(b, now)
	}
	h.cache.retired = nil
}

// announceCache tells a new owner what is stored here.
func (h *Holder) announceCache(o *owner) {
	var hints []uint64
	h.store.Each(func(c *store.Chunk) {
		if c.Hinted && len(hints) < maxHintsInMessage {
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
