package holder

import (
	"time"

	"fernhollow.example/baton/internal/runtime/clock"
)

const (
	// A token may wait this share of the step delay, and at most maxConvoyWait, for the next.
	convoyWaitShare = 4
	maxConvoyWait   = 12 * time.Millisecond
	// maxConvoyWork is the model's time beyond which a larger convoy saves little and waits longer.
	maxConvoyWork = 500 * time.Microsecond
	// maxConvoy is the same for cheap steps, since the gateway spends more on a token than such a stage does.
	maxConvoy = 48
)

// delayLine holds each token's output for the model's step delay.
//
// Waking a process costs far more than a cheap step, so outputs that come due close together leave
// together. They then arrive together at every later stage and for every later token, so the wait
// to join such a convoy is paid about once per generation. A lone token never waits.
type delayLine struct {
	bindings queue[*binding]
	convoys  queue[convoy]
}

type convoy struct {
	firstDue, due clock.Time
	count         int
}

func (d *delayLine) add(b *binding, now clock.Time, delay, cost time.Duration) {
	due := now + delay
	d.bindings.push(b)
	if d.convoys.len() > 0 {
		last := d.convoys.last()
		near := due-last.firstDue <= min(delay/convoyWaitShare, maxConvoyWait)
		if due == last.due || near && last.count < maxConvoy && time.Duration(last.count)*cost < maxConvoyWork {
			last.due = due
			last.count++
			return
		}
	}
	d.convoys.push(convoy{firstDue: due, due: due, count: 1})
}

func (d *delayLine) deadline() clock.Time {
	if d.convoys.len() == 0 {
		return clock.Never
	}
	return d.convoys.first().due
}

func (h *Holder) releaseDue(now clock.Time) {
	for h.delays.deadline() <= now {
		convoy := h.delays.convoys.pop()
		h.noteDelay(convoy.due, now)
		for range convoy.count {
			b := h.delays.bindings.pop()
			if b.delayed = false; !b.dropped {
				h.release(b, b.log.Len())
			}
		}
		h.wakeKept(now)
	}
}
