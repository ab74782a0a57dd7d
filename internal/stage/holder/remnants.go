package holder

import (
	"slices"
	"time"

	"fernhollow.example/baton/endpoint/link"
	"fernhollow.example/baton/internal/base/blocks"
	"fernhollow.example/baton/internal/sys/clock"
	"fernhollow.example/baton/internal/wire"
)

// This file keeps the results of a generation that ended before it came to rest, as when its gateway died, once its state has gone.
//
// A remnant is a binding with only its checksums, the outputs that it had not delivered and, at the last
// stage, its tokens. A resume takes it over as it would any stateless binding: it releases those outputs
// again, and hands back when a new input comes, so that its heir only rebuilds.

const (
	// remnantOverhead is about what a binding itself takes.
	remnantOverhead = 2 << 10
	// Late results, for which no resume has come at once, may take one part in lateShare of the memory before they
	// count against new work. If running work needs that too, they go to the gateways: see deposits.go.
	lateShare = 64
	// sweepEvery spaces out the looks at all results, since there may be very many.
	sweepEvery = 250 * time.Millisecond
)

// remnant has beside its binding what the sweeps go by, since thousands may wait.
type remnant struct {
	*binding
	keeping
}

// keeping is how long some results stay, and how far a drain has got with handing them on.
type keeping struct {
	since, until clock.Time
	offeredTo    *link.Session
	declinedAt   clock.Time // by a peer that had no room
	handedOn     bool       // a peer has them too
}

// remnants are not among Holder.bindings. Their memory is claimed.
type remnants struct {
	// A drain waits lingerTime for the resume of a cut stream. The rest it hands on: see remnantmove.go.
	cut, finished []remnant
	// bytes is all results that outlast their state, also of bindings that have yet to lose it. See countResults.
	bytes int64
	// lateBytes is the late ones, as of the sweep before sweepAt.
	lateBytes int64
	sweepAt   clock.Time
	// heir is the peer that an owner last named for them, at heirAt. Until one has, that is when the drain began.
	heir   link.Peer
	heirAt clock.Time
}

func (k *keeping) recent(now clock.Time) bool { return now < k.since+lingerTime }

// stopWaiting moves a cut stream to the finished ones if no resume has come within lingerTime. A drain may then hand it on.
func (r *remnants) stopWaiting(now clock.Time) {
	for ; len(r.cut) > 0 && !r.cut[0].recent(now); r.cut = r.cut[1:] {
		r.cut[0].ended.finished, r.finished = true, append(r.finished, r.cut[0])
	}
	for _, old := range r.finished { // one that a search has found counts as unfinished, until its resume has had time to come
		old.ended.finished = old.ended.finished || now >= old.workSince+lingerTime
	}
}

// countResults sets how many bytes a binding keeps only for a resume. They count in [Holder.committed], since nothing frees them early.
func (h *Holder) countResults(b *binding, bytes int64) {
	h.remnants.bytes += bytes - b.resultBytes
	b.resultBytes = bytes
}

// remnantBytes is what a retired binding takes as a remnant.
func (h *Holder) remnantBytes(b *binding) int64 {
	outputs := b.log.Len() - b.log.First()
	if !h.isLast() && !b.stateless {
		outputs = min(outputs, max(b.log.Len()-b.delivered, 0))
	}
	return remnantOverhead + blocks.Bytes(h.outBytes, outputs) + b.extraBytes - int64(len(b.sampling.Fields)) +
		int64(wire.SumBytes*(cap(b.inSums.at)+cap(b.logSums.at)))
}

// Remnants is the number of ended generations of which the holder keeps only the results.
func (h *Holder) Remnants() int {
	return len(h.remnants.cut) + len(h.remnants.finished) + h.transcripts.count
}

// ResultBytes is the memory of all that is kept only for resumes and absent owners.
func (h *Holder) ResultBytes() int64 { return h.remnants.bytes }

// committedResults is the part of that which no new work can have.
func (h *Holder) committedResults() int64 {
	return max(h.remnants.bytes-min(h.remnants.lateBytes, h.capacity()/lateShare), 0)
}

// shed frees a retired binding's state, and the rest too unless a resume may come for it.
func (h *Holder) shed(b *binding, now clock.Time) {
	if b.life.dropped() || b.life.remnant() {
		return
	}
	if b.outrunsHeir() { // with no state it is no standby any more, so it counts as the binding that ran the steps
		b.role, b.ended.replaced, b.delivered = wire.Current, true, max(b.delivered, b.ran.delivered)
	}
	if now >= b.ended.until || !b.hasResults() {
		h.drop(b, now)
		return
	}
	if b.pins > 0 { // a step may be under way, and whoever wants the memory asks again after it
		return
	}
	h.stopUnloading(b, now)
	h.abandonState(b, now)
	switch {
	case h.isLast():
	case b.delivered >= b.log.Len():
		b.log.Skip(0)
	default:
		b.log.Forget(b.delivered)
	}
	b.setFields("")
	h.setBase(b, nil)
	h.setClaim(b, 0, h.remnantBytes(b))
	h.countResults(b, b.claimed)
	h.unlist(b)
	r := &h.remnants
	b.life = lifeRemnant
	list := &r.cut
	if b.ended.finished {
		list = &r.finished
	}
	*list = append(*list, remnant{b, keeping{since: b.ended.until - wire.ResultsTime, until: b.ended.until}})
}

// ran is how far a binding had computed when it handed over, and how far its outputs had surely been delivered.
type ran struct{ length, delivered int }

// outrunsHeir reports whether a binding ran steps, became a standby in a handover, and has been sent no later position since.
// Its heir may then not have computed those positions yet, so this binding has the only results.
func (b *binding) outrunsHeir() bool {
	return b.role == wire.Copying && b.hasCursor && !b.ended.atRest && b.ran.length > 0 && b.computed() <= b.ran.length
}

// dropButResults ends a binding, and keeps the results that its heir may lack.
func (h *Holder) dropButResults(b *binding, now clock.Time) {
	switch {
	case !b.outrunsHeir():
		h.drop(b, now)
	case b.owner != nil:
		h.unbind(b, &wire.Unbind{Finished: true, Replaced: true, Delivered: b.ran.delivered}, now)
	default:
		h.shed(b, now)
	}
}

// hasResults reports whether a retired binding has any that a resume could use, or is computing its first.
func (b *binding) hasResults() bool {
	if b.role != wire.Current || b.ended.atRest || b.isSpentVictim(b.prompt+b.seen.Length) {
		return false
	}
	return (b.log.Len() > 0 || b.stepping) && !b.loading()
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
	b.life, b.index, h.bindings = lifeWhole, len(h.bindings), append(h.bindings, b)
}

// revive is for a remnant that a resume takes over. A refill needs its request, and one that was handed on came without it.
func (h *Holder) revive(b *binding, m *wire.Bind) {
	h.takeRemnants(func(r remnant) bool { return r.binding == b }, func(*binding) { b.setRequest(m) })
	h.freeState(b)
}

// expireResults ends the remnants and transcripts whose time is over by some time.
func (h *Holder) expireResults(by, now clock.Time) {
	all := &h.remnants
	if by < all.sweepAt {
		return
	}
	h.takeRemnants(func(r remnant) bool { return r.until <= by }, func(b *binding) { h.drop(b, now) })
	all.sweepAt, all.lateBytes = now+sweepEvery, h.expireTranscripts(by, now)
	for _, r := range all.finished {
		if !r.recent(now) {
			all.lateBytes += r.claimed
		}
	}
}
