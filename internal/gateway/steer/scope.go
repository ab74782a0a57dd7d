package steer

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"fernhollow.example/baton/internal/gateway/cells"
	"fernhollow.example/baton/internal/gateway/health"
	"fernhollow.example/baton/internal/roster"
	"fernhollow.example/baton/internal/sys/clock"
)

// This file decides which stages of a large fleet the gateway lists. It gives work to
//
//   - those of its own cell, and of the cells before it that have no gateway left;
//   - those of the next cells, at a stage that has too few healthy holders, machines or zones.
//
// Any other is foreign. That gets no new work, and is listed only for a generation whose state it may have: see visits.go.

const (
	// leastHealthy holders of a stage leave each of them a peer.
	leastHealthy = 2
	// foreignTime is how long a foreign holder stays listed after its last use. No generation waits longer for a route.
	foreignTime = 30 * time.Second
	// A gateway borrows from no further cell while more than maxUnheard of its holders have never answered. Its view is
	// then one of a fleet that has ended, as after a restart of everything, and the other cells are no better.
	maxUnheard = 320
)

type scope struct {
	*cells.Layout
	self   *cells.Process // as last listed, or nil
	served []bool         // by cell
	serves int            // counts those
	// awaitsDeal keeps the gateway from listing more stages. See deal.go.
	awaitsDeal bool
	// redealt means that the deal has changed since the gateway took its first work.
	redealt  bool
	borrowed []int // by stage: from how many of the next cells
	// loans are what those cells had to lend at the last look. Stages that come to the others are listed only if the
	// next look still wants them, since a whole fleet may be coming.
	loans []loan
	// narrow has the stages that need the next cell for a second machine or zone, as of narrowAt.
	narrow   []bool
	narrowAt clock.Time
	// visited has the cells in which resumes seek their state, with the time of the latest.
	visited map[int]clock.Time
}

type loan struct{ stage, cell int }

func newScope(size cells.Size, stages int) scope {
	return scope{
		Layout: cells.NewLayout(cmp.Or(size, cells.DefaultSize), stages),
		served: []bool{true}, serves: 1, borrowed: make([]int, stages), narrow: make([]bool, stages), visited: map[int]clock.Time{},
	}
}

// home is the gateway's cell. It may be out of date, if the gateway has long had no name.
func (c *scope) home() int {
	if c.self == nil {
		return 0
	}
	return c.self.Cell() % c.Count()
}

func (c *scope) isSelf(p *cells.Process) bool {
	return p != nil && c.self != nil && p.Record.Instance == c.self.Record.Instance
}

// distance counts the cells from home to another, onwards.
func (c *scope) distance(cell int) int { return (cell - c.home() + c.Count()) % c.Count() }

// behind returns the cell that is so many before home.
func (c *scope) behind(count int) int { return (c.home() - count + c.Count()) % c.Count() }

func (c *scope) uses(p *cells.Process) bool {
	return c.served[p.Cell()] || c.self != nil && c.distance(p.Cell()) <= c.borrowed[p.Info.Stage]
}

