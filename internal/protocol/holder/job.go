package holder

import (
	"time"

	"fernhollow.example/baton/internal/protocol/wire"
	"fernhollow.example/baton/internal/runtime/clock"
	"fernhollow.example/baton/internal/verify/audit"
	"fernhollow.example/baton/model"
)

// Job is one turn of the model. Run may be called while other goroutines use the holder.
type Job struct {
	// Long is set if the job may take much more than a slice.
	Long bool

	closing    []model.State
	transfers  []transfer
	steps      []model.Step
	bindings   []*binding // of steps
	kept       []*binding // see type kept
	positions  int        // of steps
	stateBytes int
	err        error

	tokens              bool
	queuedAt, startedAt clock.Time
}

func (j *Job) empty() bool { return len(j.steps)+len(j.transfers)+len(j.kept) == 0 }

// Run does the job. It touches only the states and buffers that Next pinned for it.
func (j *Job) Run(engine model.Engine) {
	for _, state := range j.closing {
		state.Close()
	}
	for _, t := range j.transfers {
		state := (*t.bytes)[:t.count*j.stateBytes]
		if t.from != nil {
			t.from.state.Export(state, t.start, t.count)
		}
		if t.to != nil && j.err == nil {
			j.err = t.to.stateIn(engine).Import(state, t.count)
		}
	}
	for i, b := range j.bindings {
		j.steps[i].State = b.stateIn(engine)
	}
	if len(j.steps) > 0 && j.err == nil {
		j.err = engine.Run(j.steps)
	}
}

func (b *binding) stateIn(engine model.Engine) model.State {
	if b.state == nil {
		b.state = engine.NewState(b.sampling)
	}
	return b.state
}

// Finish takes the results of the job that Next returned.
func (h *Holder) Finish(job *Job, now clock.Time) {
	took, failed := now-job.startedAt, job.err != nil
	if failed {
		h.config.Logger.Error("the model failed", "error", job.err, "generations", len(job.steps)+len(job.transfers))
	}
	h.running = false
	h.stats.Busy += took
	for i, b := range job.bindings {
		h.finishStep(b, &job.steps[i], failed, now)
	}
	for _, b := range job.kept {
		h.finishKept(b, now)
	}
	for _, t := range job.transfers {
		h.finishTransfer(t, failed, now)
	}
	// A call that fails at once says nothing of the cost, and would make later slices far too long.
	if job.positions > 0 && len(job.transfers) == 0 && !failed {
		h.stats.Batches++
		h.cost.add(took, job.positions)
		if job.tokens {
			h.noteLag(now - job.queuedAt)
			h.tokensAt = now
		}
	}
	clear(job.closing)
	clear(job.transfers)
	clear(job.steps)
	clear(job.bindings)
	*job = Job{closing: job.closing[:0], transfers: job.transfers[:0], steps: job.steps[:0], bindings: job.bindings[:0]}
}

// proceed reports whether a binding is still there to take a job's result.
func (h *Holder) proceed(b *binding, failed bool, now clock.Time) bool {
	b.queued = false
	if failed && !b.dropped {
		h.giveUp(b, wire.ModelFailed, now)
	}
	return !b.dropped
}

func (h *Holder) finishStep(b *binding, step *model.Step, failed bool, now clock.Time) {
	b.stepping = false
	if h.proceed(b, failed, now) {
		if unread := b.prompt - 1 - step.Position; unread > 0 && h.config.Stage == h.config.Spec.Stages-1 {
			clear(step.Out[:min(unread, step.Count)*h.outBytes]) // the model may have left anything there
		}
		b.log.Commit(step.Count)
		b.inputs.done(b.log.Len())
		yieldsToken := b.role == wire.Current && b.log.Len() >= b.known && b.log.Len() > b.resume && b.kept == nil
		h.extended(b, step.Out, step.Count, yieldsToken && h.config.Spec.StepDelay > 0, now)
		if b.yielding && !b.dropped {
			h.yield(b)
		}
	}
	h.unpin(b)
}

// extended does what follows when a binding's log has grown by count outputs.
func (h *Holder) extended(b *binding, outputs []byte, count int, delayLast bool, now clock.Time) {
	length := b.log.Len()
	b.logSums.extend(outputs, h.outBytes)
	h.record(audit.Produced, b, length-count, count, b.logSums.latest, now)
	if !h.verify(b, now) {
		return
	}
	if delayLast {
		b.delayed = true
		h.delays.add(b, now, h.config.Spec.StepDelay, h.cost.perPosition())
		length--
	}
	if length > b.released {
		h.release(b, length)
	}
	h.reportReady(b)
	h.grant(b, h.window(b)/2)
	h.schedule(b, now)
}

// noteLag caps each sample, so that one freeze does not make a holder look slow afterwards.
func (h *Holder) noteLag(sample time.Duration) {
	h.lag += (min(sample, 2*h.lag+50*time.Millisecond) - h.lag) / 8
}

// costMeter estimates the model's time for one position from recent calls.
type costMeter struct {
	time, positions float64
	estimate        time.Duration
}

func (c *costMeter) add(took time.Duration, positions int) {
	const keep = 31.0 / 32
	if c.estimate > 0 {
		took = min(took, 4*c.estimate*time.Duration(positions)) // a freeze is not the model's doing
	}
	c.time, c.positions = c.time*keep+float64(took), c.positions*keep+float64(positions)
	c.estimate = max(time.Duration(c.time/c.positions), 1)
}

func (c *costMeter) perPosition() time.Duration { return c.estimate }

func (c *costMeter) of(positions int) time.Duration { return time.Duration(positions) * c.estimate }

func (c *costMeter) positionsIn(d time.Duration) int {
	if c.estimate == 0 {
		return 0
	}
	return int(d / c.estimate)
}
