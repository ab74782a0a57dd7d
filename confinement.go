package baton

import (
	"fernhollow.example/baton/internal/gateway/relay"
	"fernhollow.example/baton/internal/sys/clock"
)

// This file is the API for requests that name their cell. See [Request.Cell].

// OtherCellError refuses a request that is not to run in the cell that it names. Its own Cell names a better one, or is empty.
type OtherCellError = relay.OtherCellError

// Cell returns the name of the gateway's cell, or "" if the fleet is not divided. While the gateway borrows other
// cells' stages, it refuses requests that name a cell. Like [Gateway.Pulse], it waits in no line.
func (g *Gateway) Cell() (name string, borrows bool) {
	g.process.Node.Inspect(func(clock.Time) { name, borrows = g.owner.CellName(), g.owner.Borrows() })
	return name, borrows
}
