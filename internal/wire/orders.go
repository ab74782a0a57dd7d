package wire

import (
	"time"

	"fernhollow.example/baton/directory"
	"fernhollow.example/baton/endpoint/link"
	"fernhollow.example/baton/internal/base/codec"
	"fernhollow.example/baton/internal/sys/clock"
	"fernhollow.example/baton/model"
)

// This file has the messages from an owner to a holder.

// Permit promises that the owner gives this holder's steps to nobody else before Until.
type Permit struct {
	// Term ends every binding of a lower term. It rises when the owner takes work back unasked.
	Term uint32
	// Until is by the holder's clock.
	Until clock.Time
	// ReportEvery is how often the owner wants a Report, for as long as the holder runs its steps.
	ReportEvery time.Duration
	// CopyLag is how many positions a standby copy may fall behind.
	CopyLag int
	// Refusing says that the owner is refusing requests for load.
	Refusing bool
	// Reach is as in roster.Scope. The holder passes it on to resumes, in [Answer].
	Reach int
	// Poll asks for a Report now.
	Poll bool
}

func (*Permit) kind() uint8 { return kindPermit }
func (m *Permit) fields(c *codec.Codec) {
	c.Uint32(&m.Term)
	c.Duration(&m.Until)
	c.Duration(&m.ReportEvery)
	c.Count(&m.CopyLag)
	c.Bool(&m.Refusing)
	borrows := m.Reach > 0 // seldom, and every heartbeat carries a permit
	if c.Flags(&m.Poll, &borrows); borrows {
		c.Count(&m.Reach)
	}
}

// Role is what a binding does.
type Role uint8

// The roles. Only a current binding runs steps; the other two are spares.
const (
	Current    Role = iota // reads upstream and runs steps
	Copying                // copies the current binding of its stage
	Rebuilding             // reads upstream as far as Bind.Limit, and recomputes
)

// Source is a log to read. Zero is none. With no Holder, it is the owner's history.
type Source struct {
	Binding uint64
	Holder  link.Peer
}

func (s *Source) fields(c *codec.Codec) {
	c.Uint64(&s.Binding)
	s.Holder.Fields(c)
}

// Tag stands for a completion and its request: who sent it, its prompt and its sampling. A resume has the same.
type Tag [2]uint64

func (t *Tag) fields(c *codec.Codec) {
	c.Uint64(&t[0])
	c.Uint64(&t[1])
}

// MaxQuestions is the most that one [Locate] has.
const MaxQuestions = 1024

// Locate has the questions of some resumes. [Located] answers it, with the same Number.
type Locate struct {
	Number    uint64
	Questions []Question
	// Viewed is the latest epoch that the owner has had from the directory. See [Introductions].
	Viewed directory.Epoch
}

func (*Locate) kind() uint8 { return kindLocate }
func (m *Locate) fields(c *codec.Codec) {
	c.Uint64(&m.Number)
	c.Uint64(&m.Viewed.Incarnation)
	c.Uint64(&m.Viewed.Number)
	codec.List(c, &m.Questions, func(c *codec.Codec, q *Question) { q.fields(c) })
}

// Question asks a holder what a [Bind] with these fields and Newest would take over.
// That binding's stream is cut, so that the answer stays true.
type Question struct {
	Generation, Earlier uint64
	Tag                 Tag
	Seen                Mark
	Known               int // tokens beyond it are sent in a [Transcribed]
	AcceptedAt          clock.Time
	// Rank orders resumes that seek at once. The holder takes no later Question or Bind of a lower one.
	Rank uint64
}

func (m *Question) fields(c *codec.Codec) {
	c.Uint64(&m.Generation)
	c.Uint64(&m.Earlier)
	m.Tag.fields(c)
	m.Seen.fields(c)
	c.Count(&m.Known)
	c.Duration(&m.AcceptedAt)
	c.Uint64(&m.Rank)
}

