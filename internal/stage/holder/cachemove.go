package holder

import (
	"cmp"
	"slices"
	"time"

	"fernhollow.example/baton/endpoint/link"
	"fernhollow.example/baton/internal/base/codec"
	"fernhollow.example/baton/internal/stage/store"
	"fernhollow.example/baton/internal/sys/clock"
	"fernhollow.example/baton/internal/wire"
)

// This file hands a draining holder's finished turns to a peer, once its generations have left.

// cacheMoveTime is the most that handing turns on adds to a drain.
const cacheMoveTime = 10 * time.Second

type cacheMove struct {
	chunkSender
	target link.Peer
	endAt  clock.Time
	over   bool

	received []uint64 // hints that have come since owners were told, at toldAt
	toldAt   clock.Time
}

func (q *cacheMove) pending() bool { return q.target.Instance != 0 && !q.over }

func (h *Holder) setCacheTarget(target link.Peer, now clock.Time) {
	if !h.draining {
		return
	}
	if h.remnants.heir, h.remnants.heirAt = target, now; h.cacheMove.link == nil {
		h.cacheMove.target = target
	}
}

func (h *Holder) moveCache(now clock.Time) {
	q := &h.cacheMove
	if len(q.received) > 0 && now-q.toldAt >= minToldEvery {
		h.tellOwners(h.keptHere(q.received), nil)
		q.received, q.toldAt = nil, now
	}
	if !q.pending() || q.link == nil && len(h.bindings) > h.Unattended() {
		return
	}
	if q.link == nil && h.store.Kept() == 0 {
		h.endCacheMove()
		return
	}
	if q.link == nil {
		h.beginCacheMove(now)
	}
	if h.sendChunks(&q.chunkSender, now) || now >= q.endAt {
		h.endCacheMove()
	}
}

// beginCacheMove lines the chunks up, the most recently used first and each turn from its start, in case time runs out.
func (h *Holder) beginCacheMove(now clock.Time) {
	q := &h.cacheMove
	q.link, q.endAt = h.links.Open(q.target, now), now+cacheMoveTime
	h.store.Each(func(c *store.Chunk) {
		if h.store.Find(c.Key(), now) != nil {
			q.chunks = append(q.chunks, c)
		}
	})
	for _, turn := range h.cache.idle.list {
		q.turns = append(q.turns, h.sentOf(turn))
	}
	slices.SortFunc(q.chunks, func(a, b *store.Chunk) int {
		return cmp.Or(cmp.Compare(b.Expires(), a.Expires()), a.Number-b.Number, cmp.Compare(a.Key()[0], b.Key()[0]))
	})
}

func (h *Holder) endCacheMove() {
	q := &h.cacheMove
	q.target, q.over = link.Peer{}, q.over || q.link != nil
	h.stopSending(&q.chunkSender)
}

func (h *Holder) takeCachedChunk(s *link.Session, m *wire.Chunk, bytes []byte, now clock.Time) error {
	if m.Stage != h.config.Stage { // keys are the same at every stage, and state is not
		return nil
	}
	if len(bytes) != h.chunkPositions*h.copyBytes {
		return codec.ErrMalformed
	}
	c := h.store.Find(m.Key, now)
	if c == nil {
		if h.config.KeepTurns == 0 || m.For == 0 || !h.shrinkStore(int64(len(bytes))) {
			return nil
		}
		c = h.store.Promise(nil)
		h.store.Allocate(c)
		copy(c.Bytes, bytes)
		c.InSumBefore, c.InSum, c.Number = m.InSumBefore, lastInSum(bytes), m.Number
		h.store.Name(c, m.Key, now+min(m.For, h.config.KeepTurns))
		h.stamp(c, h.withoutParted(withSender(m.Makers, s)), h.judgement.ledger.Receive(nil, m.Doubts))
		h.store.Filled(c, now)
	}
	if m.Hinted {
		c.HintedUntil, h.cacheMove.received = now+h.config.KeepTurns, append(h.cacheMove.received, m.Key.Hint())
	}
	h.store.Release(c, false)
	return nil
}
