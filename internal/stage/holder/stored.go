package holder

import (
	"cmp"
	"encoding/binary"
	"slices"
	"time"

	"fernhollow.example/baton/internal/record"
	"fernhollow.example/baton/internal/stage/store"
	"fernhollow.example/baton/internal/sys/clock"
	"fernhollow.example/baton/internal/wire"
)

// This file brings positions from the store into the engine. A failover and a conversation's next turn both go this way.

const (
	// diskPerMemory is how many bytes the store may put on the disk for each byte of Config.Memory.
	diskPerMemory = 4
	// readPatience is how long a silent disk is waited for at most, and how much work a slow one is always left.
	readPatience = time.Second
)

// startFromStore starts a new binding from a shared prefix, a stored turn or a running prompt, if there is one.
func (h *Holder) startFromStore(b *binding, m *wire.Bind, now clock.Time) {
	h.cache.idle.continued(m.Keys)
	b.source, b.keys = m.Source, h.sharableKeys(m.Keys, b.prompt) // see trusts
	shared := h.likelyShared(m, now)
	if b.role == wire.Current && shared == 0 {
		h.borrow(wire.PromptKeys(h.config.Spec, m.Keys, b.firstToken()), now)
	}
	// From firstToken on, positions yield tokens, which a turn with a longer prompt did not store.
	b.reusable = b.firstToken()
	if m.Returns {
		b.reusable = b.known - 1
	}
	switch {
	case b.role == wire.Rebuilding:
		h.choose(b, m.Keys, min(m.Limit, b.reusable), now)
		h.reportReady(b)
	case h.copiesLog:
		h.choose(b, m.Keys, b.reusable, now)
	case b.role == wire.Copying:
		h.choose(b, m.Keys, min(m.Limit, b.reusable), now)
	case shared > 0 || len(m.Keys) > 0 && h.store.Named(m.Keys[0]) != nil:
		b.undecided = m.Keys // state that comes with no log cannot feed a reader that has less
		h.setLeader(b, nil, shared)
	}
}

// choose starts a binding from the most that the holder has of its history, up to some positions, and reports
// whether it has. Otherwise the binding is undecided, and follows a leader.
func (h *Holder) choose(b *binding, keys []wire.Key, most int, now clock.Time) bool {
	b.undecided, b.reusable = keys, most
	base, waits := h.follow(b, now)
	if !waits {
		b.undecided = nil
		h.setBase(b, base)
		h.reuseStored(b, keys, most, now)
	}
	return !waits
}

// reuseForReader starts an undecided binding, now that its reader has asked for the log from a position on.
func (h *Holder) reuseForReader(b *binding, from int, now clock.Time) {
	b.reusable = min(from, b.reusable)
	h.decide(b, now)
}

// decide is choose for a binding that has been undecided since it was bound.
func (h *Holder) decide(b *binding, now clock.Time) {
	unclaimed := b.wanted > 0
	if !h.choose(b, b.undecided, b.reusable, now) {
		return
	}
	b.workFrom = b.in.Cursor
	h.list(b)
	if unclaimed && !b.residence.cold() {
		h.claimFirst(b, now)
	}
	h.connect(b, now)
	h.finishSeal(b)
	h.schedule(b, now)
}

// reuseStored starts a binding from its base, and the longest stored part of its history after that, up to some positions.
func (h *Holder) reuseStored(b *binding, keys []wire.Key, most int, now clock.Time) {
	if base := b.base; base != nil {
		b.stored = make([]*store.Chunk, len(base.keys))
		b.addMakers(base.makers...)
		b.doubts = b.doubts.With(base.doubts)
		b.inSums = base.inSums.prefix(base.prompt)
	}
	// A stage may be rebuilt for the sake of its log. That would cost a refill, which only a shared prefix's memory is worth.
	if h.store.Shunned(now) || !h.copiesLog && (b.role == wire.Rebuilding || b.activated) {
		most = b.baseLength()
	}
	for _, key := range keys[len(b.stored):min(len(keys), most/h.chunkPositions)] {
		c := h.store.Find(key, now)
		if c == nil {
			break
		}
		// Only the checksum at the end is compared with the source's, so each chunk must follow from the one before.
		if c.InSumBefore != b.inSums.latest || b.role == wire.Copying && !h.followSave(b, c) || !h.trusts(b, c) || !h.restoreNotes(b, c) {
			h.store.Release(c, false)
			break
		}
		h.hurrySave(c) // or it might be given up for making no progress, before the import has come that far
		b.stored = append(b.stored, c)
		b.inSums.skip(h.chunkPositions, c.InSum)
		b.addMakers(c.Makers...)
		b.doubts = b.doubts.With(c.Doubts)
	}
	if b.notes != nil {
		h.countSavedNotes()
	}
	b.makers = h.withoutParted(b.makers)
	length := len(b.stored) * h.chunkPositions
	if length == 0 {
		return
	}
	b.loadTo, b.in.Cursor, b.found = length, length, length
	if b.base != nil && b.reserved > 0 {
		h.reserve(b, true)
	}
	h.noteReuse(b, &wire.Reused{}, now)
}

