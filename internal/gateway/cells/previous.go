package cells

import (
	"fernhollow.example/baton/internal/sys/clock"
)

// This file remembers the deal before the present one. A stream that began under that deal may have its state in
// a cell that no longer exists. Its resume would otherwise look in every cell.

type previous struct {
	deal    Deal
	endedAt clock.Time             // or 0 if that was before this gateway started
	stages  []map[*member]struct{} // by cell
}

// follow takes the deal that replaces another. The caller then seats all members.
func (p *previous) follow(last, next Deal, now clock.Time) {
	if last.ID != next.ID {
		if p.deal, p.endedAt = last, now; last.Serial == 0 && next.Fleet != 0 { // the first that it reads, of a settled fleet
			p.endedAt = 0
		}
	}
	p.stages = make([]map[*member]struct{}, p.deal.count())
	for cell := range p.stages {
		p.stages[cell] = map[*member]struct{}{}
	}
}

func (p *previous) cellOf(m *member) int {
	cell, _ := p.deal.cellOf(m.name, m.position)
	return cell
}

// FormerStages returns the stages that a gateway has used under another deal, in no order: under the one
// that it still goes by, or under one that ended after some time. They are known only for the previous deal.
func (l *Layout) FormerStages(gateway *Process, since clock.Time) (stages []*Process, known bool) {
	p, cell := &l.previous, max(gateway.Info.Cell-1, 0)
	switch {
	case gateway.Info.Deal == l.deal.ID && (gateway.Info.FirstDeal || p.endedAt <= max(since, 0) || gateway.member.role != gatewayRole):
		return nil, true
	case gateway.Info.Deal == l.deal.ID:
		cell = p.cellOf(gateway.member)
	case gateway.Info.Deal != p.deal.ID || cell >= len(p.stages):
		return nil, false
	}
	for distance := range min(gateway.Info.Reach+1, len(p.stages)) {
		for m := range p.stages[(cell+distance)%len(p.stages)] {
			stages = append(stages, m.listed...)
		}
	}
	return stages, true
}

// Parted reports whether a gateway and a stage are in different cells, and a deal has lately moved one of them.
func (l *Layout) Parted(gateway, stage *Process, now clock.Time) bool {
	return gateway.Cell() != stage.Cell() && max(gateway.member.movedAt, stage.member.movedAt) > max(now-Memory, 0)
}
