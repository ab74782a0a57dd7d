package holder

import (
	"cmp"
	"slices"
	"time"

	"fernhollow.example/baton/internal/base/codec"
	"fernhollow.example/baton/internal/protocol/link"
	"fernhollow.example/baton/internal/protocol/store"
	"fernhollow.example/baton/internal/protocol/wire"
	"fernhollow.example/baton/internal/runtime/clock"
)

// This file hands a draining holder's finished turns to a peer, once its generations have left.

// bequestTime is the most that handing turns on adds to a drain.
const bequestTime = 10 * time.Second

type bequest struct {
	heir    link.Peer
	link    *link.Session // nil until it begins
	chunks  []*store.Chunk
	fetched int // of chunks
	endAt   clock.Time
	over    bool

	inherited []uint64 // hints that owners have not been told of
}

func (q *bequest) pending() bool { return q.heir.Instance != 0 && !q.over }

func (h *Holder) bequeath(heir link.Peer) {
	if h.draining && h.bequest.link == nil && h.store.Kept() > 0 {
		h.bequest.heir = heir
	}
}

func (h *Holder) tendBequest(now clock.Time) {
	q := &h.bequest
	if len(q.inherited) > 0 {
		h.tellOwners(h.keptHere(q.inherited), nil)
		q.inherited = nil
	}
	if !q.pending() || q.link == nil && len(h.bindings) > 0 {
		return
	}
	if q.link == nil {
		h.beginBequest(now)
	}
	for len(q.chunks) > 0 && !q.link.Ended() && h.mayCopy(q.link) {
		for ; q.fetched < min(len(q.chunks), readAhead/(h.chunkPositions*h.copyBytes)+1); q.fetched++ {
			h.store.Fetch(q.chunks[q.fetched])
		}
		c := q.chunks[0]
		if c.Ready() {
			h.coder.SendWith(q.link, &wire.Chunk{Stage: h.config.Stage, Key: c.Key(), Hinted: c.Hinted, For: max(c.Expires()-now, 0)}, c.Bytes)
			h.windowOf(q.link).sent += len(c.Bytes)
		} else if !c.Lost() {
			break
		}
		h.store.Release(c, true)
		q.chunks, q.fetched = q.chunks[1:], q.fetched-1
	}
	h.store.StartReads(now)
	if len(q.chunks) == 0 && q.link.Settled() || q.link.Ended() || q.link.Stalled(now) || now >= q.endAt {
		h.endBequest()
	}
}

// beginBequest lines the chunks up, the most recently used first, in case time runs out.
func (h *Holder) beginBequest(now clock.Time) {
	q := &h.bequest
	q.link, q.endAt = h.links.Open(q.heir, now), now+bequestTime
	h.store.Each(func(c *store.Chunk) {
		if h.store.Find(c.Key(), now) != nil {
			q.chunks = append(q.chunks, c)
		}
	})
	slices.SortFunc(q.chunks, func(a, b *store.Chunk) int {
		return cmp.Or(cmp.Compare(b.Expires(), a.Expires()), cmp.Compare(a.Key()[0], b.Key()[0]))
	})
}

func (h *Holder) endBequest() {
	q := &h.bequest
	for i, c := range q.chunks {
		h.store.Release(c, i < q.fetched)
	}
	q.chunks, q.over = nil, q.link != nil
	q.heir = link.Peer{}
}

func (h *Holder) inherit(m *wire.Chunk, bytes []byte, now clock.Time) error {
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
		c.InSum = lastInSum(bytes)
		h.store.Name(c, m.Key, now+min(m.For, h.config.KeepTurns))
		h.store.Filled(c, now)
	}
	if m.Hinted {
		c.Hinted, h.bequest.inherited = true, append(h.bequest.inherited, m.Key.Hint())
	}
	h.store.Release(c, false)
	return nil
}
