package steer

import (
	"slices"
	"time"

	"fernhollow.example/baton/internal/gateway/health"
	"fernhollow.example/baton/internal/gateway/owner"
	"fernhollow.example/baton/internal/gateway/placement"
	"fernhollow.example/baton/internal/sys/clock"
	"fernhollow.example/baton/internal/wire"
)

// This file has a request wait for the room that it has claimed. Package placement says when it must claim.

// reportedWithin is how long reports take to show other gateways an accepted request. Its claims on cores last that long.
const reportedWithin = 200 * time.Millisecond

type claims struct {
	nextID uint64
	byID   map[uint64]*claimant // of the awaited ones
	bySink map[owner.Sink]*claimant
	all    []*claimant // those too that have been accepted, and keep some claims
}

func newClaims() claims {
	return claims{byID: map[uint64]*claimant{}, bySink: map[owner.Sink]*claimant{}}
}

// claimant is a request that claims a route. It takes its claims one by one, in the order of the stages, and keeps its
// place in each line. Otherwise requests could stay ahead of each other at different holders until all were refused.
type claimant struct {
	sink    owner.Sink
	request placement.Request
	route   []*placement.Holder
	home    *placement.Replica
	until   clock.Time

	claims    []placement.Claim // numbered from firstID. An ended one has no At.
	ahead     []wire.Room       // of each, as last answered
	firstID   uint64
	sent, won int
	awaited   bool
	wonAt     clock.Time                 // the last of them
	outbid    *placement.OverloadedError // the latest refusal that earlier claims have brought it
}

func (c *claimant) complete() bool { return c.won == len(c.claims) }

func (c *claimant) meetsUnwell() bool {
	return slices.ContainsFunc(c.route, placement.Unwell) || !c.complete() && placement.Unwell(c.claims[c.won].At)
}

// awaitsReports reports whether some holder that shares the claimed room has been silent since the claims were won.
func (c *claimant) awaitsReports() bool {
	silent := func(h *placement.Holder) bool { return !placement.Unwell(h) && h.HeardAt <= c.wonAt }
	return c.complete() && slices.ContainsFunc(c.claims, func(claim placement.Claim) bool { return slices.ContainsFunc(claim.Sharers, silent) })
}

// stands reports whether a claimant should keep its route, given the one that admission has just found.
func (s *Gateway) stands(c *claimant, now clock.Time) bool {
	refuses := func(h *placement.Holder) bool {
		return h.Verdict > health.Suspect || h.Leaving || s.fleet.AdmitsBehind(&wire.Room{}, h, &c.request, now) != nil
	}
	noWorse := !c.meetsUnwell() || slices.ContainsFunc(s.admission.route, placement.Unwell)
	return noWorse && !slices.ContainsFunc(c.route, refuses)
}

// confirm follows an admission. It returns ErrMeasuring until the request has won its claims, and then puts their
// route in s.admission.route. If the request can wait no more and has met no rival, silence is taken for consent.
func (s *Gateway) confirm(request *placement.Request, home *placement.Replica, sink owner.Sink, patient bool, now clock.Time) (*placement.Replica, error) {
	var outbid *placement.OverloadedError
	if c := s.claims.bySink[sink]; c != nil {
		c.request = *request
		if c.complete() && (!patient || !c.awaitsReports()) {
			s.judgeAgain(c, now)
		}
		switch stands := s.stands(c, now); {
		case stands && c.complete() && (!patient || !c.awaitsReports()), stands && !patient && c.outbid == nil:
			copy(s.admission.route, c.route)
			return c.home, nil
		case stands && patient:
			s.claimNext(c, now)
			return nil, placement.ErrMeasuring
		case !patient && c.outbid != nil:
			return nil, c.outbid
		}
		outbid = c.outbid
		s.settleClaims(sink, false, now)
	}
	if !patient {
		return home, nil
	}
	needed := s.fleet.Claims(s.admission.route, request, now)
	if len(needed) == 0 {
		return home, nil
	}
	t := &s.claims
	c := &claimant{
		sink: sink, request: *request, route: slices.Clone(s.admission.route), home: home, until: now + wire.ClaimTime,
		claims: needed, ahead: make([]wire.Room, len(needed)), firstID: t.nextID, outbid: outbid,
	}
	t.nextID, t.bySink[sink], t.all = t.nextID+uint64(len(needed)), c, append(t.all, c)
	s.claimNext(c, now)
	s.tickBy(now+tickEvery, now)
	return nil, placement.ErrMeasuring
}

