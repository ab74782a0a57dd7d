package steer

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"fernhollow.example/baton/internal/gateway/owner"
	"fernhollow.example/baton/internal/gateway/placement"
	"fernhollow.example/baton/internal/roster"
	"fernhollow.example/baton/internal/sys/clock"
	"fernhollow.example/baton/internal/wire"
)

// This file looks for the state of a resume that has moved since its cursor was sent. Without it, the
// steps that ran meanwhile would run again.

// NewsPatience is how long a stage keeps the state that is sought.
const NewsPatience = 5 * time.Second

// guestPatience is for invitations, and leaves time for a rebuild.
const guestPatience = 3 * time.Second

// search is the questions of one generation, on one route.
type search struct {
	generation *owner.Generation
	// lost has the stages whose first holder has declined or gone, or only stands in.
	lost    map[int]bool
	answers []located   // of the holders that have something
	asked   []*question // by stage, or nil
	scout   *scout      // nil for a resume
	again   bool        // some answer may be out of date
	// missed means that some holder has left without answering. See noteUnanswered.
	missed bool
	atHome bool // see stayedAtHome
}

type located struct {
	wire.Answer
	at *owner.Peer
}

// seek reports whether a resume looks for its state. It asks every holder at first, and those of a stage again if that
// is lost later, before its state was found. It goes on when each has answered or has been given up: see awaitsAnswers.
func (s *Gateway) seek(g *owner.Generation, now clock.Time) bool {
	if g.Routed() && g.Asking() {
		s.searchOf(g)
	}
	for stage := 0; stage < s.config.Spec.Stages && g.Routed(); stage++ {
		if g.Seeks(stage) && g.Current(stage).Lost() || g.StandsIn(stage) {
			s.beginSearch(g, stage, now)
		}
	}
	pending := s.searches[g.ID()]
	if pending == nil {
		return false
	}
	for stage := range s.config.Spec.Stages {
		if pending.lost[stage] || g.Asking() {
			s.ask(pending, stage)
		}
	}
	if pending.again || s.awaitsAnswers(pending) {
		return true
	}
	if s.GoForward(g, now) {
		pending.withdraw()
		s.noteChange(g)
		return true
	}
	if g.Ended() {
		return true
	}
	found := pending.found()
	s.endSearch(g)
	for stage := range pending.lost {
		s.noteUnreached(g, stage)
	}
	if len(found) == 0 {
		s.Settle(g)
		return false
	}
	s.Recall(g, found, now) // which does nothing if a late answer has brought the state after all
	return true
}

// found has the best holder, or nil, for each stage that is lost, or that has run more steps elsewhere.
func (pending *search) found() map[int]*owner.Peer {
	g, found, best := pending.generation, map[int]*owner.Peer{}, map[int]located{}
	for _, a := range pending.answers {
		if other, known := best[a.at.Stage]; !isSpent(g, a.Answer) && (!known || isBetter(g, a.Answer, other.Answer)) {
			best[a.at.Stage] = a
		}
	}
	for stage := range pending.lost {
		if !g.StandsIn(stage) {
			found[stage] = best[stage].at
		}
	}
	for stage, a := range best {
		present := wire.Answer{Role: wire.Current, Length: g.Results(stage)}
		if g.StandsIn(stage) {
			present.Role = wire.Copying
			if a.Role == wire.Copying && a.Length < g.Length() && placement.RebuildTime(holderOf(a.at), a.Length-present.Length) <= level {
				continue // a second copy that is level with it would spare no step
			}
		}
		if pending.knowsResults(stage) && isBetter(g, a.Answer, present) {
			found[stage] = a.at
		}
	}
	return found
}

// knowsResults reports whether a stage's present holder has told what it has. An heir with nothing only answers the question.
func (pending *search) knowsResults(stage int) bool {
	g, asked := pending.generation, pending.asked[stage]
	if !g.Seeks(stage) {
		return true
	}
	return g.Routed() && asked != nil && listingOf(g.Current(stage).Peer()).answered >= asked.number
}

// missesGuest reports whether a signed cursor names a holder that invitations may yet find. With no directory, unknown is not gone.
func (s *Gateway) missesGuest(g *owner.Generation, stage int) bool {
	named := g.Earlier().Holders
	if !g.Resumed() || stage >= len(named) || named[stage] == 0 || !s.links.DirectoryIsLate(s.tickedAt) {
		return false
	}
	known := s.fleet.Find(stage, named[stage]) != nil || s.scope.Marked(roster.Stage, named[stage]) != nil
	return !known && s.tickedAt-planOf(g).launchedAt < guestPatience
}

// isSpent reports whether an answer has neither state nor a result that the history's tokens do not stand for.
func isSpent(g *owner.Generation, a wire.Answer) bool {
	return a.Stateless && a.Length < g.Length() && g.HasTokens()
}

// isBetter goes first by the steps that an answer spares a resume. A copy may spare more than a holder that was given up earlier.
func isBetter(g *owner.Generation, a, than wire.Answer) bool {
	seen := g.Length() - 1
	return cmp.Or(max(a.Length, seen)-max(than.Length, seen), cmp.Compare(than.Role, a.Role), a.Length-than.Length) > 0
}

func (s *Gateway) searchOf(g *owner.Generation) *search {
	if s.searches[g.ID()] == nil {
		s.searches[g.ID()] = &search{generation: g, lost: map[int]bool{}, asked: make([]*question, s.config.Spec.Stages)}
		s.searches[g.ID()].atHome = s.stayedAtHome(g.Earlier())
	}
	return s.searches[g.ID()]
}

func (s *Gateway) beginSearch(g *owner.Generation, stage int, now clock.Time) {
	if pending := s.searchOf(g); !pending.lost[stage] {
		pending.lost[stage] = true
		s.widenVisit(g, now)
	}
}

func (s *Gateway) endSearch(g *owner.Generation) {
	if pending := s.searches[g.ID()]; pending != nil {
		pending.withdraw()
		delete(s.searches, g.ID())
	}
}

// tendSearches also has those go on that waited for a guest. A late gateway looks far more often than it could do that.
func (s *Gateway) tendSearches(now clock.Time) {
	if len(s.searches) == 0 || now < s.searchesDue {
		return
	}
	s.searchesDue = now + tickEvery
	for _, id := range slices.Sorted(maps.Keys(s.searches)) {
		pending := s.searches[id]
		if pending.again {
			pending.again = false
			pending.withdraw()
		}
		if pending.scout == nil && !s.awaitsAnswers(pending) {
			s.noteChange(pending.generation)
		}
	}
}

func (s *Gateway) takeAnswer(p *owner.Peer, m *wire.Answer, now clock.Time) {
	pending := s.searches[m.Generation]
	if pending == nil {
		return
	}
	switch g := pending.generation; {
	case pending.scout != nil: // only a holder that knows of the completion says anything
		pending.scout.note(p, m)
	case m.Superseded:
		s.Cancel(g, owner.ErrSuperseded, now)
	case m.Rank > g.Rank(): // another resume may be about to bind where this one has looked
		g.Outrank(m.Rank)
		pending.withdraw()
		s.noteChange(g)
	case m.Rank < g.Rank(): // it has been asked again
	case m.Length > 0 && !listingOf(p).conduct.miscomputes():
		if m.Role == wire.Copying {
			s.noteFoundCopy(g, holderOf(p), m.Length)
		}
		pending.answers = append(pending.answers, located{*m, p})
	}
	if pending.scout == nil && !pending.generation.Ended() {
		s.followReach(pending, m.Reach, now)
	}
}
