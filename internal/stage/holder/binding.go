package holder

import (
	"time"

	"fernhollow.example/baton/internal/base/blocks"
	"fernhollow.example/baton/internal/base/prefetch"
	"fernhollow.example/baton/internal/stage/store"
	"fernhollow.example/baton/internal/stage/trust"
	"fernhollow.example/baton/internal/sys/clock"
	"fernhollow.example/baton/internal/wire"
	"fernhollow.example/baton/internal/wire/flow"
	"fernhollow.example/baton/model"
)

// binding is one generation's use of this holder. Its named states are in states.go.
//
// Positions pass three marks: in.Cursor (accepted), log.Len() (computed or imported) and
// released (readable by others). Only after a takeover can the log be ahead of the cursor: see reuse.go.
type binding struct {
	// What every step touches comes before storage.stored, to share cache lines.
	owner      *owner // nil once retired
	role       wire.Role
	tier       wire.Tier
	life       life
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
	sharing
	request
	upstream
	pacing
	refilling

	index   int         // in Holder.bindings
	copyDue int         // see wire.TopUp
	reach   int         // see wire.Answer
	makers  wire.Makers // the other holders that its state has come from
	indexed wire.Key    // in cache.running
	prefill prefill
}

// request is what a binding has been told of its generation, beyond what every step needs.
type request struct {
	id, generation      uint64
	positions, expected int // the most that it can reach, and what it is likely to
	sampling            model.Sampling
	tag                 wire.Tag
	acceptedAt          clock.Time // see wire.Bind
}

// upstream is where a binding reads its inputs.
type upstream struct {
	source      wire.Source
	detour      detour
	sourceFrom  int // the cursor when it began to read its source
	toldSecured int // see tellSecured
}

// pacing is what the scheduler ranks a binding's prompt or rebuild by.
type pacing struct {
	urgent     bool // see wire.Bind
	workSince  clock.Time
	workFrom   int        // the position at workSince
	steppedAt  clock.Time // when it last had a slice of its prompt
	copiedAt   clock.Time // when it last sent a standby any positions
	advancedAt clock.Time // see wire.Advanced
}

// refilling links a binding with the one that computes its forgotten outputs again. See refill.go.
type refilling struct {
	refill   *binding // the one that does so for this binding
	refills  *binding // the one that this binding does so for
	refilled int      // how far its refill has got
}

// scheduling is where a binding stands with the scheduler and the engine.
type scheduling struct {
	turn      turn
	stepping  bool // the job has positions of it
	delayed   bool // the last position waits out the step delay
	queuedAt  clock.Time
	pins      int // jobs that need the state
	isolation wire.Isolation
}

// tenure is what belongs to one generation's use of a binding. A resume that takes the binding over begins with none of it.
type tenure struct {
	announced bool // its owner has been told of the call that it is in
	yield     yield
	flush     flush

	resume    int // positions below it are rebuilds
	limit     int // how far a rebuilding spare reads
	target    int // the length at which no prompt or rebuild is left
	released  int
	consumed  wire.Mark  // what the log must match; zero once it has
	sealing   *wire.Seal // waits for the cursor
	undecided []wire.Key // see startFromStore
	notedFrom int        // the first position whose token the owner may lack, and so whose note it is sent
	reusable  int        // the most positions that it may take from the store

	hasCursor bool // see wire.Bind
	ran       ran  // of a copy that was current before
	spare     sparing
	ended     ending
	service   service
}

// sparing is how far a spare has got with becoming ready to take over.
type sparing struct {
	caughtUp  bool // a copy has had all that its source had
	pacedLoad bool // a standby is leaving the store, and may do so only when the engine has time
	awaited   bool // a stream waits for it, or soon will
}

// ending is what a retired binding knows of how its generation ended. That decides what it keeps, and for how long.
// The flags but cut are as in wire.Unbind.
type ending struct {
	cut                                   bool // its stream did not complete, so a resume is likely
	handedOff, finished, replaced, atRest bool
	until                                 clock.Time // its results stay so long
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
	old        *oldResults // nil unless the holder has been a guest
	log        blocks.Array
	logSums    sums
	tokensFrom int      // the first position whose output is surely a token of this completion, with its note
	notes      []string // by position, from the prompt's last; nil unless the model gave some
}

// received is the number of inputs that the binding has had, in any generation.
func (c *contents) received() int { return len(c.inSums.at) - 1 }

// storage is the part of a binding's state that is in the store, or on its way there.
type storage struct {
	residence residence
	// The positions from loadFrom to loadTo are in stored, and not in the engine.
	loadFrom, loadTo int

	stored   []*store.Chunk // by number; nil once used
	fetched  int            // the number of the first chunk that has not been fetched
	found    int            // see wire.Reused
	reimport reimport
	saving   *saving
	saveMark uint8 // see Export.Mark
}

// loading reports whether some positions have yet to go from the store into the engine.
func (s *storage) loading() bool { return s.loadFrom < s.loadTo }

// accounting is a binding's memory, and its place among those that want more.
type accounting struct {
	claimed, reserved int64
	resultBytes       int64         // see countResults
	extraBytes        int64         // of its fields and notes
	decodedBytes      int64         // of its fields in the engine
	noteBytes         int           // see wire.Bind
	born              time.Duration // see wire.Bind
	toldNoRoom        bool          // see wire.NoRoom
}

// inheritance is what a binding knows of the generations that had it before.
type inheritance struct {
	earlier   uint64 // see continues
	inherited int    // the positions that it had computed when a resume took it over
	delivered int    // see wire.Unbind
	standby   uint32 // see wire.Reused
	presumed  bool   // it was taken over, and nothing has shown yet that the history up to its cursor is its own
}

// Prefetch asks for what every step touches of the binding itself.
func (b *binding) Prefetch() { prefetch.Before(b, &b.stored) }

// computed is the number of positions that the binding has, in the engine or in the store.
func (b *binding) computed() int { return max(b.log.Len(), b.loadTo) }

// begun also counts a call in flight, as one position.
func (b *binding) begun() int {
	if b.stepping {
		return b.computed() + 1
	}
	return b.computed()
}
