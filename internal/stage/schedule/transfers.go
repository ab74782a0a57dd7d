package schedule

import (
	"math/bits"
	"time"

	"fernhollow.example/baton/endpoint/link"
	"fernhollow.example/baton/internal/base/fifo"
	"fernhollow.example/baton/internal/base/pace"
	"fernhollow.example/baton/internal/stage/holder"
	"fernhollow.example/baton/internal/sys/clock"
	"fernhollow.example/baton/internal/wire"
)

// This file decides when copies, saves and the imports of standbys run, and how large transfers are.

const (
	// promptCopyTime is how far a copy may fall behind a prompt. No stream waits on it yet.
	promptCopyTime = 50 * time.Millisecond
	// pieceTime is how long a transfer may take, unless its fixed cost is more. If the engine turns slow, it
	// still ends before it counts as stuck, so tokens go on while the rest is copied.
	pieceTime = 10 * time.Millisecond
	// An export has what the rate allows in exportCalls calls of the engine. Its link takes no other meanwhile.
	exportCalls = 4
	// See leastLag. copyMessageTime is about what both ends spend on the smallest copy, outside their engines.
	tokenCopyShare, copyMessageTime = 8, 20 * time.Microsecond
	// unknownTransfer stands for the time of a kind of transfer that has never been made. It fills a job.
	unknownTransfer = time.Hour
)

// Exports wait in queues by rank, and the highest goes first. An export's mark is its rank. A copy ranks
// by how far it is behind, since that is how long its stream would wait if this holder died now.
const (
	notQueued uint8 = iota
	saveRank
	copyRank                        // plus the bits of the number of positions
	handoverRank = copyRank + 32    // the last piece before a handover
	awaitedRank  = handoverRank + 1 // a stream waits for it, so it is not paced
)

// grant is a link whose window has waited to be opened since some time.
type grant struct {
	link  *link.Session
	since clock.Time
}

type background struct {
	exports [awaitedRank + 1]fifo.Queue[holder.Export]
	ranks   uint64                      // has a bit for each queue that is not empty
	loads   fifo.Queue[*holder.Binding] // imports that can wait
	grants  fifo.Queue[grant]
	rate    pace.Rate
}

func (g *background) CopyRate() *pace.Rate                       { return &g.rate }
func (g *background) QueueGrant(s *link.Session, now clock.Time) { g.grants.Push(grant{s, now}) }
func (g *background) hasAwaitedExports() bool                    { return g.exports[awaitedRank].Len() > 0 }

// freeAt is when the next piece of a lane may start, if it has any work.
func (g *background) freeAt(lane pace.Lane, hasWork bool) clock.Time {
	if !hasWork {
		return clock.Never
	}
	return g.rate.FreeAt(lane)
}

// backgroundAt is when the main job may next have a transfer that no stream waits for.
func (s *scheduler) backgroundAt() clock.Time {
	if s.overlaps {
		return clock.Never
	}
	return s.pacedAt()
}

// pacedAt is when the rate allows the next such transfer.
func (g *background) pacedAt() clock.Time {
	return min(g.freeAt(pace.Sending, g.ranks != 0), g.freeAt(pace.Loading, g.loads.Len() > 0))
}

// grantAt is when the next grant is due. A holder takes no copies while streams wait for its rebuilds.
func (s *scheduler) grantAt() clock.Time {
	return s.freeAt(pace.Receiving, s.grants.Len() > 0 && !s.isRepairing())
}

func (s *scheduler) isRepairing() bool {
	return s.job.rebuilds || s.rebuilds.Len() > 0 && !isResumedPrompt(new(s.rebuilds.First().View()))
}

// grantWait is as in wire.Report.
func (g *background) grantWait(now clock.Time) time.Duration {
	if g.grants.Len() == 0 {
		return 0
	}
	return now - g.grants.First().since
}

func (s *scheduler) Tick(now clock.Time) {
	s.unpause(now)
	for s.grantAt() <= now {
		s.rate.Spend(pace.Receiving, s.holder.Grant(s.grants.Pop().link, now), 0, now)
	}
	for s.pieceAt() <= now {
		s.rate.Spend(pace.Sending, s.holder.SendPiece(now), 0, now)
	}
}

