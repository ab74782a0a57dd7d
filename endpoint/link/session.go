package link

import (
	"time"

	"fernhollow.example/baton/directory"
	"fernhollow.example/baton/internal/base/pace"
	"fernhollow.example/baton/internal/sys/clock"
)

// Session is an ordered stream of messages, each delivered once, between two instances. It
// outlives its connections: the side that dialed reconnects, and both send again what was lost.
type Session struct {
	// User is for the handler.
	User any

	table  *Table
	id     uint64
	dialer bool
	target Peer // whom the dialer expects
	peer   Peer // who the other side last said that it is
	juror  directory.Juror

	conn      ConnID     // 0 if there is none
	rival     ConnID     // see TryNewConnection
	rivalFrom clock.Time // the earliest for a stall
	bridging  ConnID     // to a third node, until that has reached the peer
	bridged   ConnID     // the last such connection that did
	directAt  clock.Time // see leaveBridge
	greetedOn ConnID     // the last to carry our hello
	up        bool       // the greetings are done
	everUp    bool
	attempt   uint32
	connAt    clock.Time    // when conn was made, or lost
	connAge   time.Duration // how long this process has been awake since then
	brokenAt  clock.Time    // when the network last ended one
	failures  int           // connections since a frame last arrived
	lastStall time.Duration // for which conn was last given up
	vouch     bool
	watch     ConnID
	exitedAt  clock.Time // when the watch saw the peer end, or 0
	users     int
	patient   bool // see Persist
	usedAt    clock.Time
	closed    bool
	retired   bool // see PeerRetired
	removed   bool
	dirty     bool
	postponed bool
	out       outbox
	burst     burst
	flight    flight
	earned    pace.Window // beyond BulkWindow
	sent      uint64      // the last frame put on conn
	spokeAt   clock.Time
	ackedAt   clock.Time
	waitingAt clock.Time // since when the outbox has had no acknowledgement

	received    uint64
	unacked     int // bytes received since the last frame that we sent
	unackedAt   clock.Time
	speaksBy    clock.Time // see WillSend
	owesAck     bool
	heardAt     clock.Time
	lapsedAt    clock.Time // since when frames have shown that the peer has no lease, or 0
	nonce       clock.Time // by the peer's clock
	nonceAt     clock.Time // when it arrived, by ours
	offset      offset
	roundTrips  roundTrips
	queueing    queueing
	intake      intake
	gaps        int // see Network.Gaps
	arrived     int // see Arrivals
	provenUntil clock.Time
	promised    clock.Time // the end of the longest proof that we gave, by our clock
	held        [][]byte   // frames that wait for a proof
	heldBytes   int
	disowned    disowned
	wantsProof  bool
	wantedAt    clock.Time
	askedAt     clock.Time
	askStands   bool // the peer has shown no lease since
	peerAsked   bool
	questions   []*Question // that the peer has yet to answer
}

// Peer returns the other side, under the name and epoch of its lease proof.
func (s *Session) Peer() Peer { return s.peer }

// Send queues one message, given in two parts. It goes out at the next [Table.Flush].
func (s *Session) Send(head, body []byte) {
	if !s.closed {
		s.queue(head, body)
		s.touch()
	}
}

// SendLater is Send for a message that nobody waits for. It goes out with the next one, or at the
// next sweep, and so saves the peer a wake-up.
func (s *Session) SendLater(message []byte) {
	if !s.closed {
		s.queue(message, nil)
		s.table.busy = true
	}
}

func (s *Session) queue(head, body []byte) {
	s.beginWaiting()
	s.out.add(head, body)
	s.noteQueued()
}

func (s *Session) beginWaiting() {
	if s.out.bytes == 0 {
		s.waitingAt = clock.Never // until the next flush
	}
}

func (s *Session) touch() {
	if !s.dirty {
		s.dirty = true
		s.table.dirty = append(s.table.dirty, s)
	}
}

// acknowledge sends a frame, even a bare one.
func (s *Session) acknowledge() {
	s.owesAck = true
	s.touch()
}

// WillSend says that a message will be sent by some time, so that acknowledgements can wait for it. It must be well within a second.
func (s *Session) WillSend(by clock.Time) { s.speaksBy = by }

