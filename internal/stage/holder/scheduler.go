package holder

import (
	"slices"
	"time"

	"fernhollow.example/baton/endpoint/link"
	"fernhollow.example/baton/internal/base/pace"
	"fernhollow.example/baton/internal/sys/clock"
	"fernhollow.example/baton/internal/wire"
)

// This file is what a scheduler is told and can see. What it can do is in verbs.go.

// Scheduler decides what the engine does next.
type Scheduler interface {
	// Queue offers a binding's next work, once. The scheduler takes the offer with a verb, in some later
	// Fill. Work that it reports as put off is offered again if it may have become urgent.
	Queue(b *Binding, work Work, now clock.Time) (putOff bool)
	// QueueExport offers an export, whenever there is more of it.
	QueueExport(e Export)
	// QueueGrant offers a grant for a link, once. The scheduler takes the offer in some later Tick.
	QueueGrant(s *link.Session, now clock.Time)
	Tick(now clock.Time)
	// HasWork reports whether Fill would take an offer, and Deadline is when that may next become true.
	HasWork(now clock.Time) bool
	Deadline(now clock.Time) clock.Time
	// Fill adds work to the empty job, and returns the most that it should take, or 0 if that is unknown.
	Fill(now clock.Time) (expected time.Duration)
	// Finished ends every job, after the work that follows from it has been offered. With failed, its time says nothing of its cost.
	Finished(took time.Duration, failed bool, now clock.Time)
	// HasSideWork, FillSide and FinishedSide are the same for the side job, which takes only transfers.
	HasSideWork(now clock.Time) bool
	FillSide(now clock.Time) (expected time.Duration)
	FinishedSide(took time.Duration, failed bool, now clock.Time)
	Gauge
}

// Gauge is the part of a scheduler that measures the load.
type Gauge interface {
	// Bound and Overloaded tell of a new binding, and of an owner that refuses requests.
	Bound(b *Binding, now clock.Time)
	Overloaded(now clock.Time)
	// CopyRate returns the rate at which the scheduler lets copies go. The holder tells it of their round trips.
	CopyRate() *pace.Rate
	// Report returns a report with only its costs and its load. It looks at every binding if fresh is set.
	Report(fresh bool, now clock.Time) wire.Report
}

// Cost is the nanoseconds that one kind of call takes: Fixed, and Slope more for each position.
type Cost struct{ Fixed, Slope float64 }

// Of is the likely time of one call.
func (c Cost) Of(positions int) time.Duration {
	return time.Duration(c.Fixed + c.Slope*float64(positions))
}

// Costs is what the scheduler has learned of the engine. The holder's timing depends on it, and its safety does not.
type Costs struct {
	Run, Export, Import Cost
	// Bulk is as in wire.Costs.
	Bulk time.Duration
	// Slice is the positions of prompts in one call, and BulkSlice that of a call which holds up no token.
	Slice, BulkSlice int
}

// Work is a kind of work that a binding has.
type Work uint8

// The kinds of work. All but the first two are steps.
const (
	NoWork Work = iota
	Import
	Token
	Suspect // see wire.Apart
	Rebuild // a stream waits for it, or soon will
	Prompt
)

// Binding is the name that schedulers know a binding by.
type Binding = binding

// View is a binding as a scheduler sees it. Its fields are those of the binding.
type View struct {
	Cursor                                int
	Role                                  wire.Role
	Length, Prompt, Known, Resume, Target int
	WorkFrom, LoadTo                      int
	WorkSince, QueuedAt, SteppedAt        clock.Time
	Urgent, PacedLoad                     bool
	PutOff                                bool
}

// View returns the binding's present state.
func (b *binding) View() View {
	return View{
		Role: b.role, Cursor: b.in.Cursor, Length: b.log.Len(), Prompt: b.prompt, Known: b.known, Resume: b.resume, Target: b.target,
		WorkFrom: b.workFrom, LoadTo: max(b.loadTo, b.wanted), WorkSince: b.workSince, QueuedAt: b.queuedAt,
		Urgent: b.urgent, PacedLoad: b.spare.pacedLoad, PutOff: b.turn == turnPutOff, SteppedAt: b.steppedAt,
	}
}

// Inputs is how many a binding has ready, and whether its source may send more of its prompt or its rebuild.
func (b *binding) Inputs() (ready int, more bool) {
	return b.in.Cursor - b.log.Len(), b.in.Link != nil && b.in.Cursor < min(b.target, b.in.Credit())
}

// Bindings returns all bindings, in a slice that the caller must not change.
func (h *Holder) Bindings() []*Binding { return h.bindings }

// EachBehind visits the bindings that are short of their target, and returns how many positions of
// running generations no standby has been sent. It reads far less of the others than a View does.
func (h *Holder) EachBehind(visit func(*Binding)) (uncopied int) {
	var shared uncopiedPrefixes
	for _, b := range h.bindings {
		if b.owner == nil {
			continue
		}
		if b.target > b.log.Len() {
			visit(b)
		}
		if b.role == wire.Current && !b.isBatch() {
			uncopied += max(b.computed()-b.copied, 0)
			shared.add(b)
		}
	}
	return uncopied - shared.spared
}

