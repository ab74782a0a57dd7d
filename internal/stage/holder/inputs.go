package holder

import "fernhollow.example/baton/internal/base/blocks"

// inputs is the positions that a binding has accepted and not yet computed.
//
// A decoding generation has one at a time. If that is small it stays in the binding, because a
// block would be one more cache miss on every step.
type inputs struct {
	loneAt    int // the position after the one in lone, or 0
	lone      [128]byte
	queue     blocks.Array
	queueBase int // the position of queue's first record
}

func (in *inputs) add(records []byte, from, count int) {
	switch {
	case in.queue.Len() > 0:
	case count == 1 && in.loneAt == 0 && len(records) <= len(in.lone):
		in.loneAt = from + 1
		copy(in.lone[:], records)
		return
	default:
		in.queueBase = from
	}
	in.queue.Append(records, count)
}

// next returns between 1 and most inputs from a position on. They stay in place until done.
func (in *inputs) next(position, most int) (records []byte, count int) {
	if in.loneAt > 0 {
		return in.lone[:], 1
	}
	return in.queue.Run(position-in.queueBase, most)
}

// done frees what next returned, which ended at a position.
func (in *inputs) done(position int) {
	in.loneAt = 0
	switch used := position - in.queueBase; {
	case in.queue.Len() == 0:
	case used == in.queue.Len():
		in.queue.Free()
	default:
		in.queue.Forget(used)
	}
}

func (in *inputs) clear() {
	in.loneAt = 0
	in.queue.Free()
}

// copyTo gathers inputs that do not lie together.
func (in *inputs) copyTo(dst []byte, position, count, size int) {
	if in.loneAt > 0 {
		dst, position, count = dst[copy(dst, in.lone[:size]):], position+1, count-1
	}
	in.queue.CopyTo(dst, position-in.queueBase, count)
}
