// Package owner is the safety half of a gateway: it holds generations and their bindings, replaces
// bindings, and releases tokens. It does no I/O, and it decides nothing. Where things run, and when a
// holder is given up, is for a [Policy], which acts through the methods in verbs.go.
//
// Its invariants hold whatever the policy does:
//
//   - The part of a generation's history that its client has been given only grows.
//   - Each stage of a generation has one current binding and a list of copies, of which the first, its spare, could take over.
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

	"fernhollow.example/baton/endpoint/link"
	"fernhollow.example/baton/internal/base/blocks"
	"fernhollow.example/baton/internal/base/codec"
	"fernhollow.example/baton/internal/base/ids"
	"fernhollow.example/baton/internal/record"
	"fernhollow.example/baton/internal/roster"
	"fernhollow.example/baton/internal/sys/clock"
	"fernhollow.example/baton/internal/wire"
	"fernhollow.example/baton/internal/wire/flow"
	"fernhollow.example/baton/model"
)

// Policy is told what happens. Its methods must not call the owner's verbs.
type Policy interface {
	// Terms gives what a holder's next permit should say.
	Terms(p *Peer) Terms
	// Heard gets a holder's wire.Report, wire.Kept, wire.Warning, wire.Crashed and wire.Located messages, and those about checks.
	Heard(p *Peer, m wire.Message, now clock.Time)
	// Closed reports the end of a holder's session, and Evicted that it has lost all of this owner's work.
	Closed(p *Peer, why link.Reason, now clock.Time)
	Evicted(p *Peer, now clock.Time)
	// Lost reports a binding that ended unasked. An error makes its generation fail.
	Lost(b *Binding, how Loss, now clock.Time) error
	// Diverged reports a binding that has not reproduced the results of another.
	Diverged(b *Binding)
	// Isolation says how a stage's next binding is to run.
	Isolation(g *Generation, stage int) wire.Isolation
	// Keeps says whether holders are to store a generation that is ending.
	Keeps(g *Generation) bool
	// Changed reports that a generation's bindings have changed, or that it has lost its route.
	Changed(g *Generation)
	// Unrouted reports that a generation is about to give up all its bindings. It may then end, or be launched again.
	Unrouted(g *Generation, completed bool, now clock.Time)
	Ended(g *Generation, err error, now clock.Time)
}

// Config sets an owner up.
type Config struct {
	Spec   model.Spec
	Policy Policy
	Random *rand.Rand
	// ClockStart is when the owner's clock read zero, since 1970. An error only changes whose generations are preempted first.
	ClockStart time.Duration
	// Audit may be nil.
	Audit  record.Recorder
	Logger *slog.Logger
}

// Counts are an owner's counters.
type Counts struct {
	Completed, Cancelled, Failed, Tokens uint64
	// Fenced counts positions that came from a binding after it was sealed.
	Fenced uint64
	// Replayed counts the tokens of resumes that took a pass each, though some stage had stepped on them. No transcript had those.
	Replayed uint64
	// Failovers and Handovers count stages of generations that moved, without and with the help
	// of their holder. Evictions count holders that lost all of this owner's work at once.
	Failovers, Handovers, Evictions uint64
}

// Owner owns generations. It is not safe for concurrent use.
type Owner struct {
	config      Config
	links       *link.Table
	coder       wire.Coder
	historyPool *blocks.Pool
	counts      Counts
	convicted   wire.Makers
	reusedFrom  map[uint32]int // see TakeReusedMakers
	longestNote int            // with its overhead, or 0 until a request that may have notes has had a token

	linked  []*Peer
	revoked []*Peer // whose permits are running out

	generations []*Generation
	resting     int           // how many of those are
	relaunching []*Generation // of the last instance; see dropRelaunched
	byID        ids.Map[Generation]
	bindings    map[uint64]*Binding
	congested   flow.Waiting[*Binding]
	detours     detours
	custody     custody
	lastID      uint64
	scope       roster.Scope
	questions   []wire.Question // room for Locate

	lackingNotes    flow.Waiting[*noteFeed]
	stallsCheckedAt clock.Time
	tickedAt        clock.Time // or 0 if it had no generations then
	withholds       bool       // see Withhold
}

// New returns an owner, which does nothing until Start.
func New(config Config) *Owner {
	return &Owner{
		config: config, historyPool: blocks.NewPool(model.TokenBytes), bindings: map[uint64]*Binding{}, lastID: config.Random.Uint64() >> 1,
		detours: detours{},
	}
}

// Start gives the owner the links of a new instance.
func (o *Owner) Start(links *link.Table) { o.links = links }

// Stop parts every generation from its route, because the instance is over. Its table is thrown
// away unflushed, so holders keep their state for a while, and a new Launch finds it as a resume would.
func (o *Owner) Stop(now clock.Time) {
	for _, g := range o.generations {
		if g.Routed() {
			g.seekAgain()
		}
		o.unroute(g, record.Cancelled, wire.Unbind{}, now)
		g.resumed = true
	}
	o.relaunching = o.Generations()
	for _, p := range o.linked {
		p.link, p.permit, p.awaited, p.held = nil, permit{term: p.permit.term}, false, false
	}
	o.linked, o.revoked = nil, nil
}

// Counts returns the counters.
func (o *Owner) Counts() Counts { return o.counts }

// Live is the number of generations.
func (o *Owner) Live() int { return len(o.generations) }

// Serving is the number of those that still have a client. The others count as cancelled.
func (o *Owner) Serving() int { return len(o.generations) - o.resting }

// Generation returns one of the live generations, whose order changes when one ends.
func (o *Owner) Generation(index int) *Generation { return o.generations[index] }

