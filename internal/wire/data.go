package wire

import (
	"encoding/binary"
	"math"
	"time"

	"fernhollow.example/baton/endpoint/link"
	"fernhollow.example/baton/internal/base/codec"
	"fernhollow.example/baton/internal/sys/clock"
	"fernhollow.example/baton/model"
)

// Pair names a reader and the log that it reads. Each is a binding or, for the owner, the generation.
// A binding stands for a generation and a stage, so with a position it makes a step's correlation id.
type Pair struct {
	Reader, Source uint64
}

func (p *Pair) fields(c *codec.Codec) {
	c.Uint64(&p.Reader)
	c.Uint64(&p.Source)
}

// Subscribe asks for a log from position From on, and below Credit.
// It may arrive before the source's Bind.
type Subscribe struct {
	Pair
	From, Credit int
	// Sum is the checksum of what the reader has so far. A source whose log differs sends nothing.
	Sum uint32
	// Has is how many positions the reader has had, which is more than From after a takeover. See [Repeat].
	Has int
	// Copy asks for the source's state as well as its log. CatchUp is as in [Credit].
	Copy, CatchUp bool
	// Compare is for a copy that another generation began. Its source sends the checksums of its inputs
	// up to Has as [Repeat]s, and at least one, before it adds anything.
	Compare bool
	// Refill means that the reader is no binding of the owner's. It recomputes a log that its holder has forgotten.
	Refill bool
	// Stage is the reader's. The owner counts as the stage after the last.
	Stage int
	// Changes counts the times that the reader has begun or ended a [Detour]. One by the old way may come last.
	Changes int
}

// SourceStage is the only stage that may serve the reader: its own for a copy, or else the one
// before. The owner's history counts as stage -1.
func (m *Subscribe) SourceStage() int {
	if m.Copy {
		return m.Stage
	}
	return m.Stage - 1
}

func (*Subscribe) kind() uint8 { return kindSubscribe }
func (m *Subscribe) fields(c *codec.Codec) {
	m.Pair.fields(c)
	c.Count(&m.From)
	c.Count(&m.Credit)
	c.Uint32(&m.Sum)
	c.Count(&m.Has)
	c.Count(&m.Stage)
	c.Flags(&m.Copy, &m.CatchUp, &m.Refill, &m.Compare)
	c.Count(&m.Changes)
}

// Credit lets a source send the positions below UpTo.
type Credit struct {
	Pair
	UpTo int
	// Accepted is how many the reader has.
	Accepted int
	// CatchUp asks the source of a copy for all that it has, ahead of other copies.
	CatchUp bool
}

func (*Credit) kind() uint8 { return kindCredit }
func (m *Credit) fields(c *codec.Codec) {
	m.Pair.fields(c)
	c.Count(&m.UpTo)
	c.Count(&m.Accepted)
	c.Bool(&m.CatchUp)
}

// Secured says how many positions a standby has: from the standby to its source, and from there to the
// stage before. It goes back to 0 when the standby is lost. See [CopiesLog].
// The source also tells the owner, whenever the standby has gained [SecuredEvery] of the engine's time.
type Secured struct {
	Pair
	Length int
}

// SecuredEvery is how far an owner's knowledge of a standby may lag. See [Secured].
const SecuredEvery = 100 * time.Millisecond

func (*Secured) kind() uint8 { return kindSecured }
func (m *Secured) fields(c *codec.Codec) {
	m.Pair.fields(c)
	c.Count(&m.Length)
}

// Unsubscribe ends a subscription. It comes from the reader, or from the owner of both ends.
type Unsubscribe struct{ Pair }

func (*Unsubscribe) kind() uint8 { return kindUnsubscribe }

// Data carries positions of a log. Its payload is their outputs, and from the last stage then the last one's note.
// A token that the owner may lack comes last in its message, if the request has notes.
// If [SumsTokens] holds, the log's checksum at each position comes first.
type Data struct {
	Pair
	From, Count int
}

// SumsTokens reports whether the checksums of a stage's log are those of the tokens behind it, and not of its bytes.
// An inexact model's bytes differ after any rebuild, and only the tokens show whether two stages have the same history.
func SumsTokens(spec model.Spec, stage int) bool {
	return spec.Inexact && stage >= 0 && stage < spec.Stages-1
}

