package steer

import (
	"slices"
	"time"

	"fernhollow.example/baton/internal/gateway/cells"
	"fernhollow.example/baton/internal/sys/clock"
)

// This file keeps the gateway on the deal of cells that its version shares. Its caller reads and writes the directory.

// DealEvery is the time between two calls of ReviewDeal.
const DealEvery = 400 * time.Millisecond

// ReviewDeal takes the deal that the directory has. If that should have another, it returns what makes it, which needs
// no lock. The gateway goes by a new deal only once the directory has returned it.
func (s *Gateway) ReviewDeal(stored cells.Deal, now clock.Time) (next func() cells.Deal) {
	c := &s.scope
	if own := c.Dealt(); stored.Serial < own.Serial { // the directory has lost it
		return func() cells.Deal { return own }
	} else if !stored.Equal(own) {
		s.SetDeal(stored, now)
	}
	if c.self == nil {
		return nil
	}
	if draft := c.Draft(c.self, now); draft != nil {
		return draft.Deal
	}
	return nil
}

// DealAlone is for a gateway whose directory does not answer. It divides a fleet that has outgrown its cells by itself,
// since it would otherwise leave the new stages unused. The directory's deal takes over again when that is back.
func (s *Gateway) DealAlone(now clock.Time) {
	if c := &s.scope; c.self != nil && c.Outgrown(now) && !c.Forming(now) {
		deal := c.Draft(c.self, now).Deal()
		deal.Serial = c.Dealt().Serial
		s.SetDeal(deal, now)
	}
}

// SetDeal has the gateway go by a deal, such as one that an earlier gateway saved.
func (s *Gateway) SetDeal(deal cells.Deal, now clock.Time) {
	s.scope.redealt = s.scope.redealt || s.admission.accepted > 0 && deal.ID != s.Deal()
	s.scope.SetDeal(deal, now)
	s.Apply(nil, now)
}

// Dealt returns the deal that the gateway goes by.
func (s *Gateway) Dealt() cells.Deal { return s.scope.Dealt() }

// AwaitsDeal reports whether the gateway lists no more stages for now, since the next deal may give it others.
func (s *Gateway) AwaitsDeal() bool { return s.scope.awaitsDeal }

// needsDeal is false for a gateway with no seat and no directory, which has the cell that all others assume for it.
func (s *Gateway) needsDeal(now clock.Time) bool {
	c := &s.scope
	return c.Outgrown(now) || c.Forming(now) || s.awaitsStages(now) || c.self != nil && !c.self.Seated() && !s.links.DirectoryIsLate(now)
}

// awaitsStages reports whether the gateway starts together with a crowd of stages, and has none yet. It would otherwise
// borrow the first ones from every cell, and put all waiting resumes on them.
func (s *Gateway) awaitsStages(now clock.Time) bool {
	return s.scope.Starting(now) && s.hasNoStageYet()
}

// hasNoStageYet reports whether the gateway has accepted nothing, and has reached none of its stages. It then takes no
// resume either. After a restart of everything the directory lists the dead for some seconds, and resumes that waited
// here for their named holders would all be rebuilt on the first few stages to return.
func (s *Gateway) hasNoStageYet() bool {
	reached := func(l *listing) bool { // one that only lacks a lease sends no report, and keeps its state for the resumes
		return l.HeardAt > 0 || l.peer.Session() != nil && l.peer.Session().Greeted()
	}
	return s.admission.accepted == 0 && !slices.ContainsFunc(s.view.listed, reached)
}