// Bind makes a binding. Its payload is Sampling.Fields.
type Bind struct {
	Binding, Generation uint64
	Term                uint32
	// Stage is the one that the owner takes the holder for. A holder of another refuses the message.
	Stage    int
	Role     Role
	Source   Source
	Sampling model.Sampling
	// Prompt is the prompt's length, and Known that of the history that the generation began with.
	Prompt, Known int
	// Seen is how many output tokens the client brought, with the checksum of the history up to there. Resumes means that
	// the stream is not its completion's first, and AcceptedAt is then when it came, by the owner's clock.
	// Unlike Known, these stay the same when the owner launches it again.
	Resumes    bool
	Seen       Mark
	AcceptedAt clock.Time
	// Rank is that of the [Question] that a resume's binding follows, or 0.
	Rank uint64
	// Born is when the owner accepted the generation or last preempted it, since 1970. Older ones get memory first.
	Born time.Duration
	Tier Tier
	// Waited is how long a generation that returns from a preemption has made no progress.
	Waited time.Duration
	// Positions is the most that the generation can reach, and Expected what it probably will.
	Positions, Expected int
	// NoteBytes is the longest note that a token can come with, or 0 if the stage makes none.
	NoteBytes int
	// Limit is how far every stage has got, and so how far a Rebuilding binding reads.
	// With a large log, a Copying one takes no more than that from its store. For a Current one, it is where the generation was last preempted.
	Limit int
	// HasCursor means that the client can resume, so that results are worth keeping if the owner goes.
	HasCursor bool
	// Force forbids declining for lack of memory, because no other holder has room.
	Force bool
	// Stored keeps a Copying binding's positions out of the engine until a Load.
	Stored bool
	// Urgent puts the binding's first work ahead of other work of its kind.
	Urgent bool
	// Earlier is a generation whose binding is to be taken over, if it has the same Tag.
	Earlier uint64
	Tag     Tag
	// Returns says that Keys also name the answer so far, which the generation left when it was preempted.
	Returns bool
	// Newest means that the client has just resumed, so a binding of any other generation with the Tag will do.
	// With Seeking, the holder declines unless that is a current one of Earlier, and has not handed back.
	// With OrStandby, a standby of Earlier will do too, since no new input comes until all holders have been asked.
	Newest, Seeking, OrStandby bool
	// Keys name the history's chunks, of which the holder may have the first ones stored.
	Keys      []Key
	Isolation Isolation
}

func (*Bind) kind() uint8 { return kindBind }
func (m *Bind) fields(c *codec.Codec) {
	c.Uint64(&m.Binding)
	c.Uint64(&m.Generation)
	c.Uint32(&m.Term)
	c.Count(&m.Stage)
	c.Byte((*uint8)(&m.Role))
	m.Source.fields(c)
	c.Float(&m.Sampling.Temperature)
	c.Float(&m.Sampling.TopP)
	c.Count(&m.Sampling.TopK)
	c.Uint64(&m.Sampling.Seed)
	c.Count(&m.Prompt)
	c.Count(&m.Known)
	c.Count(&m.Positions)
	c.Count(&m.Expected)
	c.Duration(&m.Born)
	c.Count(&m.Limit)
	tiered := m.Tier != Standard
	c.Flags(&m.Force, &tiered, &m.HasCursor)
	if tiered {
		m.Tier.Fields(c)
	}
	c.Bool(&m.Stored)
	notes := m.NoteBytes > 0
	c.Flags(&m.Urgent, &m.Returns, &m.Newest, &m.Seeking, &m.Resumes, &notes, &m.OrStandby)
	if m.Returns {
		c.Duration(&m.Waited)
	}
	if notes {
		c.Count(&m.NoteBytes)
	}
	m.Seen.fields(c)
	if m.Resumes {
		c.Duration(&m.AcceptedAt)
		c.Uint64(&m.Rank)
	}
	c.Uint64(&m.Earlier)
	m.Tag.fields(c)
	m.Isolation.fields(c)
	codec.List(c, &m.Keys, keyFields)
}

// Ref is the whole of a message that only names a binding.
type Ref struct{ Binding uint64 }

func (r *Ref) fields(c *codec.Codec) { c.Uint64(&r.Binding) }

// Yield asks a binding to start no more steps, and to answer Yielded.
type Yield struct{ Ref }

func (*Yield) kind() uint8 { return kindYield }

// Haste says why a standby is to be loaded.
type Haste uint8

// The degrees of haste. From CatchingUp on, the standby answers Ready.
const (
	NoHaste    Haste = iota
	InTime           // loading it after a failure would take too long
	CatchingUp       // it is about to be handed the generation, and first gets all that its source has
	AtOnce           // the current binding is in trouble, so it loads what it has, ahead of other work
)

// Load asks a copying spare to keep its positions in the engine.
type Load struct {
	Ref
	Haste Haste
}

func (*Load) kind() uint8 { return kindLoad }
func (m *Load) fields(c *codec.Codec) {
	m.Ref.fields(c)
	c.Byte((*uint8)(&m.Haste))
}

// TopUp asks a binding to copy its first positions to its standby, without waiting until that is far behind.
type TopUp struct {
	Binding uint64
	Length  int
}

func (*TopUp) kind() uint8 { return kindTopUp }
func (m *TopUp) fields(c *codec.Codec) {
	c.Uint64(&m.Binding)
	c.Count(&m.Length)
}

