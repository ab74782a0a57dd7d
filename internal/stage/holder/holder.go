// Package holder is a stage's state machine. It does no I/O and never calls the model itself:
// its driver takes a [Job] from Next, runs it, and hands it to Finish. A [Scheduler] chooses
// what goes into each job.
//
// Its words:
//
//   - An owner is the gateway that steers a generation. A binding is one generation's use of this holder: see states.go.
//   - A binding reads its inputs from a source, which is the stage before. Its readers read its log of outputs.
//   - A current binding runs the steps. A spare is ready to replace it, as a standby that is sent copies of its
//     state, or by a rebuild. A spare that has replaced it is its heir.
//   - A result is the output of a step. It must outlast its state for as long as a resume could need it, or the step would run twice.
//   - A victim is a binding that is being preempted. It returns as a new launch of its generation.
//
// Its invariants:
//
//   - A binding computes each position once, in order.
//   - A step starts only under a live lease, a live permit and a current binding, checked in verbs.go.
//   - Nothing beyond what downstream consumed is computed or served before the log has matched it.
//   - A binding serves a reader from wherever it asks, and recomputes what its log lacks. See refill.go.
//   - A position enters the engine only once memory has been claimed for it.
package holder

import (
	"cmp"
	"log/slog"
	"math"
	"time"

	"fernhollow.example/baton/endpoint/link"
	"fernhollow.example/baton/internal/base/blocks"
	"fernhollow.example/baton/internal/base/codec"
	"fernhollow.example/baton/internal/base/ids"
	"fernhollow.example/baton/internal/record"
	"fernhollow.example/baton/internal/stage/store"
	"fernhollow.example/baton/internal/stage/warmup"
	"fernhollow.example/baton/internal/sys/clock"
	"fernhollow.example/baton/internal/sys/cputime"
	"fernhollow.example/baton/internal/wire"
	"fernhollow.example/baton/internal/wire/flow"
	"fernhollow.example/baton/model"
)

// DefaultWindow is the usual Config.Window, and how far the store is read ahead.
const DefaultWindow = 512 << 10

// Config sets a holder up.
type Config struct {
	Spec   model.Spec
	Stage  int
	Limits model.Limits
	// Overlaps is as in model.Overlapping.
	Overlaps bool
	// ForkBlock is as in model.Forking, or 0.
	ForkBlock int
	// Drafts is from model.DraftsOf.
	Drafts int
	// WarmUpPace and WarmUpCall are as in wire.Report.
	WarmUpPace, WarmUpCall time.Duration
	// Sample is nil if the engine gets no made-up input, and so is not checked.
	Sample *warmup.Sample
	// Memory is the most bytes for state, logs and the store.
	Memory int64
	// Disk takes what the store need not keep in memory. It may be nil.
	Disk store.Disk
	// KeepTurns is how long a finished turn is stored. 0 stores none.
	KeepTurns time.Duration
	// Cores is the number that the machine has, or 0 if it is unknown.
	Cores int
	// CPUTimes reads the process's totals. It may be nil.
	CPUTimes func() cputime.Times
	// IdleTime reads the total of the machine's cores, or 0 if it is unknown. It must be set if CPUTimes is.
	IdleTime func() time.Duration
	// Window is the bytes that a binding lets its source send ahead, at least.
	Window int
	// FarSource is the least round trip to a source that reports tell of. At 0 they tell of none.
	FarSource time.Duration
	// Audit may be nil.
	Audit  record.Recorder
	Logger *slog.Logger
}