func (*Data) kind() uint8 { return kindData }
func (m *Data) fields(c *codec.Codec) {
	m.Pair.fields(c)
	c.Count(&m.From)
	c.Count(&m.Count)
}

// dataBytes is the size of a Data, with its kind and without its payload.
const dataBytes = 1 + 8 + 8 + 4 + 4

// put and get are fields written out, because every step pays for both.
func (m *Data) put(b *[dataBytes]byte) {
	b[0] = kindData
	binary.LittleEndian.PutUint64(b[1:], m.Reader)
	binary.LittleEndian.PutUint64(b[9:], m.Source)
	binary.LittleEndian.PutUint32(b[17:], uint32(m.From))
	binary.LittleEndian.PutUint32(b[21:], uint32(m.Count))
}

func (m *Data) get(b *[dataBytes]byte) (ok bool) {
	from, count := binary.LittleEndian.Uint32(b[17:]), binary.LittleEndian.Uint32(b[21:])
	m.Reader, m.Source = binary.LittleEndian.Uint64(b[1:]), binary.LittleEndian.Uint64(b[9:])
	m.From, m.Count = int(from), int(count)
	return max(from, count) <= math.MaxInt32
}

// ReaderOf returns the reader that an encoded [Data] or [Copy] is for, or 0 for any other message.
func ReaderOf(message []byte) uint64 {
	if len(message) < dataBytes || message[0] != kindData && message[0] != kindCopy {
		return 0
	}
	return binary.LittleEndian.Uint64(message[1:])
}

// Repeat stands for a [Data] whose reader has had the outputs, and whose source has forgotten them or cannot reach it.
// It also stands for a [Copy]: see Subscribe.Compare.
type Repeat struct {
	Data
	// Sum is the checksum of the log up to their end.
	Sum uint32
}

func (*Repeat) kind() uint8 { return kindRepeat }
func (m *Repeat) fields(c *codec.Codec) {
	m.Data.fields(c)
	c.Uint32(&m.Sum)
}

// Detour has a reader whose link to its source is dead subscribe by way of their owner.
type Detour struct{ Pair }

func (*Detour) kind() uint8 { return kindDetour }

// Rewind tells a log's holder that its positions from one on were thrown away, since it had lost their epoch.
type Rewind struct{ Data }

func (*Rewind) kind() uint8 { return kindRewind }

// Copy carries positions to a standby. Its payload is their state, then [LogBytes] for each, then
// four bytes for each: the checksum of the stage's input up to and including that position.
// From the last stage there may follow a list of the notes of its last positions.
type Copy struct {
	Data
	// InSumBefore is the checksum of the source's inputs up to From, if Count is not 0.
	InSumBefore uint32
	// CaughtUp says that the source had nothing more.
	CaughtUp bool
	// Exposed is as in the source's latest [Report].
	Exposed time.Duration
	// Makers are those of the state, beside the sender.
	Makers Makers
	// Doubts are left out if the standby has had them.
	Doubts []Doubt
}

func (*Copy) kind() uint8 { return kindCopy }
func (m *Copy) fields(c *codec.Codec) {
	m.Data.fields(c)
	c.Uint32(&m.InSumBefore)
	moved, doubted := len(m.Makers) > 0, len(m.Doubts) > 0
	c.Flags(&m.CaughtUp, &moved, &doubted)
	if doubted {
		codec.List(c, &m.Doubts, doubtFields)
	}
	if moved {
		m.Makers.fields(c)
	}
	c.Span(&m.Exposed)
}

// Chunk carries one stored chunk from a draining holder to its heir. Its payload is the chunk's bytes.
type Chunk struct {
	Stage  int
	Key    Key
	Number int // in its turn
	// InSumBefore is the checksum of the inputs that came before it.
	InSumBefore uint32
	// Hinted means that owners are to be told of it. For is how long it may still be kept.
	Hinted  bool
	For     time.Duration
	Awaited bool   // as in [CopyTurn]
	Makers  Makers // as in [Copy]
	Doubts  []Doubt
}

