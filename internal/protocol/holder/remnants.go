package holder

import (
	"slices"

	"fernhollow.example/baton/internal/base/blocks"
	"fernhollow.example/baton/internal/protocol/wire"
	"fernhollow.example/baton/internal/runtime/clock"
)

// This file keeps the results of an ended generation's steps for a resume, once its state has gone.
//
// A remnant is a binding with only its checksums, the outputs that it had not delivered and, at the last
// stage, its tokens. A resume takes it over as it would any stateless binding: it releases those outputs
// again, and hands back when a new input comes, so that its heir only rebuilds.

// remnantOverhead is about what a binding itself takes.
const remnantOverhead = 2 << 10

// remnant has beside its binding what searches go by, since thousands may wait.
type remnant struct {
	*binding
	tag      wire.Tag
	until    clock.Time
	handedOn bool // a peer has it too
}

// remnants are not among Holder.bindings. Their memory is claimed.
type remnants struct {
	// All stay until they expire, and a drain waits for them. It can hand on those of finished streams: see remnantmove.go.
	cut, finished []remnant
	bytes         int64
}

// Remnants is the number of ended generations of which the holder keeps only the results.
func (h *Holder) Remnants() int { return len(h.remnants.cut) + len(h.remnants.finished) }

// shed frees a retired binding's state, and the rest too unless a resume may come for it.
func (h *Holder) shed(b *binding, now clock.Time) {
	if b.dropped || b.remnant {
		return
	}
	if now >= b.retireUntil || b.role != wire.Current || b.log.Len() == 0 || b.loading() && !b.paged {
		h.drop(b, now)
		return
	}
	if b.pins > 0 { // a step may be under way, and whoever wants the memory asks again after it
		return
	}
	h.abandonState(b, now)
	switch {
	case h.isLast():
	case b.delivered >= b.log.Len():
		b.log.Skip(0)
	default:
		b.log.Forget(b.delivered)
	}
	if b.log.Len() == b.received() {
		b.inputs.queue.Free()
	}
	b.setFields("")
	log := blocks.Bytes(h.outBytes, b.log.Len()-b.log.First())
	h.setClaim(b, 0, remnantOverhead+log+b.extraBytes+int64(wire.SumBytes*(cap(b.inSums.at)+cap(b.logSums.at))))
	h.unlist(b)
	r := &h.remnants
	b.remnant, r.bytes = true, r.bytes+b.claimed
	list := &r.cut
	if b.finished {
		list = &r.finished
	}
	*list = append(*list, remnant{binding: b, tag: b.tag, until: b.retireUntil})
}

// eachRemnant visits those of a completion.
func (h *Holder) eachRemnant(tag wire.Tag, visit func(*binding)) {
	for _, list := range [][]remnant{h.remnants.cut, h.remnants.finished} {
		for i := range list {
			if list[i].tag == tag {
				visit(list[i].binding)
			}
		}
	}
}

// takeRemnants makes bindings again of those that match, and passes them on.
func (h *Holder) takeRemnants(matches func(remnant) bool, take func(*binding)) {
	for _, list := range []*[]remnant{&h.remnants.cut, &h.remnants.finished} {
		*list = slices.DeleteFunc(*list, func(r remnant) bool {
			if !matches(r) {
				return false
			}
			h.relist(r.binding)
			take(r.binding)
			return true
		})
	}
}

func (h *Holder) relist(b *binding) {
	h.remnants.bytes -= b.claimed
	b.remnant, b.index, h.bindings = false, len(h.bindings), append(h.bindings, b)
}

// revive is for a remnant that a resume takes over. A refill would need its fields.
func (h *Holder) revive(b *binding, m *wire.Bind) {
	h.takeRemnants(func(r remnant) bool { return r.binding == b }, func(*binding) { b.setFields(m.Sampling.Fields) })
	h.freeState(b)
}

func (h *Holder) expireRemnants(by, now clock.Time) {
	h.takeRemnants(func(r remnant) bool { return r.until <= by }, func(b *binding) { h.drop(b, now) })
}
