// Package schedule decides what a stage's engine does next, and predicts how long new work would wait.
// It acts only through the verbs of package holder, so a wrong decision costs time and nothing else.
//
// Tokens go first, and between two batches of them comes at most one slice of other work: what a
// stream waits for, then background transfers, then prompts. Rebuilds and prompts are each due after
// twice their own time, and the earliest due goes first. So a short one passes a long one, and those
// of a size finish one after another instead of all being late together. Batch work comes after all that.
package schedule

import (
	"time"

	"fernhollow.example/baton/internal/base/agenda"
	"fernhollow.example/baton/internal/base/fifo"
	"fernhollow.example/baton/internal/base/pace"
	"fernhollow.example/baton/internal/stage/holder"
	"fernhollow.example/baton/internal/sys/clock"
	"fernhollow.example/baton/internal/wire"
	"fernhollow.example/baton/model"
)

const (
	// promptShare is the least of the engine's time that prompts get, as one part in this many.
	promptShare = 5
	// maxPassedOver is how long a long prompt may make way for short ones before it gets a slice.
	maxPassedOver = time.Second
	// A prompt that is overdue by more than maxOverdue goes no further ahead for it. So each gets a slice
	// in about that time, and none is ended for making no progress.
	maxOverdue = 10 * time.Second
	// promisedWait is the longest that a loss should cost a stream.
	promisedWait = 5 * time.Second
	// suspectsTime is how long the fixed cost of the calls for all suspects may take.
	suspectsTime = 500 * time.Millisecond
)

type scheduler struct {
	holder *holder.Holder
	spec   model.Spec
	limits model.Limits // with no zeroes
	stage  int
	// overlaps says whether transfers go beside calls at present, and mayOverlap whether the engine allows it. See side.go.
	overlaps, mayOverlap bool
	// stepBytes and copyBytes are the size of a position in a call and in a transfer.
	stepBytes, copyBytes int

	tokens            fifo.Queue[*holder.Binding]
	imports, rebuilds agenda.Queue[*holder.Binding]
	suspects          agenda.Queue[*holder.Binding]
	prompts           promptLine
	paused            []pausedPrompt // the oldest first
	batch             batchLine
	background

	job, side   job
	tokensLast  bool // other work has had no turn since tokensEnded
	tokensEnded clock.Time
	triedLast   bool // suspects had the last call that they waited for
	// promptsSince is when prompts last began to wait for a call, and promptsTook how long their last took.
	promptsSince, rebuildsSince clock.Time
	promptsTook, owedToPrompts  time.Duration

	rebuildCrowd int // how many rebuilds waited when they became too many to be in time, or 0

	run, export, load costModel
	sizes             sizes
	stretch           stretch
	leisure           leisure
	use               use
	backlog           backlog
	lag               pace.Standing
}

// job is what the scheduler has put into the holder's job. It never has both transfers and steps, so
// that the cost of each can be learned.
type job struct {
	tokens, rebuilds, background    bool
	batch, joined                   bool // it has only batch work, or had room for some
	tokenPositions, promptPositions int
	lane                            pace.Lane // of a background job

	transfers, transferred int
	unsent                 int // positions of those that go out later, in pieces
	transferTime           time.Duration
	transferCost           *costModel // nil if they are not all of one kind
}

// New returns the scheduler for a holder.
func New(h *holder.Holder) holder.Scheduler {
	c := h.Config()
	s := &scheduler{
		holder: h, spec: c.Spec, stage: c.Stage, limits: c.Limits, lag: pace.Standing{Period: 250 * time.Millisecond},
		overlaps: c.Overlaps, mayOverlap: c.Overlaps,
		run:       warmedUp(&c),
		stepBytes: max(c.Spec.InBytes(c.Stage), c.Spec.OutBytes(c.Stage)), copyBytes: wire.CopyBytes(c.Spec, c.Stage),
	}
	s.resize()
	return s
}

