package holder

import (
	"slices"

	"fernhollow.example/baton/internal/wire"
)

// This file keeps the tokens that a resume came with, and that the last stage's log therefore has as blanks. A later resume
// may have seen fewer: a client cannot know that its proxy has resumed its stream.

// unread is for the positions just below a binding's first token, whose results it has from an earlier stream.
type unread struct {
	positions int
	outputs   []byte // at the last stage
}

// canGive reports whether a binding has the result of every token that a Bind's client lacks.
func (b *binding) canGive(m *wire.Bind) bool {
	lacking := b.seen.Length - m.Seen.Length
	return lacking <= 0 || m.Role == wire.Current && lacking <= b.unread.positions && b.log.Len() >= b.firstToken()
}

// reblank makes a log that was taken over, and its checksums, what the binding would have computed. Its first token was at a position.
func (h *Holder) reblank(b *binding, before int) {
	u, first := &b.unread, b.firstToken()
	hadAll := b.log.Len() >= max(first, before)
	if u.positions += first - before; !hadAll {
		*u = unread{}
	}
	if !h.isLast() {
		return
	}
	from := min(before, first, b.log.Len())
	for position := from; hadAll && position < first; position++ {
		u.outputs = append(u.outputs, b.log.At(position)...)
	}
	if hadAll && first < before {
		kept := u.positions * h.outBytes
		for i, output := range slices.Collect(slices.Chunk(u.outputs[kept:], h.outBytes)) {
			copy(b.log.At(first+i), output)
		}
		u.outputs = u.outputs[:kept]
	}
	b.logSums.truncate(from)
	for from < b.log.Len() {
		outputs, count := b.log.Run(from, b.log.Len()-from)
		h.blank(b, outputs, from)
		b.logSums.extend(outputs, h.outBytes)
		from += count
	}
}