// AheadOfStandby is how many positions of a prompt its standby has not been sent, if that is more than its owner
// allows, and when it was last sent any. A new standby is excused what it began without: see feed.levelAt.
func (b *binding) AheadOfStandby() (positions int, sentAt clock.Time) {
	ahead := b.released - b.copied
	for _, f := range b.feeds {
		if f.copying && f.Next() == b.copied {
			ahead = min(ahead, b.released-b.copied-max(f.levelAt-b.released, 0))
		}
	}
	behind := func(f *feed) bool { return f.copying && ahead > b.copyLag(f) }
	if b.owner == nil || b.role != wire.Current || b.known > b.prompt || b.yield.begun() || !slices.ContainsFunc(b.feeds, behind) {
		return 0, 0
	}
	return ahead, b.copiedAt
}

// ShortOfMemory reports whether the running generations will not all fit.
func (h *Holder) ShortOfMemory() bool { return !h.runningFit() }

// Config returns the holder's settings, in which no limit is zero.
func (h *Holder) Config() Config { return h.config }

// Job returns the job that is being filled.
func (h *Holder) Job() *Job { return &h.job }

// Export is a feed that is due a copy or, with no feed, a binding that is being saved.
type Export struct {
	from *binding
	feed *feed
}

// ExportView is an export as a scheduler sees it. A save has no link, and only Awaited and Behind are set.
type ExportView struct {
	Link *link.Session
	// Behind is the positions that the standby lacks, and Lag how many its owner allows.
	Behind, Lag int
	// PromptLeft is the positions of its history that the source has not yet passed on.
	PromptLeft int
	// Awaited is set if a stream waits for the export. The others are as in feed.
	Awaited, CatchUp, CaughtUp bool
	// Second is set if another copy of the same binding has more.
	Second bool
	// LacksPrompt is set if the source has computed its whole prompt, and the standby lacks some of that.
	LacksPrompt bool
}

// View returns the state of an export that is being offered.
func (e Export) View() ExportView {
	b, f := e.from, e.feed
	if f == nil {
		return ExportView{Awaited: b.saving.awaited, Behind: b.saving.end - b.saving.next}
	}
	return ExportView{
		Link: f.Link, Behind: b.exportable(f) - f.Next(), Lag: b.copyLag(f), PromptLeft: b.known - b.released,
		Awaited: b.yield.begun(), CatchUp: f.catchUp, CaughtUp: f.caughtUp, Second: f.Next() < b.copied,
		LacksPrompt: f.Next() < b.prompt && b.log.Len() >= b.prompt,
	}
}

// IsCopy tells a copy from a save.
func (e Export) IsCopy() bool { return e.feed != nil }

// Mark points to a byte that stays with the export, for the scheduler's own use.
func (e Export) Mark() *uint8 {
	if e.feed != nil {
		return &e.feed.mark
	}
	return &e.from.saveMark
}

// EachCopy visits the copies on a link that are behind by more than some positions.
func (h *Holder) EachCopy(s *link.Session, behind int, visit func(Export)) {
	for _, b := range h.bindings {
		for _, f := range b.feeds {
			if f.Link == s && f.copying && !f.exporting && b.released-f.Next() > behind {
				visit(Export{b, f})
			}
		}
	}
}

// workOf tells what a binding may do next, by its role and its phase.
func (h *Holder) workOf(b *binding) Work {
	position := b.log.Len()
	switch {
	case b.owner == nil || b.residence.cold() || b.residence == unloading:
		return NoWork
	case b.stateless || b.yield == yieldDone || b.yield == yieldAsked && !h.owes(b):
		return NoWork
	case b.loading():
		return Import
	case position >= b.computable():
		return NoWork
	case b.isolation.At(position) >= wire.Apart:
		return Suspect
	case b.role != wire.Current:
		return Rebuild
	case position >= max(b.resume, b.known-1):
		return Token
	case b.resume >= b.known || b.urgent:
		return Rebuild
	}
	return Prompt
}

// schedule offers a binding to the scheduler if it has work.
func (h *Holder) schedule(b *binding, now clock.Time) {
	if b.drafts != nil {
		h.keepDrafts(b, now)
	}
	if b.turn != turnIdle {
		return
	}
	if work := h.workOf(b); work != NoWork {
		b.turn, b.queuedAt = turnOffered, now
		if h.scheduler.Queue(b, work, now) {
			b.turn.putOff()
		}
	}
}

// reschedule is schedule for a binding that may have become more urgent.
func (h *Holder) reschedule(b *binding, now clock.Time) {
	if b.turn == turnPutOff || b.turn == turnShelved {
		b.turn = turnIdle
	}
	h.schedule(b, now)
}
