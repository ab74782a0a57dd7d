// Package link is the state machine behind mobile endpoints: sessions between holders, fenced by
// lease proofs. It does no I/O. Events and the time come in, and actions go to a [Network].
//
// Its invariants:
//
//   - A session joins two instances. A dialer names the holder and epoch that it expects, and any
//     other process says no. A third node may carry their frames, but never answers for either.
//   - Messages reach the handler once and in order, however often connections break.
//   - A message reaches the handler only while its sender has proven that its lease still runs,
//     so never once the sender's name has a newer epoch. Until then it waits.
//
// Replaying lost frames here, and not in each protocol above, means that a reset costs a new
// connection and no failover.
package link

import (
	"time"

	"fernhollow.example/baton/internal/sys/clock"
)

// MaxMessage is the largest message that a session carries.
const MaxMessage = 3 << 20

// BulkWindow is the unacknowledged bytes beyond which bulk data waits. See also [Session.Room].
const BulkWindow = 1 << 20

// maxBulkWindow is the most that a path can earn: 10 Gbit/s over a round trip of 13 ms.
const maxBulkWindow = 16 << 20

const (
	ackBytes         = BulkWindow / 2 // received bytes that are acknowledged at once
	maxBufferedBytes = 128 << 20      // unacknowledged, or waiting for a proof; beyond it the session ends

	ackDelay   = 100 * time.Millisecond // for a frame going the other way to carry the acknowledgement
	probeAfter = 600 * time.Millisecond // of quiet; less than minStall, so a reset is not taken for a cut
	// An ask that brought too old a proof is repeated after askEvery to maxAskEvery. One that brought
	// none still stands. In case it was lost, a table repeats askBurst of those, and then one every maxAskEvery.
	askEvery    = 50 * time.Millisecond
	maxAskEvery = time.Second
	askBurst    = 8

	sweepEvery = 100 * time.Millisecond
	// lastWordsTime is how long the connection of a process that has exited gets to end.
	lastWordsTime  = 20 * time.Millisecond
	idleSweepEvery = 5 * time.Second
	maxTickGap     = 160 * time.Millisecond
	minStall       = time.Second
	// A new connection costs far more than a frame, and is no cure for a peer that is only slow. So one is tried
	// beside a stalled one only once in rivalEvery, and that is kept until slowStall.
	slowStall      = 4 * time.Second
	rivalEvery     = 30 * time.Second
	connectTimeout = 3 * time.Second
	redialStep     = 10 * time.Millisecond
	maxRedialWait  = 500 * time.Millisecond
	// redialSpacing is the mean time between a table's dials of all the peers that do not listen.
	redialSpacing = 50 * time.Millisecond
	abandonAfter  = 10 * time.Second // for the dialer to come back
	idleAfter     = 2 * time.Minute
)

// hopefulDials in a row may meet resets. More mean that nobody listens.
const hopefulDials = 3

// ConnID numbers a connection or a watch within one table.
type ConnID uint64

// Network carries out a table's actions. No method may block or call back into the table.
type Network interface {
	// Dial connects, and later reports Connected or Broken.
	Dial(conn ConnID, address string)
	// Watch waits for the process at an address to end, and may later report Exited or Broken.
	Watch(conn ConnID, address string)
	// Send sends frames without keeping them.
	Send(conn ConnID, frames [][]byte)
	// Gaps is a count that grows when a connection has lost packets on their way here.
	Gaps(conn ConnID) int
	// QueueWait is how long a connection's packets have lately waited in the network on average, or 0 if that is unknown.
	QueueWait(conn ConnID) time.Duration
	// Close ends a connection, a dial or a watch. It may be called twice.
	Close(conn ConnID)
}

// Handler is the protocol that runs over a table's sessions.
type Handler interface {
	// Message takes one message, which it must not keep. An error ends the session.
	Message(s *Session, message []byte, now clock.Time) error
	// Closed reports the end of a session that the handler did not close itself.
	Closed(s *Session, why Reason, now clock.Time)
}

// Previewer is a Handler that looks at messages in groups before it takes them, to fetch the memory
// that they will need. It must change nothing, since the session may end before they are delivered.
type Previewer interface {
	Preview(messages [][]byte)
}

// PreviewSize is the most messages in a group.
const PreviewSize = 32

// Reason is why a session ended.
type Reason uint8

// The reasons. Only Left and Exited prove that the peer no longer acts on the session.
const (
	Left       Reason = iota + 1 // one side said goodbye
	Exited                       // the transport vouches that the peer's process is gone
	Refused                      // another process, or another epoch, is at the address
	Forgotten                    // the peer no longer has the session
	Abandoned                    // it was unused, or its dialer did not come back
	Overflowed                   // it held more than its limit
	Garbled                      // the peer sent something that makes no sense
)

// Stats counts what a table has met.
type Stats struct {
	Reconnects uint64
	// Refusals are dials that reached the wrong process: the hops that stale routes wasted.
	Refusals uint64
	// FramesHeld arrived with no live lease proof, and waited for one or for their session's end.
	FramesHeld uint64
	// ToCourts counts the messages sent to peers' courts.
	ToCourts uint64
}