func (s *scheduler) Queue(b *holder.Binding, work holder.Work, now clock.Time) (putOff bool) {
	if b.Tier() == wire.Batch {
		s.batch.push(b, work)
		return false
	}
	if work == holder.Import && s.queueLoad(b) {
		return true
	}
	if !s.pause(b, work, now) {
		s.enqueue(b, work, now)
	}
	return false
}

func (s *scheduler) enqueue(b *holder.Binding, work holder.Work, now clock.Time) {
	if (work == holder.Import || work == holder.Rebuild) && s.imports.Len()+s.rebuilds.Len() == 0 && !s.job.rebuilds {
		s.rebuildsSince = now
	}
	switch work {
	case holder.Token:
		s.tokens.Push(b)
	case holder.Suspect:
		s.suspects.Push(b, s.suspectOrder(b))
	case holder.Import:
		s.imports.Push(b, s.importOrder(new(b.View())))
	case holder.Rebuild:
		s.rebuilds.Push(b, s.rebuildOrder(new(b.View())))
	default:
		s.queuePrompt(b, now)
	}
}

func (s *scheduler) HasWork(now clock.Time) bool {
	return s.hasWorkAboveBatch(now) || s.batch.readyAt() <= now
}

func (s *scheduler) hasWorkAboveBatch(now clock.Time) bool {
	return s.tokens.Len()+s.rebuilds.Len() > 0 || s.promptsAt() <= now || s.needsOwnJob(now)
}

// needsOwnJob reports whether there is work to do that cannot join a call of tokens.
func (s *scheduler) needsOwnJob(now clock.Time) bool {
	return s.hasAwaitedExports() || s.importsTakeTurns() || s.suspects.Len() > 0 || s.backgroundAt() <= now
}

func (s *scheduler) Deadline(now clock.Time) clock.Time {
	deadline := min(s.grantAt(), s.pieceAt(), s.unpauseAt())
	for _, at := range [...]clock.Time{s.backgroundAt(), s.sideAt(), s.promptsAt(), s.batch.readyAt()} {
		if at > now {
			deadline = min(at, deadline)
		}
	}
	return deadline
}

func (s *scheduler) Fill(now clock.Time) (expected time.Duration) {
	s.reviewRebuilds(now)
	switch {
	case s.batchGoesNext(now):
		s.fillBatch()
	case s.tokens.Len() > 0 && s.tokensGoFirst(now):
		s.fillTokens(now)
	case s.hasAwaitedExports():
		s.fillExports(&s.job, awaitedRank)
	case s.importsTakeTurns() && !s.catchUpIsNext():
		for s.imports.Len() > 0 && s.job.transferTime < max(sliceTime, s.run.call()) {
			s.addImport(&s.job, s.imports.Pop(), false)
		}
	case s.suspects.Len() > 0 && s.suspectGoesNext(now):
		s.fillSuspects()
	case s.rebuilds.Len() > 0 && !s.copyPassesRebuild(now):
		s.fill(&s.rebuilds, holder.Rebuild, s.sizes.bulkSlice)
	case s.backgroundGoesNext(now):
		s.fillBackground(&s.job)
	case s.holder.LiveAboveBatch() <= s.prompts.Len(): // no token would be held up
		s.fill(&s.prompts, holder.Prompt, s.sizes.bulkSlice)
		s.topUpWithBatch(0, now)
	default:
		s.fill(&s.prompts, holder.Prompt, s.sizes.slice)
		s.topUpWithBatch(0, now)
	}
	if steps, positions := s.holder.Job().Size(); steps > 0 {
		s.overlaps = s.mayOverlap && !s.holder.Job().Watched()
		return s.run.most(positions)
	}
	return s.expectedOfTransfers(&s.job)
}

func (s *scheduler) expectedOfTransfers(job *job) time.Duration {
	if job.transferTime >= unknownTransfer {
		return 0
	}
	return max(job.transferTime, s.run.call(), 1)
}

