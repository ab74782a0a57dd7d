// Package owner is a gateway's state machine: it routes the generations that it accepted, repairs
// their routes and releases their tokens. It does no I/O.
//
// Its invariants:
//
//   - A generation's history only grows.
//   - Each stage of a generation has one current binding and at most one spare.
//   - A spare becomes current only after the old binding is fenced and all its readers are sealed.
//
// Right tokens rest on seals and cursors alone. Clocks only decide when a binding is fenced, and
// so that no step runs twice.
package owner

import (
	"log/slog"
	"math/rand/v2"
	"slices"
	"time"

	"fernhollow.example/baton/internal/base/blocks"
	"fernhollow.example/baton/internal/base/codec"
	"fernhollow.example/baton/internal/base/ids"
	"fernhollow.example/baton/internal/policy/placement"
	"fernhollow.example/baton/internal/protocol/flow"
	"fernhollow.example/baton/internal/protocol/link"
	"fernhollow.example/baton/internal/protocol/roster"
	"fernhollow.example/baton/internal/protocol/wire"
	"fernhollow.example/baton/internal/runtime/clock"
	"fernhollow.example/baton/internal/verify/audit"
	"fernhollow.example/baton/model"
)

// DefaultPermit is the usual Config.Permit.
const DefaultPermit = 120 * time.Millisecond

const (
	tickEvery = 20 * time.Millisecond
	// ticksPerRound is how many ticks it takes to tend every generation once.
	ticksPerRound = 10
)

// Config sets an owner up.
type Config struct {
	Spec model.Spec
	// Permit is the length of a permit on a quiet link.
	Permit         time.Duration
	Standby        placement.Standby
	MaxGenerations int
	Random         *rand.Rand
	// Audit may be nil.
	Audit  audit.Recorder
	Logger *slog.Logger
}

// Stats are an owner's gauges and counters.
type Stats struct {
	// Live counts generations. Exposed ones should have a standby for some stage and lack it.
	Live, Exposed                          int
	Accepted, Completed, Cancelled, Failed uint64
	RefusedNoStage, RefusedOverloaded      uint64
	Tokens                                 uint64
	// Fenced counts positions that came from a binding after it was sealed.
	Fenced uint64
	// Failovers and Handovers count stages of generations that moved, without and with the help
	// of their holder. Evictions count holders that lost all of this owner's work at once.
	Failovers, Handovers, Evictions uint64
	Suspicions, Complaints          uint64
	// ReplicasNeeded is this gateway's part of the replicas that the demand needs, refused demand included.
	ReplicasNeeded float64
}

// Owner owns generations. It is not safe for concurrent use.
type Owner struct {
	config      Config
	fingerprint string
	links       *link.Table
	coder       wire.Coder
	historyPool *blocks.Pool
	stats       Stats

	view      view
	fleet     *placement.Fleet
	peers     map[uint64]*peer // by instance
	linked    []*peer          // those with a session
	margin    time.Duration    // see measureMargin
	calmUntil clock.Time       // no move that can wait starts before then
	fenceAt   clock.Time       // when the next suspect's permit ends, which streams are waiting for
	waryUntil clock.Time       // see placement.Fleet.Wary
	isolation
	strain
	samples []time.Duration

	massLossAt clock.Time // see noteEviction; 0 if there has been none

	generations []*Generation
	byID        ids.Map[Generation]
	bindings    map[uint64]*binding
	congested   flow.Waiting[*binding]
	positions   int // what all histories may grow to
	lastID      uint64
	route       []*placement.Holder

	tickedAt, stallsCheckedAt clock.Time
	round                     round
}

// New returns an owner, which does nothing until Start.
func New(config Config) *Owner {
	return &Owner{
		config: config, fingerprint: roster.Fingerprint(config.Spec), historyPool: blocks.NewPool(model.TokenBytes),
		fleet: placement.NewFleet(config.Spec.Stages, config.Random), peers: map[uint64]*peer{},
		view: view{stages: map[string]*peer{}}, bindings: map[uint64]*binding{},
		isolation: isolation{darkStage: noStage}, fenceAt: clock.Never, lastID: config.Random.Uint64() >> 1, route: make([]*placement.Holder, config.Spec.Stages),
	}
}