func (c *scope) wants(p *cells.Process) bool {
	_, visited := c.visited[p.Cell()]
	return visited || !c.awaitsDeal && (c.served[p.Cell()] || slices.Contains(c.loans, loan{p.Info.Stage, p.Cell()}))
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

// hasServer needs no directory to see that a cell's gateways are lost, since the relay hears their silence.
func (s *Gateway) hasServer(cell int) bool {
	serves := func(p *cells.Process) bool { return !p.Info.Draining && !s.Relay.Lost(p.Record.Instance) }
	return slices.ContainsFunc(s.scope.Gateways(cell), serves)
}

// serverOf returns the cell whose gateways serve a cell's stages: the first from that one on that has any.
func (s *Gateway) serverOf(cell int) int {
	for cell != s.scope.home() && !s.hasServer(cell) {
		cell = (cell + 1) % s.scope.Count()
	}
	return cell
}

// servedCount is how many cells the gateway serves, from its own backwards.
func (s *Gateway) servedCount(now clock.Time) int {
	c := &s.scope
	if c.self == nil && c.Count() > 1 {
		return 0
	}
	count := 1
	for count < c.Count() && !c.Gathering(now) && !s.hasServer(c.behind(count)) {
		count++
	}
	return count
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
	unheard := 0
	for _, l := range s.view.listed {
		if l.HeardAt == 0 {
			unheard++
		}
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
		if slices.Sort(healthy); len(healthy) >= leastHealthy {
			lenders[stage] = healthy[leastHealthy-1]
		} else if unheard > maxUnheard {
			lenders[stage] = c.borrowed[stage]
		} else {
			lenders[stage] = c.nextLender(stage)
		}
		if c.narrow[stage] {
			lenders[stage] = max(lenders[stage], 1)
		}
	}
	return lenders
}

// nextLender returns the distance of the first cell beyond the borrowed ones that has a stage, or else of the last that has it.
func (c *scope) nextLender(stage int) (distance int) {
	for next := 1; next < c.Count() && distance <= c.borrowed[stage]; next++ {
		if c.Has((c.home()+next)%c.Count(), stage) {
			distance = next
		}
	}
	return distance
}

func (c *scope) loansOf(lenders []int) (loans []loan) {
	for stage, farthest := range lenders {
		for distance := 1; distance <= farthest; distance++ {
			if cell := (c.home() + distance) % c.Count(); c.Has(cell, stage) {
				loans = append(loans, loan{stage, cell})
			}
		}
	}
	return loans
}

// updateCells reports whether the gateway may now serve other holders.
func (s *Gateway) updateCells(now clock.Time) bool {
	c := &s.scope
	changed, awaits, serves := c.Update(now), s.needsDeal(now), s.servedCount(now)
	if !changed && awaits == c.awaitsDeal && serves == c.serves {
		return false
	}
	c.awaitsDeal, c.serves, c.served = awaits, serves, make([]bool, c.Count())
	c.loans = slices.DeleteFunc(c.loans, func(l loan) bool { return c.distance(l.cell) > c.borrowed[l.stage] }) // home may have moved
	for back := range serves {
		c.served[c.behind(back)] = true
	}
	if s.awaitsStages(now) {
		s.startAfresh()
	}
	s.contacts = s.findContacts()
	return true
}

// startAfresh forgets what a gateway has listed before it could tell that the fleet is starting.
func (s *Gateway) startAfresh() {
	c := &s.scope
	clear(c.borrowed)
	clear(c.visited)
	c.loans = nil
	for _, l := range s.view.listed {
		s.release(l)
	}
}

// tendScope follows what changes with no word from the directory.
func (s *Gateway) tendScope(now clock.Time) {
	c := &s.scope
	changed := s.updateCells(now)
	if changed { // before it looks at what it lacks
		s.listWanted(now)
	} else if c.Count() == 1 {
		return
	}
	if c.self != nil && !c.awaitsDeal { // with no cell, it lacks nothing yet
		lenders := s.lenders(now)
		loans := c.loansOf(lenders)
		changed = changed || !slices.Equal(lenders, c.borrowed) || !slices.Equal(loans, c.loans)
		c.borrowed, c.loans = lenders, loans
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
	s.announceScope(now)
}

func (s *Gateway) markForeign(now clock.Time) {
	c, onHost := &s.scope, map[string]int{}
	for _, l := range s.view.listed {
		onHost[l.Host] += len(l.names)
		if l.Foreign = !c.uses(l.process); !l.Foreign {
			l.usedUntil = clock.Never
		} else {
			l.usedUntil = min(l.usedUntil, now)
		}
	}
	for _, l := range s.view.listed {
		l.Unlisted = c.StagesOn(l.Host) - onHost[l.Host]
	}
	s.announceScope(now)
}

// announceScope tells the gateway's streams where they may be moved. Borrowed holders count once they have answered, so
// that a gateway whose view has only dead ones does not send its streams' resumes all over the fleet.
func (s *Gateway) announceScope(now clock.Time) {
	c, scope := &s.scope, roster.Scope{Cell: s.Cell(), Deal: s.Deal(), FirstDeal: s.Cell() > 0 && !s.scope.redealt}
	if slices.Max(c.borrowed) > 0 {
		for _, l := range s.view.listed {
			if cell := l.process.Cell(); !l.Foreign && !c.served[cell] && l.HeardAt > 0 {
				scope.Reach = max(scope.Reach, c.distance(cell))
			}
		}
	}
	if c.self != nil {
		s.SetScope(scope, now)
	}
}

// release has settleView take a holder for one that has left in good order.
func (s *Gateway) release(l *listing) {
	l.Leaving, l.names = true, nil
	maps.DeleteFunc(s.view.byName, func(_ string, other *listing) bool { return other == l })
}

// listWanted is for when the scope has changed.
func (s *Gateway) listWanted(now clock.Time) {
	c := &s.scope
	var unlisted []*cells.Process
	for cell := range c.Count() {
		if _, visited := c.visited[cell]; !visited && !c.served[cell] && c.distance(cell) > slices.Max(c.borrowed) {
			continue
		}
		for p := range c.Stages(cell) {
			if c.wants(p) && !s.view.knows(p.Record.Name) {
				unlisted = append(unlisted, p)
			}
		}
	}
	s.listAll(unlisted, now)
}

func (s *Gateway) listAll(unlisted []*cells.Process, now clock.Time) {
	slices.SortFunc(unlisted, func(a, b *cells.Process) int { return cmp.Compare(a.Record.Name, b.Record.Name) })
	for _, p := range slices.Compact(unlisted) {
		s.listIfAlike(p.Record, p.Info, now)
	}
}
