package steer

import (
	"cmp"
	"slices"
	"time"

	"fernhollow.example/baton/internal/gateway/health"
	"fernhollow.example/baton/internal/gateway/owner"
	"fernhollow.example/baton/internal/gateway/placement"
	"fernhollow.example/baton/internal/sys/clock"
	"fernhollow.example/baton/internal/wire"
)

// This file moves stages off a holder that is out of memory, if a peer has some. That costs less than preemption.

const noRoom = "it had no room"

// roomPatience is how long a drain waits for a peer's memory to come free. Supervisors commonly kill after 30 s.
const roomPatience = 10 * time.Second

// noteVacancies counts no memory as reserved at the holders that a long generation leaves idle. The next request may not wait for their reports.
func (s *Gateway) noteVacancies(g *owner.Generation) {
	for stage := range s.config.Spec.Stages {
		b := g.Current(stage)
		r := &holderOf(b.Peer()).Report
		if alone := !b.Lost() && len(b.Peer().Bindings()) == 1 && r.Others == 0; alone && r.Longest > 0 {
			r.Reserved = 0
			s.fleet.Changed()
		}
	}
}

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

// tendPreemption takes a generation out of memory if a holder wants that, and protects one that waits to return.
func (s *Gateway) tendPreemption(g *owner.Generation, now clock.Time) {
	if g.MemoryIsWanted() || waitsInVain(g) {
		s.Preempt(g, now)
	} else {
		s.CallOff(g, now)
	}
	if g.PreemptedAt().Holders == nil || !g.Fresh() {
		return
	}
	for stage := 0; stage < s.config.Spec.Stages && g.Routed(); stage++ {
		s.restoreStandby(placeOf(g, stage, now))
	}
}

// restoreStandby puts a returning stage's first copy where its state is stored. Any other would be empty until the stage had memory.
func (s *Gateway) restoreStandby(p *place) {
	_, h := s.earlierHolders(p.g.PreemptedAt(), p.stage)
	switch {
	case p.spare() != nil || p.g.Earlier().Generation != 0 || movable(p.g, p.holder):
	case h == nil || s.site(p, h).Doomed || p.plan.avoids(h):
	case wire.CopiesLog(s.config.Spec, p.stage) || p.g.Consumed(p.stage) > 0: // or else it could take nothing from the store yet
		s.startCopy(p, h, owner.Spare{Stored: true})
	}
}

// findLeft has a preempted generation prefer the holders that may have stored its state, or else their standbys.
// A short one has left none.
func (s *Gateway) findLeft(request *placement.Request, g *owner.Generation) {
	if g.Earlier().Generation != 0 { // findWarm has found newer state
		return
	}
	var warm []*health.Holder
	for stage := range s.config.Spec.Stages {
		holder, standby := s.earlierHolders(g.PreemptedAt(), stage)
		warm = append(warm, cmp.Or(usable(holder), usable(standby)))
	}
	if slices.ContainsFunc(warm, func(h *health.Holder) bool { return h != nil && !movable(g, h) }) {
		request.Warm, request.Stored = warm, request.Known-1
	}
}

// usable returns a holder if it can be given work, and otherwise nil.
func usable(h *health.Holder) *health.Holder {
	if h == nil || h.Verdict > health.Suspect || h.Link.Revoked() {
		return nil
	}
	return h
}
