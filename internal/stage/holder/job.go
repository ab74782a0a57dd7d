package holder

import (
	"errors"
	"slices"
	"sync/atomic"
	"time"

	"fernhollow.example/baton/internal/base/guard"
	"fernhollow.example/baton/internal/base/prefetch"
	"fernhollow.example/baton/internal/record"
	"fernhollow.example/baton/internal/sys/clock"
	"fernhollow.example/baton/internal/wire"
	"fernhollow.example/baton/model"
)

// longJob is the time beyond which a job would hold up timers and I/O if it had the only thread.
const longJob = 3 * time.Millisecond

// Job is what the model does at one go. Prepare and Run may be called while other goroutines use the holder.
type Job struct {
	// Long is set if the job may take over longJob.
	Long bool

	closing     []model.State
	forks       []fork
	truncations []truncation // of steps
	transfers   []transfer
	steps       []model.Step
	caller      model.Caller
	bindings    []*binding // of steps
	ids         []uint64   // of those, which change if a resume takes them over
	gathered    []bool     // by step: its In and Out are in scratch, since they span blocks
	scratch     []byte
	stateBytes  int
	canary      ownCall     // in place of all other work but closing
	vetting     ownCall     // see wire.Vetted
	vetted      atomic.Bool // the engine has passed that
	returned    atomic.Bool // from a Close or a NewState, since returnedAt
	err         error       // of the steps, or of the canary

	phase                  phase
	took, vettingTook      time.Duration
	announced              bool       // owners have been told of it
	open                   bool       // verbs may add to it
	preparing              bool       // see begin.go
	positions, transferred int        // of steps, and of transfers
	level                  wire.Level // the highest of its steps
	watched                bool       // owners are told of it before it runs
	untimed                bool       // a step was withdrawn, or the process was frozen meanwhile
	outlastedOwner         bool       // one became absent while it ran
	expected               time.Duration
	startedAt, returnedAt  clock.Time
}

// Empty reports whether nothing has been added to the job.
func (j *Job) Empty() bool { return len(j.steps)+len(j.transfers) == 0 }

// Vetting reports whether the engine has yet to pass a canary, before the job's step.
func (j *Job) Vetting() bool { return j.vetting != nil && !j.vetted.Load() }

// Open reports whether work can still be added. It cannot beside a suspect that runs alone.
func (j *Job) Open() bool { return j.open }

// Size is the number of steps in the job, and of their positions.
func (j *Job) Size() (steps, positions int) { return len(j.steps), j.positions }

// Run computes the job's steps.
func (j *Job) Run(engine model.Engine) {
	if len(j.steps) == 0 || j.err != nil {
		return
	}
	for i, b := range j.bindings {
		j.steps[i].State = b.state
	}
	j.err = guard.Call(func() error { return j.caller.Run(engine, j.steps) })
}

func (b *binding) stateIn(engine model.Engine) model.State {
	if b.state == nil {
		b.state = engine.NewState(b.sampling)
	}
	return b.state
}

// addStep puts up to most of a binding's waiting positions into the job, and returns how many.
func (h *Holder) addStep(b *binding, most int, mayGather bool) int {
	b.prefetchStep()
	job, position := &h.job, b.log.Len()
	in, count := b.inputs.next(position, most)
	out, count := b.log.Space(count)
	gather := count < most && mayGather
	if gather {
		count, in, out = most, job.space(most*h.inBytes), job.space(most*h.outBytes)
		b.inputs.copyTo(in, position, count, h.inBytes)
	}
	if b.drafts != nil {
		if t := b.dropDrafts(position); t.state != nil {
			job.truncations = append(job.truncations, t)
		}
	}
	b.stepping = true
	b.pins++
	job.positions += count
	job.bindings, job.ids, job.gathered = append(job.bindings, b), append(job.ids, b.id), append(job.gathered, gather)
	job.steps = append(job.steps, model.Step{
		Position: position, Count: count, PromptLength: b.prompt, In: in[:count*h.inBytes], Out: out,
	})
	return count
}

// prefetchStep asks for what a step touches outside its binding. That arrives while the job is being filled.
func (b *binding) prefetchStep() {
	prefetch.Value(b.state)
	b.log.Prefetch()
	prefetch.End(b.logSums.at)
	for _, f := range b.feeds {
		prefetch.Object(f)
	}
}

