package holder

import (
	"time"

	"fernhollow.example/baton/internal/protocol/wire"
	"fernhollow.example/baton/internal/runtime/clock"
	"fernhollow.example/baton/internal/verify/audit"
	"fernhollow.example/baton/model"
)

const (
	// sliceTime is the longest that a prompt or a rebuild holds up other streams' tokens.
	sliceTime = time.Millisecond
	// minSlice keeps slices useful for a model whose calls have a large fixed cost.
	minSlice      = 16
	maxBatch      = 128
	maxBatchBytes = 256 << 10
	// A batch of a model so cheap that waking the next stage costs as much may be larger. Beyond
	// maxCheapBatch, too few batches go round to keep every stage busy.
	maxCheapBatch  = 256
	cheapBatchTime = 150 * time.Microsecond
)

// class is a kind of work, most urgent first.
type class uint8

const (
	tokenWork   class = iota
	rebuildWork       // a stream waits for it, or soon will
	standbyWork
	promptWork
	noWork
)

// scheduler decides what the model does next.
//
// Waiting tokens always form the next batch. But between two such batches comes one slice of other
// work, so that a stage that is saturated with tokens still finishes prompts. Rebuilds go first,
// and those that a stream is waiting for go one at a time, because it gains nothing from half of one.
// Prompts take turns with each other and with standby copies, so that a short prompt never waits
// for a long one.
type scheduler struct {
	queues  [noWork]queue[*binding]
	exports queue[transfer]
	closing []model.State

	job        Job
	running    bool
	tokensLast bool
	copiesLast bool

	cost     costMeter
	lag      time.Duration
	tokensAt clock.Time // the end of the last batch of tokens
}

func (h *Holder) classify(b *binding) class {
	position := b.log.Len()
	switch {
	case b.dropped || b.yielding || position == b.in.Cursor:
		return noWork
	case b.role == wire.Copying:
		return standbyWork
	case len(b.imports) > 0:
		return rebuildWork
	case position >= max(b.resume, b.limit, b.known-1):
		return tokenWork
	case max(b.resume, b.limit) >= b.known:
		return rebuildWork
	}
	return promptWork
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
	if class == rebuildWork && b.role == wire.Current && b.in.Cursor > b.resume {
		h.queues[class].pushFront(b) // a step is already waiting behind this one
	} else {
		h.queues[class].push(b)
	}
}

// HasWork reports whether Next may return a job.
func (h *Holder) HasWork(now clock.Time) bool {
	return len(h.closing) > 0 || h.links.Leased(now) && (h.queues[tokenWork].len() > 0 || h.hasBackground())
}

func (h *Holder) hasBackground() bool {
	return h.queues[rebuildWork].len()+h.queues[standbyWork].len()+h.queues[promptWork].len()+h.exports.len() > 0
}

// Next returns what the model should do now, or nil. The job must be run at once, since its
// permits were checked at now, and handed to Finish before the next call.
func (h *Holder) Next(now clock.Time) *Job {
	job := &h.job
	job.closing, h.closing = h.closing, job.closing[:0]
	for job.empty() && h.links.Leased(now) {
		tokens, background := h.queues[tokenWork].len() > 0, h.hasBackground()
		if !tokens && !background {
			break
		}
		if h.tokensLast = tokens && (!h.tokensLast || !background); h.tokensLast {
			h.fill(tokenWork, h.tokenBatch(), now)
		} else {
			h.fillBackground(now)
		}
	}
	if job.empty() && len(job.closing) == 0 {
		return nil
	}
	h.running, job.startedAt, job.tokens = true, now, h.tokensLast
	job.stateBytes, job.Long = h.config.Spec.StateBytes, job.positions > h.cost.positionsIn(5*sliceTime)
	return job
}

// tokenBatch is the most tokens in one call. A step delay stands for a device's fixed latency, so
// a model that has one gains nothing from a long call, and every token in it would wait for the last.
func (h *Holder) tokenBatch() int {
	if h.config.Spec.StepDelay == 0 {
		return min(max(h.cost.positionsIn(cheapBatchTime), maxBatch), maxCheapBatch)
	}
	return min(max(h.cost.positionsIn(maxConvoyWork), minSlice/2), maxBatch)
}

func (h *Holder) fillBackground(now clock.Time) {
	slice := max(h.cost.positionsIn(sliceTime), minSlice)
	copies := h.exports.len()+h.queues[standbyWork].len() > 0
	switch {
	case h.queues[rebuildWork].len() > 0:
		h.fill(rebuildWork, slice, now)
	case copies && (!h.copiesLast || h.queues[promptWork].len() == 0):
		h.copiesLast = true
		for bytes := 0; h.exports.len() > 0 && bytes < maxBatchBytes; {
			bytes += h.startTransfer(h.exports.pop())
		}
		h.fill(standbyWork, slice, now)
	default:
		h.copiesLast = false
		h.fill(promptWork, slice, now)
	}
}

// fill adds work of one class to the job, up to a number of positions.
func (h *Holder) fill(wanted class, positions int, now clock.Time) {
	queue := &h.queues[wanted]
	for bytes := 0; queue.len() > 0 && positions > 0 && bytes < maxBatchBytes; {
		b := queue.pop()
		switch {
		case h.classify(b) != wanted:
			b.queued = false
			h.schedule(b, now)
		case len(b.imports) > 0:
			bytes += h.startTransfer(b.imports[0])
			b.imports[0] = transfer{}
			b.imports = b.imports[1:]
		case b.role == wire.Current && b.log.Len() >= b.resume && now >= b.owner.permitUntil:
			b.owner.parked = append(b.owner.parked, b)
		case b.kept != nil:
			h.startKept(b, now)
		default:
			count := h.startStep(b, positions, now)
			positions, bytes = positions-count, bytes+count*max(h.inBytes, h.outBytes)
		}
	}
}

// startStep adds a binding's next positions to the job: all steps, or all rebuilds.
func (h *Holder) startStep(b *binding, most int, now clock.Time) int {
	position, kind, counter := b.log.Len(), audit.Stepped, &h.stats.Steps
	if b.role == wire.Rebuilding || position < b.resume {
		kind, counter = audit.Rebuilt, &h.stats.Rebuilt
		most = min(most, max(b.resume, b.limit)-position)
	}
	in, count := b.inputs.next(position, most)
	out, count := b.log.Space(count)
	if len(h.job.steps) == 0 {
		h.job.queuedAt = b.queuedAt
	}
	b.stepping = true
	b.pins++
	h.job.positions += count
	h.job.bindings = append(h.job.bindings, b)
	h.job.steps = append(h.job.steps, model.Step{
		Position: position, Count: count, PromptLength: b.prompt, In: in[:count*h.inBytes], Out: out,
	})
	*counter += uint64(count)
	h.record(kind, b, position, count, 0, now)
	return count
}
