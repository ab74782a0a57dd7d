package holder

import (
	"cmp"
	"math"
	"time"

	"fernhollow.example/baton/internal/policy/pace"
	"fernhollow.example/baton/internal/protocol/wire"
	"fernhollow.example/baton/internal/runtime/clock"
	"fernhollow.example/baton/internal/verify/audit"
	"fernhollow.example/baton/model"
)

const (
	// promptShare is the least of the engine's time that prompts get, as one part in this many.
	promptShare = 5
	// maxPassedOver is how long a long prompt may make way for short ones before it gets a slice.
	maxPassedOver = time.Second
	// maxTokenDeferral is the longest that tokens wait at one stage for other streams' rebuilds.
	maxTokenDeferral = 50 * time.Millisecond
	// transferTime is how long a job goes on taking transfers.
	transferTime = 500 * time.Microsecond
)

// class is a kind of work.
type class uint8

const (
	tokenWork   class = iota
	importWork        // a stream waits for it, or a handover does
	trialWork         // see failure.go
	rebuildWork       // a stream waits for it, or soon will
	loadWork          // a standby's import, which can wait
	promptWork
	noWork
)

// scheduler decides what the model does next.
//
// Tokens go first, and between two batches of them comes at most one slice of other work: what a
// stream waits for, then copies as far as the budget allows, then prompts. Rebuilds and prompts are
// each due after twice their own time, and the earliest due goes first. So a short one passes a long
// one, and those of a size finish one after another instead of all being late together.
type scheduler struct {
	tokens, trials, loads queue[*binding]
	imports, rebuilds     dueHeap
	prompts               promptLine
	exports               [awaitedExport + 1]queue[export]
	closing               []model.State

	job        Job
	running    bool
	unflushed  bool
	tokensLast bool // the last job had only tokens
	// promptsSince is when prompts last began to wait for a call, and promptsTook how long their last took.
	promptsSince, rebuildsSince clock.Time
	promptsTook                 time.Duration
	promptsRestUntil            clock.Time // see pace.Budget.PromptRest

	budget  pace.Budget
	sizes   sizes
	stretch stretch
	backlog backlog
}

func (h *Holder) classify(b *binding) class {
	position := b.log.Len()
	switch {
	case b.owner == nil || b.cold || b.pagingOut:
		return noWork
	case b.paged && b.isWanted():
		return importWork
	case b.paged || b.yielding && (b.yielded || !h.owes(b)) || position == b.in.Cursor:
		return noWork
	case b.role == wire.Copying && (b.pacedLoad || b.loading() && !b.urgent && !h.slowToRebuild(b)):
		return loadWork
	case b.loading():
		return importWork
	case b.role != wire.Current:
		return rebuildWork
	case position < b.trial.Positions && position >= b.resume:
		return trialWork
	case position >= max(b.resume, b.known-1):
		return tokenWork
	case b.resume >= b.known || b.urgent:
		return rebuildWork
	}
	return promptWork
}

// slowToRebuild reports whether the five-second promise needs a standby, so that only its source may pace it.
func (h *Holder) slowToRebuild(b *binding) bool {
	return time.Duration(max(b.known, b.loadTo))*h.sizes.bulk > pace.SafeExposure
}

// schedule queues a binding if it has work.
func (h *Holder) schedule(b *binding, now clock.Time) {
	if b.queued {
		return
	}
	class := h.classify(b)
	if class == noWork {
		return
	}
	b.queued, b.queuedAt = true, now
	switch class {
	case tokenWork:
		h.tokens.push(b)
	case trialWork:
		h.trials.push(b)
	case importWork, rebuildWork:
		if len(h.imports)+len(h.rebuilds) == 0 && !h.job.hasRebuilds {
			h.rebuildsSince = now
		}
		if class == importWork {
			h.imports.push(b, b.workSince+2*time.Duration(b.loadTo*h.copyBytes)*byteTime)
		} else {
			h.rebuilds.push(b, h.dueAt(b))
		}
	case loadWork:
		if b.inLoads = true; b.urgent {
			h.loads.pushFront(b)
		} else {
			h.loads.push(b)
		}
	default:
		if h.prompts.len() == 0 && h.job.promptPositions == 0 {
			h.promptsSince = now
		}
		h.queuePrompt(b, now)
	}
}

