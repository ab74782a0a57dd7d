package link

import (
	"log/slog"
	"math/rand/v2"
	"slices"
	"time"

	"fernhollow.example/baton/directory"
	"fernhollow.example/baton/internal/base/budget"
	"fernhollow.example/baton/internal/base/codec"
	"fernhollow.example/baton/internal/base/histogram"
	"fernhollow.example/baton/internal/sys/clock"
)

// MaxProof is the furthest that a proof reaches, however long the lease. So an instance that has
// stopped knows when nobody relies on its name any more.
const MaxProof = 10 * time.Second

// Table is all the sessions of one instance. It is not safe for concurrent use.
type Table struct {
	Stats Stats

	instance  uint64
	names     []Identity // every name that the instance has had; the last is the present one
	leaseEnd  clock.Time
	renewedAt clock.Time
	retired   bool
	owedTill  clock.Time // the end of the proofs that were given and not handed back

	network   Network
	gatherer  Gatherer // the network, or nil
	handler   Handler
	previewer Previewer // the handler, or nil
	random    *rand.Rand
	log       *slog.Logger

	court   Court // may be nil
	juror   directory.Juror
	address string

	sessions []*Session
	shared   map[uint64]*Session // dialed by Open, by the peer's instance
	accepted map[uint64]*Session // by id
	conns    map[ConnID]*Session
	loose    []looseConn
	lastConn ConnID

	now, awakeAt, sweptAt clock.Time
	unleasedAt, redialAt  clock.Time
	busy                  bool // some session may need sweeps
	hopeless              int  // sessions that were, at the last sweep

	repeatedAsks budget.Budget
	cable        cable
	probes       []*probe
	bridges      map[ConnID]*bridge // by each of their connections
	lastQuestion uint64

	dirty, postponed, sweeping []*Session
	batch, tails               [][]byte
	previewed                  [PreviewSize][]byte
	bare                       [headerBytes]byte
	codec                      codec.Codec
	unread                     histogram.Durations // see noteDelivered
}

type looseConn struct {
	conn  ConnID
	since clock.Time
}

// NewTable returns the table of an instance that has no name yet.
func NewTable(instance uint64, network Network, handler Handler, random *rand.Rand, log *slog.Logger) *Table {
	previewer, _ := handler.(Previewer)
	gatherer, _ := network.(Gatherer)
	return &Table{
		instance: instance, network: network, gatherer: gatherer, handler: handler, previewer: previewer, random: random, log: log,
		shared: map[uint64]*Session{}, accepted: map[uint64]*Session{}, conns: map[ConnID]*Session{}, redialAt: clock.Never,
		repeatedAsks: budget.New(askBurst, maxAskEvery), bridges: map[ConnID]*bridge{},
	}
}

// Instance returns the number that the table was made with.
func (t *Table) Instance() uint64 { return t.instance }

// Identity returns the present name and epoch, or zero if there is none yet.
func (t *Table) Identity() Identity {
	if len(t.names) == 0 {
		return Identity{}
	}
	return t.names[len(t.names)-1]
}

// SetName gives the instance its first name or a new one, with the end of that name's lease.
// Proofs under an earlier name stay valid until that lease's end, so it must be kept until then.
func (t *Table) SetName(name Identity, leaseEnd, now clock.Time) {
	t.advance(now)
	if len(t.names) == 0 {
		t.awakeAt = now // nobody could be heard without a name
	}
	t.names, t.leaseEnd, t.renewedAt = append(t.names, name), leaseEnd, now
	for _, s := range t.sessions {
		s.announceName(now)
	}
}

// Renew extends the lease of the present name.
func (t *Table) Renew(leaseEnd, now clock.Time) {
	if !t.Leased(now) {
		t.unleasedAt = now
	}
	if leaseEnd > t.leaseEnd {
		t.leaseEnd, t.renewedAt = leaseEnd, now
	}
	for _, s := range t.sessions {
		if s.peerAsked {
			s.peerAsked, s.owesAck = false, true
			s.touch()
		}
	}
}

// Leased reports whether the instance's own lease is certain to be running.
func (t *Table) Leased(now clock.Time) bool { return now < t.leaseEnd }

// LeaseLeft is how long the lease is certain to run. It is negative once that has passed.
func (t *Table) LeaseLeft(now clock.Time) time.Duration { return t.leaseEnd - now }

// SinceRenewal is how long ago the lease was last extended.
func (t *Table) SinceRenewal(now clock.Time) time.Duration { return now - t.renewedAt }

