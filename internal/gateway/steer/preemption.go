package steer

import (
	"time"

	"fernhollow.example/baton/internal/gateway/health"
	"fernhollow.example/baton/internal/gateway/owner"
	"fernhollow.example/baton/internal/gateway/placement"
	"fernhollow.example/baton/internal/wire"
)

// This file moves stages off a holder that is out of memory, if a peer has some. That costs less than preemption.

const noRoom = "it had no room"

// roomPatience is how long a drain waits for a peer's memory to come free. Supervisors commonly kill after 30 s.
const roomPatience = 10 * time.Second

func (s *Gateway) standbyHasRoom(p *place) bool {
	if p.spare() == nil || !p.spare().Ready() {
		return false
	}
	h := holderOf(p.spare().Peer())
	return h.Verdict == health.Serving && placement.HasRoom(h, s.need(p).Bytes)
}

// findsRoom reports whether a stage should move for want of memory. One that has state goes only to a copy of it.
func (s *Gateway) findsRoom(p *place) bool {
	if p.current.LacksRoom() {
		return s.fleet.Heir(s.need(p), p.now) != nil
	}
	return !placement.HasRoom(p.holder, 0) && s.standbyHasRoom(p)
}

func (s *Gateway) moveToRoom(p *place) {
	switch {
	case !s.standbyHasRoom(p):
		s.DropSpare(p.g, p.stage, p.now)
		s.leaveAtOnce(p, noRoom)
	case p.spare().Loaded():
		bytes := s.need(p).Bytes
		placement.Charge(p.holder, -bytes, 0)
		placement.Charge(holderOf(p.spare().Peer()), bytes, 0)
		s.HandOver(p.g, p.stage, noRoom, true, p.now)
	default:
		s.Load(p.spare(), wire.AtOnce, p.now)
	}
}

// outwaitsRoom reports whether a drain has long found only full peers.
// The stage then goes to one, where something will be preempted.
func (s *Gateway) outwaitsRoom(p *place) bool {
	if !p.holder.Leaving || drainWait(p.holder, p.now) <= roomPatience {
		return false
	}
	need := s.need(p)
	need.LastResort = true
	h := s.fleet.Heir(need, p.now)
	return h != nil && h.Verdict == health.Serving && !placement.HasRoom(h, need.Bytes)
}

// Saves implements owner.Policy.
func (s *Gateway) Saves(g *owner.Generation) bool {
	for stage := range s.config.Spec.Stages {
		if h := holderOf(g.Current(stage).Peer()); !h.Report.Diskless && placement.RebuildTime(h, g.Length()) >= wire.WorthSaving {
			return true
		}
	}
	return false
}

// findLeft has a preempted generation prefer the holders that may have stored its state.
func (s *Gateway) findLeft(request *placement.Request, g *owner.Generation) {
	if g.Earlier().Generation != 0 { // findWarm has found newer state
		return
	}
	for stage, bits := range g.PreemptedAt() {
		request.Warm, request.Stored = append(request.Warm, s.fleet.Find(stage, bits)), request.Known-1
	}
}
