package holder

import (
	"cmp"
	"encoding/binary"
	"errors"
	"time"

	"fernhollow.example/baton/endpoint/link"
	"fernhollow.example/baton/internal/sys/clock"
	"fernhollow.example/baton/internal/wire"
	"fernhollow.example/baton/model"
)

// What moving state costs, roughly, in CPU time for each byte.
const (
	// ByteTime is for a move to another process or to the disk.
	ByteTime = time.Nanosecond
	// FreshByteTime is for a move into memory that the kernel has yet to find pages for.
	FreshByteTime = 3 * time.Nanosecond
)

// transfer moves positions of state out of the engine (from) or into it (to), or both for a refill.
// What only leaves goes to a standby (feed), or else into the store.
type transfer struct {
	from, to     *binding
	base         *binding // the prefix that is forked for to, in place of any bytes
	feed         *feed
	start, count int
	truncation   truncation // of to, before all else
	bytes        []byte
	lent         *exportBuffer // holds bytes, unless the job does
	all          bool          // the source had no more when the transfer began
	err          error
}

// layout is the parts of a copy's payload or of a chunk, each with a record for every position. See wire.LogBytes.
type layout struct{ state, log, inSums []byte }

func (h *Holder) layoutOf(bytes []byte) layout {
	count := len(bytes) / h.copyBytes
	logAt := count * h.config.Spec.StateBytes
	sumsAt := len(bytes) - count*wire.SumBytes
	return layout{bytes[:logAt], bytes[logAt:sumsAt], bytes[sumsAt:]}
}

// copyPositions copies between two layouts, at an offset in positions into each.
func (h *Holder) copyPositions(dst []byte, dstAt int, src []byte, srcAt, count int) {
	to, from := h.layoutOf(dst), h.layoutOf(src)
	part := func(dst, src []byte, size int) { copy(dst[dstAt*size:], src[srcAt*size:][:count*size]) }
	part(to.state, from.state, h.config.Spec.StateBytes)
	part(to.log, from.log, h.copyBytes-h.config.Spec.StateBytes-wire.SumBytes)
	part(to.inSums, from.inSums, wire.SumBytes)
}

// lastInSum is the checksum of the input up to the end of a layout's last position.
func lastInSum(bytes []byte) uint32 {
	return binary.LittleEndian.Uint32(bytes[len(bytes)-wire.SumBytes:])
}

// addTransfer gives a transfer its buffer, pins its bindings and adds it to the job.
func (h *Holder) addTransfer(t transfer) []byte {
	job := h.filling()
	if t.feed != nil && (t.count > h.PieceSize() || t.count*h.copyBytes >= link.LeastLoan) {
		h.outgoing.lend(&t, t.count*h.copyBytes)
	} else {
		t.bytes = job.space(t.count * h.copyBytes)
	}
	job.transferred += t.count
	if t.to != nil && t.to.drafts != nil {
		t.truncation = t.to.dropDrafts(t.start)
	}
	b := t.binding()
	b.pins++
	if t.from != nil && t.to != nil {
		t.to.pins++
	}
	job.watched = job.watched || t.isWatched()
	job.transfers = append(job.transfers, t)
	return t.bytes
}

// isWatched reports whether a transfer is announced. An owner knows of the copies that it has asked for, and must be told of the others.
func (t *transfer) isWatched() bool {
	b := t.binding()
	return b.residence == unloading || t.from != nil && t.feed == nil && b.owner != nil || b.suspectIn(t.start)
}

// Watched reports whether the export will need the engine alone. See side.go.
func (e Export) Watched() bool {
	t := transfer{from: e.from, feed: e.feed}
	if e.feed != nil {
		t.start = e.feed.Next()
	}
	return t.isWatched()
}

// ImportIsWatched is the same for a binding's next import.
func (b *binding) ImportIsWatched() bool {
	return b.copiesPrincipal() || (&transfer{to: b, start: b.loadFrom}).isWatched()
}

func (t *transfer) binding() *binding { return cmp.Or(t.from, t.to) }

func (t *transfer) run(engine model.Engine, stateBytes int) error {
	if t.base != nil {
		return t.to.forkFrom(engine, t.base.state, t.base.prompt)
	}
	state := t.bytes[:t.count*stateBytes]
	if t.from != nil {
		t.from.state.Export(state, t.start, t.count)
	}
	if t.to == nil {
		return nil
	}
	t.truncation.run(engine)
	return t.to.stateIn(engine).Import(state, t.count)
}

// failState gives up a binding's state. That has not spoilt the results of its earlier steps, so it still delivers any that are owed.
func (h *Holder) failState(b *binding, owes bool, failure wire.Dropped, now clock.Time) {
	switch {
	case !owes || b.life.dropped() || b.role != wire.Current || b.log.Len() <= b.resume:
		h.giveUpWith(b, failure, now)
	case b.stateless: // by another export of this job
	case b.owner == nil:
		h.abandonState(b, now)
	default:
		failure.Binding, failure.Yields = b.id, true
		h.coder.Send(b.owner.link, &failure)
		h.abandonState(b, now)
		b.yield.ask()
		h.serveOnlyLog(b, now)
	}
}

func (h *Holder) finishTransfer(t *transfer, now clock.Time) {
	parts := h.layoutOf(t.bytes)
	switch {
	case errors.Is(t.err, errWithdrawn):
	case t.err != nil:
		b := t.binding()
		failure := h.callFailed(t.err, 1)
		failure.Transfer = true
		if h.engine.failure == nil && (t.from != nil || !h.importAgain(b, now)) {
			h.failState(b, t.from != nil, failure, now)
		}
	case t.from != nil:
		t.from.inSums.encode(parts.inSums, t.start)
		if h.copiesLog {
			t.from.log.CopyTo(parts.log, t.start, t.count)
		} else {
			t.from.logSums.encode(parts.log, t.start)
		}
	}
	switch {
	case t.err != nil:
	case t.base != nil:
		h.finishImportOfBase(t.to, now)
	case t.to != nil:
		h.finishImport(t, parts, now)
	case t.feed != nil:
		h.finishCopy(t, now)
	default:
		h.finishSave(t, now)
	}
	if t.from != nil && t.to != nil {
		if t.err != nil {
			h.drop(t.to, now)
		}
		h.unpin(t.to)
	}
	h.outgoing.takeBack(t)
	h.unpin(t.binding())
	if b := t.binding(); b.ended.replaced || now >= b.workSince+lingerTime { // if it has ended, nobody wants its state
		h.finishRetiring(b, now)
	}
}
