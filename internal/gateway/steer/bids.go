package steer

import (
	"math"
	"slices"
	"time"

	"fernhollow.example/baton/endpoint/link"
	"fernhollow.example/baton/internal/gateway/cells"
	"fernhollow.example/baton/internal/gateway/owner"
	"fernhollow.example/baton/internal/gateway/placement"
	"fernhollow.example/baton/internal/gateway/relay"
	"fernhollow.example/baton/internal/sys/clock"
	"fernhollow.example/baton/internal/wire"
)

// This file speaks for the gateway's cell to its relay.

const (
	// A turn mostly ends within recentChunks of the end of the next one's prompt. maxHints bounds a question.
	recentChunks, maxHints = 64, 1024
	// overflowLeeway stops other cells' work a tenth short of each limit, so that this cell's own is not refused for it.
	overflowLeeway = -0.2
	// lateRefusal is what is left of one refusal after refusalMemory.
	lateRefusal = 1 / math.E
	// spareMemory is how long bids repeat one answer on room to spare.
	spareMemory = 100 * time.Millisecond
)

// spare is the latest answer on room to spare.
type spare struct {
	has bool
	at  clock.Time
}

// cell is the gateway as its relay sees it.
type cell struct{ *Gateway }

func (s cell) Contacts() [][]link.Peer { return s.contacts }

// findContacts puts the gateways of this one's zone first, since the loss of another zone then breaks none of its
// links. Gateways begin at different ones, so that all get their share.
func (s *Gateway) findContacts() [][]link.Peer {
	c := &s.scope
	if c.self == nil {
		return nil
	}
	near, far, turn := make([][]link.Peer, c.Count()), make([][]link.Peer, c.Count()), 0
	for cell := range c.Count() {
		for _, p := range c.Gateways(cell) {
			side := far
			if p.Info.Zone == c.self.Info.Zone {
				side = near
				if p.Record.Name < c.self.Record.Name {
					turn++
				}
			}
			if !c.served[cell] && !p.Info.Draining {
				side[cell] = append(side[cell], link.PeerOf(p.Record))
			}
		}
	}
	rotated := func(peers []link.Peer) []link.Peer {
		first := turn % max(len(peers), 1)
		return slices.Concat(peers[first:], peers[:first])
	}
	for cell := range near {
		near[cell] = append(rotated(near[cell]), rotated(far[cell])...)
	}
	return near
}

// colleagues returns the gateway's rank among those of its cell, and their number.
func (s *Gateway) colleagues() (rank, count int) {
	all := s.scope.Gateways(s.scope.home())
	if rank = slices.IndexFunc(all, func(p *cells.Process) bool { return p.Record.Name >= s.Name() }); rank < 0 {
		rank = len(all)
	}
	return rank, max(len(all), rank+1)
}

func (s cell) CellOf(where owner.Whereabouts) (int, bool) {
	if g := s.groundOf(where, s.tickedAt); len(g.cells) > 0 {
		return s.serverOf(g.cells[0]), true
	}
	return 0, false
}

func (s cell) Colleagues(gateway link.Peer) (contacts []link.Peer, listed bool) {
	p := s.scope.Gateway(gateway.Instance)
	if p == nil {
		return nil, false
	}
	return s.contacts[s.serverOf(p.Cell())], true
}

func (s cell) Trail(gateway link.Peer) owner.Whereabouts {
	return owner.InSeries(s.scope.Gateway(gateway.Instance).Info.Series)
}

func (s cell) Lateness() time.Duration { return s.health.Lateness() }

func (s cell) CutOff(now clock.Time) bool {
	return !s.health.ExpectsLease(now) || s.sendsAway() || s.hasNoStageYet()
}

func (s cell) TooLarge(r *owner.Request) bool {
	return s.fleet.TooLarge(&placement.Request{Positions: len(r.Prompt) + r.MaxTokens, Extras: r.Extras()})
}

func (s cell) Hints(r *owner.Request) (hints []uint64) {
	size := wire.ChunkPositions(s.config.Spec)
	keys := r.Names.Chunks[:min(len(r.Names.Chunks), (len(r.Prompt)+len(r.Seen)-1)/size)]
	for i, key := range keys {
		if i >= len(keys)-recentChunks || (i+1)*size%wire.HintEvery == 0 {
			hints = append(hints, key.Hint())
		}
	}
	return hints[max(len(hints)-maxHints, 0):]
}

func (s cell) Bid(request wire.Key, hints []uint64, now clock.Time) relay.Bid {
	if now-s.spare.at > spareMemory {
		s.spare = spare{s.hasSpareRoom(now), now}
	}
	bid := relay.Bid{Suspect: s.ledger.Suspects(request, now), Spare: s.spare.has}
	bid.Cached, bid.Common = s.prefixes.Claim(hints, s.fleet, now)
	return bid
}

// hasSpareRoom is false while the cell's own requests are refused or queue.
func (s *Gateway) hasSpareRoom(now clock.Time) bool {
	if s.fleet.PromptsQueue() || s.admission.refusals > lateRefusal {
		return false
	}
	_, err := s.admit(&placement.Request{Known: 1, Expected: 2, Positions: 2, Leeway: overflowLeeway, Contested: true}, now)
	return err == nil
}

// Host counts no refusal. The front goes on to other choices, and counts one if the client gets it.
func (s cell) Host(r *owner.Request, sink owner.Sink, now clock.Time) (*owner.Generation, error) {
	if r.Overflow && !s.hasSpareRoom(now) {
		return nil, placement.ErrOverloaded
	}
	a := &s.admission
	overloaded, noStage, recent, demand := a.refusedOverloaded, a.refusedNoStage, a.refusals, a.demand
	g, err := s.Generate(r, sink, now)
	if err != nil {
		a.refusedOverloaded, a.refusedNoStage, a.refusals = overloaded, noStage, recent
		a.demand.offered, a.demand.prompts = demand.offered, demand.prompts
	}
	return g, err
}

func (s cell) Overflowed() { s.admission.demand.withdraw() }

// Message implements link.Handler.
func (s *Gateway) Message(session *link.Session, bytes []byte, now clock.Time) error {
	if payload, relayed := wire.CutRelayed(bytes); relayed {
		return s.Relay.Message(session, payload, now)
	}
	return s.Owner.Message(session, bytes, now)
}

// Closed implements link.Handler.
func (s *Gateway) Closed(session *link.Session, why link.Reason, now clock.Time) {
	s.Owner.Closed(session, why, now)
	s.Relay.Closed(session, why, now)
}

// Stop ends the instance. See owner.Owner.Stop.
func (s *Gateway) Stop(now clock.Time) {
	s.Owner.Stop(now)
	s.Relay.Stop(now)
	for len(s.scouts) > 0 {
		s.endScout()
	}
}
