package wire

import (
	"time"

	"fernhollow.example/baton/internal/base/codec"
	"fernhollow.example/baton/internal/sys/clock"
)

// This file has the messages from a holder to an owner.

// Report is a holder's heartbeat, with its load. The owner answers with a Permit.
type Report struct {
	// Term is the owner's latest that the holder knows of.
	Term uint32
	// Others is the number of current bindings that belong to other owners.
	Others int
	// Owners is the number of owners that have a current binding, this one included.
	Owners int
	// Cores is the number that the holder's machine has, or 0 if it is unknown.
	Cores int
	// Memory is the holder's limit, and Reserved what its current bindings are expected to grow to.
	// Held is what all bindings have now, and Kept what the store has of finished turns.
	Memory, Reserved, Held, Kept int64
	// Results is what it keeps for resumes and for absent owners, and what batch work has yet to send.
	// It is no part of Reserved, and cannot make way either.
	Results int64
	// Loaded is what standbys take of Held: those in the engine, and all if it is Diskless.
	Loaded int64
	// Largest is the highest that Memory has been. A generation that was accepted then may still grow to it.
	Largest int64
	// Diskless says that the holder has no disk that could take its standbys.
	Diskless bool
	// Most is what its current bindings could grow to.
	Most int64
	// Extras is the [Extras.Weight] of their fields and notes at their longest.
	Extras int64
	// Longest is the most that the state and fields of any one of them could grow to. It is 0 if Most is within an eighth of Memory.
	Longest int64
	// WarmUpPace is what a position took in the engine's warm-up, or 0 if it had none. It stands in for a Pace of 0.
	WarmUpPace time.Duration
	// WarmUpCall is the quickest call of that warm-up.
	WarmUpCall time.Duration

	Costs
	// Backlog is the time that the waiting prompts and rebuilds will take.
	Backlog time.Duration
	// Rebuilds is the model's time for those rebuilds that could run now.
	Rebuilds time.Duration
	// Waits is how much of Backlog a new prompt could not pass, by its PromptSize.
	Waits [PromptSizes]time.Duration
	// Standing slowly follows the first of them while some owner is refusing requests, and otherwise falls to 0.
	Standing time.Duration
	// Exposed is the model's time for the positions that have no copy.
	Exposed time.Duration
	// Loads is the engine's time for what its standbys have yet to bring from the store, of those that are to.
	Loads time.Duration
	// Read is what a position took to come from its disk, when that was last kept busy. It is 0 until then.
	Read time.Duration
	// GrantWait is how long it has kept a peer waiting to send more copies.
	GrantWait time.Duration
	// Lag is the least that tokens have lately waited here: a queue that does not go away.
	Lag time.Duration
	// CPUWait is how long the process has lately waited for a core, each time that it wanted one.
	CPUWait time.Duration
	CPU     CPU

	// Running is how long the present call of the engine has lasted. Expected is the most that it
	// should take, or 0 if the engine has made no call yet.
	Running, Expected time.Duration
	// Unheard lists the instances of other holders to which nothing gets through.
	// Working counts those that have lately been heard.
	Unheard  []uint64
	Working  int
	Draining bool
	// FarSources are the slow links over which it reads earlier stages. Only traces use them.
	FarSources []FarSource
	// Halting means that the time for its drain is up. See [Flushed].
	Halting bool
	// Lapsing means that its lease is running out.
	Lapsing bool
	Batch   BatchLoad
	Sharing Sharing
}

// Committed is the memory that no new work can have.
func (m *Report) Committed() int64 { return m.Reserved + m.Results }

// PositionDoubt is how many times too low Costs.Position can be, as when all calls have been small.
const PositionDoubt = 8

// Costs are what a holder has learned of its engine. They are zero before the first call.
type Costs struct {
	// A call takes Call, and Position more for each position.
	Call, Position time.Duration
	// Bulk is the time for a position of a prompt or a rebuild, with its share of the call.
	Bulk time.Duration
	// Pace is Bulk, stretched by whatever else the engine and the machine have to do.
	Pace time.Duration
	// Export is what an export takes, however small.
	Export time.Duration
	// Transfer is what each position adds to an export or an import, whichever is dearer.
	Transfer time.Duration
	// Leisure is how long the engine has lately run no step, for each position that it has computed.
	Leisure time.Duration
	// Use is the share of the engine that prompts and tokens above batch work take, if calls were full. It is
	// averaged over [UseMemory], and has the prompts that wait.
	Use Share
	// The latest calls had RecentPositions and took RecentTime, on average.
	RecentTime      time.Duration
	RecentPositions int
	// The shorter of the last two calls had LatestPositions and took LatestTime. The average follows a jump only slowly.
	LatestTime      time.Duration
	LatestPositions int
}

