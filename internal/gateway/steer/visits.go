package steer

import (
	"fmt"
	"slices"
	"time"

	"fernhollow.example/baton/internal/gateway/cells"
	"fernhollow.example/baton/internal/gateway/owner"
	"fernhollow.example/baton/internal/gateway/placement"
	"fernhollow.example/baton/internal/roster"
	"fernhollow.example/baton/internal/sys/clock"
)

// This file lists the holders of other cells that may have a resume's state.
//
// Resumes come when gateways are late, and each link makes a gateway later. So it lists no more than the stream can
// have used. See journal/a-cold-start-under-load.md.

// maxVisited cells are as many as a gateway lists for resumes that have nothing to do with its own.
const maxVisited = 2

// ground is where a resume's state may be: at a holder that its cursor names, or else at one to which its last
// owner has moved it since. That is in the owner's cell, or in one from which the owner was borrowing.
type ground struct {
	// cells begin with the one that has most of the state.
	cells []int
	// strays are named holders that a new deal has parted from the owner. It borrows nothing, so it gives their cells no work.
	strays []*cells.Process
}

func (s *Gateway) groundOf(where owner.Whereabouts, now clock.Time) (g ground) {
	c := &s.scope
	if where.Generation == 0 || c.Count() == 1 {
		return g
	}
	add := func(cell int) {
		if !slices.Contains(g.cells, cell) {
			g.cells = append(g.cells, cell)
		}
	}
	last := c.Owner(where.Series(), where.Scope)
	reach := reachOf(last, where)
	for _, bits := range where.Holders {
		switch p := c.Marked(roster.Stage, bits); {
		case p == nil:
		case last != nil && reach == 0 && c.Parted(last, p, now) && s.hasServer(p.Cell()):
			g.strays = append(g.strays, p)
		default:
			add(p.Cell())
		}
	}
	for distance := 0; last != nil && distance <= min(reach, c.Count()); distance++ {
		add((last.Cell() + distance) % c.Count())
	}
	return g
}

// reachOf goes by a resume's cursor, and by the record of its last owner, which may be nil.
func reachOf(last *cells.Process, where owner.Whereabouts) int {
	if last == nil {
		return where.Scope.Reach
	}
	return max(where.Scope.Reach, last.Info.Reach)
}

// followReach has a search ask again if a holder knows that the last owner borrowed more than its cursor and record say.
func (s *Gateway) followReach(pending *search, reach int, now clock.Time) {
	g := pending.generation
	if reach == 0 || reach <= reachOf(s.scope.Owner(g.Earlier().Series(), g.Earlier().Scope), g.Earlier()) {
		return
	}
	g.NoteReach(reach)
	s.visitCells(s.groundOf(g.Earlier(), now).cells, now)
	pending.atHome = false
	pending.withdraw()
	s.noteChange(g)
}

func (g ground) has(l *listing) bool {
	return slices.Contains(g.cells, l.process.Cell()) || slices.ContainsFunc(g.strays, func(p *cells.Process) bool { return p.Record.Instance == l.Instance })
}

// visit lists a resume's ground, or returns a refusal. Other cells' resumes come when their own gateways are late or
// still starting, and a gateway that took them all would dial the whole fleet.
func (s *Gateway) visit(where owner.Whereabouts, now clock.Time) error {
	if where.Generation != 0 && s.hasNoStageYet() {
		s.admission.refusedNoStage++
		return fmt.Errorf("%w: no stage has answered since this gateway started", placement.ErrNoLiveStage)
	}
	c, g := &s.scope, s.groundOf(where, now)
	if len(g.cells) == 0 || (cell{s}).CutOff(now) {
		return nil
	}
	isListed := func(cell int) bool {
		_, visited := c.visited[cell]
		return visited || c.served[cell]
	}
	if len(c.visited) >= maxVisited && !slices.ContainsFunc(g.cells, isListed) {
		return &placement.OverloadedError{Cause: "this gateway cannot reach the stream's cell now", RetryAfter: time.Second}
	}
	s.visitCells(g.cells, now)
	s.visitStages(g.strays, now)
	return nil
}

// widenVisit is for a resume whose state has moved, which it may have done under another deal. If this gateway does not
// know that deal, the state may be anywhere. Any client can make up an unknown owner, so that counts only in a signed cursor.
func (s *Gateway) widenVisit(g *owner.Generation, now clock.Time) {
	c := &s.scope
	var former []*cells.Process
	known := !g.Resumed()
	if last := c.Owner(g.Earlier().Series(), g.Earlier().Scope); c.isSelf(last) {
		return // its former holders are still listed
	} else if last != nil {
		former, known = c.FormerStages(last, now-NewsPatience)
	}
	var sought []int
	for cell := 0; cell < c.Count() && !known; cell++ {
		sought = append(sought, cell)
	}
	if len(former)+len(sought) > 0 {
		s.searchOf(g).atHome = false
	}
	s.visitCells(sought, now)
	s.visitStages(former, now)
}

// visitStages has some stages listed for foreignTime from now, unless they have left.
func (s *Gateway) visitStages(stages []*cells.Process, now clock.Time) {
	var unlisted []*cells.Process
	for _, p := range stages {
		if l := s.view.byInstance[p.Record.Instance]; l != nil {
			l.unusedSince = 0
		} else if s.scope.Find(p.Record.Name) == p && !s.view.knows(p.Record.Name) {
			unlisted = append(unlisted, p)
		}
	}
	if len(unlisted) > 0 {
		s.listAll(unlisted, now)
		s.settleView(now)
	}
}

func (s cell) VisitOrphans(now clock.Time) {
	var sought []int
	for cell := range s.scope.Count() {
		if s.serverOf(cell) != cell {
			sought = append(sought, cell)
		}
	}
	s.visitCells(sought, now)
}

func (s *Gateway) visitCells(sought []int, now clock.Time) {
	c := &s.scope
	before := len(c.visited)
	for _, cell := range sought {
		if !c.served[cell] {
			c.visited[cell] = now
		}
	}
	if len(c.visited) > before {
		s.listWanted(now)
		s.settleView(now)
	}
}
