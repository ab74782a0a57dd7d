package holder

import (
	"cmp"
	"math"
	"time"

	"fernhollow.example/baton/internal/wire"
)

// This file is for a stage whose outputs are large beside its state: see wire.CopiesLog. It keeps only the end of each log.
//
// A log is there for the next stage's replacement. If that stage has a standby, the replacement needs
// nothing below the standby's length, which comes here in a wire.Secured. So the log forgets those
// positions, and this stage's own standby copies their state and no outputs. That standby never gets
// ahead of the next stage's, so each can feed the next after the loss of both. A handover does take it
// ahead, and the later stages' standbys then follow at once.
//
// A reader that asks for more than is left, as after the loss of a stage and its standby, has the
// beginning recomputed: see refill.go.

// logStart is the first position whose output the binding has, or will have without being rebuilt.
func (h *Holder) logStart(b *binding) int {
	if h.copiesLog && !b.stateless {
		return 0
	}
	return max(b.log.First(), b.loadTo)
}

// repeat serves a reader that wants outputs again, which it has and the log has forgotten.
func (h *Holder) repeat(b *binding, f *feed) {
	end := min(max(b.log.First(), b.oldEnd()), f.has, b.released, f.Credit)
	if end > f.Next() {
		h.coder.Send(f.Link, &wire.Repeat{Data: wire.Data{Pair: f.Pair(), From: f.Next(), Count: end - f.Next()}, Sum: b.logSums.at[end]})
		f.Skip(end - f.Next())
	}
}

func (h *Holder) takeSecured(b *binding, m *wire.Secured) {
	for _, f := range b.feeds {
		if f.Pair() == m.Pair {
			f.secured = m.Length
		}
	}
	h.pump(b)
}

// securedSoon is the gain, in the engine's time, that is worth a frame. News of less goes with the next credit or grant.
const securedSoon = wire.SecuredEvery / 4

// tellSecured tells a binding's source that a standby has some positions, if that is news.
func (h *Holder) tellSecured(b *binding, length int) {
	if b.in.Link == nil || length == b.toldSecured {
		return
	}
	send := h.coder.Send
	if gain := length - b.toldSecured; gain > 0 && h.timeFor(gain) < securedSoon {
		send = h.coder.SendLater
	}
	b.toldSecured = length
	send(b.in.Link, &wire.Secured{Pair: b.in.Pair, Length: length})
}

// timeFor is how long an heir would take to compute some positions. However few they are, that is a call.
func (h *Holder) timeFor(positions int) time.Duration {
	return max(time.Duration(positions)*h.costs.Bulk, h.config.WarmUpCall)
}

// standbyLength is the most positions that a copy of the binding has confirmed.
func (b *binding) standbyLength() (most int) {
	for _, f := range b.feeds {
		if f.copying {
			most = max(most, f.secured)
		}
	}
	return most
}

// leastOfReaders is the lowest of some mark among the readers of a binding's log, or 0 if it has none.
func (b *binding) leastOfReaders(mark func(*feed) int) int {
	least := math.MaxInt
	for _, f := range b.feeds {
		if !f.copying {
			least = min(least, mark(f))
		}
	}
	if least == math.MaxInt {
		return 0
	}
	return min(least, b.log.Len())
}

// sent is how much of the log every reader has been sent.
func (b *binding) sent() int { return b.leastOfReaders((*feed).Next) }

// secured is how much of the log no reader's replacement will ask for.
func (b *binding) secured() int {
	return b.leastOfReaders(func(f *feed) int { return min(f.secured, f.Next()) })
}

func (b *binding) repeatsPrompt() bool { return b.consumed.Length > 0 && b.resume < b.prompt }

// exportable is how many positions a binding has for a standby. An heir releases none until it has matched what its
// reader consumed, but a prompt is copied meanwhile: the standby would have to match the same before it released any.
func (b *binding) exportable(f *feed) int {
	if b.withholds() {
		return min(b.released, b.old.accepted)
	}
	if !b.repeatsPrompt() || b.presumed || f.compares {
		return b.released
	}
	return min(b.log.Len(), b.in.Cursor)
}

// copyable is how far a standby may be brought.
func (h *Holder) copyable(b *binding, f *feed) int {
	if h.copiesLog || f.catchUp || b.yield.begun() {
		return b.exportable(f)
	}
	return min(cmp.Or(b.secured(), b.sent()), b.exportable(f))
}

func (h *Holder) topUp(b *binding, length int) {
	b.copyDue = length
	h.pump(b)
}

// copyLag is how far a binding's standby may fall behind.
func (b *binding) copyLag(f *feed) int {
	if f.Next() < b.copyDue {
		return 0
	}
	return b.owner.copyLag
}

// forgetLog frees a log's blocks below a position.
func (h *Holder) forgetLog(b *binding, below int) {
	first := b.log.First()
	b.log.Forget(below)
	if b.log.First() != first {
		h.lowerClaim(b)
	}
}

// forgetWholeLog is for a binding that is only being saved.
func (h *Holder) forgetWholeLog(b *binding) {
	if !h.copiesLog {
		h.forgetLog(b, b.log.Len())
	}
}

// forgetSentLogs frees outputs that only a rebuild would read, until some bytes are free.
func (h *Holder) forgetSentLogs(bytes int64) {
	for _, b := range h.bindings {
		if h.free() >= bytes {
			return
		}
		if !h.copiesLog || h.deliveredBytes(b) > 0 {
			h.forgetLog(b, b.sent())
		}
	}
}
