package wire

import (
	"fernhollow.example/baton/directory"
	"fernhollow.example/baton/endpoint/link"
	"fernhollow.example/baton/internal/base/codec"
)

// MaxIntroductions is how many stages a holder remembers, and so how many a message has. The newest are kept.
const MaxIntroductions = 512

// Introduction is a stage's entry in the directory.
type Introduction struct {
	link.Peer
	Meta string
}

// Introductions tells a holder of stages that a gateway gives work to. The holder passes them on, ahead of a
// [Located], to a gateway whose view is older.
type Introductions struct{ Stages []Introduction }

func (*Introductions) kind() uint8 { return kindIntroductions }
func (m *Introductions) fields(c *codec.Codec) {
	codec.List(c, &m.Stages, func(c *codec.Codec, stage *Introduction) {
		stage.Fields(c)
		c.String(&stage.Meta)
	})
}

// MayFollow reports whether an epoch may have been granted after another. Incarnations have no order, nor have guests.
func MayFollow(epoch, other directory.Epoch) bool {
	return epoch.Incarnation != other.Incarnation || epoch.Number > other.Number || Ungranted(epoch)
}

// Ungranted reports whether an epoch is that of a guest which started with no directory.
func Ungranted(epoch directory.Epoch) bool { return epoch.Number == 0 }
