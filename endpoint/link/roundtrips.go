package link

import (
	"cmp"
	"time"

	"fernhollow.example/baton/internal/sys/clock"
)

const (
	maxRoundTrip = time.Second
	// One round trip is this part of the kernel's average.
	kernelSmoothing = 8
	// quickestFor is short, so that a path that has become longer is not taken for a queue.
	quickestFor = 5 * time.Second
)

// roundTrips follows a session's round trips as TCP does (RFC 6298). So one hiccup is soon forgotten,
// and does not make the next failover slow.
type roundTrips struct{ mean, deviation time.Duration }

func (r *roundTrips) add(sample time.Duration) {
	off := min(sample, maxRoundTrip) - r.mean
	r.mean += off / 8
	r.deviation += (off.Abs() - r.deviation) / 4
}

func (r *roundTrips) margin() time.Duration { return r.mean + 4*r.deviation }

// queueing tracks how much longer the latest round trip took than the quickest recent one.
type queueing struct {
	latest, quickest, quickestBefore time.Duration
	quickestEver                     time.Duration // a queue that never empties makes the recent ones longer
	latestAt, shiftAt                clock.Time
	sums                             tripSums
}

func (q *queueing) add(sample time.Duration, now clock.Time) {
	if now >= q.shiftAt {
		q.quickestBefore, q.quickest, q.shiftAt = cmp.Or(q.quickest, sample), sample, now+quickestFor
	}
	q.latest, q.latestAt, q.quickest = sample, now, min(q.quickest, sample)
	q.sums.add(sample, now)
	q.quickestEver = max(min(cmp.Or(q.quickestEver, sample), sample), 1)
}

func (q *queueing) least() time.Duration { return min(q.quickest, q.quickestBefore) }
func (q *queueing) time() time.Duration  { return q.latest - q.least() }

// TimedSince reports whether a round trip has been timed after a time. None is on a link that only the peer uses.
func (s *Session) TimedSince(t clock.Time) bool { return s.queueing.latestAt > t }

// HeldUp reports whether the network has made round trips longer by some time. A busy reader does not count.
func (s *Session) HeldUp(by time.Duration) bool {
	return s.queueing.latest > by && s.table.network.QueueWait(s.conn) > by
}

// QueueingOnTheWay is [Session.Queueing] without the wait for a busy reader, on a link whose packets are many enough to keep
// the kernel's average fresh. It includes that wait if it is under some time in all, or the transport cannot tell.
func (s *Session) QueueingOnTheWay(over time.Duration) time.Duration {
	if s.Queueing() <= over {
		return s.Queueing()
	}
	return min(s.Queueing(), cmp.Or(2*s.table.network.QueueWait(s.conn), maxRoundTrip))
}

// NetworkWait is how long the latest round trip waited in the network's queues, if that was over some time. It is otherwise 0.
func (s *Session) NetworkWait(over time.Duration) time.Duration {
	if s.Queueing() <= over {
		return 0
	}
	return min(s.Queueing(), kernelSmoothing*s.table.network.QueueWait(s.conn))
}