func (s *Session) ackIsDue(now clock.Time) bool { return now >= max(s.unackedAt+ackDelay, s.speaksBy) }

// probe sends a frame, and sees to it that one awaits an acknowledgement. That is how a dialer that
// only reads finds out that its connection is broken, or that nothing gets through.
func (s *Session) probe() {
	if s.out.bytes == 0 {
		s.out.reserve(frameData, 0)
	}
	s.acknowledge()
}

// Hold keeps a dialed session open and connected until the matching Release.
func (s *Session) Hold() {
	s.users++
	s.table.busy = true
}

// Release undoes one Hold. A session with no users closes once no message has come for a while.
func (s *Session) Release() {
	s.users--
	s.usedAt = s.table.now
}

// Persist says whether an accepted session waits for its dialer however long that is away. The handler must
// then close it if the dialer is gone for good.
func (s *Session) Persist(patient bool) { s.patient = patient }

// Congested reports whether bulk data should wait, so that urgent messages never queue behind much.
func (s *Session) Congested() bool { return s.out.bytes >= BulkWindow }

// Greeted reports whether the peer has ever answered.
func (s *Session) Greeted() bool { return s.everUp }

// Ended reports whether either side has closed the session.
func (s *Session) Ended() bool { return s.closed }

// Connected reports whether the session has a connection.
func (s *Session) Connected() bool { return s.up }

// HungUp reports whether the peer's connection has ended since it last spoke, as a frozen peer's does not.
func (s *Session) HungUp() bool { return s.brokenAt >= s.heardAt }

// Connecting reports whether the first connection is yet to be made, or another is likely to be.
func (s *Session) Connecting() bool { return !s.everUp || !s.up && s.failures <= hopefulDials }

// Reconnecting reports whether the network has ended a connection that worked, and another is likely to be made.
func (s *Session) Reconnecting() bool { return s.everUp && s.HungUp() && s.Connecting() }

// Unreachable reports whether so many dials in a row have failed that nobody seems to listen.
func (s *Session) Unreachable() bool { return !s.Connected() && s.hopeless() }

// Settled reports whether the peer has everything that was sent.
func (s *Session) Settled() bool { return s.up && s.out.bytes == 0 }

// Acknowledged reports whether the peer has acknowledged a frame after a time.
func (s *Session) Acknowledged(after clock.Time) bool { return s.ackedAt > after }

// Silence is how long nothing has arrived, leaving out time when this process was not running.
func (s *Session) Silence(now clock.Time) time.Duration {
	return now - max(s.heardAt, s.table.awakeAt)
}

// Unleased is how long the peer has shown no lease while this process had one. It may still acknowledge
// frames, but none of its messages is delivered, and with no directory nobody else says that it is gone.
func (s *Session) Unleased(now clock.Time) time.Duration {
	if s.lapsedAt == 0 {
		return 0
	}
	return min(now-s.lapsedAt, s.table.LeasedFor(now))
}

// HeardSince reports whether the peer has sent anything after a time.
func (s *Session) HeardSince(t clock.Time) bool { return s.heardAt > t }

// Stalled reports whether the peer has taken far too long to acknowledge a frame.
func (s *Session) Stalled(now clock.Time) bool { return s.Waiting(now) > s.patience() }

// Waiting is how long frames have been out with no acknowledgement.
func (s *Session) Waiting(now clock.Time) time.Duration {
	if len(s.out.frames) == 0 || s.up && s.sent == s.out.acked { // what SendLater holds back is not late
		return 0
	}
	return now - max(s.waitingAt, s.table.awakeAt)
}

func (s *Session) patience() time.Duration {
	return minStall + min(s.Margin(), 2*maxRoundTrip)
}

// Arrivals returns how many frames have come from the peer since the last call, and whether the network has lost a packet of its.
func (s *Session) Arrivals() (frames int, lost bool) {
	frames, before := s.arrived, s.gaps
	s.arrived, s.gaps = 0, s.table.network.Gaps(s.conn)
	return frames, s.gaps > before
}

// Margin is what a deadline should allow for the session's delays.
func (s *Session) Margin() time.Duration { return s.roundTrips.margin() }

