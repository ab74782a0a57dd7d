package roster

import "fernhollow.example/baton/internal/base/codec"

// Scope says which cells of a divided fleet a gateway gives work to. Its record and its streams' cursors have it, so that a
// resume knows where that gateway may have moved a stream. It is zero in a fleet that is not divided.
type Scope struct {
	// Cell is the gateway's own, counting from 1.
	Cell int `json:"cell,omitempty"`
	// Deal is the same at two gateways that have divided the fleet alike.
	Deal uint32 `json:"deal,omitempty"`
	// Reach counts the cells after its own, up to the last from which it borrows a stage.
	Reach int `json:"reach,omitempty"`
	// FirstDeal means that it has taken work under no other deal, as after a cold start.
	FirstDeal bool `json:"first_deal,omitempty"`
}

// Fields writes or reads the scope.
func (s *Scope) Fields(c *codec.Codec) {
	c.Count(&s.Cell)
	c.Uint32(&s.Deal)
	c.Count(&s.Reach)
	c.Bool(&s.FirstDeal)
}
