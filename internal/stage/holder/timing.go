package holder

import (
	"time"

	"fernhollow.example/baton/internal/base/histogram"
	"fernhollow.example/baton/internal/sys/clock"
	"fernhollow.example/baton/internal/wire"
)

// This file times the engine's calls and the waits for them, for operators. No decision rests on it.

// Timing is totals, of which only differences mean anything.
type Timing struct {
	// Tokens has an entry for each token's step, and Prompts one for all the steps of each prompt.
	Tokens, Prompts Waits
	// Gaps are the times between two jobs.
	Gaps histogram.Durations
	// Busy is the time in the engine, with the call that is running. Positions counts what it has computed.
	Busy      time.Duration
	Positions uint64
	// Starved is for how long the process has wanted a core and had none.
	Starved time.Duration
}

// Waits is how long work has waited for the model, and how long it has then spent there.
type Waits struct{ Queue, Model histogram.Durations }

type stopwatch struct {
	Timing
	endedAt clock.Time // of the last job
}

// prefill is the time that a binding's prompt has taken so far.
type prefill struct{ queue, model time.Duration }

// timeJob takes the main job as it returns, before its bindings are queued again.
func (h *Holder) timeJob(job *Job) {
	w, tokens := &h.stopwatch, 0
	w.Gaps.Add(job.startedAt-w.endedAt, 1)
	w.endedAt = job.startedAt + job.took
	for i, b := range job.bindings {
		switch step, waited := &job.steps[i], job.startedAt-b.queuedAt; {
		case b.role != wire.Current || step.Position < b.resume: // no token waits for it, or an incident has the wait
		case step.Position >= b.known:
			w.Tokens.Queue.Add(waited, 1)
			tokens++
		default:
			b.prefill = prefill{b.prefill.queue + waited, b.prefill.model + job.took}
			if step.Position+step.Count >= b.known {
				w.Prompts.Queue.Add(b.prefill.queue, 1)
				w.Prompts.Model.Add(b.prefill.model+h.config.Spec.StepDelay, 1)
				b.prefill = prefill{}
			}
		}
	}
	w.Tokens.Model.Add(job.took+h.config.Spec.StepDelay, tokens)
}

// Timing returns the totals so far.
func (h *Holder) Timing(now clock.Time) Timing {
	t := h.stopwatch.Timing
	t.Busy, t.Positions, t.Starved = h.busy(now), h.stats.Steps+h.stats.Rebuilt, h.cpu.starved
	return t
}

// busy is the engine's total time, with the call that is running.
func (h *Holder) busy(now clock.Time) time.Duration {
	if h.job.phase == jobRunning {
		return h.stats.Busy + max(now-h.job.startedAt, 0)
	}
	return h.stats.Busy
}
