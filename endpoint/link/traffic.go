package link

import (
	"time"

	"fernhollow.example/baton/internal/base/histogram"
	"fernhollow.example/baton/internal/base/pace"
	"fernhollow.example/baton/internal/sys/clock"
)

// This file counts what sessions carry and how long it takes, for operators. No decision rests on it.

// Traffic is one session's totals, and the present state of its path.
type Traffic struct {
	Session uint64
	Peer    string
	// Messages and Bytes have arrived.
	Messages, Bytes uint64
	// Trips is how many round trips were timed, and TripTime their sum. That includes each end's delay in reading.
	// StandingTime counts each as the quickest of its moment, which leaves such delays out and keeps a queue's.
	Trips                  int64
	TripTime, StandingTime time.Duration
	// Quickest is the shortest recent one. QueueWait and Gaps are as in [Network].
	Quickest, QueueWait time.Duration
	Gaps                int
}

type tripSums struct {
	count           int64
	total, standing time.Duration
	lately          pace.Standing
}

func (t *tripSums) add(sample time.Duration, now clock.Time) {
	t.lately.Period = 250 * time.Millisecond
	t.lately.Observe(sample, now)
	t.count, t.total, t.standing = t.count+1, t.total+sample, t.standing+t.lately.Delay(now)
}

// intake is what a session has delivered.
type intake struct{ messages, bytes uint64 }

// noteDelivered takes messages of the latest frame. That was late by as much as it took longer than the quickest frames.
func (s *Session) noteDelivered(messages, bytes int, now clock.Time) {
	s.intake.messages += uint64(messages)
	s.intake.bytes += uint64(bytes)
	s.table.unread.Add(now-s.offset.at-s.offset.most, messages)
}

// Traffic returns the totals of each connected session, and how long all messages have waited to be read.
func (t *Table) Traffic() (sessions []Traffic, unread histogram.Durations) {
	for _, s := range t.sessions {
		if !s.up {
			continue
		}
		sums := &s.queueing.sums
		traffic := Traffic{
			Session: s.id, Peer: s.peer.Name, Messages: s.intake.messages, Bytes: s.intake.bytes,
			Trips: sums.count, TripTime: sums.total, StandingTime: sums.standing,
			Quickest: s.Quickest(), Gaps: t.network.Gaps(s.conn),
		}
		if s.Margin() > traffic.Quickest+time.Millisecond { // otherwise the kernel has nothing to explain, and asking it costs
			traffic.QueueWait = t.network.QueueWait(s.conn)
		}
		sessions = append(sessions, traffic)
	}
	return sessions, t.unread
}