// ResultsTime is how long a holder keeps the results of an ended binding for a resume. The proxy may take
// some seconds to notice a loss, then tries for 30 s, and the search for them may take 3 s more.
const ResultsTime = 37 * time.Second

// Unbind ends a binding.
type Unbind struct {
	Ref
	// Linger leaves the state where it is for a few seconds, because a resume may come for it.
	Linger bool
	// HandedOff says that one is on its way. The state then stays even if the holder drains, or lacks room.
	HandedOff bool
	// Finished says that the stream has ended or been preempted, though its client may have missed the end. Only its results stay.
	Finished bool
	// Preempted says that the generation will return for what Keys name, so its save is worth waiting for.
	Preempted bool
	// Replaced says that the generation goes on elsewhere. Its heir may leave before it has rebuilt these results.
	Replaced bool
	// Delivered is how many positions have passed every stage, so that no resume needs their outputs.
	Delivered int
	// AtRest says that no result of the generation is between two stages. Of all its results, only Transcript then stays.
	// That is nil for a copy.
	AtRest     bool
	Transcript *Transcript
	// Keys name the history's chunks, for the holder to store until the conversation's next turn.
	Keys []Key
	// Route is for the first stage, which tells every owner where the turn is. See [Kept].
	Route, Standbys []uint32
}

func (*Unbind) kind() uint8 { return kindUnbind }
func (m *Unbind) fields(c *codec.Codec) {
	m.Ref.fields(c)
	transcribed := m.Transcript != nil
	c.Flags(&m.Linger, &m.HandedOff, &m.Finished, &m.Preempted, &m.Replaced, &m.AtRest, &transcribed)
	c.Count(&m.Delivered)
	if transcribed {
		if m.Transcript == nil {
			m.Transcript = new(Transcript)
		}
		m.Transcript.fields(c)
	}
	codec.List(c, &m.Keys, keyFields)
	codec.List(c, &m.Route, (*codec.Codec).Uint32)
	codec.List(c, &m.Standbys, (*codec.Codec).Uint32)
}

// SendCache tells a draining holder where to send the turns that it has stored.
type SendCache struct {
	To link.Peer
	// Relaunched means that the owner will come for nothing more that its earlier instances have left.
	Relaunched bool
}

func (*SendCache) kind() uint8 { return kindSendCache }
func (m *SendCache) fields(c *codec.Codec) {
	m.To.Fields(c)
	c.Bool(&m.Relaunched)
}

// Seal asks a reader to stop accepting its source once it has accepted and used its inputs up to At, and to answer Sealed.
type Seal struct {
	Pair
	At int
	// Drafts is the end of the drafts that the owner has accepted. The reader counts their inputs as consumed.
	Drafts int
	// Number tells the answer from that to an earlier Seal, since which the reader may have read on.
	Number int
}

func (*Seal) kind() uint8 { return kindSeal }
func (m *Seal) fields(c *codec.Codec) {
	m.Pair.fields(c)
	c.Count(&m.At)
	c.Count(&m.Drafts)
	c.Count(&m.Number)
}

// Mark is a length of a log, with the checksum of the log up to there.
type Mark struct {
	Length int
	Sum    uint32
}

func (m *Mark) fields(c *codec.Codec) {
	c.Count(&m.Length)
	c.Uint32(&m.Sum)
}

// Activate makes a spare the current binding.
type Activate struct {
	Binding uint64
	// Resume is the first position that is a step. Those below it are rebuilds.
	Resume int
	// Consumed is what downstream has read, which the binding's log must match.
	Consumed  Mark
	Source    Source
	Isolation Isolation
	// Earlier is as in [Bind]. If the holder has that stream's results beyond Resume, they take the spare's place.
	Earlier uint64
	// Waited is as in Bind.
	Waited time.Duration
}

func (*Activate) kind() uint8 { return kindActivate }
func (m *Activate) fields(c *codec.Codec) {
	c.Uint64(&m.Binding)
	c.Count(&m.Resume)
	m.Consumed.fields(c)
	m.Source.fields(c)
	m.Isolation.fields(c)
	c.Uint64(&m.Earlier)
	c.Span(&m.Waited)
}

// Rewire gives a sealed reader its new source.
type Rewire struct {
	Binding uint64
	Source  Source
}

func (*Rewire) kind() uint8 { return kindRewire }
func (m *Rewire) fields(c *codec.Codec) {
	c.Uint64(&m.Binding)
	m.Source.fields(c)
}

// Warm asks a holder to open its link to a peer now, because a failover would need it.
type Warm struct{ Peer link.Peer }

func (*Warm) kind() uint8             { return kindWarm }
func (m *Warm) fields(c *codec.Codec) { m.Peer.Fields(c) }
