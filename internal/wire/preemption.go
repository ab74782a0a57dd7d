package wire

import (
	"time"

	"fernhollow.example/baton/internal/base/codec"
)

// This file has the messages between a holder that is short of memory and an owner.

// Preempt asks the owner to free a generation's memory at every stage, and to launch it again.
type Preempt struct {
	Ref
	// For is the [Bind.Born] of the generation that needs the memory.
	For time.Duration
}

func (*Preempt) kind() uint8 { return kindPreempt }
func (m *Preempt) fields(c *codec.Codec) {
	m.Ref.fields(c)
	c.Duration(&m.For)
}

// Pause tells a current binding that its generation is about to be preempted. The first stage then starts no step
// at or beyond a position, and answers Paused. The others finish what they are sent.
type Pause struct {
	Ref
	At int
	// Over calls the preemption off, and gets no answer.
	Over bool
}

func (*Pause) kind() uint8 { return kindPause }
func (m *Pause) fields(c *codec.Codec) {
	m.Ref.fields(c)
	c.Count(&m.At)
	c.Bool(&m.Over)
}

// Paused says how many positions the first stage has. It will have no more, beyond those that a Pause allows.
type Paused struct {
	Ref
	Length int
}

func (*Paused) kind() uint8 { return kindPaused }
func (m *Paused) fields(c *codec.Codec) {
	m.Ref.fields(c)
	c.Count(&m.Length)
}

// Saved tells a resume the names under which the stream's state was saved, when its earlier owner preempted it.
type Saved struct {
	Ref
	Keys []Key
}

func (*Saved) kind() uint8 { return kindSaved }
func (m *Saved) fields(c *codec.Codec) {
	m.Ref.fields(c)
	codec.List(c, &m.Keys, keyFields)
}

// Vacated says that a current binding has lost its state, and will hand back at its next input.
type Vacated struct{ Ref }

func (*Vacated) kind() uint8 { return kindVacated }

// NoRoom says that a binding waits for memory which only the end of other generations can free.
type NoRoom struct {
	Ref
	// Over means that it waits no more.
	Over bool
	// Empty means that it has next to no state, and so would lose little by a move.
	Empty bool
}

func (*NoRoom) kind() uint8 { return kindNoRoom }
func (m *NoRoom) fields(c *codec.Codec) {
	m.Ref.fields(c)
	c.Flags(&m.Over, &m.Empty)
}

// privateMark is the low half of a private key's second word.
const privateMark = 0x70726976

// AsPrivate marks a key as one that only a preempted generation will ask for. Its chunk is no cached prefix.
func (k Key) AsPrivate() Key { return Key{k[0], k[1]<<32 | privateMark} }

// IsPrivate reports whether a key has that mark.
func (k Key) IsPrivate() bool { return uint32(k[1]) == privateMark }
