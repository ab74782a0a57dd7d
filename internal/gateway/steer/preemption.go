package steer

import "fernhollow.example/baton/internal/gateway/placement"

// findsRoom reports whether a stage waits for memory that a peer has free.
func (s *Gateway) findsRoom(p *place) bool {
	return p.current.LacksRoom() && s.fleet.Heir(s.need(p), p.now) != nil
}

// moveToRoom hands such a stage to its standby, unless that has no room either.
func (s *Gateway) moveToRoom(p *place) {
	if spare := p.spare(); spare != nil {
		if h, bytes := holderOf(spare.Peer()), s.need(p).Bytes; placement.HasRoom(h, bytes) {
			placement.Charge(h, bytes, 0)
		} else {
			s.DropSpare(p.g, p.stage, p.now)
		}
	}
	s.leaveAtOnce(p, "it had no room")
}
