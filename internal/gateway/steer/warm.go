package steer

import (
	"fernhollow.example/baton/internal/gateway/health"
	"fernhollow.example/baton/internal/gateway/owner"
	"fernhollow.example/baton/internal/gateway/placement"
	"fernhollow.example/baton/internal/sys/clock"
	"fernhollow.example/baton/internal/wire"
)

// This file finds the holders that need not compute all of a request.

// findWarm looks for the state of the request's earlier self, or else for a prefix that is stored or running.
func (s *Gateway) findWarm(request *placement.Request, earlier owner.Whereabouts, keys []wire.Key, now clock.Time) {
	stages := s.config.Spec.Stages
	if earlier.NamesHolders() {
		request.Warm, request.Stored = make([]*health.Holder, stages), request.Known-1
		request.Unproven = !request.Accepted
		for stage := range stages {
			// A crowd of resumes makes a gateway late itself, so a mere suspect is tried. One that is lost would get
			// a permit, which its verdict must wait out. If it is not lost, the search finds its state all the same.
			holder, standby := s.earlierHolders(earlier, stage)
			switch {
			case holder != nil && mayAnswer(holder) && holder.Verdict != health.Barred && !holder.LikelyLost() && !holder.InSilentZone():
				request.Warm[stage] = holder
			case standby != nil && standby.Verdict <= health.Draining:
				request.Warm[stage] = standby
			}
		}
		return
	}
	size := wire.ChunkPositions(s.config.Spec)
	keys = keys[:min(len(keys), (request.Known-1)/size)]
	request.Prompt = placement.Prompt{Keys: keys, ChunkPositions: size}
	_, request.Prompt.Repeated = s.running.Longest(keys, func(*owner.Generation) int { return wire.MaxKeys })
	latest, several := s.prefixes.Find(keys, size, now)
	request.Stored, request.Common = latest.Positions, several
	// Hints are too coarse to tell whether less than wire.HintEvery more is stored too.
	if g, chunks := s.running.Longest(keys, s.lendable); chunks*size >= request.Saved()+wire.HintEvery {
		request.Stored = chunks * size
		for stage := range stages {
			request.Warm = append(request.Warm, holderOf(g.Current(stage).Peer()))
		}
		return
	}
	for stage := range latest.Holders {
		request.Warm = append(request.Warm, s.keeperOf(latest, stage))
	}
}

// keeperOf returns the holder that last ran a stage of a prefix or, if that takes no work, one that has a copy. It may be nil.
func (s *Gateway) keeperOf(prefix placement.Prefix, stage int) *health.Holder {
	serves := func(h *health.Holder) bool { return h != nil && h.Verdict == health.Serving }
	last := s.fleet.Find(stage, prefix.Holders[stage])
	if serves(last) {
		return last
	}
	for _, bits := range prefix.Copies {
		if h := s.fleet.Find(stage, bits); serves(h) {
			return h
		}
	}
	return last
}

// lentStandby returns the standby of the running generation that a new one has some chunks from, if that saved it much. It may be nil.
func (s *Gateway) lentStandby(p *place) (standby *owner.Binding, chunks int) {
	size := wire.ChunkPositions(s.config.Spec)
	if !p.g.Fresh() || placement.RebuildTime(p.holder, p.plan.saved) < wire.SecuredEvery {
		return nil, 0
	}
	keys := p.g.Keys()
	lender, chunks := s.running.Longest(keys[:min(len(keys), p.plan.saved/size)], s.lendable)
	if chunks == 0 || chunks*size < p.plan.saved {
		return nil, 0
	}
	return lender.Spare(p.stage), chunks
}

// lendable is how many chunks of a generation's prompt all its holders have, and know by name. A copy has no names.
func (s *Gateway) lendable(g *owner.Generation) int {
	if !g.Routed() || g.Fresh() {
		return 0
	}
	for stage := range s.config.Spec.Stages {
		if b := g.Current(stage); !b.Serving() || b.Copied().Length > 0 {
			return 0
		}
	}
	return wire.MaxKeys
}

// earlierHolders returns where a stage's current binding and its standby were. Either may be nil.
func (s *Gateway) earlierHolders(where owner.Whereabouts, stage int) (holder, standby *health.Holder) {
	find := func(index int) *health.Holder {
		if index >= len(where.Holders) {
			return nil
		}
		return s.fleet.Find(stage, where.Holders[index])
	}
	return find(stage), find(s.config.Spec.Stages + stage)
}

// sharable names what a generation may share with others at a holder.
func (s *Gateway) sharable(p *place) placement.Prompt {
	return placement.Prompt{Keys: wire.PromptKeys(s.config.Spec, p.g.Keys(), p.plan.prompt-1), ChunkPositions: wire.ChunkPositions(s.config.Spec)}
}

// ownLength is the positions of a generation that a copy on a holder would need memory for.
func (s *Gateway) ownLength(p *place, h *health.Holder) int {
	if len(h.Report.Sharing.Prefixes) == 0 {
		return p.g.Length()
	}
	prompt := s.sharable(p)
	return p.g.Length() - prompt.SharedAt(h)
}