// space returns scratch bytes that last until Finish.
func (j *Job) space(size int) []byte {
	used := len(j.scratch)
	if used+size > cap(j.scratch) { // earlier steps keep the old bytes, so those are not copied
		j.scratch = make([]byte, used, (used+size)*5/4)
	}
	j.scratch = j.scratch[:used+size]
	return j.scratch[used : used+size : used+size]
}

// HasWork reports whether Next may return a job.
func (h *Holder) HasWork(now clock.Time) bool {
	return h.mayRelease(&h.job) || h.mayBegin(&h.job) && (len(h.unclosed.states)+len(h.prefixes.ordered) > 0 || h.hasOwnCall() || h.mayFill(now))
}

func (h *Holder) mayFill(now clock.Time) bool {
	return h.leaseOutlastsCall(now) && h.engine.failure == nil && h.scheduler.HasWork(now)
}

// leaseOutlastsCall reports whether the outputs of a usual call could still be delivered. After the lease nobody accepts
// them, and if the name is lost, their steps run again. That may cost an eighth of the lease, so slow engines still work.
func (h *Holder) leaseOutlastsCall(now clock.Time) bool {
	left := h.links.LeaseLeft(now)
	delivery := h.costs.Run.Of(h.costs.Slice) + h.config.Spec.StepDelay + h.reports.latestEvery
	return left > max(min(delivery, (left+h.links.SinceRenewal(now))/8), 0)
}

// Next returns what the model should do now, or nil. Unless the job is Preparing, it must be run at once, since its
// permits were checked at now. It must be handed to Finish before the next call. If tick is set, Next has
// been an event like any other, whose messages must go out before the job is prepared.
func (h *Holder) Next(now clock.Time) (job *Job, tick bool) {
	if h.mayBegin(&h.job) {
		h.fill(&h.job, now)
	}
	return h.launch(&h.job, now)
}

func (h *Holder) fill(job *Job, now clock.Time) {
	job.startedAt, job.expected = now, max(h.costs.Run.Of(0), 1)
	job.canary = h.nextOwnCall(now)
	for job.Empty() && job.canary == nil && h.mayFill(now) {
		job.open = true
		job.expected = h.scheduler.Fill(now)
		job.open = false
	}
	if job.level == wire.Vetted {
		job.vetting = h.newCanary()
	}
	h.addForks(job)
	h.addCloses(job)
	if !job.Empty() || len(job.closing)+len(job.forks) > 0 || job.canary != nil {
		job.phase = jobHeld
	}
}

// launch hands a job that is filled to its driver, unless it has to wait for the engine.
func (h *Holder) launch(job *Job, now clock.Time) (_ *Job, tick bool) {
	h.store.StartReads(now)
	if job.phase != jobHeld || job.watched && !h.mayRelease(job) {
		tick, h.unflushed = h.unflushed, false
		return nil, tick
	}
	job.withdrawSpoilt()
	job.phase, job.startedAt, job.stateBytes = jobRunning, now, h.config.Spec.StateBytes
	job.Long = job.expected == 0 || job.expected > longJob
	if job.watched { // the call may end the process
		h.announce(job, wire.Announced)
	}
	tick, h.unflushed = h.unflushed || job.watched, false
	if job.preparing = tick || job.needsPreparing(); !job.preparing {
		h.countSteps(job, now)
	}
	return job, tick
}

// failed reports whether some call of the engine has, in a job that has returned.
func (j *Job) failed() bool {
	return j.err != nil || slices.ContainsFunc(j.transfers, func(t transfer) bool { return t.err != nil })
}

func (h *Holder) finishJob(job *Job, tellScheduler finisher, now clock.Time) {
	if job.canary != nil {
		job.canary.finish(h, job.err, now)
	}
	if len(job.steps) > 0 {
		h.finishSteps(job, now)
	}
	for i := range job.transfers {
		h.finishTransfer(&job.transfers[i], now)
	}
	for i := range job.forks {
		h.finishFork(&job.forks[i])
	}
	h.announceEnd(job)
	h.freeUnattended(job, now)
	h.evictBatch(0, now)
	tellScheduler(job.took-job.vettingTook, job.failed() || job.untimed, now)
	clear(job.closing)
	clear(job.truncations)
	clear(job.transfers)
	clear(job.steps)
	clear(job.bindings)
	*job = Job{
		closing: job.closing[:0], transfers: job.transfers[:0], steps: job.steps[:0], bindings: job.bindings[:0],
		ids: job.ids[:0], gathered: job.gathered[:0], scratch: job.scratch[:0], truncations: job.truncations[:0], caller: job.caller,
	}
}