func (s *scheduler) tokensGoFirst(now clock.Time) bool {
	switch {
	case s.tokensLast && s.needsOwnJob(now):
		return false
	case s.sizes.mixed && s.tokensLeaveRoom():
		return true
	case s.tokensLast:
		return s.rebuilds.Len() == 0 && !s.promptsAreDue(now)
	case s.rebuilds.Len() > 0 && s.rebuilds.First().View().Role == wire.Current || s.importsTakeTurns() && s.imports.First().View().Role == wire.Current:
		// Tokens briefly make way for a repair that a stream waits for. Summed over all stages, they wait
		// at most half as long as that stream has.
		deferral := min((now-s.rebuildsSince)/time.Duration(2*s.spec.Stages), maxSliceTime)
		return now-s.tokens.First().View().QueuedAt >= deferral
	}
	return true
}

// promptsAreDue reports whether prompts have waited for as long as their share of the time allows.
func (s *scheduler) promptsAreDue(now clock.Time) bool {
	return s.prompts.Len() > 0 && now-s.promptsSince >= (promptShare-1)*s.promptsTook
}

// tokensLeaveRoom reports whether other work could have a step, and half of the positions, in a call of tokens.
func (s *scheduler) tokensLeaveRoom() bool {
	return s.tokens.Len() < s.limits.Steps && 2*s.tokens.Len() <= min(s.limits.Positions, s.sizes.positions)
}

// suspectGoesNext has suspects alternate with other work, since one may last for a whole prompt.
func (s *scheduler) suspectGoesNext(now clock.Time) bool {
	s.triedLast = !s.triedLast || s.rebuilds.Len()+s.prompts.Len() == 0 && s.backgroundAt() > now
	return s.triedLast
}

// leavesTurnToSuspects reports whether the jobs since the tokens were too short to count as a turn. If calls are slow,
// a transfer is due after each, and suspects would wait for one call after another.
func (s *scheduler) leavesTurnToSuspects(now clock.Time) bool {
	steps, _ := s.holder.Job().Size()
	return steps == 0 && s.suspects.Len() > 0 && now-s.tokensEnded < s.run.call()
}

func (s *scheduler) fillTokens(now clock.Time) {
	for _, b := range s.tokens.Front(s.sizes.batch) {
		b.Prefetch()
	}
	queuedAt := s.tokens.First().View().QueuedAt
	s.fill(&s.tokens, holder.Token, s.sizes.batch)
	if s.holder.Job().Empty() {
		return
	}
	s.job.tokens = true
	_, s.job.tokenPositions = s.holder.Job().Size()
	// Waiting for a repair is no sign of overload. With no sample then, the one token after it would set the lag.
	if s.rebuilds.Len() > 0 {
		queuedAt = now
	}
	s.lag.Observe(now-queuedAt, now)
	if s.sizes.mixed {
		_, tokens := s.holder.Job().Size()
		s.fill(&s.rebuilds, holder.Rebuild, min(tokens+s.sizes.bulkSlice, s.limits.Positions))
		s.fill(&s.prompts, holder.Prompt, min(tokens+s.sizes.slice, s.limits.Positions))
		s.topUpWithBatch(tokens, now)
	}
}

// line is bindings that wait for the engine.
type line interface {
	Len() int
	Pop() *holder.Binding
}

// fill adds steps of one kind to the job, until it has a number of positions.
func (s *scheduler) fill(waiting line, work holder.Work, most int) {
	for waiting.Len() > 0 && s.jobHasRoom(most) {
		s.addSteps(waiting.Pop(), work, most)
	}
}

func (s *scheduler) jobHasRoom(most int) bool {
	steps, positions := s.holder.Job().Size()
	return positions < most && positions*s.stepBytes < s.sizes.bytes && steps < s.limits.Steps
}

// positionsLeft is how many one more step may have, in a job of up to most.
func (s *scheduler) positionsLeft(most int) int {
	_, positions := s.holder.Job().Size()
	return min(most-positions, max(s.sizes.positions-positions, 1))
}

// fillSuspects makes a call of suspects, and of as few as there is time for.
func (s *scheduler) fillSuspects() {
	calls := max(int(suspectsTime/max(s.run.call(), time.Microsecond)), 1) // whole ones, or a few would wait for one more
	company := min(s.suspects.Len()/calls+1, s.limits.Steps)
	prompts := inPrefill(s.suspects.First())
	for range min(company, s.suspects.Len()) {
		_, positions := s.holder.Job().Size()
		full := positions >= s.sizes.bulkSlice || !s.holder.Job().Open()
		if full || inPrefill(s.suspects.First()) != prompts {
			return
		}
		s.addSteps(s.suspects.Pop(), holder.Suspect, s.sizes.bulkSlice)
	}
}