// pieceAt is when the next piece of a large export is due. Repairs go first, as they do before a small one.
func (s *scheduler) pieceAt() clock.Time {
	return s.freeAt(pace.Sending, s.holder.HasPiece() && !s.isRepairing())
}

// QueueExport queues a save, or a copy whose standby has fallen far enough behind.
func (s *scheduler) QueueExport(e holder.Export) {
	v, piece := e.View(), s.transferLimit(&s.export, true, s.overlaps)
	if v.PromptLeft > 1 {
		v.Lag = max(v.Lag, int(promptCopyTime/max(s.sizes.bulk, 1)))
	}
	if v.LacksPrompt && s.sizes.mixed { // the lag is what one call rebuilds, which is then much of a prompt
		v.Lag = 0
	}
	if s.overlaps { // a lag saves only the engine's time for exports
		v.Lag = min(v.Lag, piece)
		if v.PromptLeft <= 0 {
			v.Lag = min(v.Lag, s.leastLag())
		}
	}
	if v.CatchUp { // so that what is left for the handover fits one export
		v.Lag = min(v.Lag, piece/2)
	}
	switch {
	case v.Awaited:
		s.queueExport(e, awaitedRank)
	case v.Link == nil:
		s.queueExport(e, saveRank)
	case v.Behind <= v.Lag && v.CaughtUp:
	case v.CatchUp && v.Behind <= piece:
		s.queueExport(e, handoverRank)
	default:
		rank := copyRank + uint8(bits.Len32(uint32(v.Behind)))
		if v.Second && s.backlog.positions > 0 && s.backlog.exposed > pace.MuchExposed {
			// A loss would not cost what a second copy lacks, and a prompt whose copy waits for it would run on.
			rank = min(rank, copyRank+uint8(bits.Len32(uint32(wire.SecuredEvery/max(s.sizes.bulk, 1)))))
		}
		// A frame costs far more than the few positions of one copy, so all that share a link go
		// together, and then come due together.
		allDue := s.overlaps && v.Lag == 0
		if *e.Mark() == notQueued && v.CaughtUp && v.PromptLeft <= 0 && v.Behind <= v.Lag+1 && !allDue {
			s.holder.EachCopy(v.Link, v.Lag/4, func(other holder.Export) { s.queueExport(other, rank) })
		}
		s.queueExport(e, rank)
	}
}

// leastLag is the fewest tokens that the standbys of streams can lag by, if their exports get one part in tokenCopyShare of
// the time. At 0 an heir goes on at once. If it lacks even one position, the stream first waits for a call.
func (s *scheduler) leastLag() int {
	round := time.Duration(s.holder.Live()) * (s.export.call() + copyMessageTime)
	return int(tokenCopyShare * round / max(s.run.call(), 1))
}

// queueExport queues an export, or moves it up. The entry that it leaves behind no longer matches its mark.
func (g *background) queueExport(e holder.Export, rank uint8) {
	if mark := e.Mark(); rank > *mark {
		*mark = rank
		g.exports[rank].Push(e)
		g.ranks |= 1 << rank
	}
}

