package holder

import (
	"encoding/binary"
	"sync"
	"time"

	"fernhollow.example/baton/internal/base/codec"
	"fernhollow.example/baton/internal/protocol/link"
	"fernhollow.example/baton/internal/protocol/wire"
	"fernhollow.example/baton/internal/runtime/clock"
	"fernhollow.example/baton/internal/verify/audit"
)

const (
	sumBytes = 4
	// promptCopyTime is how far a copy may fall behind a prompt. No stream waits on it yet.
	promptCopyTime = 50 * time.Millisecond
)

// transfer moves positions of state: out to a standby (from and feed), in from the current
// binding (to), or from an earlier generation on this holder (from and to).
type transfer struct {
	from, to     *binding
	feed         *feed
	start, count int
	bytes        *[]byte // laid out as the payload of a wire.Copy
}

var transferBuffers = sync.Pool{New: func() any { return new([]byte) }}

func transferBuffer(size int) *[]byte {
	buffer, _ := transferBuffers.Get().(*[]byte)
	if cap(*buffer) < size {
		*buffer = make([]byte, size)
	}
	*buffer = (*buffer)[:size]
	return buffer
}

// copyBytes is the size of one position in a copy.
func (h *Holder) copyBytes() int { return h.config.Spec.StateBytes + h.outBytes + sumBytes }

// transferLimit is the most positions in one transfer.
func (h *Holder) transferLimit() int { return max(h.config.Window/8/h.copyBytes(), 1) }

func (h *Holder) splitCopy(payload []byte, count int) (log, inSums []byte) {
	logAt := count * h.config.Spec.StateBytes
	sumsAt := logAt + count*h.outBytes
	return payload[logAt:sumsAt], payload[sumsAt:]
}

// offerCopy queues an export if a standby has fallen far enough behind. It reports whether the
// link is too congested for that.
func (h *Holder) offerCopy(b *binding, f *feed) (congested bool) {
	if f.exporting {
		return false
	}
	behind, lag := b.released-f.Next(), b.owner.copyLag
	if b.released < b.known-1 {
		lag = max(lag, h.cost.positionsIn(promptCopyTime))
	}
	if behind <= 0 && !f.caughtUp {
		h.sendCopy(b, f, 0, nil)
	}
	if behind <= 0 || f.Credit <= f.Next() || behind <= lag && f.caughtUp && !b.yielding {
		return false
	}
	switch {
	case b.yielding: // a stream waits for this tail
		h.exports.pushFront(transfer{from: b, feed: f})
	case f.Link.Congested():
		return true
	default:
		h.exports.push(transfer{from: b, feed: f})
	}
	f.exporting = true
	return false
}

func (h *Holder) sendCopy(b *binding, f *feed, count int, payload []byte) {
	m := wire.Copy{Data: wire.Data{Pair: f.Pair(), From: f.Next(), Count: count}}
	f.Skip(count)
	m.CaughtUp = f.Next() >= b.released
	f.caughtUp, b.copied = f.caughtUp || m.CaughtUp, f.Next()
	h.coder.SendWith(f.Link, &m, payload)
}

func (h *Holder) takeCopy(s *link.Session, m *wire.Copy, payload []byte, now clock.Time) error {
	if len(payload) != m.Count*h.copyBytes() {
		return codec.ErrMalformed
	}
	b := h.byID.Get(m.Reader)
	if b == nil || !h.accept(b, s, &m.Data, true, now) {
		return nil
	}
	if m.Count > 0 {
		_, inSums := h.splitCopy(payload, m.Count)
		for ; len(inSums) > 0; inSums = inSums[sumBytes:] {
			b.inSums.push(binary.LittleEndian.Uint32(inSums))
		}
		t := transfer{to: b, start: m.From, count: m.Count, bytes: transferBuffer(len(payload))}
		copy(*t.bytes, payload)
		b.imports = append(b.imports, t)
		h.stats.Copied += uint64(m.Count)
		h.recordRead(audit.Copied, b, s, &m.Data, b.inSums.latest, now)
	}
	if m.CaughtUp && !b.caughtUp {
		b.caughtUp, b.readyAt = true, b.in.Cursor
		h.reportReady(b)
	}
	h.finishSeal(b)
	h.schedule(b, now)
	return nil
}

// startTransfer adds a transfer to the job, and returns its size in bytes.
func (h *Holder) startTransfer(t transfer) int {
	if t.feed != nil {
		// An export pins its binding only now, since it may wait for as long as there is no lease.
		if t.from.dropped {
			return 0
		}
		t.from.pins++
		t.start = t.feed.Next()
		t.count = min(t.from.released, t.feed.Credit, t.start+h.transferLimit()) - t.start
	}
	if t.to != nil {
		t.to.pins++
	}
	if t.from != nil {
		t.bytes = transferBuffer(t.count * h.copyBytes())
	}
	h.job.transfers = append(h.job.transfers, t)
	return len(*t.bytes)
}

func (h *Holder) finishTransfer(t transfer, failed bool, now clock.Time) {
	log, inSums := h.splitCopy(*t.bytes, t.count)
	if t.from != nil {
		t.from.log.CopyTo(log, t.start, t.count)
	}
	if t.feed != nil {
		t.feed.exporting = false
		if !t.feed.closed && !t.from.dropped {
			for i, sum := range t.from.inSums.at[t.start+1 : t.start+1+t.count] {
				binary.LittleEndian.PutUint32(inSums[i*sumBytes:], sum)
			}
			h.sendCopy(t.from, t.feed, t.count, *t.bytes)
			h.pump(t.from)
		}
	}
	if b := t.to; b != nil {
		if h.proceed(b, failed, now) {
			b.log.Append(log, t.count)
			count := t.count - b.setKeptAside()
			h.extended(b, log[:count*h.outBytes], count, false, now)
		}
		h.unpin(b)
	}
	if t.from != nil {
		h.unpin(t.from)
	}
	transferBuffers.Put(t.bytes)
}
