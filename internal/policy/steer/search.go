package steer

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"fernhollow.example/baton/internal/policy/health"
	"fernhollow.example/baton/internal/protocol/owner"
	"fernhollow.example/baton/internal/protocol/wire"
	"fernhollow.example/baton/internal/runtime/clock"
)

// This file looks for the state of a resume that has moved since its cursor was sent. Without it, the
// steps that ran meanwhile would run again.

// Resumes that have lost nothing share questionBurst questions, and then one in each questionEvery. A lost gateway's would
// otherwise each ask every holder, and stall this one too. Those that get none trust the holders that their cursors name.
const questionBurst, questionEvery = 4096, 200 * time.Microsecond

// search is the questions of one generation, on one route.
type search struct {
	generation *owner.Generation
	// lost has the stages whose first holder has declined or gone, and best the best answer so far for each stage.
	lost       map[int]bool
	best       map[int]located
	asked      map[*owner.Peer]bool
	unanswered []*owner.Peer
	// since is when it took on its latest stage, and until when the last to be asked has had its time.
	since, until clock.Time
}

type located struct {
	wire.Located
	at *owner.Peer
}

// seek reports whether a resume looks for its state. It asks every holder at first, and those of a stage again if that
// is lost later, before its state was found. It goes on when all have answered, or have had a permit's time to. For a
// lost stage, that includes those that the gateway has yet to hear of: see news.go.
func (s *Gateway) seek(g *owner.Generation, now clock.Time) bool {
	switch {
	case !g.Routed() || !g.Asking() || s.searches[g.ID()] != nil:
	case s.questions.TakeAll(len(s.view.listed), now):
		s.searchOf(g)
	default:
		s.Settle(g)
	}
	for stage := 0; stage < s.config.Spec.Stages && g.Routed(); stage++ {
		if g.Seeks(stage) && g.Current(stage).Lost() {
			s.beginSearch(g, stage, now)
		}
	}
	pending := s.searches[g.ID()]
	if pending == nil {
		return false
	}
	awaitsNews := false
	for stage := range s.config.Spec.Stages {
		if pending.lost[stage] || g.Asking() {
			s.ask(pending, stage, now)
		}
		awaitsNews = pending.lost[stage] && s.awaitsNews(pending, stage, now) || awaitsNews
	}
	pending.unanswered = slices.DeleteFunc(pending.unanswered, func(p *owner.Peer) bool { return !mayAnswer(p) })
	if awaitsNews || now < pending.until && slices.ContainsFunc(pending.unanswered, pending.awaits) {
		return true
	}
	delete(s.searches, g.ID())
	found := pending.found()
	if len(found) == 0 {
		s.Settle(g)
		return false
	}
	for stage := range pending.lost {
		s.noteUnreached(g, stage)
	}
	s.Recall(g, found, now) // which does nothing if a late answer has brought the state after all
	return true
}

// awaits is false for a holder that is silent already, unless its stage has no state to go on from.
func (pending *search) awaits(p *owner.Peer) bool {
	return pending.generation.Seeks(p.Stage) || holderOf(p).Verdict < health.Suspect
}

// found has the best holder, or nil, for each stage that is lost, or that has run more steps elsewhere.
func (pending *search) found() map[int]*owner.Peer {
	g, found := pending.generation, map[int]*owner.Peer{}
	for stage := range pending.lost {
		found[stage] = pending.best[stage].at
	}
	for stage, best := range pending.best {
		if !g.Seeks(stage) && best.Role == wire.Current && best.Length > g.Inherited(stage) {
			found[stage] = best.at
		}
	}
	return found
}

func mayAnswer(p *owner.Peer) bool { return holderOf(p).Verdict <= health.Suspect && !p.Revoked() }

func (s *Gateway) searchOf(g *owner.Generation) *search {
	if s.searches[g.ID()] == nil {
		s.searches[g.ID()] = &search{generation: g, lost: map[int]bool{}, best: map[int]located{}, asked: map[*owner.Peer]bool{}}
	}
	return s.searches[g.ID()]
}

func (s *Gateway) beginSearch(g *owner.Generation, stage int, now clock.Time) {
	if pending := s.searchOf(g); !pending.lost[stage] {
		pending.lost[stage], pending.since, pending.until = true, now, max(pending.until, now+2*s.config.Permit)
	}
}

// ask puts the question to each holder of a stage once, as soon as it may answer.
func (s *Gateway) ask(pending *search, stage int, now clock.Time) {
	for _, h := range s.fleet.Column(stage) {
		if p := peerOf(h); mayAnswer(p) && !pending.asked[p] {
			s.Locate(pending.generation, p, now)
			pending.asked[p] = true
			pending.unanswered, pending.until = append(pending.unanswered, p), max(pending.until, now+2*s.health.Permit(h))
		}
	}
}

// tendSearches has each look again, since it may wait for a time or for a holder.
func (s *Gateway) tendSearches() {
	if len(s.searches) == 0 {
		return
	}
	for _, id := range slices.Sorted(maps.Keys(s.searches)) {
		s.noteChange(s.searches[id].generation)
	}
}

func (s *Gateway) takeLocated(p *owner.Peer, m *wire.Located, now clock.Time) {
	pending := s.searches[m.Generation]
	if pending == nil {
		return
	}
	switch g := pending.generation; {
	case m.Superseded:
		s.Cancel(g, owner.ErrSuperseded, now)
		return
	case m.Rank > g.Rank(): // another resume may be about to bind where this one has looked
		g.Outrank(m.Rank)
		clear(pending.asked)
		pending.unanswered = nil
		s.noteChange(g)
		return
	case m.Rank < g.Rank(): // it has been asked again
		return
	}
	if m.Role == wire.Copying && m.Length > s.stagePlan(pending.generation, p.Stage).standby.length {
		s.stagePlan(pending.generation, p.Stage).standby = foundCopy{holderOf(p), m.Length}
	}
	best := pending.best[p.Stage]
	if m.Length > 0 && (best.Length == 0 || cmp.Or(cmp.Compare(best.Role, m.Role), m.Length-best.Length) > 0) {
		pending.best[p.Stage] = located{*m, p}
	}
	pending.unanswered = slices.DeleteFunc(pending.unanswered, func(other *owner.Peer) bool { return other == p })
	if !slices.ContainsFunc(pending.unanswered, pending.awaits) { // each look goes through all holders
		s.noteChange(pending.generation)
	}
}
