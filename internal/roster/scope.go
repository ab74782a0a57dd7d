package roster

// Scope says which cells of a divided fleet a gateway gives work to. Its record and its streams' cursors have it, so that a
// resume knows where that gateway may have moved a stream. It is zero in a fleet that is not divided.
type Scope struct {
	// Cell is the gateway's own, counting from 1.
	Cell int `json:"cell,omitempty"`
	// Deal is the same at two gateways that have divided the fleet alike.
	Deal uint32 `json:"deal,omitempty"`
	// Reach counts the cells after its own, up to the last from which it borrows a stage.
	Reach int `json:"reach,omitempty"`
}
