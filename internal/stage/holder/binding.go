package holder

import (
	"slices"
	"time"

	"fernhollow.example/baton/internal/base/blocks"
	"fernhollow.example/baton/internal/base/codec"
	"fernhollow.example/baton/internal/base/prefetch"
	"fernhollow.example/baton/internal/record"
	"fernhollow.example/baton/internal/stage/store"
	"fernhollow.example/baton/internal/stage/trust"
	"fernhollow.example/baton/internal/sys/clock"
	"fernhollow.example/baton/internal/wire"
	"fernhollow.example/baton/internal/wire/flow"
	"fernhollow.example/baton/model"
)

// binding is one generation's use of this holder.
//
// Positions pass three marks: in.Cursor (accepted), log.Len() (computed or imported) and
// released (readable by others). Only after a takeover can the log be ahead of the cursor: see reuse.go.
type binding struct {
	// What every step touches comes before storage.stored, to share cache lines.
	owner      *owner // nil once retired
	role       wire.Role
	tier       wire.Tier
	flow.Place     // among those that wait for a congested link
	logEnd     int // see logroom.go
	room       int // the positions that memory is claimed for
	copied     int // the positions sent to a standby
	prompt     int
	known      int       // positions from known-1 on yield new tokens
	seen       wire.Mark // see wire.Bind
	readyAt    int       // the length at which a spare reports Ready; -1 for none
	in         flow.Inlet
	feeds      []*feed
	feedRoom   [2]*feed // for feeds, which rarely needs more
	firstFeed  feed
	scheduling
	tenure
	contents
	storage

	accounting
	inheritance
	retirement
	sharing

	id, generation      uint64
	index               int // in Holder.bindings
	source              wire.Source
	positions, expected int
	detour              detour
	sourceFrom          int // the cursor when it began to read its source
	copyDue             int // see wire.TopUp
	toldSecured         int // see tellSecured
	sampling            model.Sampling
	tag                 wire.Tag
	// A binding's refill has recomputed its log up to refilled, and refills that binding. See refill.go.
	refill, refills *binding
	refilled        int
	makers          wire.Makers // the other holders that its state has come from
	indexed         wire.Key    // in cache.running
	urgent          bool        // see wire.Bind
	workSince       clock.Time
	workFrom        int        // the position at workSince
	steppedAt       clock.Time // when it last had a slice of its prompt
	copiedAt        clock.Time // when it last sent a standby any positions
	advancedAt      clock.Time // see wire.Advanced
	acceptedAt      clock.Time // see wire.Bind
	prefill         prefill
}

// scheduling is where a binding stands with the scheduler and the engine.
type scheduling struct {
	queued          bool // or parked, or in a job: something will schedule it again
	offered, putOff bool // see Scheduler.Queue
	stepping        bool
	delayed         bool // the last position waits out the step delay
	dropped         bool
	queuedAt        clock.Time
	pins            int // jobs that need the state
	isolation       wire.Isolation
}

// tenure is what belongs to one generation's use of a binding. A resume that takes the binding over begins with none of it.
type tenure struct {
	announced         bool // its owner has been told of the call that it is in
	yielding, yielded bool
	flushed           bool       // see wire.Flushed
	haltsUntil        clock.Time // how long a resume may come for the results of a flushed binding

	resume    int // positions below it are rebuilds
	limit     int // how far a rebuilding spare reads
	target    int // the length at which no prompt or rebuild is left
	released  int
	consumed  wire.Mark  // what the log must match; zero once it has
	sealing   *wire.Seal // waits for the cursor
	undecided []wire.Key // see startFromStore
	notedFrom int        // the first position whose token the owner may lack, and so whose note it is sent
	reusable  int        // the most positions that it may take from the store

	caughtUp    bool       // a copying spare has had all that its source had
	pacedLoad   bool       // a standby that is leaving the store at no one's cost
	awaited     bool       // a spare that a stream waits for, or soon will
	handedOff   bool       // see wire.Unbind
	hasCursor   bool       // see wire.Bind
	cut         bool       // its stream did not complete, so a resume is likely
	replaced    bool       // see wire.Unbind
	ran         ran        // of a copy that was current before
	atRest      bool       // see wire.Unbind
	retireUntil clock.Time // how long an ended binding's results stay
	service     service
}

