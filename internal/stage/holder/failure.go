package holder

import (
	"bytes"
	"errors"
	"fmt"
	"time"

	"fernhollow.example/baton/internal/base/guard"
	"fernhollow.example/baton/internal/sys/clock"
	"fernhollow.example/baton/internal/wire"
	"fernhollow.example/baton/model"
)

// This file deals with an engine that fails or hangs. The holder judges only its engine, by a canary:
// a call that no request takes part in. Whether a request is to blame shows when it has been tried
// elsewhere, which only its owner sees.

// watchEvery is how often the holder wakes while it waits for something that may never come.
const watchEvery = 200 * time.Millisecond

// Reasons for a holder to stop.
var (
	ErrBroken = errors.New("the engine fails even on a call that no request takes part in")
	ErrStuck  = errors.New("the engine is stuck in a call")
)

// engineRecord is what the holder has seen of its engine.
type engineRecord struct {
	// canaries is how many of the next calls are canaries, since a call has failed.
	canaries int
	// goodInput is a first position that the engine has computed, or nil. A made-up one could fail by itself,
	// and so could this one under another sampling than goodSampling, or as the end of a shorter prompt than goodPrompt.
	goodInput    []byte
	goodPrompt   int
	goodSampling model.Sampling
	// panics are the news of the bindings in a call that panicked. They count for more than an error, so
	// they wait until the canaries have shown that the engine works.
	panics  []heldNews
	failure error
}

type heldNews struct {
	to      *owner
	dropped wire.Dropped
}

func (e *engineRecord) fail(err error) {
	if e.failure == nil {
		e.failure = err
	}
}

// Failure returns why the stage has to stop, or nil.
func (h *Holder) Failure() error { return h.engine.failure }

// callFailed notes the failure of a call for some number of bindings, and returns what to tell their owners.
func (h *Holder) callFailed(err error, bindings int) wire.Dropped {
	h.stats.FailedCalls++
	logger := h.config.Logger.With("error", err, "generations", bindings)
	if panicked, ok := errors.AsType[*guard.PanicError](err); ok {
		logger = logger.With("stack", string(panicked.Stack))
	}
	logger.Error("the model failed")
	if errors.Is(err, model.ErrEngineLost) {
		h.engine.fail(err)
	}
	if h.engine.failure == nil {
		// One would seldom catch an engine that fails now and then. Streams wait meanwhile, so a slow engine gets few.
		const most = 32
		h.engine.canaries = int(min(checkEvery/max(h.costs.Run.Of(1), 1)+1, most))
	}
	return wire.Dropped{Cause: wire.ModelFailed, Call: uint32(h.stats.FailedCalls), Alone: bindings == 1}
}

// failStep gives up a binding whose step was in a call that failed.
func (h *Holder) failStep(b *binding, step *model.Step, err error, failure wire.Dropped, now clock.Time) {
	failure.Positions = wire.Span{From: step.Position, To: step.Position + step.Count}
	if _, panicked := errors.AsType[*guard.PanicError](err); !panicked || b.owner == nil {
		h.giveUpWith(b, failure, now)
		return
	}
	failure.Binding, failure.Panicked = b.principal().id, true
	h.engine.panics = append(h.engine.panics, heldNews{b.owner, failure})
	h.drop(b, now)
	h.drop(b.principal(), now)
}

func (h *Holder) setTrial(b *binding, trial wire.Trial, now clock.Time) {
	if trial.Checked && h.engine.failure == nil {
		h.engine.canaries = max(h.engine.canaries, 1)
	}
	b.trial, b.trialDue = trial, now+trial.Within
}

// callWorked keeps the input for a canary.
func (h *Holder) callWorked(step *model.Step, sampling model.Sampling) {
	if h.engine.goodInput == nil && step.Position == 0 {
		h.engine.goodInput, h.engine.goodPrompt, h.engine.goodSampling = bytes.Clone(step.Input(0)), step.PromptLength, sampling
	}
}

// ownCall is a call that no request takes part in: a canary, or a step of a probe.
type ownCall interface {
	run(engine model.Engine) error
	finish(h *Holder, err error, now clock.Time)
}

func (h *Holder) hasOwnCall() bool { return h.engine.canaries+len(h.probes.waiting) > 0 }

func (h *Holder) nextOwnCall(now clock.Time) ownCall {
	if h.engine.canaries > 0 {
		return h.newCanary()
	}
	return h.nextProbeCall(now)
}

// newCanary returns a step that a working engine can compute.
func (h *Holder) newCanary() *canaryStep {
	step := model.Step{Count: 1, PromptLength: max(h.engine.goodPrompt, 1), In: make([]byte, h.inBytes), Out: make([]byte, h.outBytes)}
	copy(step.In, h.engine.goodInput)
	return &canaryStep{step, h.engine.goodSampling}
}

type canaryStep struct {
	model.Step
	sampling model.Sampling
}

func (c *canaryStep) run(engine model.Engine) error {
	c.State = engine.NewState(c.sampling)
	defer c.State.Close()
	return engine.Run([]model.Step{c.Step})
}

func (*canaryStep) finish(h *Holder, err error, _ clock.Time) {
	h.engine.canaries--
	if err != nil {
		h.engine.canaries = 0
		h.engine.fail(fmt.Errorf("%w: %w", ErrBroken, err))
	} else if h.engine.canaries == 0 {
		for _, news := range h.engine.panics {
			h.coder.Send(news.to.link, &news.dropped)
		}
		h.engine.panics = nil
	}
}

// watchEngine tells owners of a long call, and stops the holder if it is past hope. Until then its
// bindings stay here, or their steps would run twice. Time that the process was frozen does not count.
func (h *Holder) watchEngine(now clock.Time) {
	job := &h.job
	if !h.running {
		return
	}
	if gap := now - max(h.tickedAt, job.startedAt); gap > 2*watchEvery {
		job.startedAt, job.untimed = job.startedAt+gap, true
	}
	if job.watched || now-job.startedAt >= wire.LongCall { // again, for a resume that has taken a binding over
		h.announce(true)
	}
	if now-job.startedAt > wire.HopelessCall {
		h.engine.fail(ErrStuck)
	}
}

// overdue reports whether the engine's call has lasted much longer than it should.
func (h *Holder) overdue(now clock.Time) bool {
	return h.running && now-h.job.startedAt > wire.LongCall+h.job.expected
}

// announce tells the owners of the job's bindings that their call runs or has returned, unless they know.
func (h *Holder) announce(running bool) {
	job, size := &h.job, 0
	if running {
		size = len(job.bindings) + len(job.transfers)
	}
	tell := func(b *binding, transfer bool, positions wire.Span) {
		if b.announced != running && b.owner != nil {
			h.coder.Send(b.owner.link, &wire.InCall{Binding: b.principal().id, Steps: size, Transfer: transfer && running, Positions: positions})
		}
		b.announced = running
	}
	for i, b := range job.bindings {
		step := &job.steps[i]
		tell(b, false, wire.Span{From: step.Position, To: step.Position + step.Count})
	}
	for i := range job.transfers {
		tell(job.transfers[i].binding(), true, wire.Span{})
	}
}