func (*Report) kind() uint8 { return kindReport }
func (m *Report) fields(c *codec.Codec) {
	c.Uint32(&m.Term)
	for _, count := range []*int{&m.Others, &m.Owners, &m.Cores, &m.RecentPositions, &m.LatestPositions} {
		c.Count(count)
	}
	for _, bytes := range []*int64{&m.Memory, &m.Reserved, &m.Held, &m.Kept, &m.Largest, &m.Most, &m.Loaded, &m.Results} {
		c.Int64(bytes)
	}
	for _, span := range []*time.Duration{
		&m.Call, &m.Position, &m.Bulk, &m.Pace, &m.Export, &m.Transfer, &m.Leisure, &m.RecentTime, &m.LatestTime,
		&m.Backlog, &m.Rebuilds, &m.GrantWait, &m.Standing, &m.Exposed, &m.Lag, &m.CPUWait, &m.Running, &m.Expected,
	} {
		c.Span(span)
	}
	if m.Pace == 0 { // so that heartbeats do not carry it for ever
		c.Span(&m.WarmUpPace)
		c.Span(&m.WarmUpCall)
	}
	for size := range m.Waits {
		c.Span(&m.Waits[size])
	}
	codec.List(c, &m.Unheard, (*codec.Codec).Uint64)
	c.Count(&m.Working)
	m.Use.fields(c)
	m.CPU.fields(c)
	batch := m.Batch != BatchLoad{}
	c.Flags(&m.Draining, &m.Halting, &batch, &m.Lapsing)
	if batch {
		m.Batch.fields(c)
	}
	heavy := m.Extras != 0 || m.Longest != 0
	loading := m.Loads > 0 || m.Read > 0
	shares := m.Sharing.Unit > 0
	far := len(m.FarSources) > 0
	c.Flags(&m.Diskless, &heavy, &loading, &shares, &far)
	if far {
		codec.List(c, &m.FarSources, func(c *codec.Codec, s *FarSource) {
			c.Uint64(&s.Instance)
			c.Span(&s.RoundTrip)
		})
	}
	if shares {
		m.Sharing.fields(c)
	}
	if loading {
		c.Span(&m.Loads)
		c.Span(&m.Read)
	}
	if heavy {
		c.Int64(&m.Extras)
		c.Int64(&m.Longest)
	}
}

// Reused says that a new binding began with Length positions that it did not have to compute.
type Reused struct {
	Binding uint64
	Length  int
	// Inherited is how many inputs it has had, of which those beyond Length must come again.
	Inherited int
	// Results is for how many of those it has the results, or may have when its call ends.
	Results int
	// Earlier means that they are those of Bind.Earlier, and not of the store.
	Earlier bool
	// StandsIn means that they are a standby's, so another holder may have more. See Bind.OrStandby.
	StandsIn bool
	// Stateless means that it has only their results, and will hand back at its first new input.
	Stateless bool
	// Heir means that a spare has come by them as it became current. See Activate.Earlier.
	Heir bool
	// Found is how many came from the store, when this binding or the earlier one began.
	Found int
	// Standby has the low bits of the instance that last copied the earlier binding, or 0.
	Standby uint32
	Makers  Makers // as in [Copy]
}

func (*Reused) kind() uint8 { return kindReused }
func (m *Reused) fields(c *codec.Codec) {
	c.Uint64(&m.Binding)
	c.Count(&m.Length)
	c.Count(&m.Inherited)
	c.Count(&m.Results)
	c.Flags(&m.Earlier, &m.Stateless, &m.Heir, &m.StandsIn)
	c.Count(&m.Found)
	c.Uint32(&m.Standby)
	m.Makers.fields(c)
}

// Located answers [Locate]. It leaves out the questions of which the holder knows nothing.
type Located struct {
	Number  uint64
	Answers []Answer
}

func (*Located) kind() uint8 { return kindLocated }
func (m *Located) fields(c *codec.Codec) {
	c.Uint64(&m.Number)
	codec.List(c, &m.Answers, func(c *codec.Codec, a *Answer) { a.fields(c) })
}

// Answer is to a [Question]. Length is how far the binding has computed, and 0 if there is none.
type Answer struct {
	Generation uint64
	Role       Role
	Length     int
	// Rank is the highest that has sought the completion here. If that is another's, the holder has only looked, and taken nothing from it.
	Rank uint64
	// Superseded means that a stream that seems later has been here.
	Superseded bool
	// Transcribed means that the holder has a [Transcript] of the completion.
	Transcribed bool
	Stateless   bool // as in [Reused]
	// Reach is the farthest of which the completion's earlier owners have told this holder. See [Permit].
	Reach int
}