// canWait reports whether an import is of a standby that no stream waits for.
func (s *scheduler) canWait(v *holder.View) bool {
	return v.Role == wire.Copying && (v.PacedLoad || !v.Urgent)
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

// copyPassesRebuild reports whether a transfer is due, and the next rebuild is a resume's prompt. That is
// new work, which would otherwise have no copy until its end.
func (s *scheduler) copyPassesRebuild(now clock.Time) bool {
	v := s.rebuilds.First().View()
	return s.backgroundAt() <= now && v.Role == wire.Current && v.Resume < v.Known && s.backlog.exposed > pace.MuchExposed
}

// fillBackground serves the lane that has been free for longest.
func (s *scheduler) fillBackground(job *job) {
	if s.pacedAt() == s.freeAt(pace.Sending, s.ranks != 0) {
		job.lane = pace.Sending
		s.fillExports(job, saveRank)
	} else {
		job.lane = pace.Loading
		for s.loads.Len() > 0 && s.takesTransfers(job) {
			if b := s.loads.Pop(); b.View().PutOff {
				s.addImport(job, b, true)
			}
		}
	}
	job.background = job.transfers > 0
}

// takesTransfers reports whether a job has time for more. The main job gets the engine again only after a call.
func (s *scheduler) takesTransfers(job *job) bool {
	return job.transferTime < sliceTime/4 || job == &s.job && job.transferTime < s.run.call()/4
}

// fillExports adds exports of at least some rank to a job.
func (s *scheduler) fillExports(job *job, least uint8) {
	for s.ranks>>least != 0 && s.takesTransfers(job) {
		rank := uint8(bits.Len64(s.ranks) - 1)
		e := s.exports[rank].Pop()
		if s.exports[rank].Len() == 0 {
			s.ranks &^= 1 << rank
		}
		if *e.Mark() == rank {
			*e.Mark() = notQueued
			s.addExport(job, e, rank < awaitedRank)
		}
	}
}

func (s *scheduler) addExport(job *job, e holder.Export, paced bool) {
	count := s.holder.AddExport(e, s.transferLimit(&s.export, paced, job == &s.side && !e.Watched()))
	s.countTransfer(job, &s.export, count)
	if e.IsCopy() {
		job.unsent += max(count-s.holder.PieceSize(), 0)
	}
}

// addImport adds a binding's next import to a job, unless its urgency has changed since it was queued.
func (s *scheduler) addImport(job *job, b *holder.Binding, putOff bool) {
	v := b.View()
	if s.canWait(&v) != putOff {
		s.holder.Requeue(b)
		return
	}
	count := s.holder.AddImport(b, s.transferLimit(&s.load, putOff, job == &s.side && !b.ImportIsWatched()))
	s.countTransfer(job, &s.load, count)
	job.rebuilds = job.rebuilds || count > 0 && !putOff
}

// transferLimit is the most positions in one export or import. One that runs beside the calls can be small, since the next follows at once.
func (s *scheduler) transferLimit(cost *costModel, paced, beside bool) int {
	betweenCalls := 0
	switch {
	case beside && cost == &s.load: // each job waits three times for the lock, behind the copies that keep arriving
		betweenCalls = int(s.holder.ExportRoom())
	case beside && paced:
	case beside:
		betweenCalls = holder.MaxTransferBytes
	case s.sizes.mixed: // otherwise calls are short, and the next chance comes soon
		betweenCalls = int(s.run.call() / 4 / holder.ByteTime)
		if s.backlog.exposed > pace.MuchExposed && cost.knowsSlope() { // its measured time bounds it, below
			betweenCalls = max(betweenCalls, int(s.holder.ExportRoom()))
		}
	}
	if paced {
		betweenCalls = min(betweenCalls, s.rate.BytesIn(exportCalls*s.run.call()))
	}
	most := max(s.holder.PieceBytes(cost.Cost), betweenCalls) / s.copyBytes
	least := 2
	if cost == &s.load {
		least = wire.ChunkPositions(s.spec)
	}
	switch {
	case cost.calls == 0: // it is likely to cost far less than computing
		most = min(most, int(maxBulkTime/max(s.sizes.bulk, 1)))
	case cost.knowsSlope():
		most = min(most, cost.positionsIn(max(s.timeForPiece(), cost.call())))
	case cost.large.positions <= float64(least) && cost.large.time > float64(pieceTime/2) && cost.large.time < float64(maxBulkTime):
		most = min(most, 3*least) // none is smaller, so a larger one has to show how much of that is fixed
	case cost.large.time > float64(pieceTime): // a smaller one will show how much of that is fixed
		most = min(most, max(int(cost.large.positions/4), 2))
	default:
		most = min(most, int(float64(pieceTime)/cost.large.time*cost.large.positions))
	}
	return max(most, 1)
}

// timeForPiece is pieceTime, or more while a loss would cost much. A copy may get only one piece between two calls.
func (s *scheduler) timeForPiece() time.Duration {
	if s.backlog.exposed <= pace.MuchExposed {
		return pieceTime
	}
	return min(max(time.Duration(s.run.recent.time)/2, pieceTime), maxSliceTime)
}

func (s *scheduler) countTransfer(job *job, cost *costModel, positions int) {
	if positions == 0 {
		return
	}
	if cost.calls == 0 {
		job.transferTime += unknownTransfer
	}
	job.transferTime += max(cost.Of(positions), time.Duration(positions*s.copyBytes)*holder.ByteTime)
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
	rest := took // so prompts get the engine in between
	if s.overlaps {
		rest = 0
	}
	if job.background {
		s.rate.Spend(job.lane, (job.transferred-job.unsent)*s.copyBytes, rest, now)
	}
}