// claimNext sends the first claim that has not been won, unless its answer is awaited.
func (s *Gateway) claimNext(c *claimant, now clock.Time) {
	if c.awaited || c.complete() || c.claims[c.won].At.Verdict > health.Suspect {
		return
	}
	claim, id := &c.claims[c.won], c.firstID+uint64(c.won)
	s.claims.byID[id], c.sent, c.awaited = c, max(c.sent, c.won+1), true
	s.askForRequest(peerOf(claim.At), &wire.Claim{ID: id, Room: claim.Room}, now)
}

// askForRequest sends a question that a request waits for.
func (s *Gateway) askForRequest(peer *owner.Peer, question wire.Message, now clock.Time) {
	s.Advise(peer, question, now)
	if peer.Running() == 0 && !peer.Awaited() { // or its silence would not be noticed
		s.Poll(peer, now)
	}
}

// takeClaimed judges at once, while the holder's report is of the same moment as the claims ahead.
func (s *Gateway) takeClaimed(m *wire.Claimed, now clock.Time) {
	c := s.claims.byID[m.ID]
	if c == nil {
		return
	}
	delete(s.claims.byID, m.ID)
	c.awaited = false
	if refusal := s.fleet.AdmitsBehind(&m.Ahead, c.claims[c.won].For, &c.request, now); refusal != nil {
		c.outbid = refusal
		return
	}
	c.ahead[c.won], c.won, c.wonAt = m.Ahead, c.won+1, now
	s.claimNext(c, now)
	for i := 0; c.complete() && i < len(c.claims); i++ {
		for _, h := range c.claims[i].Sharers {
			if !placement.Unwell(h) {
				s.Poll(peerOf(h), now)
			}
		}
	}
}

// judgeAgain goes by the sharers' new reports. They may include requests that were ahead, so a claim that fails is made again.
func (s *Gateway) judgeAgain(c *claimant, now clock.Time) {
	if slices.ContainsFunc(c.claims, func(claim placement.Claim) bool { return claim.Sharers != nil }) {
		s.fleet.Recount(now)
	}
	for i, claim := range c.claims {
		if claim.Sharers == nil {
			continue
		}
		if refusal := s.fleet.AdmitsBehind(&c.ahead[i], claim.For, &c.request, now); refusal != nil {
			c.won, c.outbid = i, refusal
			return
		}
	}
}

// settleClaims is for a request that has been refused, or else bound to its holders.
func (s *Gateway) settleClaims(sink owner.Sink, accepted bool, now clock.Time) {
	if c := s.claims.bySink[sink]; c != nil {
		delete(s.claims.bySink, sink)
		c.sink, c.until = nil, now+reportedWithin
		s.unclaim(c, accepted, now)
	}
}

func (s *Gateway) unclaim(c *claimant, keepCores bool, now clock.Time) {
	for i := range c.sent {
		claim, id := &c.claims[i], c.firstID+uint64(i)
		delete(s.claims.byID, id)
		if claim.At == nil || keepCores && claim.CPU > 0 {
			continue
		}
		if peer := peerOf(claim.At); peer.Session() != nil {
			s.Advise(peer, &wire.Unclaim{ID: id}, now)
		}
		claim.At = nil
	}
}

func (s *Gateway) expireClaims(now clock.Time) {
	s.claims.all = slices.DeleteFunc(s.claims.all, func(c *claimant) bool {
		if now < c.until {
			s.tickBy(c.until, now)
			return false
		}
		delete(s.claims.bySink, c.sink)
		s.unclaim(c, false, now)
		return true
	})
}

// HasClaims reports whether a sink's request has claimed some room, and awaits the outcome.
func (s *Gateway) HasClaims(sink owner.Sink) bool { return s.claims.bySink[sink] != nil }
