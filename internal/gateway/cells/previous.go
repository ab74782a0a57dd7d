package cells

import (
	"slices"

	"fernhollow.example/baton/internal/roster"
)

// This file remembers the deal before the present one. A gateway that ended under that deal, or has yet to read the
// new one, has its streams' state in a cell that no longer exists. Resumes would otherwise look for it in every cell.

type previous struct {
	deal Deal
	// successors has, for each of its cells, the present cells of that one's stages.
	successors [][]int
}

// follow takes the deal that replaces another. The caller then seats all members.
func (p *previous) follow(last, next Deal) {
	if last.ID != next.ID {
		p.deal = last
	}
	p.successors = make([][]int, p.deal.count())
}

func (p *previous) noteSeat(m *member) {
	if m.role == gatewayRole {
		return
	}
	if cell, _ := p.deal.cellOf(m.name, m.position); !slices.Contains(p.successors[cell], m.cell) {
		p.successors[cell] = append(p.successors[cell], m.cell)
	}
}

// Successors returns the present cells of the stages that a gateway has for its own, in no order. It knows them only
// if that goes by the previous deal. The caller must not change the slice.
func (l *Layout) Successors(gateway roster.Info) (cells []int, known bool) {
	cell := max(gateway.Cell-1, 0)
	if gateway.Deal != l.previous.deal.ID || cell >= len(l.previous.successors) {
		return nil, false
	}
	return l.previous.successors[cell], true
}