func (m *Answer) fields(c *codec.Codec) {
	c.Uint64(&m.Generation)
	c.Byte((*uint8)(&m.Role))
	c.Count(&m.Length)
	c.Uint64(&m.Rank)
	c.Flags(&m.Superseded, &m.Transcribed, &m.Stateless)
	c.Count(&m.Reach)
}

// Advanced says how far a binding has got in a long prompt or rebuild. It comes every AdvancedEvery, and
// for each SecuredEvery of work whose outputs no reader waits for. One of no Length says that
// a middle stage has found nothing of a prompt, while its reader has.
type Advanced struct {
	Ref
	Length int
	// At is when it got there, by its holder's clock.
	At clock.Time
}

// AdvancedEvery is well within the time for which a generation may make no progress.
const AdvancedEvery = 5 * time.Second

func (*Advanced) kind() uint8 { return kindAdvanced }
func (m *Advanced) fields(c *codec.Codec) {
	m.Ref.fields(c)
	c.Count(&m.Length)
	c.Duration(&m.At)
}

// Ready says that a spare has caught up.
type Ready struct {
	Ref
	// Loaded means that it was urgent, and has its positions in the engine.
	Loaded bool
}

func (*Ready) kind() uint8 { return kindReady }
func (m *Ready) fields(c *codec.Codec) {
	m.Ref.fields(c)
	c.Bool(&m.Loaded)
}

// Yielded hands a binding back, with the final length of its log.
type Yielded struct {
	Binding uint64
	Length  int
	// Stateless says that the holder had no room for the state, and has only the log. It may then come unasked.
	Stateless bool
}

func (*Yielded) kind() uint8 { return kindYielded }
func (m *Yielded) fields(c *codec.Codec) {
	c.Uint64(&m.Binding)
	c.Count(&m.Length)
	c.Bool(&m.Stateless)
}

// Sealed says that a reader accepts no more from a source.
type Sealed struct {
	Pair
	// Consumed is the reader's cursor, with the checksum of its input.
	Consumed Mark
	// Number is that of the Seal.
	Number int
}

func (*Sealed) kind() uint8 { return kindSealed }
func (m *Sealed) fields(c *codec.Codec) {
	m.Pair.fields(c)
	m.Consumed.fields(c)
	c.Count(&m.Number)
}

// Cause is why a holder dropped a binding.
type Cause uint8

// The causes.
const (
	Full        Cause = iota // the holder has no room
	Diverged                 // the rebuilt log is not what downstream consumed
	ModelFailed              // the engine returned an error, or panicked
	TakenOver                // the request was resumed elsewhere
	Unreadable               // stored positions were damaged, or too slow to read
	Missing                  // see Bind.Seeking
	Forked                   // it was taken over, and had followed other inputs than the generation has
	Tainted                  // its state has passed through an engine that is convicted
)

// Dropped says that a holder has freed a binding of its own accord.
type Dropped struct {
	Binding uint64
	Cause   Cause
	// Call numbers the engine's call that failed. Transfer means that it was an export or an import.
	Call     uint32
	Transfer bool
	// For Diverged, Positions are those that readers may have had.
	Positions Span
	// Yields means that only the state is gone. The binding still serves its log, and a [Yielded] follows.
	Yields bool
}

func (*Dropped) kind() uint8 { return kindDropped }
func (m *Dropped) fields(c *codec.Codec) {
	c.Uint64(&m.Binding)
	c.Byte((*uint8)(&m.Cause))
	c.Uint32(&m.Call)
	c.Flags(&m.Transfer, &m.Yields)
	m.Positions.fields(c)
}

// Kept tells owners where a finished turn is stored, so that the next finds it at any gateway.
type Kept struct {
	// Hints stand for some of the turn's chunks. See [Key.Hint].
	Hints []uint64
	// Holders has the low bits of each stage's instance, or 0 for a stage of which this says nothing.
	Holders []uint32
	// Standbys has those of the standbys that keep the turn too.
	Standbys []uint32
	// For is how long the turn is kept at most.
	For time.Duration
}

func (*Kept) kind() uint8 { return kindKept }
func (m *Kept) fields(c *codec.Codec) {
	codec.List(c, &m.Hints, (*codec.Codec).Uint64)
	codec.List(c, &m.Holders, (*codec.Codec).Uint32)
	codec.List(c, &m.Standbys, (*codec.Codec).Uint32)
	c.Span(&m.For)
}

// FarSource is a holder, and the quickest recent round trip to it.
type FarSource struct {
	Instance  uint64
	RoundTrip time.Duration
}
