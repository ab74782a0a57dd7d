// Package relay has a request run by a gateway of another cell: the one that has its state or its prefix, or
// one that has room when its own is full. It does no I/O.
//
// The front is the gateway that has the client, and the back is the generation's owner. All streams between
// two gateways share one link, so their tokens share its writes. To the back, the front is a client that can
// resume. If the back is lost, the front does resume, and its own client notices only a wait.
//
// That wait is about 0.5 s after a freeze, or 2.5 s if all of that cell's gateways are silent. A front that has had no
// answer from any gateway for 3 s cuts a resumable stream, so that its client goes on elsewhere. The trace and the
// usage record stay at the front, and sums of metrics over gateways count the request once.
//
// A full cell relays only to one that is under 90% full, and otherwise refuses. A request that is too large for a
// cell's stages goes to a cell that can hold it. A proxy or a Go client that lists the gateways is told to send the
// request to the other cell itself, and its retries and resumes go straight there. For any other client's retry with a
// ticket, every cell is asked for the earlier try.
package relay

import (
	"time"

	"fernhollow.example/baton/endpoint/link"
	"fernhollow.example/baton/internal/base/budget"
	"fernhollow.example/baton/internal/gateway/owner"
	"fernhollow.example/baton/internal/roster"
	"fernhollow.example/baton/internal/sys/clock"
	"fernhollow.example/baton/internal/wire"
)

const (
	// lookEvery spaces out the looks at timers, while any runs.
	lookEvery = 20 * time.Millisecond
	// New requests beyond askBurst, and one in each askEvery, stay in their cell unasked. So a flood costs the others little.
	askBurst, askEvery = 2000, time.Millisecond
)

// Cell is the gateway's own part of the fleet, and what it knows of the rest.
type Cell interface {
	// Contacts has the gateways of each cell, best first. It has none for a cell whose stages this gateway uses.
	Contacts() [][]link.Peer
	// NameOf names a cell, as owner.Request.Cell does.
	NameOf(cell int) string
	// Admits returns the refusal that a small request would get here, or nil.
	Admits(now clock.Time) error
	// CellOf returns the cell that has a resume's state.
	CellOf(where owner.Whereabouts) (cell int, known bool)
	// Colleagues returns the contacts that could take a gateway's streams over. It may be one of them.
	Colleagues(gateway link.Peer) (contacts []link.Peer, listed bool)
	// Trail leads to whatever a contact may have launched.
	Trail(contact link.Peer) owner.Whereabouts
	// Stages is the model's.
	Stages() int
	// Series and Scope are as in package owner.
	Series() uint32
	Scope() roster.Scope
	// Lateness is how long a healthy process's answer may now wait, for this gateway or for a core.
	Lateness() time.Duration
	// CutOff reports whether the gateway refuses all work, since it does not reach the cluster.
	CutOff(now clock.Time) bool
	// TooLarge reports whether the request needs more memory than this cell's stages have.
	TooLarge(r *owner.Request) bool
	// Hints picks the prefixes of a prompt that a cell may have heard of, shortest first.
	Hints(r *owner.Request) []uint64
	Bid(request wire.Key, hints []uint64, now clock.Time) Bid
	// Find stops any try of a completion at this cell's stages, and later reports what they know of one. Stop cancels that.
	Find(tag wire.Tag, report func(found []Sighting, now clock.Time), now clock.Time)
	// VisitOrphans has Find ask the stages of the cells that have no gateway left too, for a while.
	VisitOrphans(now clock.Time)
	// Host starts a generation for another gateway.
	Host(r *owner.Request, sink owner.Sink, now clock.Time) (*owner.Generation, error)
	Cancel(g *owner.Generation, err error, now clock.Time)
	// Overflowed says that another cell has taken a request that this one had refused.
	Overflowed()
}

// Counts are a relay's counters, of the requests that other cells have accepted, or whose clients were sent there.
type Counts struct {
	// ToState went to the cell that has their state or their prefix, and ToRoom to one that had room.
	ToState, ToRoom uint64
	// Overflowed were counted as refused here, and have gone to such a cell or wait for its answer.
	Overflowed uint64
}

// Relay is one gateway's front and back. It is not safe for concurrent use.
type Relay struct {
	// BidTime is how long a new request waits for bids. A gateway that has lately taken longer is not waited for.
	BidTime time.Duration

	cell   Cell
	links  *link.Table
	coder  coder
	counts Counts

	backs      []*back
	byInstance map[uint64]*back   // the same
	streams    map[uint64]*Stream // by their present numbers
	waiting    []*Stream          // for bids, or for another try
	last       uint64             // of the numbers
	asks       budget.Budget
	searches   budget.Budget

	fronts   []*front
	draining bool

	lookedAt, roundAt clock.Time
}

// New returns a relay, which does nothing until Start.
func New(cell Cell) *Relay {
	return &Relay{
		BidTime: defaultBidTime, cell: cell, streams: map[uint64]*Stream{}, byInstance: map[uint64]*back{},
		asks: budget.New(askBurst, askEvery), searches: budget.New(searchBurst, searchEvery),
	}
}

// Start gives the relay the links of a new instance.
func (r *Relay) Start(links *link.Table) { r.links = links }

// Stop is for the end of an instance, with all its links. Call it after the owner's, so that holders keep their state.
func (r *Relay) Stop(now clock.Time) {
	for len(r.fronts) > 0 {
		r.loseFront(r.fronts[0], now)
	}
	r.backs = nil
	clear(r.byInstance)
	for _, s := range r.Streams() {
		s.presumeStarted()
		s.pause(now)
	}
}

// Counts returns the counters.
func (r *Relay) Counts() Counts {
	counts := r.counts
	for _, s := range r.streams {
		if s.chosen.overflow && !s.accepted && !s.request.MayQueue {
			counts.Overflowed++
		}
	}
	return counts
}

// Message takes the payload of a wire.Relayed.
func (r *Relay) Message(s *link.Session, bytes []byte, now clock.Time) error {
	number, m, err := r.coder.decode(bytes)
	if err != nil {
		return err
	}
	if b, dialed := s.User.(*back); dialed {
		return r.hearBack(b, number, m, now)
	}
	return r.hearFront(s, number, m, now)
}

// Closed takes the end of any session.
func (r *Relay) Closed(s *link.Session, why link.Reason, now clock.Time) {
	switch peer := s.User.(type) {
	case *back:
		peer.lost = peer.lost || why == link.Refused
		r.hangUp(peer, now)
	case *front:
		r.loseFront(peer, now)
	}
}

// Tick does what has come due. Call it after every event, and at Deadline.
func (r *Relay) Tick(now clock.Time) {
	passed := now - r.lookedAt
	if passed < lookEvery {
		return
	}
	r.lookedAt = now
	r.watchBacks(min(passed, 2*lookEvery), now) // of a longer gap, this process was idle or frozen for most
	r.watchFronts(passed, now)
	if now-r.roundAt >= owner.RoundTime {
		r.roundAt = now
		r.prune(now)
		r.tellProgress(now)
		r.endStuck(now)
	}
	r.tendWaiting(now)
}

// Deadline is the latest time for the next Tick.
func (r *Relay) Deadline() clock.Time {
	if len(r.streams)+len(r.fronts) == 0 && !r.awaitsAnswer() {
		return clock.Never
	}
	return r.lookedAt + lookEvery
}
