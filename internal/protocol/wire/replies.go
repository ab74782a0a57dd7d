package wire

import (
	"time"

	"fernhollow.example/baton/internal/base/codec"
)

// This file has the messages from a holder to an owner.

// CrowdShare is the most that one generation adds to Report.Crowd.
const CrowdShare = 500 * time.Millisecond

// Report is a holder's heartbeat, with its load. The owner answers with a Permit.
type Report struct {
	// Others is the number of current bindings that belong to other owners.
	Others int
	// Memory is the holder's limit. Reserved is what all its bindings may grow to, and
	// ReservedCurrent leaves out the spares.
	Memory, Reserved, ReservedCurrent int64
	// Cost is the model's time for one position, or 0 before the first.
	Cost time.Duration
	// Backlog is the model's time for the prompts and rebuilds that are waiting.
	Backlog time.Duration
	// Crowd is Backlog with no generation counted for more than CrowdShare: roughly how long a new
	// prompt of ordinary length would take, since prompts take turns.
	Crowd time.Duration
	// Exposed is the model's time for the positions that have no copy.
	Exposed time.Duration
	// Lag is the recent delay of a token here, beyond the model's step delay.
	Lag time.Duration
	// Running is how long the present call of the model has lasted.
	Running  time.Duration
	Draining bool
}

func (*Report) kind() uint8 { return kindReport }
func (m *Report) fields(c *codec.Codec) {
	c.Count(&m.Others)
	c.Int64(&m.Memory)
	c.Int64(&m.Reserved)
	c.Int64(&m.ReservedCurrent)
	c.Span(&m.Cost)
	c.Duration(&m.Backlog)
	c.Duration(&m.Crowd)
	c.Duration(&m.Exposed)
	c.Duration(&m.Lag)
	c.Duration(&m.Running)
	c.Bool(&m.Draining)
}

// Ready says that a spare has caught up.
type Ready struct{ Ref }

func (*Ready) kind() uint8 { return kindReady }

// Yielded hands a binding back, with the final length of its log.
type Yielded struct {
	Binding uint64
	Length  int
}

func (*Yielded) kind() uint8 { return kindYielded }
func (m *Yielded) fields(c *codec.Codec) {
	c.Uint64(&m.Binding)
	c.Count(&m.Length)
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
	ModelFailed              // the model returned an error
	TakenOver                // the request was resumed elsewhere while its owner was out of touch
)

// Dropped says that a holder has freed a binding of its own accord.
type Dropped struct {
	Binding uint64
	Cause   Cause
}

func (*Dropped) kind() uint8 { return kindDropped }
func (m *Dropped) fields(c *codec.Codec) {
	c.Uint64(&m.Binding)
	c.Byte((*uint8)(&m.Cause))
}

// Complaint says that nothing gets through between a reader and its source. Either may send it.
type Complaint struct{ Pair }

func (*Complaint) kind() uint8 { return kindComplaint }
