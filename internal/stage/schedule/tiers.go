package schedule

import (
	"time"

	"fernhollow.example/baton/internal/base/agenda"
	"fernhollow.example/baton/internal/base/fifo"
	"fernhollow.example/baton/internal/stage/holder"
	"fernhollow.example/baton/internal/sys/clock"
	"fernhollow.example/baton/internal/wire"
)

// This file puts a higher tier first. Priority and standard tokens share one line, since both are promised no long wait.

const (
	// priorityLead is how much earlier a priority prompt is due. It is longer than admission lets any queue become.
	priorityLead = 3 * wire.MaxWait
	// batchShare is the least of the engine's time that batch work gets, as one part in this many. A step that
	// waited for ever between two stages would hold up its own preemption, and any drain of the first.
	batchShare = 16
	// A slice may double a call that has a fixed cost. Beside higher tiers, batch prompts add one part in joinedShare of that.
	joinedShare = 4
	// repairLull is how long batch work stands aside after a higher tier's rebuild. Each of a repair's round trips would wait for a call of it.
	repairLull = 250 * time.Millisecond
)

// batchLine is the batch work that waits.
type batchLine struct {
	tokens fifo.Queue[*holder.Binding]
	// apart has imports and suspects, which cannot share a job with the rest.
	apart fifo.Queue[offer]
	// prompts has rebuilds too, and the oldest goes first.
	prompts agenda.Queue[offer]
	// tokensLast says whether its last job had tokens, and dueAt is when its share earns it another.
	tokensLast bool
	dueAt      clock.Time
	asideUntil clock.Time // see repairLull
}

type offer struct {
	binding *holder.Binding
	work    holder.Work
}

func (l *batchLine) Len() int { return l.tokens.Len() + l.apart.Len() + l.prompts.Len() }

func (l *batchLine) push(b *holder.Binding, work holder.Work) {
	switch work {
	case holder.Token:
		l.tokens.Push(b)
	case holder.Import, holder.Suspect:
		l.apart.Push(offer{b, work})
	default:
		l.prompts.Push(offer{b, work}, b.View().WorkSince)
	}
}

// readyAt is when batch work may next have the engine.
func (l *batchLine) readyAt() clock.Time {
	if l.Len() == 0 {
		return clock.Never
	}
	return l.asideUntil
}

// batchGoesNext reports whether batch work gets a job to itself.
func (s *scheduler) batchGoesNext(now clock.Time) bool {
	return s.batch.readyAt() <= now && (now >= s.batch.dueAt || !s.hasWorkAboveBatch(now))
}

// settleWithBatch is for a job that has ended.
func (s *scheduler) settleWithBatch(done *job, took time.Duration, now clock.Time) {
	if done.batch || done.joined || s.batch.Len() == 0 {
		s.batch.dueAt = now + (batchShare-1)*min(took, maxBulkTime)
	}
	if done.rebuilds {
		s.batch.asideUntil = now + repairLull
	}
}

// fillBatch makes a job of batch work. It gets only a slice, since a higher tier's token may come at any moment.
func (s *scheduler) fillBatch() {
	l := &s.batch
	s.job.batch = true
	l.tokensLast = l.tokens.Len() > 0 && (!l.tokensLast || l.tokens.Len() == l.Len())
	switch {
	case !l.tokensLast && l.apart.Len() > 0:
		s.addOffer(l.apart.Pop(), s.sizes.slice)
	case s.sizes.mixed:
		s.joinBatch(s.batchSlice())
	case l.tokensLast:
		s.fill(&l.tokens, holder.Token, min(s.sizes.batch, s.sizes.slice))
	default:
		s.fillBatchPrompts(s.sizes.slice)
	}
}

func (s *scheduler) batchSlice() int {
	if s.holder.LiveAboveBatch() == 0 {
		return s.sizes.slice
	}
	slice := float64(s.sizes.slice)
	if s.sizes.mixed && s.run.knowsSlope() { // its size may be bound by the engine's limit, or by doubt of so low a slope
		slice = min(slice, max(slice, float64(sliceTimeFor(s.run.call()))/max(s.run.measuredSlope(), 1))/joinedShare)
	} else {
		slice /= joinedShare
	}
	return max(int(slice), 1)
}

// topUpWithBatch gives batch work what the higher tiers have left of a call that has some of their tokens, or none.
func (s *scheduler) topUpWithBatch(tokens int, now clock.Time) {
	if steps, positions := s.holder.Job().Size(); s.sizes.mixed && steps > 0 && !s.job.rebuilds && s.batch.readyAt() <= now {
		s.joinBatch(tokens + s.batchSlice() - positions)
	}
}

// joinBatch adds batch tokens to a call whose fixed cost is paid anyway, and up to some positions of prompts.
func (s *scheduler) joinBatch(promptPositions int) {
	s.job.joined = promptPositions > 0 && s.batch.apart.Len() == 0
	s.fill(&s.batch.tokens, holder.Token, s.sizes.batch)
	_, positions := s.holder.Job().Size()
	s.fillBatchPrompts(min(positions+promptPositions, s.limits.Positions))
}

func (s *scheduler) fillBatchPrompts(most int) {
	for s.batch.prompts.Len() > 0 && s.jobHasRoom(most) {
		s.addOffer(s.batch.prompts.Pop(), most)
	}
}

func (s *scheduler) addOffer(o offer, most int) {
	if o.work == holder.Import {
		s.countTransfer(&s.job, &s.load, s.holder.AddImport(o.binding, s.transferLimit(&s.load, true, false)))
	} else {
		s.holder.AddSteps(o.binding, o.work, s.positionsLeft(most), s.sizes.mixed)
	}
}
