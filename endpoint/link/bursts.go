package link

import (
	"time"

	"fernhollow.example/baton/internal/sys/clock"
)

// This file finds out whether bulk data fills the machine's cable. Small frames on other links then wait behind it.

const (
	// A session is in a burst from when it has burstBytes unacknowledged until it has under sampleBytes.
	burstBytes, sampleBytes = 256 << 10, 64 << 10
	// A cable is thin for thinMemory after a window of bulk data would have taken thinWindow.
	thinWindow, thinMemory = 400 * time.Millisecond, 10 * time.Second
	// The measurement comes too late for a first warning, and cables let the start of a burst through faster.
	// So until one burst has carried a window, a cable is taken to need untriedWindow in each burst.
	untriedWindow = time.Second
)

// cable is what a table's bursts have shown.
type cable struct {
	bursts       int
	tried        bool          // and not thin
	windowTime   time.Duration // the longest since thinUntil last passed
	thinUntil    clock.Time
	untriedUntil clock.Time // for a link whose data still goes in flights
}

// burst times a session's acknowledgements while it has much to send.
type burst struct {
	since        clock.Time // when the present sample began, or 0 if there is no burst
	acked, total int        // in that sample, and in the burst
	previous     time.Duration
}

// noteQueued follows each message.
func (s *Session) noteQueued() {
	if s.burst.since == 0 && s.out.bytes >= burstBytes {
		s.burst.since, s.burst.acked, s.burst.total = max(s.table.now, 1), 0, 0
		s.table.cable.bursts++
	}
}

// noteAcked follows the acknowledgement of some bytes.
func (s *Session) noteAcked(bytes int, now clock.Time) {
	b := &s.burst
	if b.since == 0 {
		return
	}
	if b.acked += bytes; b.acked >= sampleBytes {
		sample := (now - b.since) * BulkWindow / time.Duration(b.acked)
		b.total += b.acked
		s.table.cable.add(min(sample, b.previous), b.total >= BulkWindow, now) // one slow sample may be a pause of either end
		b.since, b.acked, b.previous = now, 0, sample
	}
	if s.out.bytes < sampleBytes {
		s.endBurst()
	}
}

func (s *Session) endBurst() {
	if s.burst.since != 0 {
		s.burst.since = 0
		s.table.cable.bursts--
	}
}

func (c *cable) add(windowTime time.Duration, longBurst bool, now clock.Time) {
	if now >= c.thinUntil {
		c.windowTime, c.tried = 0, c.tried || longBurst
	}
	if windowTime >= thinWindow {
		c.windowTime, c.thinUntil, c.tried = max(c.windowTime, windowTime), now+thinMemory, false
	}
}

// Crowding is how long a frame may wait behind bulk data, if the cable is thin or may be. It is otherwise 0.
func (t *Table) Crowding(now clock.Time) time.Duration {
	switch c := &t.cable; {
	case now < c.thinUntil:
		return c.windowTime
	case c.bursts > 0 && !c.tried, now < c.untriedUntil:
		return max(untriedWindow, c.windowTime)
	}
	return 0
}
