// Package holder is a stage's state machine. It does no I/O and never calls the model itself:
// its driver takes a [Job] from Next, runs it, and hands it to Finish.
//
// Its invariants:
//
//   - A binding computes each position once, in order.
//   - A step starts only under a live lease, a live permit and a current binding, checked in Next.
//   - Nothing beyond what downstream consumed is computed or served before the log has matched it.
//   - A binding's log is kept until its owner unbinds it or is lost, so any reader can start over.
package holder

import (
	"log/slog"
	"time"

	"fernhollow.example/baton/internal/base/blocks"
	"fernhollow.example/baton/internal/base/codec"
	"fernhollow.example/baton/internal/base/ids"
	"fernhollow.example/baton/internal/protocol/flow"
	"fernhollow.example/baton/internal/protocol/link"
	"fernhollow.example/baton/internal/protocol/wire"
	"fernhollow.example/baton/internal/runtime/clock"
	"fernhollow.example/baton/internal/verify/audit"
	"fernhollow.example/baton/model"
)

// DefaultWindow is the usual Config.Window.
const DefaultWindow = 512 << 10

// Config sets a holder up.
type Config struct {
	Spec  model.Spec
	Stage int
	// Memory is the most bytes that bindings may reserve for state and logs.
	Memory int64
	// Window is the bytes that a binding lets its source send ahead.
	Window int
	// Audit may be nil.
	Audit  audit.Recorder
	Logger *slog.Logger
}

// Stats are a holder's gauges and counters.
type Stats struct {
	// Live and Spares count bindings.
	Live, Spares  int
	ReservedBytes int64
	HeldBytes     int64 // the state and logs of the positions that bindings have so far
	// Steps, Rebuilt, Copied, Reused and Fenced count positions.
	Steps, Rebuilt, Copied, Reused, Fenced uint64
	Batches, Declined, Diverged            uint64
	// Busy is the time spent in the model.
	Busy time.Duration
	// Waiting is the number of bindings with work to do, and Backlog the model's time for it.
	Waiting      int
	Backlog, Lag time.Duration
}

// Holder runs one stage for any number of owners. It is not safe for concurrent use.
type Holder struct {
	config Config
	links  *link.Table
	coder  wire.Coder
	stats  Stats

	inputPool, logPool *blocks.Pool
	inBytes, outBytes  int
	inWindow           int // Config.Window in positions

	owners       []*owner
	bindings     []*binding
	byID         ids.Map[binding]
	byGeneration map[uint64]*binding
	delayedKept  []*binding // see kept.delayedIn
	early        []*feed    // subscriptions that came before their source's Bind
	congested    flow.Waiting[*binding]

	reservedCurrent int64
	draining        bool
	checkedAt       clock.Time

	scheduler
	delays delayLine
}

// New returns a holder, which does nothing until Start.
func New(config Config) *Holder {
	h := &Holder{
		config: config, inBytes: config.Spec.InBytes(config.Stage), outBytes: config.Spec.OutBytes(config.Stage),
		byGeneration: map[uint64]*binding{},
	}
	h.inWindow = max(config.Window/h.inBytes, 2)
	h.inputPool, h.logPool = blocks.NewPool(h.inBytes), blocks.NewPool(h.outBytes)
	return h
}

// Start gives the holder the links of a new instance.
func (h *Holder) Start(links *link.Table) { h.links = links }

// Stop drops everything, because the instance is over. Its table is thrown away unflushed.
func (h *Holder) Stop(now clock.Time) {
	for len(h.owners) > 0 {
		h.loseOwner(h.owners[0], now)
	}
	h.early = nil
}

// Drain tells owners to move their generations elsewhere.
func (h *Holder) Drain(now clock.Time) {
	h.draining = true
	for _, o := range h.owners {
		h.report(o, now)
	}
}

// Empty reports whether the holder has no bindings.
func (h *Holder) Empty() bool { return len(h.bindings) == 0 }

// Live is the number of generations that the holder runs.
func (h *Holder) Live() int { return h.stats.Live }

