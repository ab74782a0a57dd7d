package proxy

import (
	"fernhollow.example/baton/internal/http/resume"
)

// GatewayStats are one gateway's figures, as the proxy sees them.
type GatewayStats = resume.GatewayStats

// Stats are a server's gauges and counters.
type Stats struct {
	Connections, ConnectionLimit int
	Gateways                     []GatewayStats
	// UnservedShares tells, for each version in Config.Shares, whether gateways answer and none of them has it.
	UnservedShares map[string]bool
	// Errors counts the API's requests that got an error's status, the proxy's own or a gateway's.
	Errors map[int]uint64
}

// Stats returns the present figures.
func (s *Server) Stats() Stats {
	open, limit := s.connections.Count()
	gateways := s.gateways.Stats()
	return Stats{Connections: open, ConnectionLimit: limit, Gateways: gateways, UnservedShares: s.unservedShares(servedVersions(gateways)), Errors: s.errors.Read()}
}