// contents is what a binding has accepted and computed. It can outlive its generation.
type contents struct {
	doubts     trust.Doubts
	inSums     sums
	inputs     inputs
	inNotes    wire.NoteLog // see wire.KeepsNotes
	state      model.State  // nil until the first job
	stateless  bool         // see handBack
	failed     bool         // a call with it has, or its rebuild has diverged
	drafts     *drafts
	log        blocks.Array
	logSums    sums
	tokensFrom int      // the first position whose output is surely a token of this completion, with its note
	notes      []string // by position, from the prompt's last; nil unless the model gave some
}

// storage is the part of a binding's state that is in the store, or on its way there.
type storage struct {
	cold      bool // a standby that stays in the store
	unloading bool // see unload.go
	// The positions from loadFrom to loadTo are in stored, and not in the engine.
	loadFrom, loadTo int

	stored   []*store.Chunk // by number; nil once used
	fetched  int            // the number of the first chunk that has not been fetched
	found    int            // see wire.Reused
	reimport reimport
	saving   *saving
	saveMark uint8 // see Export.Mark
	crowded  bool  // a standby that is cold only for want of memory
}

// accounting is a binding's memory, and its place among those that want more.
type accounting struct {
	claimed, reserved int64
	resultBytes       int64         // see countResults
	extraBytes        int64         // of its fields and notes
	decodedBytes      int64         // of its fields in the engine
	noteBytes         int           // see wire.Bind
	born              time.Duration // see wire.Bind
	toldNoRoom        bool          // see wire.NoRoom
	shelved           bool          // in memory.spares
}

// inheritance is what a binding knows of the generations that had it before.
type inheritance struct {
	earlier   uint64 // see continues
	inherited int    // the positions that it had computed when a resume took it over
	standby   uint32 // see wire.Reused
	presumed  bool   // it was taken over, and nothing has shown yet that the history up to its cursor is its own
}

// retirement is how an ended binding waits for a resume.
type retirement struct {
	finished  bool // see wire.Unbind
	remnant   bool // see remnants.go
	delivered int  // see wire.Unbind
}

// Prefetch asks for what every step touches of the binding itself.
func (b *binding) Prefetch() { prefetch.Before(b, &b.stored) }

func (h *Holder) bind(o *owner, m *wire.Bind, now clock.Time) error {
	if m.Stage != h.config.Stage || h.byID.Get(m.Binding) != nil || m.Role > wire.Rebuilding || m.Prompt < 1 || m.Known < m.Prompt+m.Seen.Length ||
		m.Positions < m.Known || m.Positions > h.config.Spec.MaxPositions || m.Limit > m.Positions {
		return codec.ErrMalformed
	}
	h.raiseTerm(o, m.Term, now)
	if h.superseded(o, m, now) {
		h.coder.Send(o.link, &wire.Dropped{Binding: m.Binding, Cause: wire.TakenOver})
		return nil
	}
	b := h.earlierSelf(m)
	if m.Seeking && (b == nil || b.role != wire.Current || b.yielded || b.replaced || b.generation != m.Earlier) { // another may have got further
		h.coder.Send(o.link, &wire.Dropped{Binding: m.Binding, Cause: wire.Missing})
		return nil
	}
	if b == nil && m.Earlier == m.Generation { // a binding that has handed back was to become a copy
		h.coder.Send(o.link, &wire.Dropped{Binding: m.Binding, Cause: wire.Missing})
		return nil
	}
	hasRoom, hasResults := h.takes(m, now), b != nil && m.Role == wire.Current && b.hasResults()
	if h.judgement.standing == wire.Convicted || !hasRoom && !hasResults {
		h.stats.Declined++
		h.report(o, now)
		h.coder.Send(o.link, &wire.Dropped{Binding: m.Binding, Cause: wire.Full})
		return nil
	}
	delete(h.expected, m.Generation)
	delete(h.expected, m.Earlier)
	if b != nil {
		firstToken, named, saved := b.firstToken(), b.continues(m.Earlier), b.service.saved
		if named {
			b.earlier = m.Earlier
		}
		if b.remnant {
			h.revive(b, m)
		}
		before := ran{b.log.Len(), b.surelyDelivered()}
		h.detach(b, m.Binding, now)
		if m.Earlier == m.Generation {
			b.ran = before
		}
		h.assign(b, o, m, now)
		h.takeOver(b, m, firstToken, named, now)
		h.passNamesOn(b, saved)
		if b.role == wire.Current && !m.Newest { // or else its search has asked
			h.sendTokens(o, b.generation, b, b.known)
		}
		if !hasRoom && !b.stateless { // it delivers them, and its heir only rebuilds
			h.handBack(b, now)
		}
	} else {
		h.recallNames(o, m)
		b = h.newBinding(m)
		h.assign(b, o, m, now)
		h.startFromStore(b, m, now)
	}
	if b.role != wire.Copying && !b.stateless { // a standby lends nothing, and would hide a binding that does
		// Only the prompt's keys are sure to name what it has: a resume may bring another history than was computed.
		b.indexed = h.cache.running.Add(b, wire.PromptKeys(h.config.Spec, m.Keys, b.prompt))
	}
	if b.undecided == nil {
		h.list(b)
	}
	b.workFrom = b.in.Cursor
	h.scheduler.Bound(b, now)
	h.claimExtras(b)
	if !b.cold && b.wanted == 0 {
		h.claimFirst(b, now)
	}
	h.read(b, m.Source, now)
	h.adoptEarly(b, now)
	h.reschedule(b, now)
	return nil
}

