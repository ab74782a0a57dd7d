package holder

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"time"

	"fernhollow.example/baton/internal/base/guard"
	"fernhollow.example/baton/internal/stage/warmup"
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
	canaries     int
	canariesTook time.Duration
	// goodInput is a first position that the engine has computed, or nil. A made-up one could fail by itself,
	// and so could this one under another sampling than goodSampling, or as the end of a shorter prompt than goodPrompt.
	goodInput    []byte
	goodPrompt   int
	goodSampling model.Sampling
	failure      error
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
	if errors.Is(err, model.ErrEngineLost) || errors.Is(err, ErrBroken) {
		h.engine.fail(err)
	}
	if h.engine.failure == nil {
		// One canary would seldom catch an engine that fails only now and then.
		const most = 32
		h.engine.canaries, h.engine.canariesTook = most, 0
	}
	return wire.Dropped{Cause: wire.ModelFailed, Call: uint32(h.stats.FailedCalls)}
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

func (h *Holder) hasOwnCall() bool { return h.engine.canaries > 0 || h.probes.due }

func (h *Holder) nextOwnCall(now clock.Time) ownCall {
	if h.engine.canaries > 0 {
		return h.newCanary()
	}
	return h.nextProbeCall(now)
}

// newCanary returns a step that the engine has computed before. If there is none, it makes no call.
func (h *Holder) newCanary() *canaryStep {
	in, prompt, sampling := h.goodStep()
	return &canaryStep{model.Step{Count: 1, PromptLength: prompt, In: in, Out: make([]byte, h.outBytes)}, sampling}
}

// goodStep returns the first position of a request or of the warm-up. The input is nil if none has worked.
func (h *Holder) goodStep() (in []byte, prompt int, sampling model.Sampling) {
	switch e := &h.engine; {
	case e.goodInput != nil:
		return bytes.Clone(e.goodInput), e.goodPrompt, e.goodSampling
	case h.config.WarmUpPace > 0:
		return warmup.FirstPosition(h.config.Spec, h.config.Stage), 1, sampling
	}
	return nil, 0, sampling
}

// vets reports whether the job's step comes just after a canary's call.
func (j *Job) vets() bool {
	canary, ok := j.vetting.(*canaryStep)
	return ok && canary.In != nil
}

type canaryStep struct {
	model.Step
	sampling model.Sampling
}

func (c *canaryStep) run(engine model.Engine) error {
	if c.In == nil {
		return nil
	}
	c.State = engine.NewState(c.sampling)
	defer c.State.Close()
	return engine.Run([]model.Step{c.Step})
}

func (*canaryStep) finish(h *Holder, err error, now clock.Time) {
	h.engine.canaries--
	if h.engine.canariesTook += now - h.job.startedAt; h.engine.canariesTook > checkEvery {
		h.engine.canaries = 0 // streams wait meanwhile, so a slow engine gets few
	}
	if err != nil {
		h.engine.canaries = 0
		h.engine.fail(fmt.Errorf("%w: %w", ErrBroken, err))
	}
}

// watchJob tells owners of a long call, and stops the holder if it is past hope. Until then its
// bindings stay here, or their steps would run twice. Time that the process was frozen does not count.
func (h *Holder) watchJob(job *Job, now clock.Time) {
	if job.phase != jobRunning || h.engine.failure != nil {
		return
	}
	if job.returned.Swap(false) {
		job.returnedAt = h.tickedAt
	}
	if gap := now - max(h.tickedAt, job.startedAt); gap > 2*watchEvery {
		job.startedAt, job.returnedAt, job.untimed = job.startedAt+gap, job.returnedAt+gap, true
	}
	hung := now-max(job.startedAt, job.returnedAt) > h.longestJob(job)
	switch took := now - job.startedAt; {
	case hung && job.Vetting():
		h.engine.fail(fmt.Errorf("%w: %w", ErrBroken, ErrStuck))
		h.announceEnd(job)
	case hung:
		h.engine.fail(fmt.Errorf("%w of over %v", ErrStuck, h.longestJob(job)))
		h.announceEnd(job)
	case took >= wire.LongCall:
		h.announce(job, wire.Trusted)
	case job.watched: // again, for a resume that has taken a binding over
		h.announce(job, wire.Announced)
	}
}

func (h *Holder) longestJob(job *Job) time.Duration {
	longest := cmp.Or(h.config.Spec.LongestCall, model.MaxCall)
	if job.vetting != nil {
		return min(2*longest, model.MaxCall)
	}
	return longest
}

// overdue reports whether the engine's call has lasted much longer than it should.
func (h *Holder) overdue(now clock.Time) bool {
	job := h.longestRunning()
	return job != nil && now-job.startedAt > wire.LongCall+job.expected
}

// suspectIn reports whether a transfer from some position on is to be announced.
func (b *binding) suspectIn(position int) bool {
	return b.isolation.Transfers || b.isolation.At(position) != wire.Trusted
}

// announce tells owners that the job runs their transfers, and their steps of at least some level.
func (h *Holder) announce(job *Job, least wire.Level) {
	job.announced = true
	named := func(i int) bool { return job.bindings[i].isolation.At(job.steps[i].Position) >= least }
	count := len(job.transfers)
	for i := range job.bindings {
		if named(i) {
			count++
		}
	}
	for i, b := range job.bindings {
		if step := &job.steps[i]; named(i) {
			h.tellCall(b, wire.InCall{Steps: count, Vetted: job.vets(), Positions: wire.Span{From: step.Position, To: step.Position + step.Count}})
		}
	}
	for i := range job.transfers {
		h.tellCall(job.transfers[i].binding(), wire.InCall{Steps: count, Transfer: true})
	}
}

// announceEnd tells owners how the job has ended. Of an engine that was killed, it knows no more than they do.
func (h *Holder) announceEnd(job *Job) {
	switch failure := h.engine.failure; {
	case failure == nil && !job.announced: // what owners have been told of its bindings is about the other job
	case failure == nil || errors.Is(failure, ErrBroken):
		for _, b := range job.bindings {
			h.tellCall(b, wire.InCall{})
		}
		for i := range job.transfers {
			h.tellCall(job.transfers[i].binding(), wire.InCall{})
		}
	case errors.Is(failure, model.ErrEngineCrashed) || errors.Is(failure, ErrStuck):
		h.announce(job, wire.Trusted)
		h.tellOwners(&wire.Crashed{}, nil)
	}
}

// tellCall tells a binding's owner that its call runs or has returned, unless it knows.
func (h *Holder) tellCall(b *binding, call wire.InCall) {
	running := call.Steps > 0
	if b.announced != running && b.owner != nil {
		call.Binding = b.principal().id
		h.coder.Send(b.owner.link, new(call))
	}
	b.announced = running
}
