package steer

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"fernhollow.example/baton/internal/gateway/cells"
	"fernhollow.example/baton/internal/gateway/health"
	"fernhollow.example/baton/internal/gateway/owner"
	"fernhollow.example/baton/internal/roster"
	"fernhollow.example/baton/internal/sys/clock"
)

// This file decides which stages of a large fleet the gateway lists. It gives work to
//
//   - those of its own cell, and of the cells before it that have no gateway left;
//   - those of the next cells, at a stage that has too few healthy holders, machines or zones.
//
// Any other is foreign. That gets no new work, and is listed only for a generation whose state it may have.

const (
	// leastHealthy holders of a stage leave each of them a peer.
	leastHealthy = 2
	// foreignTime is how long a foreign holder stays listed after its last use. No generation waits longer for a route.
	foreignTime = 30 * time.Second
)

type scope struct {
	*cells.Layout
	self     *cells.Process // as last listed, or nil
	served   []bool         // by cell
	borrowed []int          // by stage: from how many of the next cells
	// narrow has the stages that need the next cell for a second machine or zone, as of narrowAt.
	narrow   []bool
	narrowAt clock.Time
	// visited has the cells in which resumes seek their state, with the time of the latest.
	visited map[int]clock.Time
}

func newScope(size cells.Size, stages int) scope {
	return scope{
		Layout: cells.NewLayout(cmp.Or(size, cells.DefaultSize), stages),
		served: []bool{true}, borrowed: make([]int, stages), narrow: make([]bool, stages), visited: map[int]clock.Time{},
	}
}

// home is the gateway's cell. It may be out of date, if the gateway has long had no name.
func (c *scope) home() int {
	if c.self == nil {
		return 0
	}
	return c.self.Cell() % c.Count()
}

// distance counts the cells from home to another, onwards.
func (c *scope) distance(cell int) int { return (cell - c.home() + c.Count()) % c.Count() }

func (c *scope) uses(p *cells.Process) bool {
	return c.served[p.Cell()] || c.self != nil && c.distance(p.Cell()) <= c.borrowed[p.Info.Stage]
}

func (c *scope) wants(p *cells.Process) bool {
	_, visited := c.visited[p.Cell()]
	return visited || c.uses(p)
}

// Cell is as in roster.Info.
func (s *Gateway) Cell() int {
	if s.scope.Count() == 1 {
		return 0
	}
	return s.scope.home() + 1
}

// Deal is as in roster.Info.
func (s *Gateway) Deal() uint32 { return s.scope.Deal() }

// serverOf returns the cell whose gateways serve a cell's stages: the first from that one on that has any.
// It needs no directory to see that gateways are lost, since the relay hears their silence.
func (s *Gateway) serverOf(cell int) int {
	serves := func(p *cells.Process) bool { return !p.Info.Draining && !s.Relay.Lost(p.Record.Instance) }
	for cell != s.scope.home() && !slices.ContainsFunc(s.scope.Gateways(cell), serves) {
		cell = (cell + 1) % s.scope.Count()
	}
	return cell
}

func (s *Gateway) servedCells() []bool {
	c := &s.scope
	served := make([]bool, c.Count())
	if c.self == nil && c.Count() > 1 {
		return served
	}
	for cell := range served {
		served[cell] = s.serverOf(cell) == c.home()
	}
	return served
}

// seemsHealthy gives the benefit of the doubt. A gateway that is late itself must not go on to dial its neighbours.
func (l *listing) seemsHealthy(gatewayIsLate bool, now clock.Time) bool {
	switch {
	case l.Foreign, l.Leaving, l.Verdict == health.Gone:
		return false
	case l.Verdict == health.Suspect:
		return !l.LikelyLost() && !l.peer.Revoked()
	case l.Verdict == health.Unreachable && !l.GivenUp():
		return gatewayIsLate || l.HeardAt == 0 && l.peer.Silence(now) < FirstAnswerTime
	}
	return l.Verdict <= health.Draining || now-l.listedAt < FirstAnswerTime
}

// isLate also knows a lateness that has yet to be measured: frames arrive, and yet no holder answers in time.
func (s *Gateway) isLate(now clock.Time) bool {
	prompt, heard := false, false
	for _, l := range s.view.listed {
		session := l.peer.Session()
		prompt = prompt || l.Verdict < health.Suspect
		heard = heard || session != nil && session.Greeted() && session.HeardSince(now-FirstAnswerTime)
	}
	return heard && !prompt || !s.links.Leased(now) || s.health.Lateness() > maxQueueing
}

