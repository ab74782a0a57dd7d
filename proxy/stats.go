package proxy

import (
	"maps"
	"sync"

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
	// Errors counts the requests under /v1 that got an error's status, the proxy's own or a gateway's.
	Errors map[int]uint64
}

// Stats returns the present figures.
func (s *Server) Stats() Stats {
	open, limit := s.connections.Count()
	gateways := s.gateways.Stats()
	return Stats{Connections: open, ConnectionLimit: limit, Gateways: gateways, UnservedShares: s.unservedShares(servedVersions(gateways)), Errors: s.errors.read()}
}

// errorCounts has a counter for each HTTP status.
type errorCounts struct {
	mu       sync.Mutex
	byStatus map[int]uint64
}

func (c *errorCounts) add(status int) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.byStatus[status]++
}

func (c *errorCounts) read() map[int]uint64 {
	c.mu.Lock()
	defer c.mu.Unlock()
	return maps.Clone(c.byStatus)
}