func (h *Holder) noteReuse(b *binding, m *wire.Reused, now clock.Time) {
	h.stats.Reused += uint64(b.in.Cursor)
	if h.config.Audit != nil {
		event := h.event(record.Reused, b, 0, b.in.Cursor, 0, now)
		event.Value = uint64(b.received())
		h.config.Audit.Record(event)
	}
	m.Binding, m.Length, m.Inherited, m.Found, m.Standby = b.id, b.in.Cursor, b.received(), b.found, b.standby
	m.Makers, m.Results = b.makers, b.computed()
	if i := slices.Index(h.job.bindings, b); b.stepping && i >= 0 {
		m.Results = h.job.steps[i].Position + h.job.steps[i].Count
	}
	switch {
	case b.activated && !m.Heir:
	case b.role == wire.Current:
		m.Stateless = b.stateless
		h.coder.Send(b.owner.link, m)
	case b.role == wire.Copying: // it matters only once the copy has taken over
		h.coder.SendLater(b.owner.link, m)
	}
}

// tellFoundNothing tells the owner that a middle stage computes a prompt from its start, though the next stage had it cached.
// The owner sees only where the first and last stages begin, and would otherwise bill that prefix as cached.
func (h *Holder) tellFoundNothing(b *binding, now clock.Time) {
	fromNothing := b.role == wire.Current && b.resume == 0 && b.found == 0 && b.inherited == 0
	middle := h.config.Stage > 0 && !h.isLast()
	if fromNothing && middle && b.owner != nil && b.known == b.prompt && b.service.told == 0 {
		h.coder.Send(b.owner.link, &wire.Advanced{Ref: wire.Ref{Binding: b.id}, At: now})
	}
}

// dropHeadStart ends a standby that began with other inputs than its source had. An earlier stage computed one of
// the two wrongly. The next standby must not begin the same way.
func (h *Holder) dropHeadStart(b *binding, now clock.Time) {
	for number := range b.found / h.chunkPositions {
		if c := h.wholeChunk(b, number); c != nil {
			h.store.Forget(c)
		}
	}
	if b.base != nil {
		h.delist(b.base)
	}
	h.giveUp(b, wire.Forked, now)
}

// storeCopy adds the positions of a copy to a binding's chunks.
func (h *Holder) storeCopy(b *binding, from int, payload []byte, now clock.Time) {
	if b.loadFrom == b.loadTo { // what it has so far may have been computed here
		b.loadFrom = from
	}
	b.loadTo = from + len(payload)/h.copyBytes
	for position := from; position < b.loadTo; {
		number, offset := position/h.chunkPositions, position%h.chunkPositions
		if number >= len(b.stored) {
			b.stored = append(b.stored, make([]*store.Chunk, number+1-len(b.stored))...)
		}
		if b.stored[number] == nil {
			b.stored[number] = h.store.Promise(nil)
			h.store.Allocate(b.stored[number])
			b.fetched = min(b.fetched, number)
			if !b.residence.cold() && int64((number-b.fetched)*h.chunkPositions*h.copyBytes) <= max(h.storeRoom(), 0) { // the earlier chunks come back too
				h.fetchUpTo(b, number+1)
			}
		}
		c, count := b.stored[number], min(h.chunkPositions-offset, b.loadTo-position)
		h.copyPositions(c.Bytes, offset, payload, position-from, count)
		position += count
		if offset+count == h.chunkPositions {
			c.InSumBefore, c.InSum = b.inSums.at[number*h.chunkPositions], lastInSum(c.Bytes)
			h.store.Filled(c, now)
		}
	}
}

func (h *Holder) fetchUpTo(b *binding, end int) {
	for ; b.fetched < min(end, len(b.stored)); b.fetched++ {
		if c := b.stored[b.fetched]; c != nil {
			h.store.Fetch(c)
		}
	}
}

// startImport adds a binding's next stored positions to the job, or has it wait for them.
func (h *Holder) startImport(b *binding, limit int, now clock.Time) {
	if b.copiesPrincipal() {
		h.copyPrincipal(b, limit)
		return
	}
	if b.awaitsBase() {
		h.importBase(b)
		return
	}
	size := h.chunkPositions
	h.fetchUpTo(b, (b.loadFrom+max(2*limit, DefaultWindow/h.copyBytes))/size+1)
	end := b.loadFrom
	for end < min(b.loadTo, b.loadFrom+limit) && b.stored[end/size].Ready() {
		end = min((end/size+1)*size, b.loadTo) // whole chunks, or the engine and the store would both hold a part
	}
	if end == b.loadFrom {
		h.awaitChunk(b, b.stored[end/size], now)
		return
	}
	bytes := h.addTransfer(transfer{to: b, start: b.loadFrom, count: end - b.loadFrom})
	for start := b.loadFrom; b.loadFrom < end; {
		number, offset := b.loadFrom/size, b.loadFrom%size
		count := min(size-offset, end-b.loadFrom)
		h.copyPositions(bytes, b.loadFrom-start, b.stored[number].Bytes, offset, count)
		h.spend(b, number, count, end == b.loadTo, now)
	}
}

