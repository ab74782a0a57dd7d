package holder

import (
	"encoding/binary"
	"time"

	"fernhollow.example/baton/internal/protocol/wire"
	"fernhollow.example/baton/internal/runtime/clock"
	"fernhollow.example/baton/model"
)

// unknownTransfer stands for the time of a kind of transfer that has never been made. It fills a job.
const unknownTransfer = time.Hour

// transfer moves positions of state out of the engine (from), into it (to), or both.
// What leaves goes to a standby (feed), or with neither feed nor to, into the store.
type transfer struct {
	from, to     *binding
	feed         *feed
	start, count int
	bytes        []byte
	all          bool // the source had no more when the transfer began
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
	size := t.count * h.copyBytes
	t.bytes = h.job.space(size)
	cost := h.costOf(&t)
	if cost.calls == 0 {
		h.job.transferTime += unknownTransfer
	}
	h.job.transferTime += max(cost.of(t.count), time.Duration(size)*byteTime)
	for _, b := range []*binding{t.from, t.to} {
		if b != nil {
			b.pins++
		}
	}
	h.job.transfers = append(h.job.transfers, t)
	return t.bytes
}

func (h *Holder) costOf(t *transfer) *costModel {
	if t.from != nil {
		return &h.engine.export
	}
	return &h.engine.load
}

func (t *transfer) run(engine model.Engine, stateBytes int) error {
	state := t.bytes[:t.count*stateBytes]
	if t.from != nil {
		t.from.state.Export(state, t.start, t.count)
	}
	if t.to == nil {
		return nil
	}
	return t.to.stateIn(engine).Import(state, t.count)
}

func (h *Holder) finishTransfers(job *Job, took time.Duration, now clock.Time) {
	positions, alike := 0, true
	cost := h.costOf(&job.transfers[0])
	for i := range job.transfers {
		t := &job.transfers[i]
		positions, alike = positions+t.count, alike && h.costOf(t) == cost && t.err == nil
		h.finishTransfer(t, now)
	}
	if calls := len(job.transfers); alike {
		cost.add(took/time.Duration(calls), (positions+calls-1)/calls)
	}
	if job.paced {
		h.budget.Spend(took+time.Duration(positions*h.copyBytes)*pacedByteTime, 2*h.engine.run.call(), now)
	}
}

func (h *Holder) finishTransfer(t *transfer, now clock.Time) {
	parts := h.layoutOf(t.bytes)
	if t.err != nil {
		b := t.to
		if b == nil {
			b = t.from
		}
		if failure := h.judgeCall(t.err, []*binding{b}); h.engine.failure == nil {
			h.giveUpWith(b, failure, now)
		}
	} else if t.from != nil {
		t.from.inSums.encode(parts.inSums, t.start)
		if h.copiesLog {
			t.from.log.CopyTo(parts.log, t.start, t.count)
		} else {
			t.from.logSums.encode(parts.log, t.start)
		}
	}
	switch {
	case t.err != nil:
	case t.to != nil:
		h.finishImport(t, parts, now)
	case t.feed != nil:
		h.finishCopy(t)
	default:
		h.finishSave(t, now)
	}
	for _, b := range []*binding{t.from, t.to} {
		if b != nil {
			h.unpin(b)
		}
	}
}

// urgency says which queue an export waits in.
type urgency uint8

const (
	notQueued     urgency = iota
	routineExport         // within the budget
	catchUpExport         // within the budget, but first
	awaitedExport         // a stream waits for it
)

// export is a feed that is due a copy or, with no feed, a binding that is being saved.
type export struct {
	from *binding
	feed *feed
}

func (e export) waiting() *urgency {
	if e.feed != nil {
		return &e.feed.waiting
	}
	return &e.from.saving.waiting
}

// queueExport queues an export, or moves it up. The entry that it leaves behind no longer matches.
func (h *Holder) queueExport(e export, u urgency) {
	if waiting := e.waiting(); u > *waiting {
		*waiting = u
		h.exports[u].push(e)
	}
}

func (h *Holder) fillExports(u urgency, now clock.Time) {
	for h.exports[u].len() > 0 && h.takesTransfers() {
		e := h.exports[u].pop()
		if e.from.dropped || e.feed == nil && e.from.saving == nil || *e.waiting() != u {
			continue
		}
		if *e.waiting() = notQueued; e.feed != nil {
			h.startCopy(e.from, e.feed)
		} else {
			h.startSave(e.from, now)
		}
	}
}
