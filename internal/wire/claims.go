package wire

import (
	"time"

	"fernhollow.example/baton/internal/base/codec"
)

// This file has the messages by which gateways that want the same room learn who came first.

// ClaimTime is how long a claim counts if nobody ends it.
const ClaimTime = time.Second

// Room is what some requests would take.
type Room struct {
	// Generations, Bytes and Positions are at the holder that is asked. Positions are by PromptSize.
	Generations int
	Bytes       int64
	Positions   [PromptSizes]int64
	// StageGenerations and StageBytes are at any holder of its stage.
	StageGenerations int
	StageBytes       int64
	// CPU is at any holder that shares its cores.
	CPU time.Duration
}

// Competes reports whether two claims are on the same kind of room: a holder's, its stage's or its cores'.
func (m *Room) Competes(other *Room) bool {
	return m.Generations == other.Generations && m.StageGenerations == other.StageGenerations
}

// Add adds another's amounts.
func (m *Room) Add(other *Room) {
	m.Generations += other.Generations
	m.Bytes += other.Bytes
	for size, positions := range other.Positions {
		m.Positions[size] += positions
	}
	m.StageGenerations += other.StageGenerations
	m.StageBytes += other.StageBytes
	m.CPU += other.CPU
}

func (m *Room) fields(c *codec.Codec) {
	c.Count(&m.Generations)
	c.Int64(&m.Bytes)
	for size := range m.Positions {
		c.Int64(&m.Positions[size])
	}
	c.Count(&m.StageGenerations)
	c.Int64(&m.StageBytes)
	c.Span(&m.CPU)
}

// Claim says that an owner is about to accept a request. The holder answers with a [Report] and a [Claimed].
// One that is sent again keeps its place.
type Claim struct {
	ID uint64
	Room
}

func (*Claim) kind() uint8 { return kindClaim }
func (m *Claim) fields(c *codec.Codec) {
	c.Uint64(&m.ID)
	m.Room.fields(c)
}

// Claimed has the sum of the earlier claims of its kind that still count. Reports include no claim.
type Claimed struct {
	ID    uint64
	Ahead Room
}

func (*Claimed) kind() uint8 { return kindClaimed }
func (m *Claimed) fields(c *codec.Codec) {
	c.Uint64(&m.ID)
	m.Ahead.fields(c)
}

// Unclaim ends a claim.
type Unclaim struct{ ID uint64 }

func (*Unclaim) kind() uint8             { return kindUnclaim }
func (m *Unclaim) fields(c *codec.Codec) { c.Uint64(&m.ID) }