func (h *Holder) awaitChunk(b *binding, c *store.Chunk, now clock.Time) {
	if c.Lost() && c.Filler != nil { // its save was abandoned, which says nothing of the disk
		h.giveUp(b, wire.Full, now)
		return
	}
	if c.Lost() {
		h.giveUp(b, wire.Unreadable, now)
		return
	}
	h.hurrySave(c)
	h.fetching, h.unflushed = append(h.fetching, b), true
}

// hurrySave is for a chunk that a binding needs, and that may have yet to leave the engine.
func (h *Holder) hurrySave(c *store.Chunk) {
	if filler, ok := c.Filler.(*binding); ok {
		filler.saving.awaited = true
		h.offerSave(filler)
	}
}

func (h *Holder) finishImport(t *transfer, parts layout, now clock.Time) {
	b := t.to
	b.turn = turnIdle
	if b.life.dropped() {
		return
	}
	for i := range t.count {
		b.inSums.at[t.start+1+i] = binary.LittleEndian.Uint32(parts.inSums[i*wire.SumBytes:])
	}
	b.spare.pacedLoad = b.spare.pacedLoad && b.loading()
	if h.copiesLog {
		b.log.Append(parts.log, t.count)
		h.sumOutputs(b, parts.log)
	} else {
		b.log.Skip(t.count)
		b.logSums.decode(parts.log)
		h.lowerClaim(b)
	}
	h.settleSpent(b)
	h.extended(b, t.count, false, now)
}

// storeChanged reschedules whatever waited for the store.
func (h *Holder) storeChanged(now clock.Time) {
	h.readPace = cmp.Or(h.store.ChunkTime()/time.Duration(h.chunkPositions), h.readPace)
	waiting := h.fetching
	h.fetching, h.memory.retry = nil, true
	for _, b := range waiting {
		b.turn = turnIdle
		h.schedule(b, now)
	}
	h.retrySaves()
}

// giveUpOnSlowReads has streams recompute what the disk takes too long to give back. They share the engine
// as they do the disk, so only as many give up as it would serve sooner.
func (h *Holder) giveUpOnSlowReads(now clock.Time) {
	if len(h.fetching) == 0 {
		return
	}
	var onDisk, inEngine time.Duration
	for _, b := range h.bindings {
		onDisk += h.readTime(b)
		if b.owner != nil && !b.residence.cold() {
			inEngine += h.costs.Bulk * time.Duration(max(b.target-b.computed(), 0))
		}
	}
	inEngine = max(inEngine, h.recomputedBy-now) // their heirs may have yet to come
	for _, b := range slices.Backward(slices.Clone(h.fetching)) {
		read, recompute := h.readTime(b), h.costs.Bulk*time.Duration(b.loadTo-b.loadFrom)
		hung := h.store.Slow(now) && now-b.queuedAt > min(inEngine+recompute, readPatience)
		awaited := b.role != wire.Copying || b.urgent
		slower := awaited && recompute > 0 && 2*read > recompute && onDisk > max(inEngine+recompute+store.SlowRead, readPatience)
		if !b.life.dropped() && (hung || slower) {
			onDisk, inEngine = onDisk-read, inEngine+recompute
			h.recomputedBy = now + inEngine
			h.store.Shun(now) // or its heir would read the same chunks
			h.giveUp(b, wire.Unreadable, now)
		}
	}
	h.fetching = slices.DeleteFunc(h.fetching, func(b *binding) bool { return b.life.dropped() || b.stateless })
}

// readTime is the disk's time for what a binding is loading.
func (h *Holder) readTime(b *binding) time.Duration {
	if b.owner == nil || b.room == 0 || b.residence.cold() || b.copiesPrincipal() {
		return 0
	}
	return h.store.ChunkTime() * time.Duration(b.inStore()) / time.Duration(h.chunkPositions)
}

// inStore is the positions that a binding has yet to bring from the store.
func (b *binding) inStore() int { return max(b.loadTo-max(b.loadFrom, b.baseLength()), 0) }

func (h *Holder) releaseStored(b *binding) {
	h.releaseSpent(b)
	for number, c := range slices.Backward(b.stored) {
		if c != nil {
			h.store.Release(c, number < b.fetched)
		}
	}
	b.stored, b.fetched = nil, 0
}
