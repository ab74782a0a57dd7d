package holder

import (
	"errors"
	"slices"
	"time"

	"fernhollow.example/baton/internal/protocol/wire"
	"fernhollow.example/baton/internal/runtime/clock"
	"fernhollow.example/baton/internal/verify/audit"
	"fernhollow.example/baton/model"
)

// longJob is the time beyond which a job would hold up timers and I/O if it had the only thread.
const longJob = 3 * sliceTime

// Job is one turn of the model. Run may be called while other goroutines use the holder.
type Job struct {
	// Long is set if the job may take much more than a slice.
	Long bool

	closing    []model.State
	transfers  []transfer
	steps      []model.Step
	bindings   []*binding // of steps
	gathered   []bool     // by step: its In and Out are in scratch, since they span blocks
	scratch    []byte
	kept       []*binding // see type kept
	stateBytes int
	err        error // of the steps

	positions, promptPositions, bytes int // of steps
	tokens, hasRebuilds, paced        bool
	trying                            *binding // whose owner has been told of this call
	transferTime, expected            time.Duration
	startedAt                         clock.Time
}

func (j *Job) empty() bool { return len(j.steps)+len(j.transfers)+len(j.kept) == 0 }

// Run does the job. It touches only the states and buffers that Next pinned for it.
func (j *Job) Run(engine model.Engine) {
	for _, state := range j.closing {
		_ = guard(func() error { state.Close(); return nil }) // the state is gone either way
	}
	for i := range j.transfers {
		t := &j.transfers[i]
		t.err = guard(func() error { return t.run(engine, j.stateBytes) })
	}
	if len(j.steps) > 0 {
		j.err = guard(func() error {
			for i, b := range j.bindings {
				j.steps[i].State = b.stateIn(engine)
			}
			return engine.Run(j.steps)
		})
	}
}

func (b *binding) stateIn(engine model.Engine) model.State {
	if b.state == nil {
		b.state = engine.NewState(b.sampling)
	}
	return b.state
}

// addStep puts up to most of a binding's waiting positions into the job, and returns how many.
func (h *Holder) addStep(b *binding, most int) int {
	job, position := &h.job, b.log.Len()
	most = min(most, max((h.sizes.bytes-job.bytes)/max(h.inBytes, h.outBytes), 1))
	in, count := b.inputs.next(position, most)
	out, count := b.log.Space(count)
	// Copying is worth it only to save a call that costs something by itself.
	gather := count < most && h.sizes.rider > 0
	if gather {
		count, in, out = most, job.space(most*h.inBytes), job.space(most*h.outBytes)
		b.inputs.copyTo(in, position, count, h.inBytes)
	}
	b.stepping = true
	b.pins++
	job.positions += count
	job.bytes += count * max(h.inBytes, h.outBytes)
	job.bindings, job.gathered = append(job.bindings, b), append(job.gathered, gather)
	job.steps = append(job.steps, model.Step{
		Position: position, Count: count, PromptLength: b.prompt, In: in[:count*h.inBytes], Out: out,
	})
	return count
}

// space returns scratch bytes that last until Finish.
func (j *Job) space(size int) []byte {
	used := len(j.scratch)
	j.scratch = slices.Grow(j.scratch, size)[:used+size]
	return j.scratch[used : used+size : used+size]
}

func (h *Holder) startJob(now clock.Time) {
	job := &h.job
	h.running, h.tokensLast = true, job.tokens
	job.startedAt, job.stateBytes = now, h.config.Spec.StateBytes
	if len(job.steps) > 0 {
		job.expected = h.engine.run.most(job.positions)
	} else if job.transferTime < unknownTransfer {
		job.expected = max(job.transferTime, h.engine.run.call(), 1)
	}
	job.Long = job.expected == 0 || job.expected > longJob
}