// Stop parts every generation from its route, because the instance is over. Its table is thrown
// away unflushed, so holders keep their state for a while.
func (o *Owner) Stop(now clock.Time) {
	for _, g := range o.generations {
		o.unroute(g, audit.Cancelled, now)
	}
	for _, p := range o.linked {
		p.link, p.health, p.permitUntil, p.Answering = nil, health{}, 0, false
		p.Report = wire.Report{} // with no link, nothing would ever correct it
		p.refit(now)
	}
	o.linked, o.darkStage = nil, noStage
}

// Start gives the owner the links of a new instance. Generations that outlived the last one go on
// as a client's resume would: under new ids, from the state that stages still hold.
func (o *Owner) Start(links *link.Table) { o.links = links }

// Name is the name that the owner holds, if any.
func (o *Owner) Name() string { return o.links.Identity().Name }

// Live is the number of generations.
func (o *Owner) Live() int { return len(o.generations) }

// Stats returns the present figures.
func (o *Owner) Stats() Stats {
	stats := o.stats
	if stats.Live = len(o.generations); stats.Live == 0 {
		stats.Exposed = 0
	}
	return stats
}

// Generations returns the live generations.
func (o *Owner) Generations() []*Generation { return slices.Clone(o.generations) }

func (o *Owner) newID() uint64 {
	o.lastID++
	return o.lastID
}

// Message implements link.Handler.
func (o *Owner) Message(s *link.Session, bytes []byte, now clock.Time) error {
	message, payload, err := o.coder.Decode(bytes)
	p, ok := s.User.(*peer)
	if err != nil || !ok {
		return codec.ErrMalformed
	}
	switch m := message.(type) {
	case *wire.Data:
		return o.takeTokens(s, m, payload, now)
	case *wire.Subscribe:
		o.with(m.Reader, func(b *binding) { o.subscribe(b, m, now) })
	case *wire.Credit:
		o.with(m.Reader, func(b *binding) { o.credit(b, m) })
	case *wire.Unsubscribe:
		o.with(m.Reader, func(b *binding) { b.feed.Link = nil })
	case *wire.Report:
		o.takeReport(p, m, now)
	case *wire.Ready:
		o.with(m.Binding, func(b *binding) { o.takeReady(b, now) })
	case *wire.Yielded:
		o.with(m.Binding, func(b *binding) { o.takeYielded(b, m, now) })
	case *wire.Sealed:
		o.with(m.Reader, func(b *binding) { o.takeSealed(b, m, now) })
	case *wire.Dropped:
		o.with(m.Binding, func(b *binding) { o.takeDropped(b, m.Cause, now) })
	case *wire.Complaint:
		o.takeComplaint(o.bindings[m.Reader], o.bindings[m.Source], now)
	default:
		return codec.ErrMalformed
	}
	return nil
}

// with applies a reply, unless the owner has ended the binding since the holder sent it.
func (o *Owner) with(id uint64, apply func(*binding)) {
	if b := o.bindings[id]; b != nil {
		apply(b)
	}
}

// Tick does what has come due. Call it after every event, and at Deadline.
func (o *Owner) Tick(now clock.Time) {
	o.congested.Retry(o.pump)
	if now >= o.nextTick() {
		o.tickedAt = now
		o.watchPeers(now)
		o.endStalled(now)
		o.tendSome(now)
	}
}

// Deadline is the latest time for the next Tick.
func (o *Owner) Deadline() clock.Time {
	switch {
	case len(o.generations) > 0:
		return o.nextTick()
	case len(o.linked) > 0:
		return o.tickedAt + time.Second
	}
	return clock.Never
}

func (o *Owner) nextTick() clock.Time { return min(o.tickedAt+tickEvery, o.fenceAt) }

func (o *Owner) record(event audit.Event, g *Generation, now clock.Time) {
	if o.config.Audit != nil {
		event.At, event.Generation = now, g.id
		o.config.Audit.Record(event)
	}
}
