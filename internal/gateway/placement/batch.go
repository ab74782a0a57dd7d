package placement

import (
	"time"

	"fernhollow.example/baton/internal/sys/clock"
	"fernhollow.example/baton/internal/wire"
)

// This file admits batch work to what a holder has idle, the room kept for a loss included.

// New batch work may fill batchFill of a holder, and preempted work returningFill. So that goes first, whichever
// gateway it waits at. The rest lets the higher tiers grow without preempting any.
const batchFill, returningFill = 0.88, 0.94

// hangUpTime is how long a gateway may take to learn that a client has resumed elsewhere. Holders that the
// resume asked refuse the old stream meanwhile, but one that has joined since would run its steps.
const hangUpTime = 2 * time.Second

var idleLimit = &limit{cause: "has no room to spare for batch work", lasts: time.Second}

// allLive is Live with batch work.
func allLive(h *Holder) int { return h.Link.Running() + h.Report.Others }

// ownLive is about how many of Live are this gateway's.
func ownLive(h *Holder) float64 {
	if h.Report.Batch.Live == 0 {
		return float64(h.Link.Running())
	}
	return float64(h.Link.Running()*Live(h)) / float64(max(allLive(h), 1))
}

// fullness is the share of a holder's memory or engine that all tiers would use, with some more bytes.
func (f *Fleet) fullness(h *Holder, bytes int64) float64 {
	r, capacity := &h.Report, f.capacityOf(h)
	bytes += max(f.claimed(h)+r.Loaded, r.Held) + r.Batch.Reserved
	return max(float64(bytes)/float64(max(capacity.bytes, 1)), float64(allLive(h))/capacity.generations)
}

// admitsBatch is admits for batch work.
func (f *Fleet) admitsBatch(h *Holder, request *Request, positions int, now clock.Time) *limit {
	r, fill := &h.Report, batchFill
	if request.Returns {
		fill = returningFill
	}
	wait := max(drained(h, r.Backlog+r.Batch.Backlog, now), f.unmeasuredWait(h, allLive(h), positions))
	switch {
	case request.Returns && now-h.ServingSince < hangUpTime:
		return idleLimit
	case !f.extrasFit(h, request):
		return extrasLimit(request)
	case allLive(h) == 0 && HasRoom(h, f.Bytes(h, request)+r.Loaded): // so that any size gets in
		return nil
	case f.fullness(h, f.Bytes(h, request)) > fill, wait > times(wire.MaxWait, fill):
		return idleLimit
	case !f.resendsInTime(h, request):
		return fieldsLimit
	}
	return nil
}

// chargeBatch adds batch work that a holder's last report could not know of.
func chargeBatch(h *Holder, bytes int64, positions int) {
	l := &h.Report.Batch
	l.Live, l.Reserved, l.Backlog = l.Live+1, l.Reserved+bytes, l.Backlog+timeFor(h, positions)
}
