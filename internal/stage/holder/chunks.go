package holder

import (
	"fernhollow.example/baton/endpoint/link"
	"fernhollow.example/baton/internal/stage/store"
	"fernhollow.example/baton/internal/sys/clock"
	"fernhollow.example/baton/internal/wire"
)

// chunkSender takes stored chunks to a peer, at the pace of its grants.
type chunkSender struct {
	link    *link.Session // nil until it begins
	chunks  []*store.Chunk
	awaited bool            // see wire.CopyTurn
	fetched int             // of chunks
	turns   []wire.TurnSent // that they make up
}

func (q *chunkSender) broken(now clock.Time) bool { return q.link.Ended() || q.link.Stalled(now) }

// sendChunks sends what the link's window allows, and reports whether all has arrived or no more will.
func (h *Holder) sendChunks(q *chunkSender, now clock.Time) (over bool) {
	for len(q.chunks) > 0 && !q.link.Ended() && h.mayCopy(q.link) {
		for ; q.fetched < min(len(q.chunks), DefaultWindow/(h.chunkPositions*h.copyBytes)+1); q.fetched++ {
			h.store.Fetch(q.chunks[q.fetched])
		}
		c := q.chunks[0]
		if c.Ready() {
			h.coder.SendWith(q.link, &wire.Chunk{
				Stage: h.config.Stage, Key: c.Key(), Number: c.Number, InSumBefore: c.InSumBefore, Hinted: c.HintedUntil > 0 && h.draining, For: max(c.Expires()-now, 0),
				Makers: h.withoutParted(c.Makers), Doubts: c.Doubts.Send(q.link), Awaited: q.awaited,
			}, c.Bytes)
			h.windowOf(q.link).sent += len(c.Bytes)
		} else if !c.Lost() {
			break
		}
		h.store.Release(c, true)
		q.chunks, q.fetched = q.chunks[1:], q.fetched-1
	}
	h.store.StartReads(now)
	for ; len(q.chunks) == 0 && len(q.turns) > 0 && !q.link.Ended(); q.turns = q.turns[1:] {
		h.coder.Send(q.link, &q.turns[0])
	}
	return len(q.chunks) == 0 && q.link.Settled() || q.broken(now)
}

func (h *Holder) stopSending(q *chunkSender) {
	for i, c := range q.chunks {
		h.store.Release(c, i < q.fetched)
	}
	*q = chunkSender{}
}