func (*Chunk) kind() uint8 { return kindChunk }
func (m *Chunk) fields(c *codec.Codec) {
	c.Count(&m.Stage)
	keyFields(c, &m.Key)
	c.Count(&m.Number)
	c.Uint32(&m.InSumBefore)
	c.Flags(&m.Hinted, &m.Awaited)
	m.Makers.fields(c)
	codec.List(c, &m.Doubts, doubtFields)
	c.Span(&m.For)
}

// Remnant carries the results of an ended stream from a draining holder to its heir, which keeps them For a while.
// Its payload is the checksums of Length inputs, those of as many outputs, the outputs from First on, and any notes.
// If the stream came to rest, the payload is a [Transcript], and only Stage, Binding, Tag, the times and the flags are set.
type Remnant struct {
	Stage               int
	Binding, Generation uint64
	Earlier             uint64     // as in the [Bind] that made it
	AcceptedAt          clock.Time // likewise
	Tag                 Tag
	Seen                Mark
	Prompt, Length      int
	First               int
	TokensFrom          int // the first position whose token and note the last stage has
	NoteBytes           int // as in [Bind]
	For                 time.Duration
	At                  clock.Time // by the sender's clock; For counts from then
	AtRest              bool
	Cut, Replaced       bool    // its stream was, or else its binding
	Deposit             bool    // it goes by way of an owner, since there is no heir yet
	InNotes             NoteLog // see KeepsNotes
	Makers              Makers  // as in [Copy]
	// Old outputs are from before their holder became a guest, so nobody may deliver them. A reader has had OldAccepted.
	Old, OldAccepted int
}

func (*Remnant) kind() uint8 { return kindRemnant }
func (m *Remnant) fields(c *codec.Codec) {
	c.Count(&m.Stage)
	c.Uint64(&m.Binding)
	c.Uint64(&m.Generation)
	c.Uint64(&m.Earlier)
	c.Duration(&m.AcceptedAt)
	m.Tag.fields(c)
	m.Seen.fields(c)
	c.Count(&m.Prompt)
	c.Count(&m.Length)
	c.Count(&m.First)
	c.Span(&m.For)
	c.Duration(&m.At)
	c.Count(&m.TokensFrom)
	c.Count(&m.NoteBytes)
	hasOld := m.Old > 0
	c.Flags(&m.Cut, &m.Replaced, &m.Deposit, &m.AtRest, &hasOld)
	m.Makers.fields(c)
	if m.InNotes.fields(c); hasOld {
		c.Count(&m.Old)
		c.Count(&m.OldAccepted)
	}
}

const (
	// CustodyBytes is the most deposits that an owner keeps for each stage.
	CustodyBytes = 16 << 20
	// RemnantOverhead is what each takes beside its size.
	RemnantOverhead = 256
)

// Disown marks all its results as old, if the sender has lost the epoch under which it sent them.
func (m *Remnant) Disown(from *link.Session) {
	if from.Disowned() {
		m.Old, m.OldAccepted = m.Length, m.First
	}
}

// Left is how long the results are still to be kept, since the message may have been long on its way.
func (m *Remnant) Left(from *link.Session, now clock.Time) time.Duration {
	_, sentAt := from.Bounds(m.At)
	return max(min(m.For, ResultsTime)-max(now-sentAt, 0), 0)
}

// Size is about what it takes with its payload.
func (m *Remnant) Size(payload []byte) int { return len(payload) + int(m.InNotes.Bytes()) }

// Serves reports whether it could spare a step to a stream that has a history of some length, and has passed some positions.
func (m *Remnant) Serves(known, passed int) bool {
	spent := m.Replaced && m.Length < known
	return m.Length > passed && !spent
}

// Inherited answers a [Remnant].
type Inherited struct {
	Ref
	Tag      Tag
	Declined bool
}

func (*Inherited) kind() uint8 { return kindInherited }
func (m *Inherited) fields(c *codec.Codec) {
	m.Ref.fields(c)
	m.Tag.fields(c)
	c.Bool(&m.Declined)
}

// Grant lets a peer send as many more bytes of [Copy], [Chunk] and [Remnant] over a link as have arrived.
type Grant struct{ Bytes int }

func (*Grant) kind() uint8             { return kindGrant }
func (m *Grant) fields(c *codec.Codec) { c.Count(&m.Bytes) }