// reschedule is schedule for a binding that may have become more urgent.
func (h *Holder) reschedule(b *binding, now clock.Time) {
	if b.inLoads || b.shelved {
		b.queued, b.inLoads, b.shelved = false, false, false
	}
	h.schedule(b, now)
}

// HasWork reports whether Next may return a job.
func (h *Holder) HasWork(now clock.Time) bool {
	return len(h.closing) > 0 || h.links.Leased(now) && h.engine.failure == nil &&
		(h.tokens.len() > 0 || h.mayDoPrompts(now) || h.hasAwaitedWork() || h.mayDoPacedWork(now))
}

// mayDoPrompts lets an overdue prompt skip its rest. Resting for good would hide from owners that
// the machine is starved.
func (h *Holder) mayDoPrompts(now clock.Time) bool {
	return h.prompts.len() > 0 && (now >= h.promptsRestUntil || now-h.prompts.peek().workSince > maxPassedOver)
}

func (h *Holder) hasAwaitedWork() bool {
	return h.exports[awaitedExport].len()+len(h.imports)+h.trials.len()+len(h.rebuilds) > 0
}

// repairing reports whether a stream that has lost a stage waits for this holder.
func (h *Holder) repairing() bool {
	return len(h.rebuilds) > 0 || len(h.imports) > 0 && h.imports.peek().resume > 0
}

func (h *Holder) hasPacedWork() bool {
	return h.exports[catchUpExport].len()+h.exports[routineExport].len()+h.loads.len() > 0
}

func (h *Holder) mayDoPacedWork(now clock.Time) bool {
	return h.hasPacedWork() && now >= h.budget.FreeAt()
}

// Next returns what the model should do now, or nil. The job must be run at once, since its
// permits were checked at now, and handed to Finish before the next call. If tick is set, Next has
// been an event like any other, whose messages must go out before the job runs.
func (h *Holder) Next(now clock.Time) (job *Job, tick bool) {
	if h.sizes.batch == 0 {
		h.resize()
	}
	job = &h.job
	job.closing, h.closing = h.closing, job.closing[:0]
	for job.empty() && h.HasWork(now) {
		h.fillJob(now)
		if len(h.closing) > 0 {
			job.closing, h.closing = append(job.closing, h.closing...), h.closing[:0]
		}
	}
	h.store.StartReads(now)
	tick, h.unflushed = h.unflushed, false
	if job.empty() && len(job.closing) == 0 {
		return nil, tick
	}
	h.startJob(now)
	return job, tick
}

func (h *Holder) fillJob(now clock.Time) {
	slice := h.sizes.slice
	if h.stats.Live <= h.prompts.len()+len(h.rebuilds) {
		slice = h.sizes.bulkSlice
	}
	switch {
	case h.tokens.len() > 0 && h.tokensGoFirst(now):
		h.fillTokens(now)
	case h.exports[awaitedExport].len() > 0:
		h.fillExports(awaitedExport, now)
	case len(h.imports) > 0:
		for len(h.imports) > 0 && h.job.transferTime < max(sliceTime, h.engine.run.call()) {
			h.start(h.imports.pop(), importWork, 0, now)
		}
	case h.trials.len() > 0:
		h.fillTrial(h.sizes.bulkSlice, now)
	case len(h.rebuilds) > 0:
		h.fill(&h.rebuilds, rebuildWork, h.sizes.bulkSlice, now)
	case h.mayDoPacedWork(now):
		h.fillPaced(now)
	default:
		h.fill(&h.prompts, promptWork, slice, now)
	}
}

func (h *Holder) tokensGoFirst(now clock.Time) bool {
	switch {
	case h.tokensLast && (h.exports[awaitedExport].len()+len(h.imports)+h.trials.len() > 0 || h.mayDoPacedWork(now)):
		return false
	case h.sizes.rider > 0: // other steps join the tokens' call
		return true
	case h.tokensLast:
		return len(h.rebuilds) == 0 && (!h.mayDoPrompts(now) || now-h.promptsSince < (promptShare-1)*h.promptsTook)
	case len(h.rebuilds) > 0 && h.rebuilds.peek().role == wire.Current || len(h.imports) > 0 && h.imports.peek().role == wire.Current:
		// Over a whole pipeline, a stream that was spared waits half as long as one that was hit.
		deferral := min((now-h.rebuildsSince)/time.Duration(2*h.config.Spec.Stages), maxTokenDeferral)
		return now-h.tokens.peek().queuedAt >= deferral
	}
	return true
}