// suspectOrder puts long streams first, since they have the most to lose if a later suspect hangs or ends the engine.
// Prompts are the likeliest to do that, and go last. Streams finish one after another, and prompts take turns.
func (s *scheduler) suspectOrder(b *holder.Binding) clock.Time {
	v := b.View()
	if inPrefill(b) {
		return v.QueuedAt + promisedWait
	}
	return v.WorkSince - min(time.Duration(v.Target)*s.sizes.bulk, promisedWait)
}

func inPrefill(b *holder.Binding) bool {
	v := b.View()
	return v.Known == v.Prompt && v.Resume < v.Prompt
}

// addSteps lets a binding fill the job up to a number of positions.
func (s *scheduler) addSteps(b *holder.Binding, work holder.Work, most int) {
	// Gathering is worth it only to save a call that costs something by itself.
	count := s.holder.AddSteps(b, work, s.positionsLeft(most), s.sizes.mixed)
	switch {
	case count == 0:
	case work == holder.Rebuild:
		s.job.rebuilds = s.job.rebuilds || !isResumedPrompt(new(b.View()))
	case work == holder.Prompt:
		s.job.promptPositions += count
		s.prompts.served(count)
	}
}

func (s *scheduler) Finished(took time.Duration, failed bool, now clock.Time) {
	done := s.job
	s.job, s.tokensLast = job{}, done.tokens || s.tokensLast && s.leavesTurnToSuspects(now)
	if done.tokens {
		s.tokensEnded = now
	}
	s.settleWithPrompts(&done, took)
	s.settleWithBatch(&done, took, now)
	if done.transfers > 0 {
		s.finishTransfers(&done, took, failed, now)
	}
	// A call that fails at once says nothing of the cost.
	if _, positions := s.holder.Job().Size(); positions > 0 && !failed {
		s.run.add(took, positions)
		s.countUse(&done, positions, took, now)
		if !done.batch {
			s.leisure.add(took, positions, now)
		}
		if done.promptPositions > 0 {
			s.stretch.add(now-s.promptsSince, s.run.Of(done.promptPositions))
			s.promptsSince, s.promptsTook = now, min(took, 2*s.run.Of(positions))
		}
		s.resize()
		s.tellOfBurst(now)
	}
}

// rebuildOrder puts first what takes only a moment, as a standby's last positions do. Of the rest the
// longest goes first, since it would otherwise set the worst wait, and idle peers can take the short ones.
// Time waited counts as length, or longer rebuilds that keep coming would pass a short one for ever.
// A stream's that can still be in time passes those that cannot, and those that only race another holder.
// No stream waits for a resumed prompt, so it makes way for as long as any prompt does, unless others wait for its memory.
func (s *scheduler) rebuildOrder(v *holder.View) clock.Time {
	own := time.Duration(v.Target-max(v.WorkFrom, v.LoadTo)) * s.sizes.bulk
	switch {
	case own <= maxSliceTime:
		return own
	case isResumedPrompt(v) && !s.holder.ShortOfMemory():
		return clock.Never/2 + max(v.WorkSince, v.SteppedAt) + maxOverdue
	case v.Role == wire.Current && s.rebuildCrowd > 0:
		return clock.Never/4 + s.crowdOrder(v, own)
	case v.Role == wire.Current && (own < promisedWait || s.holder.ShortOfMemory()): // short ones then keep coming
		return clock.Never/4 + v.WorkSince - own
	}
	return clock.Never/2 + v.WorkSince - own
}

// isResumedPrompt tells a resume that has had no token from a repair, among the rebuilds.
func isResumedPrompt(v *holder.View) bool {
	return v.Role == wire.Current && v.Known == v.Prompt && v.Length >= v.Resume && v.Resume < v.Known
}
