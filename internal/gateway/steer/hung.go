package steer

import (
	"slices"
	"time"

	"fernhollow.example/baton/internal/gateway/health"
	"fernhollow.example/baton/internal/gateway/owner"
	"fernhollow.example/baton/internal/gateway/placement"
	"fernhollow.example/baton/internal/sys/clock"
	"fernhollow.example/baton/internal/wire"
)

// This file is for the generations in a call that may never return. When its holder gives up they have
// only 6 s left, and one of them may hang the next engine too.

// promptWait leaves a generation that follows streams the time for a few calls before it would stall.
const promptWait = 27 * time.Second

// awaitCall uses the wait to get an heir ready, if possible one that nothing else in the call goes to.
func (s *Gateway) awaitCall(p *place) {
	if p.current.Call().Positions.From < p.g.Delivered() {
		return // the call is a rebuild, and might hang the heir's too
	}
	if p.g.Seeks(p.stage) {
		return // an heir would step while a resume's state is looked for
	}
	s.prepareHeir(p, false)
	spare := p.spare()
	if spare == nil || !s.mayRebuildEarly(p) || !awaitsOther(p, holderOf(spare.Peer())) {
		return
	}
	need := s.need(p)
	unwanted := need.Unwanted
	need.Positions, need.Unwanted = p.g.Length(), func(h *health.Holder) bool { return unwanted(h) || awaitsOther(p, h) }
	h := s.fleet.Heir(need, p.now)
	if h != nil && h.Verdict == health.Serving && !need.Unwanted(h) &&
		p.holder.Report.Running+2*placement.RebuildTime(h, need.Positions) < wire.HopelessCall {
		s.DropSpare(p.g, p.stage, p.now)
		s.fleet.ChargeRebuild(h, need, p.now)
		s.AddSpare(p.g, p.stage, peerOf(h), owner.Spare{}, p.now)
	}
}

// awaitsOther reports whether a holder has the spare of another generation in the same call.
func awaitsOther(p *place, h *health.Holder) bool {
	return slices.ContainsFunc(peerOf(h).Bindings(), func(b *owner.Binding) bool {
		current := b.Generation().Current(p.stage)
		return current != p.current && current.Peer() == p.current.Peer() && current.Call().Steps > 0
	})
}

// followsStreams reports whether a generation that has waited out a hung call lets streams that did so too have
// its heir first. A prompt is the likelier cause, and a short stream has time for another move, as long ones have not.
func followsStreams(g *owner.Generation, stage int, now clock.Time) bool {
	late := func(g *owner.Generation) bool { return now-g.ProgressAt() > wire.HopelessCall/2 }
	heir := g.Spare(stage).Peer()
	ahead := func(b *owner.Binding) bool {
		other := b.Generation()
		return !inPrompt(other) && late(other) && (inPrompt(g) || movable(g, holderOf(heir)) && !movable(other, holderOf(heir)))
	}
	return late(g) && now-g.ProgressAt() < promptWait && slices.ContainsFunc(heir.Bindings(), ahead)
}

// leaveStreams moves a short prompt that follows streams on a stage's last replica to a second that runs none, such as
// the hung holder's successor. Prompts that are spread over more stay apart, since one of them may hang its heir.
func (s *Gateway) leaveStreams(p *place) {
	spare := p.spare()
	if spare == nil || !p.current.Lost() || !inPrompt(p.g) || !movable(p.g, holderOf(spare.Peer())) || !followsStreams(p.g, p.stage, p.now) {
		return
	}
	if len(s.working(p.plan.record, p.stage)) != 2 {
		return
	}
	need := s.need(p)
	unwanted, isStream := need.Unwanted, func(b *owner.Binding) bool { return b.Role() != wire.Copying && !inPrompt(b.Generation()) }
	need.Positions = p.g.Length()
	need.Unwanted = func(h *health.Holder) bool {
		return unwanted(h) || h.Report.Others > 0 || slices.ContainsFunc(peerOf(h).Bindings(), isStream)
	}
	if h := s.fleet.Heir(need, p.now); h != nil {
		s.DropSpare(p.g, p.stage, p.now)
		s.fleet.ChargeRebuild(h, need, p.now)
		s.AddSpare(p.g, p.stage, peerOf(h), owner.Spare{}, p.now)
	}
}
