package schedule

import (
	"time"

	"fernhollow.example/baton/internal/base/fifo"
	"fernhollow.example/baton/internal/policy/pace"
	"fernhollow.example/baton/internal/protocol/holder"
	"fernhollow.example/baton/internal/protocol/wire"
	"fernhollow.example/baton/internal/runtime/clock"
)

// This file decides when copies, saves and the imports of standbys run, and how large transfers are.

const (
	// promptCopyTime is how far a copy may fall behind a prompt. No stream waits on it yet.
	promptCopyTime = 50 * time.Millisecond
	// unknownTransfer stands for the time of a kind of transfer that has never been made. It fills a job.
	unknownTransfer = time.Hour
)

// An export's mark says which queue it waits in.
const (
	notQueued     uint8 = iota
	routineExport       // within the budget
	catchUpExport       // within the budget, but first
	awaitedExport       // a stream waits for it
)

type background struct {
	exports [awaitedExport + 1]fifo.Queue[holder.Export]
	loads   fifo.Queue[*holder.Binding] // imports that can wait
	budget  pace.Budget
}

// Restarted forgets the delays, or the freeze that ended the last instance would count as a wait for a core.
func (g *background) Restarted() { g.budget = pace.Budget{} }

func (g *background) WaitedForCore(delay time.Duration, now clock.Time) { g.budget.Observe(delay, now) }

func (g *background) expose(rebuild time.Duration) { g.budget.Expose(rebuild) }
func (g *background) cpuWait() time.Duration       { return g.budget.Delay() }
func (g *background) promptRest() time.Duration    { return g.budget.PromptRest() }
func (g *background) hasAwaitedExports() bool      { return g.exports[awaitedExport].Len() > 0 }

// backgroundAt is when the next transfer that no stream waits for may start.
func (g *background) backgroundAt() clock.Time {
	if g.exports[catchUpExport].Len()+g.exports[routineExport].Len()+g.loads.Len() == 0 {
		return clock.Never
	}
	return g.budget.FreeAt()
}

// QueueExport queues a save, or a copy whose standby has fallen far enough behind.
func (s *scheduler) QueueExport(e holder.Export) (congested bool) {
	v := e.View()
	if v.PromptLeft > 1 {
		v.Lag = max(v.Lag, int(promptCopyTime/max(s.sizes.bulk, 1)))
	}
	if v.CatchUp { // so that what is left for the handover fits one export
		v.Lag = min(v.Lag, s.transferLimit(&s.export)/2)
	}
	switch {
	case v.Awaited:
		s.queueExport(e, awaitedExport)
	case v.Link == nil:
		s.queueExport(e, routineExport)
	case v.Behind <= v.Lag && v.CaughtUp:
	case v.Link.Congested():
		return true
	case v.CatchUp:
		s.queueExport(e, catchUpExport)
	case *e.Mark() == notQueued:
		s.queueExport(e, routineExport)
		// A frame costs far more than the few positions of one copy, so all that share a link go
		// together, and then come due together.
		if v.CaughtUp && v.PromptLeft <= 0 {
			s.holder.EachCopy(v.Link, v.Lag/4, func(other holder.Export) { s.queueExport(other, routineExport) })
		}
	}
	return false
}

// queueExport queues an export, or moves it up. The entry that it leaves behind no longer matches its mark.
func (g *background) queueExport(e holder.Export, queue uint8) {
	if mark := e.Mark(); queue > *mark {
		*mark = queue
		g.exports[queue].Push(e)
	}
}

// canWait reports whether an import is a standby's, and of one that the five-second promise does not need.
func (s *scheduler) canWait(v *holder.View) bool {
	slowToRebuild := time.Duration(max(v.Known, v.LoadTo))*s.sizes.bulk > pace.SafeExposure
	return v.Role == wire.Copying && (v.PacedLoad || !v.Urgent && !slowToRebuild)
}

// queueLoad queues an import if it can wait, and reports whether it has.
func (s *scheduler) queueLoad(b *holder.Binding) bool {
	switch v := b.View(); {
	case !s.canWait(&v):
		return false
	case v.Urgent:
		s.loads.PushFront(b)
	default:
		s.loads.Push(b)
	}
	return true
}

func (s *scheduler) fillBackground() {
	s.fillExports(catchUpExport)
	for s.loads.Len() > 0 && s.takesTransfers() {
		if b := s.loads.Pop(); b.View().PutOff {
			s.addImport(b, true)
		}
	}
	s.fillExports(routineExport)
	s.job.background = s.job.transfers > 0
}

func (s *scheduler) takesTransfers() bool {
	return s.job.transferTime < max(sliceTime/2, s.run.call()/4)
}

func (s *scheduler) fillExports(queue uint8) {
	for s.exports[queue].Len() > 0 && s.takesTransfers() {
		if e := s.exports[queue].Pop(); *e.Mark() == queue {
			*e.Mark() = notQueued
			s.countTransfer(&s.export, s.holder.AddExport(e, s.transferLimit(&s.export)))
		}
	}
}

// addImport adds a binding's next import to the job, unless its urgency has changed since it was queued.
func (s *scheduler) addImport(b *holder.Binding, putOff bool) {
	if v := b.View(); s.canWait(&v) != putOff {
		s.holder.Requeue(b)
		return
	}
	count := s.holder.AddImport(b, s.transferLimit(&s.load))
	s.countTransfer(&s.load, count)
	s.job.rebuilds = s.job.rebuilds || count > 0 && !putOff
}

// transferLimit is the most positions in one export or import.
func (s *scheduler) transferLimit(cost *costModel) int {
	return max(min(max(s.window/8, int(cost.call()/byteTime)), holder.MaxTransferBytes)/s.copyBytes, 1)
}

func (s *scheduler) countTransfer(cost *costModel, positions int) {
	job := &s.job
	if positions == 0 {
		return
	}
	if cost.calls == 0 {
		job.transferTime += unknownTransfer
	}
	job.transferTime += max(cost.Of(positions), time.Duration(positions*s.copyBytes)*byteTime)
	if job.transfers > 0 && job.transferCost != cost {
		cost = nil
	}
	job.transferCost, job.transfers, job.transferred = cost, job.transfers+1, job.transferred+positions
}

func (s *scheduler) finishTransfers(job *job, took time.Duration, failed bool, now clock.Time) {
	if job.transferCost != nil && !failed {
		job.transferCost.add(took/time.Duration(job.transfers), (job.transferred+job.transfers-1)/job.transfers)
		s.shareCosts()
	}
	if job.background {
		s.budget.Spend(took+time.Duration(job.transferred*s.copyBytes)*holder.CopyByteTime, 2*s.run.call(), now)
	}
}
