package wire

import (
	"time"

	"fernhollow.example/baton/internal/base/codec"
)

// Tier ranks a generation. A greater one goes first.
type Tier int8

// The tiers. Batch work uses only what the others leave, and they are admitted and placed as if it were not there.
const (
	Batch Tier = iota - 1
	Standard
	Priority
)

// BatchPatience is the longest that batch work may make no progress.
const BatchPatience = 10 * time.Minute

// Fields writes or reads a tier.
func (t *Tier) Fields(c *codec.Codec) {
	batch, priority := *t == Batch, *t == Priority
	switch c.Flags(&batch, &priority); {
	case batch:
		*t = Batch
	case priority:
		*t = Priority
	}
}

// BatchLoad is a holder's batch work.
type BatchLoad struct {
	// Live counts the current bindings of all owners. Report.Others includes them.
	Live int
	// Reserved, Extras and Backlog are as in [Report], whose own figures leave batch work out.
	Reserved, Extras int64
	Backlog          time.Duration
}

func (l *BatchLoad) fields(c *codec.Codec) {
	c.Count(&l.Live)
	c.Int64(&l.Reserved)
	c.Int64(&l.Extras)
	c.Span(&l.Backlog)
}