// Stats are a holder's gauges and counters.
type Stats struct {
	// Live and Spares count bindings.
	Live, Spares int
	// ReservedBytes is what the live ones are expected to grow to.
	ReservedBytes int64
	// HeldBytes is the state, logs, remnants and stored chunks in memory, and DiskBytes the chunks on the disk.
	HeldBytes, DiskBytes int64
	// KeptBytes is the finished turns, wherever they are.
	KeptBytes int64
	// UncopiedBytes is the state of running generations that no standby has been sent. SecondUncopiedBytes is
	// what no second one has, of the generations that would take over MaxExposed to rebuild.
	UncopiedBytes, SecondUncopiedBytes int64
	// Steps, Rebuilt, Copied, Reused and Fenced count positions.
	Steps, Rebuilt, Copied, Reused, Fenced uint64
	Batches, Declined, Diverged            uint64
	// Drafts counts the positions that ran on a guess. DraftsKept counts those that were right, which are among the Steps.
	Drafts, DraftsKept uint64
	// FailedCalls counts the engine's errors and panics, and Preemptions the times that a generation
	// had to give up its memory for an older one.
	FailedCalls, Preemptions uint64
	// Busy is the time spent in the model.
	Busy time.Duration
	// Checks counts the answers to made-up inputs, and Checking is their part of Busy.
	Checks   uint64
	Checking time.Duration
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
	store  *store.Store

	inputPool, logPool           *blocks.Pool
	inBytes, outBytes, copyBytes int // of one position
	chunkPositions               int
	// copiesLog is as in wire.CopiesLog, and sourceCopiesLog is that of the stage before.
	copiesLog, sourceCopiesLog bool
	// Likewise for wire.SumsTokens.
	sumsTokens, sourceSumsTokens bool

	owners     []*owner
	roomClaims []*roomClaim // the oldest first
	warnings   []relayedWarning
	bindings   []*binding
	byID       ids.Map[binding]
	early      []*feed    // subscriptions that came before their source's Bind
	fetching   []*binding // waiting for the store
	congested  flow.Waiting[*binding]
	refilling  []*binding // whose readers need forgotten outputs
	refills    uint64     // how many there have been

	savedNotes savedNotes
	savedNames savedNames

	draining, halting   bool
	expected            expected
	drainWatch          drainWatch
	tickedAt, checkedAt clock.Time
	recomputedBy        clock.Time    // see giveUpOnSlowReads
	readPace            time.Duration // wire.Report.Read

	scheduler Scheduler
	costs     Costs
	job, side Job  // see side.go
	unflushed bool // Next has sent messages
	unclosed  unclosed

	delays    delayLine
	engine    engineRecord
	probes    probes
	judgement judgement
	memory    memory
	cache     cache
	prefixes  prefixes
	remnants  remnants
	resumes   resumeLog
	cacheMove cacheMove
	reports   reports
	cpu       cpuMeter
	stopwatch stopwatch

	transcripts   transcripts
	outgoing      outgoing
	introductions introductions

	draftedPayload []byte // room for one

	copyWindows map[*link.Session]*copyWindow
	unheard     map[*link.Session]clock.Time // see checkLinks
}

// New returns a holder, which does nothing until Start.
func New(config Config, newScheduler func(*Holder) Scheduler) *Holder {
	spec := config.Spec
	config.Limits.Steps, config.Limits.Positions = cmp.Or(config.Limits.Steps, math.MaxInt32), cmp.Or(config.Limits.Positions, math.MaxInt32)
	h := &Holder{
		config: config, inBytes: spec.InBytes(config.Stage), outBytes: spec.OutBytes(config.Stage),
		copyBytes: wire.CopyBytes(spec, config.Stage), chunkPositions: wire.ChunkPositions(spec),
		copiesLog: wire.CopiesLog(spec, config.Stage), sourceCopiesLog: config.Stage == 0 || wire.CopiesLog(spec, config.Stage-1),
		sumsTokens: wire.SumsTokens(spec, config.Stage), sourceSumsTokens: wire.SumsTokens(spec, config.Stage-1),
		copyWindows: map[*link.Session]*copyWindow{}, unheard: map[*link.Session]clock.Time{},
		reports: newReports(), memory: memory{wanted: config.Memory, largest: config.Memory}, expected: expected{},
	}
	h.savedNotes.byChunk, h.savedNames = map[*store.Chunk]*chunkNotes{}, savedNames{}
	h.prefixes = newPrefixes(&config)
	h.inputPool, h.logPool = blocks.NewPool(h.inBytes), blocks.NewPool(h.outBytes)
	h.store = store.New(store.Config{
		ChunkBytes: h.chunkPositions * h.copyBytes, Disk: config.Disk, DiskBytes: diskPerMemory * config.Memory, Changed: h.storeChanged,
		Logger: config.Logger,
	})
	h.applyLimit()
	h.scheduler = newScheduler(h)
	return h
}

// Start gives the holder the links of a new instance.
func (h *Holder) Start(links *link.Table) {
	h.links = links
	h.logPool.ForgetLoans() // the last instance's table is gone
	h.startJudgement(links.Instance())
	h.cpu.wait = 0 // or the freeze that ended the last instance would count
}

