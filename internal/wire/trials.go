package wire

import (
	"time"

	"fernhollow.example/baton/internal/base/codec"
)

// This file has the messages that tell a bad request from a bad engine.

const (
	// LongCall is how long a call of the engine lasts before its holder says which bindings are in it.
	LongCall = time.Second
	// HopelessCall is how long it may last before the holder exits. That leaves the generations in it
	// time to go on elsewhere, or in a restarted process, before they give up at 30 s.
	HopelessCall = 23 * time.Second
)

// Trial isolates a generation that may be what made engines fail. The zero value is no trial.
type Trial struct {
	// Positions is how many are on trial, from the first on, whether they are rebuilds or steps.
	// They share no call with others, and each call is announced by [InCall] before it begins.
	Positions int
	// Alone gives them calls of their own. Otherwise they may share calls with other generations on
	// trial, where calls are too slow to make one for each.
	Alone bool
	// Within, if set, is how soon the generation needs a step. It is alone only as far as that leaves time for all.
	Within time.Duration
	// Checked has the engine pass a canary first, so that one that is broken already is no strike.
	Checked bool
	// Pinned keeps all of the state in the engine, since engines have failed when it was exported or imported.
	Pinned bool
	// Watched is how many positions have their steps announced. A prompt's are shared as usual, and a
	// token's is run as one on trial. Rebuilds are left as they are.
	Watched int
}

func (t *Trial) fields(c *codec.Codec) {
	c.Count(&t.Positions)
	watched, hurried := t.Watched > 0, t.Within > 0 // few are, and every binding has a trial
	c.Flags(&t.Alone, &t.Pinned, &watched, &t.Checked, &hurried)
	if watched {
		c.Count(&t.Watched)
	}
	if hurried {
		c.Span(&t.Within)
	}
}

// InCall says that a binding is in a call of the engine that is long, part of a [Trial], or pages it in or out.
type InCall struct {
	Binding uint64
	// Steps is the number of bindings in the call, or 0 once the call has returned.
	Steps int
	// Transfer means that the call exports or imports their states.
	Transfer bool
	// Positions are those that the call computes for the binding.
	Positions Span
}

func (*InCall) kind() uint8 { return kindInCall }
func (m *InCall) fields(c *codec.Codec) {
	c.Uint64(&m.Binding)
	c.Count(&m.Steps)
	c.Bool(&m.Transfer)
	m.Positions.fields(c)
}

// Task is what an engine may have been doing for a generation when it failed.
type Task uint8

// The tasks.
const (
	Computing Task = iota
	Exporting
	Importing
)

// Span is the positions from From up to To.
type Span struct{ From, To int }

// Overlaps reports whether two spans have a position in common.
func (s Span) Overlaps(other Span) bool { return max(s.From, other.From) < min(s.To, other.To) }

func (s *Span) fields(c *codec.Codec) {
	c.Count(&s.From)
	c.Count(&s.To)
}

// Strike is a failure of an engine that a generation may have caused.
type Strike struct {
	// Instance is the holder. Call numbers its call that failed, and is 0 if the holder was lost or is stuck.
	Instance uint64
	Call     uint32
	Stage    int
	Task     Task
	// Stream tells generations with one prompt apart by their sampling, and Tag by their completion.
	// Both stay the same in a resume.
	Stream, Tag uint64
	// Length is that of the generation's history.
	Length int
	// Positions are those that the engine may have been computing. If it is zero, they can be any.
	Positions Span
	// Alone means that no other generation can have caused it, and Stuck that the call did not return.
	Alone, Stuck bool
	// Panicked is as in [Dropped].
	Panicked bool
	// InCall means that the engine is known to have been in a call with the generation.
	InCall bool
	// Doubtful means that processes were ending without the request too, so this may well be chance.
	Doubtful bool
	// Convicts means that the request has been found to be poisonous.
	Convicts bool
	// Left means that a stream has ended without getting past it.
	Left bool
	// MachineLost means that a gateway has seen the holder's machine go with it.
	MachineLost bool
}

// MayShareCause reports whether one position can have caused both failures.
func (s Strike) MayShareCause(other Strike) bool {
	return s.Positions == Span{} || other.Positions == Span{} || s.Positions.Overlaps(other.Positions)
}

func strikeFields(c *codec.Codec, s *Strike) {
	c.Uint64(&s.Instance)
	c.Uint32(&s.Call)
	c.Count(&s.Stage)
	c.Byte((*uint8)(&s.Task))
	c.Uint64(&s.Stream)
	c.Uint64(&s.Tag)
	c.Count(&s.Length)
	s.Positions.fields(c)
	c.Flags(&s.Alone, &s.Stuck, &s.Panicked, &s.InCall, &s.Doubtful, &s.Convicts, &s.Left, &s.MachineLost)
}

// Charge spreads the strikes against a request. Its owner sends it to some holders, and they to all other owners.
type Charge struct {
	Request Key
	Strikes []Strike
	// Withdrawn means that the request has since got past them.
	Withdrawn bool
}

func (*Charge) kind() uint8 { return kindCharge }
func (m *Charge) fields(c *codec.Codec) {
	keyFields(c, &m.Request)
	codec.List(c, &m.Strikes, strikeFields)
	c.Bool(&m.Withdrawn)
}