// Generations returns the live generations.
func (o *Owner) Generations() []*Generation { return slices.Clone(o.generations) }

func (o *Owner) newID() uint64 {
	o.lastID++
	return o.lastID
}

// Message implements link.Handler.
func (o *Owner) Message(s *link.Session, bytes []byte, now clock.Time) error {
	message, payload, err := o.coder.Decode(bytes)
	p, ok := s.User.(*Peer)
	if err != nil || !ok {
		return codec.ErrMalformed
	}
	switch m := message.(type) {
	case *wire.Data:
		if !flow.IsStale(&o.coder, s, m) && !o.detours.passToReader(m.Pair, bytes) {
			return o.takeTokens(s, m, payload, nil, now)
		}
	case *wire.Drafted:
		if !flow.IsStale(&o.coder, s, &m.Data) && !o.detours.passToReader(m.Pair, bytes) {
			return o.takeDrafted(s, m, payload, now)
		}
	case *wire.Subscribe:
		if m.SourceStage() >= 0 {
			o.beginDetour(s, m, now)
			return nil
		}
		if m.Refill {
			o.subscribeRefill(p, m)
		}
		o.with(m.Reader, func(b *Binding) { o.subscribe(b, m, now) })
	case *wire.Repeat:
		o.detours.passToReader(m.Pair, bytes)
	case *wire.Credit:
		if !o.passToSource(m, m.Pair, now) {
			o.credit(m)
		}
	case *wire.Unsubscribe:
		if !o.passToSource(m, m.Pair, now) {
			o.unsubscribe(m.Pair)
		}
	case *wire.Report:
		o.takeReport(p, m, now)
	case *wire.Kept, *wire.IdleTurns, *wire.Warning, *wire.Crashed, *wire.Located, *wire.Introductions, *wire.Claimed, *wire.FoundTurn,
		*wire.Judged, *wire.Answers, *wire.Pages, *wire.Passed, *wire.Checked, *wire.Convictions:
		o.config.Policy.Heard(p, m, now)
	case *wire.Remnant:
		m.Disown(s)
		o.custody.take(p, m, payload, now)
	case *wire.Ready:
		o.with(m.Binding, func(b *Binding) { o.takeReady(b, m, now) })
	case *wire.Advanced:
		o.with(m.Binding, func(b *Binding) { o.takeAdvanced(b, m, now) })
	case *wire.Secured:
		if b := o.bindings[m.Reader]; !o.passToSource(m, m.Pair, now) && b != nil && (b.peer != p || m.Source == 0) { // a copy's source speaks for it, until it is loaded at once
			o.takeSecured(b, m, now)
		}
	case *wire.Reused:
		o.with(m.Binding, func(b *Binding) { o.takeReused(b, m, now) })
	case *wire.Transcribed:
		if !m.Outputs || !s.Disowned() {
			o.takeTranscribed(m, now)
		}
	case *wire.InCall:
		o.with(m.Binding, func(b *Binding) { b.call, b.unannounced = *m, false })
	case *wire.Yielded:
		o.with(m.Binding, func(b *Binding) { o.takeYielded(b, m, now) })
	case *wire.Preempt:
		o.with(m.Binding, func(b *Binding) { o.takePreempt(b, m) })
	case *wire.Saved:
		o.with(m.Binding, func(b *Binding) { b.generation.takeSaved(m) })
	case *wire.Paused:
		o.with(m.Binding, func(b *Binding) { o.takePaused(b, m) })
	case *wire.Vacated:
		o.with(m.Binding, (*Binding).takeVacated)
	case *wire.NoRoom:
		o.with(m.Binding, func(b *Binding) { o.takeNoRoom(b, m) })
	case *wire.Sealed:
		o.with(m.Reader, func(b *Binding) { o.takeSealed(b, m, now) })
	case *wire.Dropped:
		o.with(m.Binding, func(b *Binding) { o.takeDropped(b, m, now) })
	default:
		return codec.ErrMalformed
	}
	return nil
}

// with applies a reply, unless the owner has ended the binding since the holder sent it.
func (o *Owner) with(id uint64, apply func(*Binding)) {
	if b := o.bindings[id]; b != nil {
		apply(b)
	}
}

// Tick does what has come due. Call it after every event, at Deadline, and often while there are generations.
func (o *Owner) Tick(now clock.Time) {
	o.congested.Retry(o.pump, func(b *Binding) int { return b.feed.Next() })
	o.lackingNotes.Retry(o.sendEarlierNotes, func(f *noteFeed) int { return -f.unsent }) // second, so that no rebuild waits for them
	if len(o.revoked) > 0 {
		o.evictFenced(now)
	}
	o.endStalled(now)
	o.accountForPause(now)
}

// accountForPause records a gap between ticks, in which holders had no answers through no fault of their own.
func (o *Owner) accountForPause(now clock.Time) {
	const shortest = 60 * time.Millisecond
	if gap := now - o.tickedAt; gap >= shortest && o.tickedAt != 0 && o.config.Audit != nil {
		o.config.Audit.Record(record.Lapsed(record.Paused, 0, gap, now))
	}
	if o.tickedAt = 0; len(o.generations) > 0 {
		o.tickedAt = now
	}
}

// Deadline is when the next revoked permit ends.
func (o *Owner) Deadline() clock.Time {
	deadline := clock.Never
	for _, p := range o.revoked {
		deadline = min(deadline, p.permit.until)
	}
	return deadline
}

func (o *Owner) record(event record.Event, g *Generation, now clock.Time) {
	if o.config.Audit != nil {
		event.At, event.Generation = now, g.id
		o.config.Audit.Record(event)
	}
}
