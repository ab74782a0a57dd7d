package link

import (
	"time"

	"fernhollow.example/baton/internal/sys/clock"
)

// This file finds out whether bulk data fills the machine's cable. All of it then goes in flights, so that small frames
// on other links do not wait long behind it.

const (
	// A session is in a burst from when it has burstBytes unacknowledged until it has under sampleBytes.
	burstBytes, sampleBytes = 256 << 10, 64 << 10
	// A cable is thin for thinMemory after a window of bulk data would have taken thinWindow.
	thinWindow, thinMemory = 400 * time.Millisecond, 10 * time.Second
)

// cable is what a table's bursts have shown.
type cable struct {
	thinUntil clock.Time
	queued    bool // see Session.MetQueues
}

// burst times a session's acknowledgements while it has much to send.
type burst struct {
	since    clock.Time // when the present sample began, or 0 if there is no burst
	acked    int        // in that sample
	previous time.Duration
}

// noteQueued follows each message.
func (s *Session) noteQueued() {
	if s.burst.since == 0 && s.out.bytes >= burstBytes {
		s.burst.since, s.burst.acked = max(s.table.now, 1), 0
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
		s.table.cable.add(min(sample, b.previous), now) // one slow sample may be a pause of either end
		b.since, b.acked, b.previous = now, 0, sample
	}
	if s.out.bytes < sampleBytes {
		b.since = 0
	}
}

func (c *cable) add(windowTime time.Duration, now clock.Time) {
	if windowTime >= thinWindow {
		c.thinUntil = now + thinMemory
	}
}
