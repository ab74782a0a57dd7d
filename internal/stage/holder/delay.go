package holder

import (
	"time"

	"fernhollow.example/baton/internal/base/fifo"
	"fernhollow.example/baton/internal/base/prefetch"
	"fernhollow.example/baton/internal/sys/clock"
)

const (
	// A token may wait this share of the step delay, and at most maxBatchWait, for the next.
	batchWaitShare = 4
	maxBatchWait   = 12 * time.Millisecond
	// MaxBatchWork is the model's time beyond which a larger batch saves little and waits longer.
	MaxBatchWork = 500 * time.Microsecond
	// maxBatch is the same for cheap steps, since the gateway spends more on a token than such a stage does.
	maxBatch = 48
)

// delayLine holds each token's output for the model's step delay.
//
// Waking a process costs far more than a cheap step, so outputs that come due close together leave
// together. They then arrive together at every later stage and for every later token, so the wait
// to join such a batch is paid about once per generation. A lone token never waits.
type delayLine struct {
	bindings fifo.Queue[*binding]
	batches  fifo.Queue[batch]
}

type batch struct {
	firstDue, due clock.Time
	count         int
}

func (d *delayLine) add(b *binding, now clock.Time, delay, cost time.Duration) {
	due := now + delay
	d.bindings.Push(b)
	if d.batches.Len() > 0 {
		last := d.batches.Last()
		near := due-last.firstDue <= min(delay/batchWaitShare, maxBatchWait)
		if due == last.due || near && last.count < maxBatch && time.Duration(last.count)*cost < MaxBatchWork {
			last.due = due
			last.count++
			return
		}
	}
	d.batches.Push(batch{firstDue: due, due: due, count: 1})
}

func (d *delayLine) deadline() clock.Time {
	if d.batches.Len() == 0 {
		return clock.Never
	}
	return d.batches.First().due
}

func (h *Holder) releaseDue(now clock.Time) {
	for h.delays.deadline() <= now {
		batch := h.delays.batches.Pop()
		prefetchReleases(h.delays.bindings.Front(batch.count))
		for range batch.count {
			b := h.delays.bindings.Pop()
			b.delayed = false
			h.release(b)
		}
	}
}

// prefetchReleases asks for what has left the cache during the delay.
func prefetchReleases(bindings []*binding) {
	for _, b := range bindings {
		b.Prefetch()
	}
	for _, b := range bindings {
		b.log.PrefetchLast()
		for _, f := range b.feeds {
			prefetch.Object(f)
		}
	}
}
