package wire

import (
	"fernhollow.example/baton/endpoint/link"
	"fernhollow.example/baton/internal/base/codec"
)

// This file has the messages by which a cached prefix gets a new copy.

// MaxIdleTurns is how many long turns a holder keeps protected. Beyond that, the oldest are only cached.
const MaxIdleTurns = 256

// IdleTurns asks one owner whether some turns still have a copy elsewhere. It has a hint of each, the oldest first.
type IdleTurns struct{ Hints []uint64 }

func (*IdleTurns) kind() uint8             { return kindIdleTurns }
func (m *IdleTurns) fields(c *codec.Codec) { codec.List(c, &m.Hints, (*codec.Codec).Uint64) }

// FindTurn asks for the idle turn that has a prefix, which ends with the Chunks-th chunk. A request would start from it.
type FindTurn struct {
	Prefix uint64 // a hint
	Chunks int
}

func (*FindTurn) kind() uint8 { return kindFindTurn }
func (m *FindTurn) fields(c *codec.Codec) {
	c.Uint64(&m.Prefix)
	c.Count(&m.Chunks)
}

// FoundTurn answers that.
type FoundTurn struct {
	// Hint is as in [IdleTurns], or 0 if there is no turn that the holder would copy.
	Prefix, Hint uint64
	// SentTo has the low bits of the peer that was sent the latest copy. It is 0 until that is over.
	SentTo uint32
}

func (*FoundTurn) kind() uint8 { return kindFoundTurn }
func (m *FoundTurn) fields(c *codec.Codec) {
	c.Uint64(&m.Prefix)
	c.Uint64(&m.Hint)
	c.Uint32(&m.SentTo)
}

// CopyTurn is for a turn that has no copy. The holder sends it to a peer in [Chunk]s.
type CopyTurn struct {
	Hint uint64
	To   link.Peer
	// Awaited means that a request is not accepted until then.
	Awaited bool
}

func (*CopyTurn) kind() uint8 { return kindCopyTurn }
func (m *CopyTurn) fields(c *codec.Codec) {
	c.Uint64(&m.Hint)
	m.To.Fields(c)
	c.Bool(&m.Awaited)
}

// TurnSent follows those chunks, and has the keys of all that the sender has of the turn.
type TurnSent struct {
	// Hint is of its prompt, and End of its answer too. The next turn repeats one of them.
	Hint, End uint64
	Keys      []Key
}

func (*TurnSent) kind() uint8 { return kindTurnSent }
func (m *TurnSent) fields(c *codec.Codec) {
	c.Uint64(&m.Hint)
	c.Uint64(&m.End)
	codec.List(c, &m.Keys, keyFields)
}

// Lend names the first chunks of a standby, so that the standby of a request with the same prefix can start from them.
type Lend struct {
	Ref
	Keys []Key
}

func (*Lend) kind() uint8 { return kindLend }
func (m *Lend) fields(c *codec.Codec) {
	m.Ref.fields(c)
	codec.List(c, &m.Keys, keyFields)
}
