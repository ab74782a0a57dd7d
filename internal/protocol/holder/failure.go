package holder

import (
	"errors"
	"fmt"
	"runtime/debug"
	"slices"
	"time"

	"fernhollow.example/baton/internal/protocol/wire"
	"fernhollow.example/baton/internal/runtime/clock"
	"fernhollow.example/baton/model"
)

// This file deals with an engine that fails. The holder only reports what happened: whether a request
// or the engine is to blame shows when the request has been tried elsewhere, which only its owner sees.

const (
	// stuckGrace is how long the holder goes on once a call is stuck, so that one that was only very
	// slow costs no process.
	stuckGrace = 8 * time.Second
	// maxFailedInARow is how many generations may fail with no good call between them. It is for an
	// engine that has no peer to be compared with.
	maxFailedInARow = 16
	// watchEvery is how often the holder wakes while it waits for something that may never come.
	watchEvery = 200 * time.Millisecond
)

// Reasons for a holder to stop.
var (
	ErrBroken = errors.New("the engine fails on requests that are not at fault")
	ErrStuck  = errors.New("the engine is stuck in a call")
)

// engineRecord is what the holder has seen of its engine.
type engineRecord struct {
	calls   uint32
	worked  bool     // the last call did
	failed  []uint64 // the generations that have failed since a call worked
	failure error
}

func (e *engineRecord) fail(err error) {
	if e.failure == nil {
		e.failure = err
	}
}

// Failure returns why the stage has to stop, or nil.
func (h *Holder) Failure() error { return h.engine.failure }

// panicError is a panic of the engine.
type panicError struct {
	value any
	stack []byte
}

func (e *panicError) Error() string { return fmt.Sprintf("panic: %v", e.value) }

func (e *panicError) Unwrap() error {
	err, _ := e.value.(error)
	return err
}

func guard(call func() error) (err error) {
	defer func() {
		if value := recover(); value != nil {
			err = &panicError{value, debug.Stack()}
		}
	}()
	return call()
}

// judgeCall notes the outcome of a call for some bindings. If it failed, it returns what to tell their owners.
func (h *Holder) judgeCall(err error, bindings []*binding) wire.Dropped {
	e := &h.engine
	e.calls++
	m := wire.Dropped{Cause: wire.ModelFailed, Call: e.calls, Alone: len(bindings) == 1, Worked: e.worked}
	_, oneStep := errors.AsType[*model.StepError](err)
	if e.worked = err == nil || oneStep && len(bindings) > 1; e.worked {
		e.failed = e.failed[:0]
	}
	if err == nil {
		return m
	}
	h.stats.FailedCalls++
	logger := h.config.Logger.With("error", err, "generations", len(bindings))
	if panicked, ok := errors.AsType[*panicError](err); ok {
		m.Cause, logger = wire.ModelPanicked, logger.With("stack", string(panicked.stack))
	}
	logger.Error("the model failed")
	if !slices.Contains(e.failed, bindings[0].generation) && !oneStep {
		e.failed = append(e.failed, bindings[0].generation)
	}
	if errors.Is(err, model.ErrEngineLost) {
		e.fail(err)
	} else if len(e.failed) >= maxFailedInARow {
		e.fail(fmt.Errorf("%w: %w", ErrBroken, err))
	}
	return m
}

// watchEngine stops the holder if a call does not return. Time that the process was frozen does not count.
func (h *Holder) watchEngine(now clock.Time) {
	job := &h.job
	if !h.running {
		return
	}
	if gap := now - max(h.tickedAt, job.startedAt); gap > 2*watchEvery {
		job.startedAt += gap
	}
	if now-job.startedAt > wire.StuckAfter(job.expected)+stuckGrace {
		h.engine.fail(ErrStuck)
	}
}

// abandon drops an owner's bindings, so that they go on elsewhere. One on trial stays, since only
// the end of the call or of the process can tell whether it is to blame.
func (h *Holder) abandon(o *owner, now clock.Time) {
	if !h.running {
		return
	}
	for _, b := range slices.Backward(h.bindings) {
		switch {
		case b.owner != o || b == h.job.trying:
		case b.stepping:
			h.giveUpWith(b, wire.Dropped{Cause: wire.ModelStuck, Call: h.engine.calls + 1}, now)
		default:
			h.giveUp(b, wire.Abandoned, now)
		}
	}
}

func (h *Holder) advanceTrial(b *binding) {
	switch {
	case b.owner == nil:
	case b.log.Len() >= b.trial.Positions:
		b.trial = wire.Trial{}
		h.coder.Send(b.owner.link, &wire.Trying{Binding: b.id, Stage: wire.Cleared})
	case b == h.job.trying:
		h.coder.Send(b.owner.link, &wire.Trying{Binding: b.id, Stage: wire.CallEnded})
	}
}