// Queueing is how long the latest round trip spent waiting, on the way or to be read.
func (s *Session) Queueing() time.Duration { return s.queueing.time() }

// Quickest is the shortest recent round trip.
func (s *Session) Quickest() time.Duration { return s.queueing.least() }

// QuickestEver is the shortest of all. A window must be sized by that, or its own queue would pass for a longer path, and widen it.
func (s *Session) QuickestEver() time.Duration { return s.queueing.quickestEver }

// Translate turns a deadline on our clock into one on the peer's clock that comes no later.
//
// The peer read its clock before its nonce arrived here, so any delay only makes the result
// earlier. That is why a promise may sit in a buffer and still be safe.
func (s *Session) Translate(deadline clock.Time) clock.Time {
	if !s.everUp || deadline <= s.nonceAt {
		return 0
	}
	return s.nonce + clock.Shorten(deadline-s.nonceAt)
}

// Proven reports whether the peer's name is certain to have no newer epoch. If not, it asks for proof.
func (s *Session) Proven(now clock.Time) bool {
	if now < s.provenUntil {
		return true
	}
	if !s.wantsProof && !s.closed {
		s.wantsProof, s.wantedAt = true, now
		s.touch()
	}
	return false
}

// Unproven is how long ago the peer's longest proof ran out. One that arrived too late counts.
func (s *Session) Unproven(now clock.Time) time.Duration { return now - s.provenUntil }

// Close ends the session after what has been sent. The handler hears no more of it.
func (s *Session) Close() {
	if s.closed {
		return
	}
	s.out.closeFrame()
	if s.out.reserve(frameBye, 0); s.table.retired {
		s.out.reserve(frameBye, 1)[0] = 1
	}
	s.touch()
	s.closed, s.held, s.wantsProof = true, nil, false
	s.table.uncache(s)
}

// flush sends new frames, or a bare header if the peer is owed one.
func (s *Session) flush(now clock.Time) {
	t := s.table
	if s.waitingAt == clock.Never || s.sent == s.out.acked && (s.up || len(s.out.frames) == 0) {
		s.waitingAt = now
	}
	s.out.closeFrame()
	if !s.up {
		return
	}
	frames, unsent := t.batch[:0], s.out.frames[s.sent-s.out.acked:]
	s.noteFlown(s.sent, now)
	for _, frame := range unsent {
		s.sent++
		if s.sent <= s.flight.last && frame.bytes[0] == frameData {
			frame.bytes[0] = frameFlight
		}
		frames = append(frames, frame.bytes)
		s.stamp(frame.bytes, frame.bytes[0], now)
	}
	ask := s.asks(now)
	if ask || s.owesAck && len(frames) == 0 {
		kind := uint8(frameAck)
		if ask {
			kind, s.askedAt, s.askStands = frameAsk, now, true
		}
		s.stamp(t.bare[:], kind, now)
		frames = append(frames, t.bare[:])
	}
	if len(frames) > 0 {
		s.owesAck, s.unacked, s.spokeAt = false, 0, now
		s.send(frames, unsent)
	}
	clear(frames)
	t.batch = frames
}

// asks reports whether it is time to ask for proof. The interval grows while none comes, since the peer
// may be too busy to read. One that lacks a lease remembers the question, and answers when it has one.
func (s *Session) asks(now clock.Time) bool {
	switch since := now - s.askedAt; {
	case !s.wantsProof:
		return false
	case s.askStands:
		return since >= maxAskEvery && s.table.repeatedAsks.Take(now)
	default:
		return since >= min(max((now-s.wantedAt)/2, askEvery), maxAskEvery)
	}
}

func (s *Session) stamp(frame []byte, kind uint8, now clock.Time) {
	t := s.table
	// A closed session gives no longer proof than it has, so that waiting for that to end is finite.
	if !s.closed || s.promised == 0 {
		s.promised = max(s.promised, min(t.leaseEnd, now+MaxProof))
	}
	h := header{
		kind: kind, sequence: s.sent, received: s.received, sentAt: now,
		echo: s.nonce + now - s.nonceAt, proof: s.Translate(min(s.promised, t.leaseEnd)),
	}
	t.codec.StartWriting(frame[:0])
	h.fields(&t.codec)
}