// Finish takes the results of the job that Next returned.
func (h *Holder) Finish(job *Job, now clock.Time) {
	took := now - job.startedAt
	h.running = false
	h.stats.Busy += took
	if job.Long {
		h.reports.longestEnd = now
	}
	if len(job.steps) > 0 {
		h.finishSteps(job, took, now)
	}
	for _, b := range job.kept {
		h.finishKept(b, now)
	}
	if len(job.transfers) > 0 {
		h.finishTransfers(job, took, now)
	}
	clear(job.closing)
	clear(job.transfers)
	clear(job.steps)
	clear(job.bindings)
	*job = Job{
		closing: job.closing[:0], transfers: job.transfers[:0], steps: job.steps[:0], bindings: job.bindings[:0],
		gathered: job.gathered[:0], scratch: job.scratch[:0],
	}
}

func (h *Holder) finishSteps(job *Job, took time.Duration, now clock.Time) {
	failure, culprit := h.judgeCall(job.err, job.bindings), -1
	if blamed, ok := errors.AsType[*model.StepError](job.err); ok && blamed.Index >= 0 && blamed.Index < len(job.steps) {
		culprit, failure.Cause, failure.Alone = blamed.Index, wire.StepFailed, true
	}
	if h.engine.failure != nil {
		return // the stage is stopping, and owners will take that for the call's doing
	}
	for i, b := range job.bindings {
		if job.err != nil && (culprit < 0 || culprit == i) && !b.dropped {
			h.giveUpWith(b, failure, now)
		}
		h.finishStep(b, &job.steps[i], job.gathered[i], now)
	}
	if job.err != nil {
		return // a call that fails at once says nothing of the cost
	}
	h.stats.Batches++
	h.memory.steppedAt = now
	h.engine.run.add(took, job.positions)
	if job.promptPositions > 0 {
		h.stretch.add(now-h.promptsSince, h.engine.run.of(job.promptPositions))
		h.promptsSince, h.promptsTook = now, min(took, 2*h.engine.run.of(job.positions))
		h.promptsRestUntil = now + h.budget.PromptRest()
	}
	h.resize()
	h.tellOfBurst(now)
}

func (h *Holder) finishStep(b *binding, step *model.Step, gathered bool, now clock.Time) {
	b.stepping, b.queued = false, false
	if !b.dropped {
		h.blank(b, step.Out, step.Position)
		if gathered {
			b.log.Append(step.Out, step.Count)
		} else {
			b.log.Commit(step.Count)
		}
		b.inputs.done(b.log.Len())
		if b.trial.Positions > 0 {
			h.advanceTrial(b)
		}
		yieldsToken := b.role == wire.Current && b.log.Len() >= b.known && b.log.Len() > b.resume && b.kept == nil
		b.logSums.extend(step.Out, h.outBytes)
		h.extended(b, step.Count, yieldsToken && h.config.Spec.StepDelay > 0, now)
		if b.yielding && b.owner != nil {
			h.yield(b)
		}
	}
	h.unpin(b)
}

// blank clears the last stage's outputs that nobody reads, given from a position on. The model may
// have left anything there, and stored ones may be another request's tokens.
func (h *Holder) blank(b *binding, outputs []byte, from int) {
	if unread := b.known - 1 - from; unread > 0 && h.config.Stage == h.config.Spec.Stages-1 {
		clear(outputs[:min(unread*h.outBytes, len(outputs))])
	}
}

// extended does what follows when a binding's log has grown by count outputs.
func (h *Holder) extended(b *binding, count int, delayLast bool, now clock.Time) {
	length := b.log.Len()
	if b.owner == nil {
		return
	}
	h.record(audit.Produced, b, length-count, count, b.logSums.latest, now)
	if !h.verify(b, now) {
		return
	}
	if delayLast {
		b.delayed = true
		h.delays.add(b, now, h.config.Spec.StepDelay, h.engine.run.position())
		length--
	}
	if length > b.released {
		h.release(b, length)
	}
	h.reportReady(b)
	h.grant(b, h.window(b)/2)
	h.schedule(b, now)
}
