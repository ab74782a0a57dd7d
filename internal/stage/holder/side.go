package holder

import (
	"errors"
	"time"

	"fernhollow.example/baton/internal/sys/clock"
)

// This file runs transfers beside the engine's calls, if the engine allows that: see model.Overlapping.
// The holder then has two jobs. The main one is as with any engine, and the side job has only transfers.
//
// Two rules keep failures as simple as they are with one job:
//
//   - A watched job has the engine alone. If the process dies in it, owners blame only what it had.
//   - A job that has failed is finished after the other has returned, the main one first. So no state is
//     freed under a call, and an export that fails costs no step that was running beside it.

// phase is where a job stands.
type phase uint8

const (
	jobUnused   phase = iota
	jobHeld           // it is filled, and waits to have the engine alone
	jobRunning        // its driver has it
	jobReturned       // it has failed, and waits for the other job
)

// Watched reports whether the job needs the engine alone.
func (j *Job) Watched() bool { return j.watched }

// otherThan returns the job that may run beside one.
func (h *Holder) otherThan(job *Job) *Job {
	if job == &h.side {
		return &h.job
	}
	return &h.side
}

// filling returns the job that verbs add transfers to. It is closed unless the scheduler is filling one.
func (h *Holder) filling() *Job {
	if h.side.open {
		return &h.side
	}
	return &h.job
}

// mayBegin reports whether a new job may take the place of one.
func (h *Holder) mayBegin(job *Job) bool {
	other := h.otherThan(job)
	return job.phase == jobUnused && (other.phase == jobUnused || other.phase == jobRunning && !other.watched)
}

// mayRelease reports whether a job is held, and could now have the engine alone.
func (h *Holder) mayRelease(job *Job) bool {
	return job.phase == jobHeld && h.otherThan(job).phase == jobUnused
}

// errWithdrawn stands for the result of an export that was not made.
var errWithdrawn = errors.New("its state was lost while it waited")

// withdrawSpoilt is for a job that may have been held while the other one failed. Its steps are checked by Begin.
func (j *Job) withdrawSpoilt() {
	for i := range j.transfers {
		if t := &j.transfers[i]; t.from != nil && (t.from.failed || t.from.stateless) {
			t.err = errWithdrawn
		}
	}
}

// longestRunning returns the job that has been in the engine for longest, or nil.
func (h *Holder) longestRunning() *Job {
	switch {
	case h.side.phase == jobRunning && (h.job.phase != jobRunning || h.side.startedAt < h.job.startedAt):
		return &h.side
	case h.job.phase == jobRunning:
		return &h.job
	}
	return nil
}

// HasSideWork reports whether NextSide may return a job.
func (h *Holder) HasSideWork(now clock.Time) bool {
	return h.config.Overlaps && (h.mayRelease(&h.side) || h.mayBegin(&h.side) && h.mayFillSide(now))
}

func (h *Holder) mayFillSide(now clock.Time) bool {
	return h.scheduler.HasSideWork(now) && h.leaseOutlastsCall(now) && h.engine.failure == nil
}

// NextSide is [Holder.Next] for the side job, which needs a driver of its own.
func (h *Holder) NextSide(now clock.Time) (job *Job, tick bool) {
	job = &h.side
	if h.config.Overlaps && h.mayBegin(job) {
		job.startedAt = now
		for job.Empty() && h.mayFillSide(now) {
			job.open = true
			job.expected = h.scheduler.FillSide(now)
			job.open = false
		}
		if !job.Empty() {
			h.addCloses(job)
			job.phase = jobHeld
		}
	}
	return h.launch(job, now)
}

// Finish takes the results of a job that Next or NextSide returned.
func (h *Holder) Finish(job *Job, now clock.Time) {
	job.phase, job.took = jobReturned, now-job.startedAt
	if job.failed() && h.otherThan(job).phase == jobRunning {
		return
	}
	if h.job.phase == jobReturned {
		h.stats.Busy += h.job.took
		h.timeJob(&h.job)
		h.finishJob(&h.job, h.scheduler.Finished, now)
	}
	if h.side.phase == jobReturned {
		h.finishJob(&h.side, h.scheduler.FinishedSide, now)
	}
}

// finisher is how a scheduler is told of a job's end.
type finisher func(took time.Duration, failed bool, now clock.Time)
