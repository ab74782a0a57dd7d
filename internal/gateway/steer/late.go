package steer

import (
	"fernhollow.example/baton/internal/gateway/health"
	"fernhollow.example/baton/internal/gateway/owner"
	"fernhollow.example/baton/internal/gateway/placement"
	"fernhollow.example/baton/internal/sys/clock"
	"fernhollow.example/baton/internal/wire"
)

// This file is for engines that end only after the call that damaged them has returned.

// excuse notes a death outside a trial's calls, with the positions of the last call before it.
func (s *Gateway) excuse(b *owner.Binding, now clock.Time) {
	g, h := b.Generation(), holderOf(b.Peer())
	p, stage := planOf(g), s.stagePlan(g, b.Stage())
	stage.excused = stage.excused.With(wire.Strike{
		Instance: h.Instance, Stage: b.Stage(), Stream: streamOf(p.sampling), Tag: p.tag, Length: g.Length(),
		Positions: b.Call().Positions, Alone: true, Doubtful: true,
	}, h, now)
}

// chargeExcused makes strikes of the excused deaths that all follow one position, once they use up the request's
// tries. It then waits for its verdict as any does, and a retry goes on from them. They are in doubt, and bar no prompt.
func (s *Gateway) chargeExcused(g *owner.Generation, stage int, now clock.Time) {
	p := planOf(g)
	if p.stages == nil {
		return
	}
	excused := p.stages[stage].excused.Ahead(g.Length())
	for _, death := range excused.Strikes() {
		alike := excused.Where(func(other wire.Strike) bool { return other.Positions.Overlaps(death.Positions) })
		if record := p.record.Merge(alike); len(alike) > 0 && record.Struck(stage) >= health.MaxScattered {
			p.record = record
			s.charge(p.request, record, false, now)
			return
		}
	}
}

// relapsed reports whether a stream has lost two holders of a stage, with tokens between. It then gets a standby at
// once, however short it is: each rebuild may compute a position that ends the engine later, and an import does not.
func (s *Gateway) relapsed(p *plan, stage int) bool {
	return p.stages != nil && s.config.Standby != placement.Never && p.stages[stage].deaths > max(p.record.Struck(stage), 1)
}