func (h *Holder) finishSteps(job *Job, now clock.Time) {
	var failure wire.Dropped
	if job.err != nil {
		failure = h.callFailed(job.err, len(job.bindings))
	} else {
		h.callWorked(&job.steps[0], job.bindings[0].sampling)
		h.probes.noteCall(now-job.startedAt, now)
	}
	culprit := -1
	if blamed, ok := errors.AsType[*model.StepError](job.err); ok && blamed.Index >= 0 && blamed.Index < len(job.steps) {
		culprit = blamed.Index
	}
	if h.engine.failure != nil {
		return
	}
	for i, b := range job.bindings {
		if job.err != nil && (culprit < 0 || culprit == i) && !b.life.dropped() {
			h.failStep(b, &job.steps[i], failure, now)
		}
		h.finishStep(b, &job.steps[i], job.gathered[i], now)
		h.finishRetiring(b, now)
	}
	if job.err == nil {
		h.stats.Batches++
	}
}

// failStep ends a binding whose call has failed. In a prompt, it first delivers the outputs of its earlier calls.
// After the prompt there are none, since its input was a token made from them.
func (h *Holder) failStep(b *binding, step *model.Step, failure wire.Dropped, now clock.Time) {
	b.stepping = false
	owes := b.owner != nil && b.refills == nil && step.Position < b.known && step.Position > b.inherited
	if h.failState(b, owes, failure, now); !b.life.dropped() {
		h.record(record.Spoiled, b, step.Position, step.Count-step.Drafts, 0, now)
	}
}

func (h *Holder) finishStep(b *binding, step *model.Step, gathered bool, now clock.Time) {
	b.stepping, b.turn = false, turnIdle
	if !b.life.dropped() && !b.stateless {
		if step.Drafts > 0 {
			h.holdDrafts(b, step)
		}
		if step.Notes != nil {
			h.keepNotes(b, step.Position, step.Notes)
		}
		if gathered {
			h.appendOutputs(b, step.Out)
		} else {
			b.log.Commit(step.Count)
			h.sumOutputs(b, step.Out)
		}
		b.inputs.done(b.log.Len())
		yieldsToken := b.role == wire.Current && b.log.Len() >= b.known && b.log.Len() > b.resume
		h.extended(b, step.Count, yieldsToken && h.config.Spec.StepDelay > 0, now)
	}
	h.unpin(b)
}

// appendOutputs goes a block at a time, so that each is still in the processor's cache for its checksums.
func (h *Holder) appendOutputs(b *binding, outputs []byte) {
	for len(outputs) > 0 {
		room, count := b.log.Space(len(outputs) / h.outBytes)
		copy(room, outputs)
		b.log.Commit(count)
		h.sumOutputs(b, outputs[:len(room)])
		outputs = outputs[len(room):]
	}
}

// tellAdvanced tells the owner how long the log is. It does so more often in a rebuild, or behind its reader, where no
// token shows that. If the holder were then lost, the owner would take its heir's repeat of untold positions for progress.
func (h *Holder) tellAdvanced(b *binding, now clock.Time) {
	untold := h.costs.Bulk * time.Duration(b.log.Len()-max(b.service.told, b.loadTo))
	unseen := b.resume > 0 || b.service.read > b.log.Len()
	if unseen && untold >= wire.SecuredEvery || now-max(b.advancedAt, b.workSince) > wire.AdvancedEvery {
		b.service.told, b.advancedAt = b.log.Len(), now
		h.coder.SendLater(b.owner.link, &wire.Advanced{Ref: wire.Ref{Binding: b.id}, Length: b.service.told, At: now})
	}
}

// extended does what follows when a binding's log has grown by count outputs.
func (h *Holder) extended(b *binding, count int, delayLast bool, now clock.Time) {
	length := b.log.Len()
	if b.owner == nil {
		return
	}
	b.noteService(now)
	h.noteLeaderGrew(b, count)
	if length < max(b.known, b.resume) && b.role == wire.Current && b.refills == nil {
		h.tellAdvanced(b, now)
	}
	h.record(record.Produced, b, length-count, count, b.logSums.latest, now)
	if !h.verify(b, now) {
		return
	}
	if delayLast {
		b.delayed = true
		h.delays.add(b, now, h.config.Spec.StepDelay, time.Duration(h.costs.Run.Slope))
	}
	h.release(b)
	h.reportReady(b)
	h.grant(b, h.grantStep(b))
	h.finishSeal(b)
	h.finishYield(b)
	h.schedule(b, now)
}