// Stop drops every binding, because the instance is over. Its table is thrown away unflushed.
func (h *Holder) Stop(now clock.Time) {
	for len(h.owners) > 0 {
		h.loseOwner(h.owners[0], now)
	}
	h.dropRetired(now)
	h.endCacheMove()
	h.stopSending(&h.cache.idle.sending)
	h.early = nil
	clear(h.copyWindows)
	clear(h.unheard)
}

// Live is the number of generations that the holder runs.
func (h *Holder) Live() int { return h.stats.Live }

// Stats returns the present figures.
func (h *Holder) Stats() Stats {
	stats := h.stats
	load := h.scheduler.Report(true, h.tickedAt)
	stats.Backlog, stats.Lag, stats.Waiting = load.Backlog, load.Lag, len(h.memory.waiting)
	stats.HeldBytes, stats.DiskBytes, stats.KeptBytes = h.store.Memory()+h.transcripts.bytes, h.store.OnDisk(), h.store.Kept()
	stats.UncopiedBytes, stats.SecondUncopiedBytes = h.uncopiedBytes()
	for _, list := range [][]remnant{h.remnants.cut, h.remnants.finished} {
		for _, r := range list {
			stats.HeldBytes += r.claimed
		}
	}
	for _, p := range h.prefixes.all {
		stats.HeldBytes += h.heldBy(p)
	}
	for _, b := range h.bindings {
		stats.HeldBytes += h.heldBy(b)
		if b.turn.offered() {
			stats.Waiting++
		}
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
		if !flow.IsStale(&h.coder, s, m) {
			return h.takeData(s, m, payload, now)
		}
	case *wire.Drafted:
		if !flow.IsStale(&h.coder, s, &m.Data) {
			return h.takeDrafted(s, m, payload, now)
		}
	case *wire.Rewind:
		h.with(m.Source, func(b *binding) { h.rewind(b, m) })
	case *wire.Repeat:
		return h.takeRepeat(s, m, now)
	case *wire.Copy:
		h.received(s, len(payload), m.Exposed, now)
		return h.takeCopy(s, m, payload, now)
	case *wire.Subscribe:
		return h.subscribe(s, m, now)
	case *wire.Detour:
		h.with(m.Reader, func(b *binding) { h.takeDetour(b, m, now) })
	case *wire.Credit:
		h.credit(s, m)
	case *wire.Secured:
		h.with(m.Source, func(b *binding) { h.takeSecured(b, m) })
	case *wire.Notes:
		h.with(m.Binding, func(b *binding) { h.takeNotes(b, m) })
	case *wire.Flushed:
		h.with(m.Binding, func(b *binding) { b.flush.take(m, now) })
	case *wire.Unsubscribe:
		h.unsubscribe(s, m.Pair)
	case *wire.Permit:
		h.permit(h.ownerOf(s, now), m, now)
	case *wire.Bind:
		m.Sampling.Fields = model.Fields(payload)
		return h.bind(h.ownerOf(s, now), m, now)
	case *wire.Claim:
		h.takeClaim(h.ownerOf(s, now), m, now)
	case *wire.Unclaim:
		h.takeUnclaim(h.ownerOf(s, now), m)
	case *wire.Locate:
		h.locate(h.ownerOf(s, now), m, now)
	case *wire.Introductions:
		h.introductions.add(m)
	case *wire.Warm:
		h.links.Open(m.Peer, now)
	case *wire.Yield:
		h.with(m.Binding, func(b *binding) { h.takeYield(b, now) })
	case *wire.Pause:
		h.with(m.Binding, func(b *binding) { h.pause(b, m, now) })
	case *wire.Seal:
		h.with(m.Reader, func(b *binding) { h.seal(b, m) })
	case *wire.Activate:
		h.with(m.Binding, func(b *binding) { h.activate(b, m, now) })
	case *wire.Rewire:
		h.with(m.Binding, func(b *binding) { h.read(b, m.Source, now) })
	case *wire.Unbind:
		h.with(m.Binding, func(b *binding) { h.unbind(b, m, now) })
	case *wire.Load:
		h.with(m.Binding, func(b *binding) { h.load(b, m.Haste, now) })
	case *wire.TopUp:
		h.with(m.Binding, func(b *binding) { h.topUp(b, m.Length) })
	case *wire.Warning:
		h.relayWarning(m, s, now)
	case *wire.Ruling, *wire.Pages, *wire.Draft, *wire.Check:
		return h.takeCheckOrder(s, m, now)
	case *wire.Passed:
		h.takePassed(m)
	case *wire.Departed:
		h.takeDeparted(m)
	case *wire.Convictions:
		h.takeConvictions(m, now)
	case *wire.SendCache:
		h.noteRelaunched(s, m)
		h.leaveExpectedToPeer()
		h.setCacheTarget(m.To, now)
	case *wire.Lend:
		h.with(m.Binding, func(b *binding) { h.keepCopy(b, m.Keys, h.config.KeepTurns, now) })
	case *wire.FindTurn:
		h.findTurn(s, m)
	case *wire.CopyTurn:
		h.cache.idle.takeCopyTurn(m)
	case *wire.TurnSent:
		h.takeTurn(m, now)
	case *wire.Chunk:
		h.receivedChunk(s, len(payload), m.Awaited, now)
		return h.takeCachedChunk(s, m, payload, now)
	case *wire.Remnant:
		if !m.Deposit { // owners go by their links' own windows
			h.received(s, len(payload), 0, now)
		}
		return h.takeRemnant(s, m, payload, now)
	case *wire.Inherited:
		h.takeInherited(m, now)
	case *wire.Grant:
		h.takeGrant(s, m.Bytes, now)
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
	h.loseLink(s, why, now)
	delete(h.copyWindows, s)
}

// Tick does what has come due. Call it after every event, and at Deadline.
func (h *Holder) Tick(now clock.Time) {
	h.measureCPU(now)
	h.watchJob(&h.job, now)
	h.watchJob(&h.side, now)
	h.tickedAt = now
	h.releaseDue(now)
	h.congested.Retry(h.pump, (*binding).sent)
	h.sendDueReports(now)
	h.beginDueCheck(now)
	if now-h.checkedAt >= checkEvery {
		h.watchOwners(now-h.checkedAt, now)
		h.checkedAt = now
		h.checkLinks(now)
		h.expireRetired(now)
		h.expireExpected(now)
		h.offerRemnants(now)
		h.giveUpOnSlowReads(now)
		h.retrySaves()
		h.countSavedNotes()
		h.savedNames.expire(now)
		h.applyLimit()
		h.reload(now)
		h.prefixes.changed = true // a leader may have stalled
	}
	h.tendFollowers(now)
	h.tendRefills(now)
	h.grantMemory(now)
	h.moveCache(now)
	h.tendExports(now)
	h.tendIdleTurns(now)
	h.scheduler.Tick(now)
	h.store.Tick(now)
}

// checkEvery spaces out the checks that look at every binding or link. Reports wake the holder for them.
const checkEvery = 40 * time.Millisecond

// Deadline is the latest time for the next Tick.
func (h *Holder) Deadline() clock.Time {
	deadline := min(h.delays.deadline(), h.reports.next, h.canaryAt(), h.checkDueAt(), h.store.Deadline(), h.scheduler.Deadline(h.tickedAt))
	if h.longestRunning() != nil || len(h.cache.retired)+h.Remnants()+len(h.cache.heldUp)+len(h.fetching)+len(h.prefixes.followers)+len(h.memory.waiting)+len(h.unheard)+len(h.cacheMove.received) > 0 || h.cacheMove.pending() {
		deadline = min(deadline, h.tickedAt+watchEvery)
	}
	return min(deadline, h.cache.idle.deadline(h.tickedAt))
}

func (h *Holder) record(kind record.Kind, b *binding, from, count int, sum uint32, now clock.Time) {
	if h.config.Audit != nil {
		h.config.Audit.Record(h.event(kind, b, from, count, sum, now))
	}
}

func (h *Holder) recordRead(kind record.Kind, b *binding, s *link.Session, m *wire.Data, sum uint32, now clock.Time) {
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

func (h *Holder) event(kind record.Kind, b *binding, from, count int, sum uint32, now clock.Time) record.Event {
	return record.Event{
		Kind: kind, At: now, Generation: b.generation, Stage: h.config.Stage, Binding: b.id,
		From: from, Count: count, Value: uint64(sum),
	}
}
