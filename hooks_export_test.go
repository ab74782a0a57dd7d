package baton

import (
	"time"

	"fernhollow.example/baton/internal/gateway/cells"
	"fernhollow.example/baton/internal/sys/clock"
	"fernhollow.example/baton/internal/verify/audit"
)

// Pause stops a gateway for a time, as SIGSTOP would.
func Pause(g *Gateway, d time.Duration) { g.process.Node.Inspect(func(clock.Time) { time.Sleep(d) }) }

// CursorWithNoBuild is [Stream.AppendCursor] as a027db7 had it.
func CursorWithNoBuild(s *Stream, n int) string {
	s.where.Build = 0
	return string(s.AppendCursor(nil, n))
}

// AuditRecord returns the record that a stage writes.
func (s *Stage) AuditRecord() *audit.File { return s.process.Audit }

// InCellsOf returns the settings of a gateway whose cells have only so many replicas, and as few as one gateway.
func InCellsOf(replicas int, config GatewayConfig) GatewayConfig {
	config.cellSize = cells.Size{Stages: 1, Peers: replicas, Gateways: 1}
	return config
}

// AwaitEveryBid keeps a busy machine from deciding which cell runs a request.
func AwaitEveryBid(g *Gateway) {
	g.process.Node.Inspect(func(clock.Time) { g.owner.Relay.BidTime = time.Minute })
}

// PointCursorAt forges a cursor for one request that names the generation of another.
func PointCursorAt(g *Gateway, request, other Request) string {
	place, _, _ := g.startingCursor(&request)
	theirPlace, theirs, _ := g.startingCursor(&other)
	place.ID = theirPlace.ID
	return string(place.Encode(nil, theirs))
}

// HasHeardOfPrefill reports whether a stream is relayed, and has been told that part of its prompt is computed.
func HasHeardOfPrefill(s *Stream) (heard bool) {
	s.gateway.process.Node.Inspect(func(clock.Time) { heard = s.relayed != nil && s.relayed.Computed().Count > 0 })
	return heard
}
