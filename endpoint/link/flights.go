package link

import (
	"cmp"
	"math"
	"time"

	"fernhollow.example/baton/internal/sys/clock"
)

// This file keeps bulk data from overfilling a cable that is thin, or has yet to show that it is not. TCP would
// fill its queue until packets are lost, and heartbeats on other connections would then wait for seconds.
//
// Such data goes in flights: a small window of two frames or more, and then nothing until all are acknowledged.
// A thin cable spreads those frames out. A long path or a busy reader only delays them together, and gets a larger window.
// So does a thin cable if the kernel sends the flight as one packet, so the window also keeps the wait in queues short.
//
// A pause of one reader, or a few lost packets, can make a fast cable seem thin. Small flights carry only some tens of MB/s,
// and a rebuild with large activations would wait for seconds. So the window grows again on a path that proves fast.

const (
	// A flight has firstFlight bytes on a new session, and at least leastFlight.
	firstFlight, leastFlight = 32 << 10, 8 << 10
	// A path is thin for spreadMemory after it has spread spreadFlights in a row. One may be a pause of the reader.
	spreadFlights, spreadMemory = 3, time.Minute
	// A window doubles only while flights wait less than flightWait in queues, and halves at twice that.
	flightWait = 30 * time.Millisecond
)

// flight is a session's latest.
type flight struct {
	window int
	last   uint64 // its last frame
	// If several of its frames left at once, then first is the first of those, and they have so many bytes after it.
	first       uint64
	bytes       int
	sentAt      clock.Time
	firstAt     clock.Time // when the peer had the first, by its clock
	carried     int        // in flights, since one was last slow
	carriedFrom clock.Time
	thinUntil   clock.Time
	spread      int // how many flights in a row have been
}

func (s *Session) window() int {
	if s.table.now < s.table.cable.thinUntil {
		return cmp.Or(s.flight.window, leastFlight)
	}
	return cmp.Or(s.flight.window, firstFlight)
}

// provedFast is for each session alone, since another may stay on the machine. It takes more than a cable lets through at once.
func (s *Session) provedFast() bool {
	return s.flight.carried >= BulkWindow && s.table.now >= max(s.flight.thinUntil, s.table.cable.thinUntil)
}

func (s *Session) inFlight() bool { return s.flight.last > s.out.acked }

// windowIsFull is [Session.Congested] with the window that the path has earned.
func (s *Session) windowIsFull() bool {
	return s.Congested() && s.out.bytes >= min(BulkWindow+s.earned.Bytes(s.QuickestEver(), s.table.now), maxBulkWindow)
}

// Room is the most bulk data that the next message should have. At 0 it should wait.
// A path that has just carried more than BulkWindow in a round trip may have as much again on its way.
func (s *Session) Room() int {
	switch {
	case s.windowIsFull() || s.inFlight():
		return 0
	case s.provedFast():
		return math.MaxInt
	}
	return s.window() / 2
}

// MetQueues reports whether the network has ever held up a packet of this session's table. Until then a sender that
// has a window of its own, as copies do, needs no [Session.Room]. So a fast network never pays for their flights.
func (s *Session) MetQueues() bool { return s.table.cable.queued }

// SentBulk must follow each message that had [Session.Room].
func (s *Session) SentBulk() {
	if s.provedFast() || s.closed {
		return
	}
	last := s.out.last()
	if s.out.open() { // a loan has closed its frame
		last++
	}
	if s.out.bytes >= s.window() && last > s.out.acked+1 {
		s.flight.last, s.flight.first = last, 0
		s.countFlight()
	}
	if s.out.used-s.out.start >= s.window()/2 {
		s.out.closeFrame()
	}
}

// countFlight adds a flight to the proof that a path is fast. A shaped cable lets separate bursts through at any speed,
// so where there are queues the whole proof must come within thinWindow.
func (s *Session) countFlight() {
	f := &s.flight
	if f.carried == 0 || s.MetQueues() && s.table.now-f.carriedFrom > thinWindow {
		f.carried, f.carriedFrom = 0, s.table.now
	}
	f.carried += s.window()
}

// noteFlown follows the sending of the frames after some number.
func (s *Session) noteFlown(after uint64, now clock.Time) {
	f := &s.flight
	if after >= f.last {
		return
	}
	f.first, f.bytes, f.sentAt, f.firstAt = 0, 0, now, 0
	for _, frame := range s.out.frames[after+1-s.out.acked : f.last-s.out.acked] {
		f.first, f.bytes = after+1, f.bytes+frame.size()
	}
}

// noteLanded follows an acknowledgement, which the peer sent at some time by its clock.
func (s *Session) noteLanded(at, now clock.Time) {
	f, c := &s.flight, &s.table.cable
	c.queued = c.queued || s.NetworkWait(flightWait/2) > flightWait/2
	if f.first == 0 || s.out.acked < f.first {
		return
	}
	f.firstAt = cmp.Or(f.firstAt, at)
	if s.inFlight() {
		return
	}
	window, waited := s.window(), s.networkWait(now)
	f.first = 0
	if slow(window, waited) {
		f.carried = 0
	}
	if slow(f.bytes, at-f.firstAt) {
		f.window, f.spread = max(window/2, leastFlight), f.spread+1
		if f.spread >= spreadFlights {
			f.carried, f.thinUntil = 0, now+spreadMemory
			s.table.cable.add((at-f.firstAt)*BulkWindow/time.Duration(f.bytes), now)
		}
		return
	}
	f.spread = 0
	switch {
	case waited >= 2*flightWait:
		f.window = max(window/2, leastFlight)
	case waited < flightWait && slow(window, now-f.sentAt): // perhaps only the window made it slow
		f.window = min(2*window, BulkWindow)
	case waited < flightWait && f.carried >= BulkWindow: // only the memory of a thin cable keeps it in flights
		f.window = min(2*window, BulkWindow)
	}
}

// networkWait is how long the flight that has landed waited in the network's queues, and not for a busy reader.
func (s *Session) networkWait(now clock.Time) time.Duration {
	return min(now-s.flight.sentAt-s.queueing.quickestEver, kernelSmoothing*s.table.network.QueueWait(s.conn))
}

// slow reports whether some bytes have taken as long as on a thin cable.
func slow(bytes int, took time.Duration) bool {
	return took >= thinWindow*time.Duration(bytes)/BulkWindow
}