func (h *Holder) newBinding(m *wire.Bind) *binding {
	likely := min(m.Positions, m.Known+256)
	b := &binding{
		index: len(h.bindings), tag: m.Tag, prompt: m.Prompt,
		contents: contents{inputs: inputs{queue: h.inputPool.NewArray()}, log: h.logPool.NewArray(), inSums: newSums(likely), logSums: newSums(likely)},
	}
	b.setRequest(m)
	b.feeds, b.tokensFrom = b.feedRoom[:0], m.Prompt+m.Seen.Length-1
	h.bindings = append(h.bindings, b)
	h.resumes.bindings.add(b)
	return b
}

// setRequest gives a binding what it must know of its request to compute, and to count the memory for that.
func (b *binding) setRequest(m *wire.Bind) {
	b.setFields(m.Sampling.Fields)
	b.sampling, b.noteBytes, b.decodedBytes = m.Sampling, m.NoteBytes, wire.DecodedBytes(m.Sampling.Fields)
}

func (b *binding) setFields(fields model.Fields) {
	b.extraBytes += int64(len(fields) - len(b.sampling.Fields))
	b.sampling.Fields = fields
}

// assign gives a binding its generation and its role.
func (h *Holder) assign(b *binding, o *owner, m *wire.Bind, now clock.Time) {
	b.id, b.in.Reader, b.generation, b.owner, b.role = m.Binding, m.Binding, m.Generation, o, m.Role
	b.known, b.positions, b.expected = m.Known, m.Positions, min(m.Expected, m.Positions)
	b.isolation, b.notedFrom = m.Isolation, m.Known-1
	b.seen, b.acceptedAt, b.born, b.hasCursor = m.Seen, m.AcceptedAt, m.Born, m.HasCursor
	b.readyAt, b.urgent, b.cold, b.workSince = -1, m.Urgent, m.Stored && m.Role == wire.Copying, now
	b.service.noteReturn(m)
	h.setTier(b, m.Tier)
	h.byID.Put(b.id, b)
	h.record(record.Bound, b, 0, 0, 0, now)
	h.count(b, +1, now)
	switch b.role {
	case wire.Current:
		b.target = b.known
	case wire.Rebuilding:
		b.limit, b.target, b.readyAt, b.awaited = m.Limit, m.Limit, m.Limit, true
	case wire.Copying:
	}
}

