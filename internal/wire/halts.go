package wire

import "fernhollow.example/baton/internal/base/codec"

// This file is what neighbouring stages say when a drain has timed out.

// Halting asks a source for an [Ending]. Its reader is about to stop.
type Halting struct{ Pair }

func (*Halting) kind() uint8 { return kindHalting }

// Ending asks a reader to use a log up to Length, since its source is leaving. A source that stays says 0.
// A later one replaces it.
type Ending struct {
	Pair
	Length int
}

func (*Ending) kind() uint8 { return kindEnding }
func (m *Ending) fields(c *codec.Codec) {
	m.Pair.fields(c)
	c.Count(&m.Length)
}

// Taken answers an [Ending]: the reader has computed those positions, or has their inputs and will before it hands back.
type Taken Ending

func (*Taken) kind() uint8             { return kindTaken }
func (m *Taken) fields(c *codec.Codec) { (*Ending)(m).fields(c) }
