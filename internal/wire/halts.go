package wire

import "fernhollow.example/baton/internal/base/codec"

// Flushed tells a holder that is [Report.Halting] that all the outputs of a binding, which has handed back,
// have passed every later stage.
type Flushed struct {
	Ref
	// Linger means that the client can resume, and that no stage which stays has the tokens that came of them.
	Linger bool
}

func (*Flushed) kind() uint8 { return kindFlushed }
func (m *Flushed) fields(c *codec.Codec) {
	m.Ref.fields(c)
	c.Bool(&m.Linger)
}
