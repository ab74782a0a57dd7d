package wire

import (
	"time"

	"fernhollow.example/baton/internal/base/codec"
)

// This file has what a holder that is short of memory tells an owner.

// Preempt asks the owner to free a generation's memory at every stage after its next token, and to launch it again.
type Preempt struct{ Ref }

func (*Preempt) kind() uint8 { return kindPreempt }

// Vacated says that a current binding has lost its state, and will hand back at its next input.
type Vacated struct{ Ref }

func (*Vacated) kind() uint8 { return kindVacated }

// NoRoom says that a binding waits for memory which only the end of other generations can free.
type NoRoom struct {
	Ref
	// Over means that it waits no more.
	Over bool
	// Empty means that it has no state, and so would lose nothing by a move.
	Empty bool
}

func (*NoRoom) kind() uint8 { return kindNoRoom }
func (m *NoRoom) fields(c *codec.Codec) {
	m.Ref.fields(c)
	c.Flags(&m.Over, &m.Empty)
}

// WorthSaving is the shortest rebuild that a preempted generation's state is stored to avoid.
const WorthSaving = time.Second