// LeasedFor is how long this process has been running with a lease that never lapsed.
func (t *Table) LeasedFor(now clock.Time) time.Duration { return now - max(t.unleasedAt, t.awakeAt) }

// LeasedSince is when the lease last lapsed, whether or not this process has been running since.
func (t *Table) LeasedSince() clock.Time { return t.unleasedAt }

// Sessions returns the number of sessions.
func (t *Table) Sessions() int { return len(t.sessions) }

// Each calls visit with every session. visit must not open or close one.
func (t *Table) Each(visit func(*Session)) {
	for _, s := range t.sessions {
		visit(s)
	}
}

// QueuedBytes returns what all sessions have yet to get acknowledged.
func (t *Table) QueuedBytes() (bytes int) {
	for _, s := range t.sessions {
		bytes += s.out.bytes
	}
	return bytes
}

// Dial starts a new session. If vouch is set, the session ends with Exited when the peer does.
func (t *Table) Dial(peer Peer, vouch bool, now clock.Time) *Session {
	s := t.newSession(t.random.Uint64(), now)
	s.dialer, s.target, s.peer, s.vouch = true, peer, peer, vouch
	if t.retired {
		t.remove(s, true)
	} else {
		s.dial(now)
	}
	return s
}

// Open returns the session that all callers of Open share with a peer, and dials it if need be.
func (t *Table) Open(peer Peer, now clock.Time) *Session {
	s := t.shared[peer.Instance]
	if s == nil {
		s = t.Dial(peer, false, now)
		t.shared[peer.Instance] = s
	}
	s.usedAt = now
	return s
}

// Flush sends what sessions have queued. Call it last, after every event.
func (t *Table) Flush(now clock.Time) {
	for _, s := range t.dirty {
		s.dirty = false
		if !s.removed {
			s.flush(now)
			t.busy = t.busy || s.needsSweeps()
		}
	}
	clear(t.dirty)
	t.dirty = t.dirty[:0]
}

// Postpone is called in place of Flush. Later flushes pass over what is queued until Resume, except
// on a session that has something newer to send.
func (t *Table) Postpone() {
	for _, s := range t.dirty {
		s.dirty = false
		if !s.postponed {
			s.postponed, t.postponed = true, append(t.postponed, s)
		}
	}
	clear(t.dirty)
	t.dirty = t.dirty[:0]
}

// Resume undoes Postpone.
func (t *Table) Resume() {
	for _, s := range t.postponed {
		s.postponed = false
		s.touch()
	}
	clear(t.postponed)
	t.postponed = t.postponed[:0]
}

// Retired reports whether Retire has been called.
func (t *Table) Retired() bool { return t.retired }

// Retire says goodbye on every session and refuses new ones.
func (t *Table) Retire(now clock.Time) {
	t.retired = true
	for _, s := range slices.Clone(t.sessions) {
		if !s.closed {
			s.Close()
			t.handler.Closed(s, Left, now)
		}
	}
}

// Releasable reports whether a retired instance may free its name early, because every proof that
// it gave has been handed back or has run out.
func (t *Table) Releasable(now clock.Time) bool {
	return t.retired && len(t.sessions) == 0 && now >= t.owedTill
}

func (t *Table) newSession(id uint64, now clock.Time) *Session {
	s := &Session{table: t, id: id, heardAt: now, usedAt: now, connAt: now, askedAt: now - askEvery}
	t.sessions = append(t.sessions, s)
	return s
}

// end removes a session and tells the handler.
func (t *Table) end(s *Session, why Reason, now clock.Time) {
	wasOpen := !s.closed
	s.notePart(why == Left)
	t.remove(s, why == Exited)
	if wasOpen {
		t.handler.Closed(s, why, now)
	}
}

func (t *Table) remove(s *Session, proofReturned bool) {
	if s.removed {
		return
	}
	if !proofReturned {
		t.owedTill = max(t.owedTill, s.promised)
	}
	returnLoans(s.out.frames)
	s.closed, s.removed, s.up, s.held, s.out, s.flight = true, true, false, nil, outbox{}, flight{}
	t.hangUp(&s.conn)
	t.hangUp(&s.rival)
	t.hangUp(&s.bridging)
	t.hangUp(&s.watch)
	t.uncache(s)
	if !s.dialer {
		delete(t.accepted, s.id)
	}
	t.sessions = slices.DeleteFunc(t.sessions, func(other *Session) bool { return other == s })
}

func (t *Table) uncache(s *Session) {
	if t.shared[s.target.Instance] == s {
		delete(t.shared, s.target.Instance)
	}
}
