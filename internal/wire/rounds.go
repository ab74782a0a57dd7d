package wire

import "fernhollow.example/baton/internal/base/codec"

// This file has the messages by which state comes to be trusted. See package trust.

// Round is what one holder has computed between two checks. The first has the number 1.
type Round struct {
	Maker  uint32
	Number int
}

func (r *Round) fields(c *codec.Codec) {
	c.Uint32(&r.Maker)
	c.Count(&r.Number)
}

// Doubt says that some state rests on a round that has yet to pass, from a position on.
type Doubt struct {
	Round
	From int
}

func doubtFields(c *codec.Codec, d *Doubt) {
	d.fields(c)
	c.Count(&d.From)
}

// Passed says that a holder's engine was sound after a round.
// Each holder tells the peers to which it has sent state from the round.
type Passed struct {
	Round Round
	// Parted is the holder, if that was its last check before it leaves. It tells one owner, which tells all its peers.
	Parted uint32
}

func (*Passed) kind() uint8 { return kindPassed }
func (m *Passed) fields(c *codec.Codec) {
	m.Round.fields(c)
	c.Uint32(&m.Parted)
}