// Stats returns the present figures.
func (h *Holder) Stats() Stats {
	stats := h.stats
	var report wire.Report
	h.weigh(&report)
	stats.Backlog, stats.Lag = report.Backlog, h.lag
	for i := range h.queues {
		stats.Waiting += h.queues[i].len()
	}
	for _, b := range h.bindings {
		stats.HeldBytes += int64(b.log.Len()) * int64(h.config.Spec.StateBytes+h.outBytes)
	}
	return stats
}

// Message implements link.Handler.
func (h *Holder) Message(s *link.Session, bytes []byte, now clock.Time) error {
	message, payload, err := h.coder.Decode(bytes)
	if err != nil {
		return err
	}
	switch m := message.(type) {
	case *wire.Data:
		return h.takeData(s, m, payload, now)
	case *wire.Copy:
		return h.takeCopy(s, m, payload, now)
	case *wire.Subscribe:
		return h.subscribe(s, m, now)
	case *wire.Credit:
		h.credit(m)
	case *wire.Unsubscribe:
		h.unsubscribe(s, m.Pair)
	case *wire.Permit:
		h.permit(h.ownerOf(s), m, now)
	case *wire.Bind:
		return h.bind(h.ownerOf(s), m, now)
	case *wire.Warm:
		h.links.Open(m.Peer, now)
	case *wire.Yield:
		h.with(m.Binding, func(b *binding) { h.yield(b) })
	case *wire.Seal:
		h.with(m.Reader, func(b *binding) { h.seal(b, m) })
	case *wire.Activate:
		h.with(m.Binding, func(b *binding) { h.activate(b, m, now) })
	case *wire.Rewire:
		h.with(m.Binding, func(b *binding) { h.read(b, m.Source, now) })
	case *wire.Unbind:
		h.with(m.Binding, func(b *binding) { h.drop(b, now) })
	default:
		return codec.ErrMalformed
	}
	return nil
}

// with applies an order, unless the holder has dropped the binding since the owner gave it.
func (h *Holder) with(id uint64, apply func(*binding)) {
	if b := h.byID.Get(id); b != nil {
		apply(b)
	}
}

// Closed implements link.Handler.
func (h *Holder) Closed(s *link.Session, why link.Reason, now clock.Time) {
	if o, ok := s.User.(*owner); ok {
		h.loseOwner(o, now)
	}
	h.loseLink(s, why)
}

// Tick does what has come due. Call it after every event, and at Deadline.
func (h *Holder) Tick(now clock.Time) {
	h.releaseDue(now)
	h.congested.Retry(h.pump)
	h.tendOwners(now)
	if now-h.checkedAt >= checkLinksEvery {
		h.checkedAt = now
		h.checkLinks(now)
	}
}

// Deadline is the latest time for the next Tick.
func (h *Holder) Deadline() clock.Time {
	deadline := h.delays.deadline()
	for _, o := range h.owners {
		if o.bindings > 0 {
			deadline = min(deadline, o.reportAt)
		}
	}
	return deadline
}

func (h *Holder) record(kind audit.Kind, b *binding, from, count int, sum uint32, now clock.Time) {
	if h.config.Audit != nil {
		h.config.Audit.Record(h.event(kind, b, from, count, sum, now))
	}
}

func (h *Holder) recordRead(kind audit.Kind, b *binding, s *link.Session, m *wire.Data, sum uint32, now clock.Time) {
	if h.config.Audit == nil {
		return
	}
	event := h.event(kind, b, m.From, m.Count, sum, now)
	event.Name, event.Epoch = s.Peer().Name, s.Peer().Epoch
	if m.Source != b.generation {
		event.Source = m.Source
	}
	h.config.Audit.Record(event)
}

func (h *Holder) event(kind audit.Kind, b *binding, from, count int, sum uint32, now clock.Time) audit.Event {
	return audit.Event{
		Kind: kind, At: now, Generation: b.generation, Stage: h.config.Stage, Binding: b.id,
		From: from, Count: count, Value: uint64(sum),
	}
}
