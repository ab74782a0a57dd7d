package wire

import (
	"time"

	"fernhollow.example/baton/internal/base/codec"
)

// This file has the messages that tell a bad request from a bad engine.

// LongCall is how long a call of the engine lasts before its holder says which bindings are in it.
const LongCall = time.Second

// Level is how strictly a suspect's positions are kept from others. Each level includes those before it.
type Level uint8

// The levels.
const (
	Trusted   Level = iota
	Announced       // an [InCall] precedes each call, since that may end the process
	Apart           // calls are shared only with other suspects, and only where there is no time for one each
	Alone           // calls are not shared
	Vetted          // the engine passes a canary just before each call, so it was not broken already
)

// Isolation says how to run a generation that may be what made engines fail. The zero value is as any other.
type Isolation struct {
	Level     Level
	Positions Span
	// Transfers has its exports and imports announced. Pinned keeps all of its state in the engine.
	Transfers, Pinned bool
}

// At returns the level of one position.
func (i Isolation) At(position int) Level {
	if position >= i.Positions.To || position < i.Positions.From {
		return Trusted
	}
	return i.Level
}

func (i *Isolation) fields(c *codec.Codec) {
	c.Count(&i.Positions.To)
	isolated := i.Level != Trusted // few are, and every binding is told
	c.Flags(&isolated, &i.Transfers, &i.Pinned)
	if isolated {
		c.Byte((*uint8)(&i.Level))
		c.Count(&i.Positions.From)
	}
}

// Span is the positions from From up to To.
type Span struct{ From, To int }

func (s *Span) fields(c *codec.Codec) {
	c.Count(&s.From)
	c.Count(&s.To)
}

// InCall says that a binding is in a call of the engine. A holder tells this of suspects, and of
// every binding in a call that is long or has crashed.
type InCall struct {
	Binding uint64
	// Steps is the number of such bindings in the call, or 0 once the call has returned.
	Steps int
	// Transfer means that the call exports or imports their states. Vetted is as the level.
	Transfer, Vetted bool
	// Positions are those that the call computes for the binding.
	Positions Span
}

func (*InCall) kind() uint8 { return kindInCall }
func (m *InCall) fields(c *codec.Codec) {
	c.Uint64(&m.Binding)
	c.Count(&m.Steps)
	c.Flags(&m.Transfer, &m.Vetted)
	m.Positions.fields(c)
}

// Crashed is the last word of a holder whose engine has crashed or hung in the call that it announced.
type Crashed struct{}

func (*Crashed) kind() uint8         { return kindCrashed }
func (*Crashed) fields(*codec.Codec) {}

// Subject is what failures are held against.
type Subject struct {
	Request Key
	// Sampled means the stream with one Seed. Before their first tokens, all copies of a prompt are one subject.
	Sampled bool
	Seed    uint64
	// Transfers means exports and imports of its state, and not computing it.
	Transfers bool
}

// Failure is an error of an engine, or the loss of one, under a generation.
type Failure struct {
	// Instance is the holder. Call numbers its call that returned an error, and is 0 if the holder was lost or hangs.
	Instance uint64
	Call     uint32
	Host     string
	Stage    int
	// Tag is the completion that met it, or 0 once that has ended. Length is that of its history, and
	// Reached how many positions had passed all stages.
	Tag             uint64
	Length, Reached int
	// Tail is a checksum of that history's last tokens.
	Tail uint32
	// Suspects is as InCall.Steps, for the call that failed. It is 0 if the generation is not known to have been in one.
	Suspects int
	// Seen means that the holder lived to report it, so it was no kill. Hung means that the call had not returned.
	Seen, Hung bool
	// Rebuilt means that the call had only positions that had been computed before, and Vetted is as the level.
	Rebuilt, Vetted bool
	// Between means that the generation is known to have been in no call.
	Between bool
	// Makers are the latest holders that had computed for the generation. The failure is void if one is convicted.
	Makers Makers
}

// Warning spreads a subject's failures. A gateway sends it to some holders, and they to all other gateways.
type Warning struct {
	Subject Subject
	// Failures is empty if the subject has since got past them.
	Failures []Failure
	// Barred means that the request has been found to be poisonous, by failures with these Makers.
	Barred bool
	Makers Makers
}

func (*Warning) kind() uint8 { return kindWarning }
func (m *Warning) fields(c *codec.Codec) {
	keyFields(c, &m.Subject.Request)
	c.Uint64(&m.Subject.Seed)
	c.Flags(&m.Subject.Sampled, &m.Subject.Transfers, &m.Barred)
	m.Makers.fields(c)
	codec.List(c, &m.Failures, func(c *codec.Codec, f *Failure) {
		c.Uint64(&f.Instance)
		c.Uint32(&f.Call)
		c.String(&f.Host)
		c.Count(&f.Stage)
		c.Uint64(&f.Tag)
		c.Count(&f.Length)
		c.Count(&f.Reached)
		c.Uint32(&f.Tail)
		c.Count(&f.Suspects)
		c.Flags(&f.Seen, &f.Hung, &f.Rebuilt, &f.Vetted, &f.Between)
		f.Makers.fields(c)
	})
}
