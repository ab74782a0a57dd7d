package holder

import (
	"fernhollow.example/baton/endpoint/link"
	"fernhollow.example/baton/internal/sys/clock"
	"fernhollow.example/baton/internal/wire"
)

// This file is all that a scheduler can do. Each verb checks its own conditions, and adds nothing if
// they do not hold. So a wrong call may cost time, and cannot make a step run twice or a token wrong.
//
// A job is open only during Fill or FillSide, under a live lease. The verbs that add to it go by the time at
// which it was opened, and return how many positions they have added.

// MaxTransferBytes is the most state in one message.
const MaxTransferBytes = 2 << 20

// AddSteps adds up to some of a binding's positions to the job, if its work is of the kind that the
// scheduler takes it for. They are all rebuilds, or all steps and their drafts. With gather, positions that do not lie
// together in memory are copied, instead of being left for another call.
func (h *Holder) AddSteps(b *Binding, work Work, most int, gather bool) int {
	job, limits, now := &h.job, h.config.Limits, h.job.startedAt
	most = min(most, limits.Positions-job.positions)
	level := b.isolation.At(b.log.Len())
	alone := level >= wire.Alone
	if work <= Import || !job.open || most < 1 || len(job.steps) >= limits.Steps || alone && !job.Empty() {
		h.Requeue(b)
		return 0
	}
	if !h.take(b, work) {
		return 0
	}
	position := b.log.Len()
	switch {
	case b.rebuilds():
		most = min(most, max(b.resume, b.limit)-position)
	case !b.owner.covers(now):
		b.owner.parked = append(b.owner.parked, b)
		return 0
	}
	if from := b.isolation.Positions.From; position < from {
		most = min(most, from-position)
	}
	count := h.addStep(b, min(most, b.room-position, h.logLimit(b)-position, b.computable()-position), gather)
	if h.config.Drafts > 0 && work == Token {
		count += h.addDrafts(b, most-count)
	}
	h.doubt(b, position)
	if position < b.prompt {
		b.steppedAt = now
	}
	job.level, job.open = max(job.level, level), !alone
	job.watched = job.watched || level != wire.Trusted
	return count
}

// AddImport adds about some positions to the job, of those that a binding has in the store.
func (h *Holder) AddImport(b *Binding, most int) int {
	job := h.filling()
	before := job.transferred
	if h.take(b, Import) {
		h.startImport(b, h.transferSize(most), job.startedAt)
	}
	return job.transferred - before
}

// AddExport adds up to some positions of an export to the job. Those of a dropped binding have ended.
func (h *Holder) AddExport(e Export, most int) int {
	job := h.filling()
	b, before := e.from, job.transferred
	switch {
	case !job.open:
	case e.feed != nil && !e.feed.exporting:
		h.startCopy(b, e.feed, h.exportSize(most))
	case e.feed == nil && b.saving != nil && !b.saving.running && b.saving.next < b.saving.end:
		h.startSave(b, h.transferSize(most), job.startedAt)
	}
	return job.transferred - before
}

// Grant opens a link's window again, and returns by how many bytes. It needs no open job.
func (h *Holder) Grant(s *link.Session, now clock.Time) (bytes int) {
	w := h.copyWindows[s]
	if w == nil {
		return 0
	}
	bytes = min(w.received, max(h.grantBytes(), h.PieceBytes(h.costs.Export)))
	if h.sendGrant(s, bytes); w.received >= h.halfWindow() {
		h.scheduler.QueueGrant(s, now)
	}
	return bytes
}

// Requeue hands an offer back, so that the binding is offered again with the work that it has now.
func (h *Holder) Requeue(b *Binding) {
	if job := h.filling(); job.open && b.turn.offered() {
		b.turn = turnIdle
		h.schedule(b, job.startedAt)
	}
}

// SetCosts tells the holder what the engine's calls take.
func (h *Holder) SetCosts(costs Costs) { h.costs = costs }

// ReportSoon has every owner sent a fresh report at the next Tick.
func (h *Holder) ReportSoon(now clock.Time) {
	h.reports.weighedAt = 0
	h.reportToAllSoon(now)
}

// take ends a binding's offer, and reports whether some work of it may enter the job. A binding is not
// offered again while it is in a job, or while it waits for something.
func (h *Holder) take(b *binding, work Work) bool {
	job := h.filling()
	if !job.open || !b.turn.offered() || work != h.workOf(b) {
		h.Requeue(b)
		return false
	}
	b.turn = turnBusy
	if b.needs() > b.room && !h.claim(b, b.needs(), job.startedAt) {
		h.awaitMemory(b, job.startedAt)
		return false
	}
	if work > Import && !h.makeLogRoom(b) {
		h.memory.fullLogs = append(h.memory.fullLogs, b)
		return false
	}
	return true
}

func (h *Holder) transferSize(positions int) int {
	return max(min(positions, max(MaxTransferBytes, int(h.buffers()/2))/h.copyBytes), 1)
}