// lenders is what scope.borrowed should be. It rises by one cell at a time, whose holders then get time to answer.
func (s *Gateway) lenders(now clock.Time) []int {
	c := &s.scope
	distances := make([][]int, len(c.borrowed)) // of the healthy holders
	late := s.isLate(now)
	s.findNarrow(late, now)
	for _, l := range s.view.listed {
		if !l.seemsHealthy(late, now) {
			continue
		}
		distance := c.distance(l.process.Cell())
		if c.served[l.process.Cell()] {
			distance = 0
		}
		distances[l.Stage] = append(distances[l.Stage], distance)
	}
	lenders := make([]int, len(distances))
	for stage, healthy := range distances {
		lenders[stage] = min(c.borrowed[stage]+1, c.Count()-1)
		if slices.Sort(healthy); len(healthy) >= leastHealthy {
			lenders[stage] = healthy[leastHealthy-1]
		}
		if c.narrow[stage] {
			lenders[stage] = max(lenders[stage], 1)
		}
	}
	return lenders
}

// updateCells reports whether the gateway may now serve other holders.
func (s *Gateway) updateCells(now clock.Time) bool {
	c := &s.scope
	changed := c.Update(now)
	if !changed && c.Count() == 1 {
		return false
	}
	served := s.servedCells()
	if !changed && slices.Equal(served, c.served) {
		return false
	}
	c.served = served
	s.contacts = s.findContacts()
	return true
}

// tendScope follows what changes with no word from the directory.
func (s *Gateway) tendScope(now clock.Time) {
	c := &s.scope
	divided := c.Count() > 1
	changed := s.updateCells(now)
	if !divided && c.Count() == 1 {
		return
	}
	if lenders := s.lenders(now); !slices.Equal(lenders, c.borrowed) {
		c.borrowed, changed = lenders, true
	}
	maps.DeleteFunc(c.visited, func(_ int, at clock.Time) bool { return now-at > NewsPatience })
	for _, l := range s.view.listed {
		if !l.Foreign || l.peer.Bound() || c.wants(l.process) {
			l.unusedSince = 0
		} else if l.unusedSince = cmp.Or(l.unusedSince, now); now-l.unusedSince > foreignTime {
			s.release(l)
			changed = true
		}
	}
	if changed {
		s.listWanted(now)
		s.settleView(now)
	}
}

func (s *Gateway) markForeign() {
	c, onHost := &s.scope, map[string]int{}
	for _, l := range s.view.listed {
		onHost[l.Host] += len(l.names)
		l.Foreign = !c.uses(l.process)
	}
	for _, l := range s.view.listed {
		l.Unlisted = c.StagesOn(l.Host) - onHost[l.Host]
	}
}

// release has settleView take a holder for one that has left in good order.
func (s *Gateway) release(l *listing) {
	l.Leaving, l.names = true, nil
	maps.DeleteFunc(s.view.byName, func(_ string, other *listing) bool { return other == l })
}

// listWanted is for when the scope has changed.
func (s *Gateway) listWanted(now clock.Time) {
	unlisted := func(p *cells.Process) bool {
		return p.Info.Role == roster.Stage && s.scope.wants(p) && !s.view.knows(p.Record.Name)
	}
	for _, p := range s.scope.Where(unlisted) {
		s.listIfAlike(p.Record, p.Info, now)
	}
}

// visit lists all holders that may have a resume's state. That is where its cursor says, or else its last owner
// has moved it since, to a holder of that owner's cell.
func (s *Gateway) visit(where owner.Whereabouts, now clock.Time) {
	c := &s.scope
	if where.Generation == 0 || c.Count() == 1 || (cell{s}).CutOff(now) {
		return
	}
	var sought []int
	add := func(role roster.Role, bits uint32) {
		if p := c.Marked(role, bits); p != nil {
			sought = append(sought, p.Cell())
		}
	}
	add(roster.Gateway, where.Series())
	for _, bits := range where.Holders {
		add(roster.Stage, bits)
	}
	s.visitCells(sought, now)
}

// widenVisit is for a resume whose state has moved. If its last owner had other cells, the state may be anywhere.
// Any client can make up an owner that nobody knows, so that counts only in a signed cursor.
func (s *Gateway) widenVisit(g *owner.Generation, now clock.Time) {
	c := &s.scope
	differs := g.Resumed()
	if last := c.Marked(roster.Gateway, g.Earlier().Series()); last != nil {
		differs = last != c.self && last.Info.Deal != c.Deal()
	}
	var sought []int
	for cell := 0; cell < c.Count() && differs; cell++ {
		sought = append(sought, cell)
	}
	s.visitCells(sought, now)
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
