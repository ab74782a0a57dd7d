package holder

import (
	"fmt"
	"slices"

	"fernhollow.example/baton/internal/base/guard"
	"fernhollow.example/baton/internal/record"
	"fernhollow.example/baton/internal/sys/clock"
	"fernhollow.example/baton/internal/wire"
	"fernhollow.example/baton/model"
)

// This file keeps everything that can be slow from coming between a permit's check and its step.
// A job's other calls of the engine come first. Its permits are checked after those.

// Preparing reports whether the job needs Prepare and Begin before Run.
func (j *Job) Preparing() bool { return j.preparing }

// needsPreparing reports whether the engine has anything to do but the job's steps.
func (j *Job) needsPreparing() bool {
	isNew := func(b *binding) bool { return b.state == nil }
	return len(j.closing)+len(j.forks)+len(j.transfers)+len(j.truncations) > 0 || j.canary != nil || j.vetting != nil || slices.ContainsFunc(j.bindings, isNew)
}

// Prepare does all of the job but its steps. Like Run, it touches only the states and buffers that Next pinned for it.
func (j *Job) Prepare(engine model.Engine) {
	for _, state := range j.closing {
		_ = guard.Call(func() error { state.Close(); return nil }) // the state is gone either way
		j.returned.Store(true)
	}
	for i := range j.forks {
		j.forks[i].run(engine)
	}
	for i := range j.transfers {
		if t := &j.transfers[i]; t.err == nil {
			t.err = guard.Call(func() error { return t.run(engine, j.stateBytes) })
		}
	}
	if j.canary != nil {
		j.err = guard.Call(func() error { return j.canary.run(engine) })
	}
	if j.vetting != nil {
		if err := guard.Call(func() error { return j.vetting.run(engine) }); err != nil {
			j.err = fmt.Errorf("%w: %w", ErrBroken, err)
			return
		}
		j.vetted.Store(true)
	}
	if len(j.steps) > 0 {
		j.err = guard.Call(func() error {
			for _, t := range j.truncations {
				t.run(engine)
			}
			for _, b := range j.bindings {
				if b.state == nil {
					b.stateIn(engine)
					j.returned.Store(true)
				}
			}
			return nil
		})
	}
}

// Begin starts the steps of a prepared job that are still allowed, and takes the others out. Run must follow at once.
func (h *Holder) Begin(job *Job, now clock.Time) {
	if job.vetting != nil {
		job.vettingTook = now - job.startedAt
	}
	leased := h.links.Leased(now)
	for i, b := range slices.Backward(job.bindings) {
		allowed := leased && b.owner != nil && !b.stateless && b.id == job.ids[i] && (b.rebuilds() || b.owner.covers(now))
		if !allowed && job.err == nil {
			h.withdrawStep(i, now)
		}
	}
	h.countSteps(job, now)
}

// rebuilds reports whether a binding's next position has been delivered before, and so needs no permit.
func (b *binding) rebuilds() bool { return b.role != wire.Current || b.log.Len() < b.resume }

// withdrawStep leaves a binding as if its step had never been in the job.
func (h *Holder) withdrawStep(i int, now clock.Time) {
	job := &h.job
	b := job.bindings[i]
	job.positions, job.untimed = job.positions-job.steps[i].Count, true
	job.steps, job.bindings = slices.Delete(job.steps, i, i+1), slices.Delete(job.bindings, i, i+1)
	job.ids, job.gathered = slices.Delete(job.ids, i, i+1), slices.Delete(job.gathered, i, i+1)
	b.stepping, b.turn = false, turnIdle
	h.tellCall(b, wire.InCall{})
	if b.owner != nil {
		h.finishYield(b)
		h.schedule(b, now)
	}
	h.unpin(b)
	h.finishRetiring(b, now)
}

func (h *Holder) countSteps(job *Job, now clock.Time) {
	for i, b := range job.bindings {
		step, kind, counter := &job.steps[i], record.Stepped, &h.stats.Steps
		if b.rebuilds() {
			kind, counter = record.Rebuilt, &h.stats.Rebuilt
		}
		count := step.Count - step.Drafts
		*counter += uint64(count)
		h.record(kind, b, step.Position, count, 0, now)
		if step.Drafts > 0 {
			h.stats.Drafts += uint64(step.Drafts)
			h.record(record.Drafted, b, step.Position+count, step.Drafts, 0, now)
		}
	}
}