// count adds a binding to the gauges, or with -1 takes it off them.
func (h *Holder) count(b *binding, sign int, now clock.Time) {
	o := b.owner
	if o.bindings == 0 {
		o.boundAt = now
	}
	o.bindings += sign
	h.countResults(b, 0)
	switch {
	case o.absent:
	case b.role == wire.Current:
		o.live += sign
		h.stats.Live += sign
		h.countGrowth(b, sign)
		h.reserve(b, sign > 0)
	default:
		h.stats.Spares += sign
	}
	h.loadChanged(o, now)
}

// activate makes a spare current.
func (h *Holder) activate(spare *binding, m *wire.Activate, now clock.Time) {
	b := h.inheritResults(spare, m, now)
	h.stopUnloading(b, now)
	h.count(b, -1, now)
	b.putOff = b.putOff || b.offered && b.role == wire.Rebuilding // a spare's place in line is behind every stream's rebuild
	b.role, b.readyAt, b.cold = wire.Current, -1, false
	b.service.waitedBefore = m.Waited
	h.settleSpent(b)
	b.urgent = b.known > b.prompt // the rest of a new prompt waits in line with the others, but not that of a stream's history
	b.resume, b.consumed = max(m.Resume, m.Consumed.Length, b.in.Cursor), m.Consumed
	b.target, b.workSince, b.workFrom = max(b.resume, b.known), now, b.log.Len()
	h.count(b, +1, now)
	b.isolation = m.Isolation
	h.chooseAgain(b, now)
	if b.wanted == 0 {
		h.claim(b, b.target, now)
	}
	h.read(b, m.Source, now)
	if b != spare {
		h.noteInherited(b, wire.Reused{Heir: true}, now)
		h.sendTokens(b.owner, b.generation, b, max(m.Resume, b.known))
		h.adoptEarly(b, now)
	}
	if !b.dropped && h.verify(b, now) {
		h.release(b)
		h.reschedule(b, now)
	}
}

// verify compares the log with what downstream consumed, and with what each reader had before it
// subscribed. It drops the binding and returns false if they differ.
func (h *Holder) verify(b *binding, now clock.Time) bool {
	h.wantRefill(b)
	for _, f := range b.feeds {
		if !h.matches(b, &f.consumed, now) {
			return false
		}
	}
	return h.matches(b, &b.consumed, now)
}

// matches is verify for one mark, which it clears once the log is long enough and has matched it.
func (h *Holder) matches(b *binding, mark *wire.Mark, now clock.Time) bool {
	if mark.Length == 0 || b.log.Len() < mark.Length {
		return true
	}
	if b.logSums.at[mark.Length] != mark.Sum && !h.mayDiffer() {
		cause := wire.Forked
		if mark.Length <= b.in.Cursor && !b.presumed { // it had the right inputs
			cause = wire.Diverged
			h.stats.Diverged++
		}
		h.giveUpWith(b, wire.Dropped{Cause: cause, Positions: wire.Span{To: b.released}}, now)
		return false
	}
	*mark = wire.Mark{}
	return true
}

// mayDiffer reports whether the stage may rebuild other tokens than the history has.
func (h *Holder) mayDiffer() bool { return h.config.Spec.Inexact && h.isLast() }

// owes reports whether a binding cannot hand back yet. Either it has inputs that an heir could not get,
// since its source may have no log of them, or outputs that it may not release and an heir would compute again.
func (h *Holder) owes(b *binding) bool {
	return !h.sourceCopiesLog && b.log.Len() < b.sourceFrom && !b.stateless || b.replaying() || b.loadsInherited()
}

func (h *Holder) takeYield(b *binding, now clock.Time) {
	b.yielding = true
	if h.overdue(now) {
		b.sourceFrom = 0 // rebuilding the source is quicker than waiting for an engine that may never return
	}
	h.finishYield(b)
}

