package holder

import (
	"math"
	"math/bits"
	"slices"
	"sync"
	"time"

	"fernhollow.example/baton/endpoint/link"
	"fernhollow.example/baton/internal/sys/clock"
)

// This file sends what has been exported for a standby. An export gets the engine only between two calls, so it
// may have to be large. A link should get little at a time, so the export goes out in pieces, beside the next calls.
// Where the network has queues, they go in flights as a prompt's outputs do, or they would fill a thin cable ahead of heartbeats.

// A fast rate gets larger pieces, one in each pieceInterval. Beyond cachedBytes they would leave the processor's cache between two copies.
const (
	pieceInterval = time.Millisecond
	cachedBytes   = 500 << 10
)

// outgoing is the exports that are not wholly sent, the oldest first.
type outgoing struct {
	exports []unsent
	bytes   int64 // of those, and of the exports in the job. It is at most Holder.ExportRoom and a piece for each.
}

// unsent is an export on its way out.
type unsent struct {
	transfer
	paidTo int // the end of the positions that the scheduler has charged to its rate
}

// exportBuffer is shared by an export and by the link that sends it. It is a link.Loan.
type exportBuffer struct {
	bytes []byte
	users int
}

// exportBuffers[n] holds buffers of 1<<n bytes.
var exportBuffers [bits.UintSize]sync.Pool

// newExportBuffer returns a buffer with one user, and its first bytes.
func newExportBuffer(size int) (*exportBuffer, []byte) {
	class := bits.Len(uint(size - 1))
	b, _ := exportBuffers[class].Get().(*exportBuffer)
	if b == nil {
		b = &exportBuffer{bytes: make([]byte, 1<<class)}
	}
	b.users = 1
	return b, b.bytes[:size:size]
}

func (b *exportBuffer) Return() {
	if b.users--; b.users == 0 {
		exportBuffers[bits.Len(uint(len(b.bytes)-1))].Put(b)
	}
}

// ExportRoom is the most bytes that exports may take on their way out. An engine that has long calls and cannot
// export beside them needs a call's worth of the network's rate, so they may borrow memory that is idle.
func (h *Holder) ExportRoom() int64 {
	return max(h.buffers(), min(h.config.Memory/bufferShare, h.free()/4))
}

// exportSize is how many of some positions a copy has the memory to export at once.
func (h *Holder) exportSize(positions int) int {
	positions = max(min(positions, max(MaxTransferBytes, int(h.ExportRoom()/2))/h.copyBytes), 1)
	return min(positions, max(int(h.ExportRoom()-h.outgoing.bytes)/h.copyBytes, h.PieceSize()))
}

// PieceSize is the most positions of a copy in one message.
func (h *Holder) PieceSize() int { return max(h.PieceBytes(h.costs.Export)/h.copyBytes, 1) }

// PieceBytes is the size of a transfer that outweighs its fixed cost, and that of its message and its grant.
func (h *Holder) PieceBytes(cost Cost) int {
	atRate := h.scaled(h.config.Window/8, min(h.scheduler.CopyRate().BytesIn(pieceInterval), cachedBytes))
	return max(atRate, min(int(cost.Of(0)/ByteTime), MaxTransferBytes))
}

// lend gives a transfer a buffer that outlasts its job.
func (o *outgoing) lend(t *transfer, size int) {
	t.lent, t.bytes = newExportBuffer(size)
	o.bytes += int64(size)
}

func (o *outgoing) takeBack(t *transfer) {
	if t.lent != nil {
		t.lent.Return()
		o.bytes -= int64(len(t.bytes))
		t.lent, t.bytes = nil, nil
	}
}

// finishCopy sends the first piece of an export, for which the scheduler has paid already, as far as its link has room.
func (h *Holder) finishCopy(t *transfer, now clock.Time) {
	if t.feed.closed {
		return
	}
	paidTo := t.start + min(t.count, h.PieceSize())
	if h.sendUpTo(t, paidTo, now); t.left() > 0 {
		if t.lent == nil {
			inScratch := t.bytes
			h.outgoing.lend(t, len(inScratch))
			copy(t.bytes, inScratch)
		}
		h.outgoing.exports = append(h.outgoing.exports, unsent{*t, paidTo})
		t.lent = nil
	}
}

// left is the positions of an export that have yet to be sent.
func (t *transfer) left() int { return t.start + t.count - t.feed.Next() }

// room is the most bytes that an export's next message should have. At 0 it waits.
func (t *transfer) room() int {
	switch {
	case t.feed.closed:
		return 0
	case t.feed.Link.MetQueues():
		return t.feed.Link.Room()
	}
	return math.MaxInt
}

// sendUpTo sends an export's positions below some end, as far as its link has room.
func (h *Holder) sendUpTo(t *transfer, end int, now clock.Time) {
	for t.feed.Next() < end && t.room() > 0 {
		h.sendPiece(t, end-t.feed.Next(), now)
	}
}

// sendPiece sends up to some positions, and returns their bytes.
func (h *Holder) sendPiece(t *transfer, most int, now clock.Time) int {
	b, f := t.from, t.feed
	count := min(t.left(), most, h.PieceSize(), (t.room()-1)/h.copyBytes+1)
	buffer, payload, last := t.lent, t.bytes, count == t.left()
	if count < t.count {
		buffer, payload = newExportBuffer(count * h.copyBytes)
		h.copyPositions(payload, 0, t.bytes, f.Next()-t.start, count)
	} else if buffer != nil {
		buffer.users++
	}
	h.sendCopy(b, f, count, payload, buffer, t.all && last)
	if f.Link.MetQueues() {
		f.Link.SentBulk()
	}
	f.exporting, b.copiedAt = !last, now
	h.pump(b)
	return len(payload)
}

// isSending reports whether a link has yet to take all that was exported for it.
func (h *Holder) isSending(s *link.Session) bool {
	return slices.ContainsFunc(h.outgoing.exports, func(t unsent) bool { return t.feed.Link == s })
}

// nextPiece returns the index of an export whose link can take a piece, or -1.
func (h *Holder) nextPiece() int {
	return slices.IndexFunc(h.outgoing.exports, func(t unsent) bool { return t.room() > 0 && h.mayCopy(t.feed.Link) })
}

// HasPiece reports whether SendPiece would send one.
func (h *Holder) HasPiece() bool { return h.nextPiece() >= 0 }

// SendPiece sends a further piece of some export, and returns its bytes. It needs no open job.
func (h *Holder) SendPiece(now clock.Time) (bytes int) {
	if i := h.nextPiece(); i >= 0 {
		t := &h.outgoing.exports[i].transfer
		bytes = h.sendPiece(t, t.left(), now)
		h.tendExports(now)
	}
	return bytes
}

// tendExports sends what is paid for and what a stream waits for, and forgets the exports that are over.
func (h *Holder) tendExports(now clock.Time) {
	o := &h.outgoing
	for i := 0; i < len(o.exports); {
		t, end := o.exports[i].transfer, o.exports[i].paidTo
		if t.from.yield.begun() {
			end = t.start + t.count
		}
		h.sendUpTo(&t, end, now)
		if !t.feed.closed && t.left() > 0 {
			i++
			continue
		}
		o.exports = slices.Delete(o.exports, i, i+1)
		o.takeBack(&t)
		h.offerCopiesOn(t.feed.Link)
	}
}