func (h *Holder) fillTokens(now clock.Time) {
	job := &h.job
	queuedAt := h.tokens.peek().queuedAt
	h.fill(&h.tokens, tokenWork, h.sizes.batch, now)
	if job.tokens = !job.empty(); !job.tokens {
		return
	}
	if len(h.rebuilds) == 0 { // or tokens have waited on purpose, which says nothing of the load
		h.reports.lag.Observe(now-queuedAt, now)
	}
	if rider := h.sizes.rider; rider > 0 {
		tokens, limit := job.positions, cmp.Or(h.config.Limits.Positions, math.MaxInt32)
		h.fill(&h.rebuilds, rebuildWork, min(tokens+h.sizes.bulkSlice, limit), now)
		h.fill(&h.prompts, promptWork, min(tokens+rider, limit), now)
	}
}

func (h *Holder) fillPaced(now clock.Time) {
	h.job.paced = true
	h.fillExports(catchUpExport, now)
	for h.loads.len() > 0 && h.takesTransfers() {
		if b := h.loads.pop(); b.inLoads {
			b.inLoads = false
			h.start(b, loadWork, 0, now)
		}
	}
	h.fillExports(routineExport, now)
	h.job.paced = !h.job.empty()
}

// takesTransfers reports whether the job has room for another. A job never has both transfers and
// steps, so that the cost of each can be learned.
func (h *Holder) takesTransfers() bool {
	return h.job.transferTime < max(transferTime, h.engine.run.call()/4)
}

// line is bindings that wait their turn.
type line interface {
	len() int
	pop() *binding
}

// fill adds work of one class to the job, until it has a number of positions.
func (h *Holder) fill(waiting line, wanted class, positions int, now clock.Time) {
	job := &h.job
	steps := cmp.Or(h.config.Limits.Steps, math.MaxInt)
	for waiting.len() > 0 && job.positions < positions && job.bytes < h.sizes.bytes && len(job.steps) < steps {
		h.start(waiting.pop(), wanted, positions-job.positions, now)
	}
}

// start adds a binding's next piece of work to the job, or leaves it to wait for what it lacks.
func (h *Holder) start(b *binding, wanted class, most int, now clock.Time) {
	position := b.log.Len()
	switch {
	case h.classify(b) != wanted:
		b.queued = false
		h.schedule(b, now)
	case b.needs() > b.room && !h.claim(b, b.needs(), now):
		h.awaitMemory(b, now)
	case len(b.clones) > 0:
		h.startClone(b)
	case b.loadFrom < b.loadTo:
		h.startImport(b, now)
	case b.role == wire.Current && position >= b.resume && now >= b.owner.permitUntil:
		b.owner.parked = append(b.owner.parked, b)
	case b.kept != nil:
		h.startKept(b, now)
	default:
		count := h.startStep(b, min(most, b.room-position), now)
		if h.job.hasRebuilds = h.job.hasRebuilds || wanted == rebuildWork; wanted == promptWork {
			h.job.promptPositions += count
			h.prompts.served(count)
		}
	}
}

func (b *binding) loading() bool { return b.loadFrom < b.loadTo || len(b.clones) > 0 }

// startStep adds a binding's next positions to the job: all steps, or all rebuilds.
func (h *Holder) startStep(b *binding, most int, now clock.Time) int {
	position, kind, counter := b.log.Len(), audit.Stepped, &h.stats.Steps
	if b.role == wire.Rebuilding || position < b.resume {
		kind, counter = audit.Rebuilt, &h.stats.Rebuilt
		most = min(most, max(b.resume, b.limit)-position)
	}
	count := h.addStep(b, min(most, b.in.Cursor-position))
	*counter += uint64(count)
	h.record(kind, b, position, count, 0, now)
	return count
}
