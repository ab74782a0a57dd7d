package steer

import (
	"time"

	"fernhollow.example/baton/internal/gateway/health"
	"fernhollow.example/baton/internal/gateway/placement"
)

// roomPatience is how long a drain waits for a peer's memory to come free. Supervisors commonly kill after 30 s.
const roomPatience = 10 * time.Second

// waitedForRoom reports whether a draining stage should go to a peer that is full, and be paged there.
func (s *Gateway) waitedForRoom(p *place) bool {
	if p.holder.Verdict != health.Draining || !s.lacksRoom(p) {
		return false
	}
	stage := s.stagePlan(p.g, p.stage)
	if stage.roomlessSince == 0 {
		stage.roomlessSince = p.now
	}
	if p.now-stage.roomlessSince < roomPatience {
		return false
	}
	stage.roomlessSince = 0
	return true
}

// lacksRoom reports whether memory is all that keeps a stage from moving.
func (s *Gateway) lacksRoom(p *place) bool {
	need := s.need(p)
	if spare := p.spare(); spare != nil {
		return !spare.Loaded() && !placement.HasRoom(holderOf(spare.Peer()), need.Bytes)
	}
	need.LastResort = true
	h := s.fleet.Heir(need, p.now)
	return h != nil && h.Verdict == health.Serving && !placement.HasRoom(h, need.Bytes)
}