// finishYield hands a binding back, once the model runs no step of it, if that was asked for or it has
// an input and no state.
func (h *Holder) finishYield(b *binding) {
	b.yielding = b.yielding || b.stateless && b.log.Len() < b.in.Cursor
	inStep := b.stepping && b.consumed.Length == 0 // a rebuild that has yet to match runs none
	if b.yielding && !b.yielded && !inStep && b.owner != nil && !h.owes(b) {
		b.yielded = true
		h.stopDeciding(b) // or its source would skip positions that its heir needs
		h.coder.Send(b.owner.link, &wire.Yielded{Binding: b.id, Length: b.finalLength(), Stateless: b.stateless})
		h.release(b)
	}
}

// finalLength is how much of the log readers can get from a binding that computes no more.
func (b *binding) finalLength() int {
	if b.consumed.Length > 0 {
		return 0
	}
	return b.log.Len()
}

// reportReady tells the owner once a spare has caught up. A cold one has then only stored its positions.
func (h *Holder) reportReady(b *binding) {
	if b.readyAt >= 0 && b.owner != nil && (b.cold || b.log.Len() >= b.readyAt) {
		b.readyAt = -1
		h.coder.Send(b.owner.link, &wire.Ready{Ref: wire.Ref{Binding: b.id}, Loaded: b.awaited || b.urgent && !b.cold})
	}
}

func (h *Holder) giveUp(b *binding, cause wire.Cause, now clock.Time) {
	h.giveUpWith(b, wire.Dropped{Cause: cause}, now)
}

func (h *Holder) giveUpWith(b *binding, m wire.Dropped, now clock.Time) {
	if b.refills != nil && m.Cause == wire.ModelFailed { // or else it would be tried again for ever
		h.giveUpWith(b.refills, m, now)
	}
	if b.owner != nil && b.refills == nil {
		m.Binding, h.unflushed = b.id, true
		h.coder.Send(b.owner.link, &m)
		h.expect(b, now)
	}
	if b.failed = m.Cause == wire.ModelFailed || m.Cause == wire.Diverged; m.Cause == wire.Full {
		h.dropButResults(b, now)
	} else {
		h.drop(b, now)
	}
}

// retire ends a binding as far as its owner and its readers are concerned. Its state stays until drop.
func (h *Holder) retire(b *binding, now clock.Time) {
	h.record(record.Dropped, b, 0, 0, 0, now)
	h.disown(b, now)
}

func (h *Holder) disown(b *binding, now clock.Time) {
	b.removeFeeds(func(*feed) bool { return true })
	b.in.Seal(&h.coder)
	h.count(b, -1, now)
	h.byID.Delete(b.id)
	h.cache.running.Remove(b, b.indexed)
	h.stopDeciding(b)
	h.delist(b)
	b.activated = false
	b.toldNoRoom = false
	if i := slices.Index(b.owner.parked, b); i >= 0 { // another owner may take it over
		b.owner.parked, b.queued = slices.Delete(b.owner.parked, i, i+1), false
	}
	b.owner = nil
}

func (h *Holder) drop(b *binding, now clock.Time) {
	if b.dropped || b.remnant { // which ends in its own time
		return
	}
	if b.owner != nil {
		h.retire(b, now)
	}
	spoiled := 0
	if b.failed || h.tainted(b.makers) {
		spoiled = 1
	}
	h.record(record.Freed, b, 0, spoiled, 0, now)
	h.discard(b, now)
}

func (h *Holder) discard(b *binding, now clock.Time) {
	b.dropped = true
	h.countResults(b, 0)
	h.unlist(b)
	h.resumes.bindings.remove(b)
	h.releaseStored(b)
	h.stopSaving(b, now)
	b.pins++
	h.unpin(b)
}

func (h *Holder) unlist(b *binding) {
	last := h.bindings[len(h.bindings)-1]
	h.bindings[b.index], last.index = last, b.index
	h.bindings = slices.Delete(h.bindings, len(h.bindings)-1, len(h.bindings))
}

// unpin frees a dropped binding's memory when nothing needs it any more.
func (h *Holder) unpin(b *binding) {
	h.memory.retry = h.memory.retry || b.unloading || b.owner == nil
	b.pins--
	if b.pins > 0 || !b.dropped {
		return
	}
	b.log.Free()
	b.inputs.queue.Free()
	h.closeState(b)
	h.setClaim(b, 0, 0)
	h.setBase(b, nil)
}
