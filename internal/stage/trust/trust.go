// Package trust records which state an engine has computed since it last passed a check.
//
// A holder's work falls into rounds, and each check ends one. State carries a doubt for every round that
// it rests on, until that round has passed. If its maker leaves first, the doubt stays for good.
package trust

import (
	"slices"

	"fernhollow.example/baton/endpoint/link"
	"fernhollow.example/baton/internal/wire"
)

// maxOpen is how many rounds a holder waits for. Beyond that, the oldest never passes.
const maxOpen = 1024

type round struct {
	wire.Round
	passed bool
	sentTo []*link.Session // have had state from it, and so must hear if it passes
}

// doubt says that the positions from one on rest on a round.
type doubt struct {
	*round
	from int
}

// Doubts belong to some state. A list is never changed in place, so it can be shared.
type Doubts []doubt

// Below returns the doubts that still apply to the first positions.
func (d Doubts) Below(length int) Doubts {
	over := func(d doubt) bool { return d.passed || d.from >= length }
	if !slices.ContainsFunc(d, over) {
		return d
	}
	return slices.DeleteFunc(slices.Clone(d), over)
}

// With returns the doubts of state that also rests on other state.
func (d Doubts) With(others Doubts) Doubts {
	for _, other := range others {
		d = d.with(other)
	}
	return d
}

func (d Doubts) with(next doubt) Doubts {
	if next.passed || slices.ContainsFunc(d, func(d doubt) bool { return d.round == next.round && d.from <= next.from }) {
		return d
	}
	d = append(slices.DeleteFunc(slices.Clone(d), func(d doubt) bool { return d.passed || d.round == next.round }), next)
	if len(d) > wire.MaxMakers { // one that can never pass stands for them all
		return Doubts{{new(round), slices.MinFunc(d, func(a, b doubt) int { return a.from - b.from }).from}}
	}
	return d
}

// Ledger has the rounds that one holder waits for, its own and its peers'.
type Ledger struct {
	current wire.Round
	working *round // the current round, once something has been computed in it
	open    []*round
}

// Start names the holder. A process keeps its first name, as it does its engine.
func (l *Ledger) Start(maker uint32) {
	if l.current.Number == 0 {
		l.current = wire.Round{Maker: maker, Number: 1}
	}
}

// Compute returns the doubts of state to which the holder's engine adds the positions from one on.
func (l *Ledger) Compute(d Doubts, from int) Doubts {
	if l.working == nil {
		l.working = l.find(l.current)
	}
	return d.with(doubt{l.working, from})
}

// EndRound is for the start of a check. It returns what that would pass, or nothing if no work waits for it.
func (l *Ledger) EndRound() (ended wire.Round) {
	if slices.ContainsFunc(l.open, func(r *round) bool { return r.Maker == l.current.Maker }) {
		ended = l.current
	}
	l.current.Number++
	l.working = nil
	return ended
}

// Pass lifts the doubts of a round, and of its maker's earlier ones. It returns the peers that must be told.
func (l *Ledger) Pass(passed wire.Round) (peers []*link.Session) {
	for _, r := range l.open {
		if r.passed = r.Maker == passed.Maker && r.Number <= passed.Number; r.passed {
			peers = withAll(peers, r.sentTo...)
		}
	}
	l.open = slices.DeleteFunc(l.open, func(r *round) bool { return r.passed })
	return peers
}

// Trusts reports whether state may serve a stream that runs at some holder. That stream rests on
// the unchecked work of its own holders anyway.
func (l *Ledger) Trusts(d Doubts, holder uint32) bool {
	return !slices.ContainsFunc(d, func(d doubt) bool { return !d.passed && d.Maker != l.current.Maker && d.Maker != holder })
}

// Send returns the doubts that must go with some state to a peer.
func (d Doubts) Send(to *link.Session) (sent []wire.Doubt) {
	for _, d := range d {
		if !d.passed {
			d.sentTo, sent = withAll(d.sentTo, to), append(sent, wire.Doubt{Round: d.Round, From: d.from})
		}
	}
	return sent
}

// Receive adds what a peer's Send returned to some doubts.
func (l *Ledger) Receive(d Doubts, sent []wire.Doubt) Doubts {
	for _, s := range sent {
		d = d.with(doubt{l.find(s.Round), s.From})
	}
	return d
}

func (l *Ledger) find(name wire.Round) *round {
	if i := slices.IndexFunc(l.open, func(r *round) bool { return r.Round == name }); i >= 0 {
		return l.open[i]
	}
	r := &round{Round: name}
	if name.Number > 0 {
		l.open = append(l.open[max(len(l.open)+1-maxOpen, 0):], r)
	}
	return r
}

func withAll(peers []*link.Session, more ...*link.Session) []*link.Session {
	for _, s := range more {
		if !slices.Contains(peers, s) {
			peers = append(peers, s)
		}
	}
	return peers
}
