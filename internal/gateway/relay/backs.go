package relay

import (
	"slices"
	"time"

	"fernhollow.example/baton/endpoint/link"
	"fernhollow.example/baton/internal/base/codec"
	"fernhollow.example/baton/internal/sys/clock"
)

// This file keeps a front's links to other gateways, and finds out which of those have stopped answering.

const (
	defaultBidTime = 50 * time.Millisecond
	// heartbeatAfter is how long a back that has streams may be quiet before it is asked for a sign of life.
	heartbeatAfter = 100 * time.Millisecond
	// answerTime is how long a back may owe an answer, beyond its link's delays. It outlasts one lost packet.
	answerTime = 400 * time.Millisecond
)

// back is another gateway, as a front knows it.
type back struct {
	peer    link.Peer
	link    *link.Session // nil if there is none
	streams int
	// owed has the time of each question that it has yet to answer, and delay is how long the last answer took.
	owed  []clock.Time
	delay time.Duration
	// quiet is how long this process has run since it last heard anything, and late the part in which a bid was owed.
	quiet, late time.Duration
	// silent lasts from when it is given up until it answers again.
	silent bool
}

// Silent reports whether a gateway has stopped answering this one.
func (r *Relay) Silent(instance uint64) bool {
	return slices.ContainsFunc(r.backs, func(b *back) bool { return b.peer.Instance == instance && b.silent })
}

// pick returns the first of some gateways that answers and is not to be left out, or nil.
func (r *Relay) pick(gateways []link.Peer, except []*back) *back {
	for _, peer := range gateways {
		i := slices.IndexFunc(r.backs, func(b *back) bool { return b.peer.Instance == peer.Instance })
		if i < 0 {
			i, r.backs = len(r.backs), append(r.backs, &back{})
		}
		b := r.backs[i]
		if b.peer = peer; !b.silent && !slices.Contains(except, b) {
			return b
		}
	}
	return nil
}

func (r *Relay) ask(b *back, number uint64, m *ask, now clock.Time) {
	if b.link == nil {
		b.link = r.links.Dial(b.peer, false, now)
		b.link.User = b
	}
	if b.owed = append(b.owed, now); len(b.owed) == 1 {
		b.link.Hold()
	}
	r.coder.send(b.link, number, m)
}

func (r *Relay) hearBack(b *back, number uint64, m message, now clock.Time) error {
	b.quiet, b.late, b.silent = 0, 0, false
	s := r.streams[number]
	bid, isBid := m.(*Bid)
	if !isBid {
		if s == nil || s.back != b { // it has been cancelled since
			return nil
		}
		return s.hear(m, now)
	}
	if len(b.owed) == 0 {
		return codec.ErrMalformed
	}
	if b.delay, b.owed = now-b.owed[0], b.owed[1:]; len(b.owed) == 0 {
		b.link.Release()
	}
	if s != nil {
		s.takeBid(b, *bid, now)
	}
	return nil
}

func (r *Relay) awaitsAnswer() bool {
	return slices.ContainsFunc(r.backs, func(b *back) bool { return len(b.owed) > 0 && !b.silent })
}

func (b *back) isPrompt(bidTime time.Duration, now clock.Time) bool {
	return b.delay <= bidTime && (len(b.owed) == 0 || now-b.owed[0] <= bidTime)
}

func (b *back) patience() time.Duration { return answerTime + b.link.Margin() }

func (r *Relay) watchBacks(passed time.Duration, now clock.Time) {
	for _, b := range slices.Clone(r.backs) {
		b.quiet += passed
		switch {
		case len(b.owed) > 0 && !b.silent:
			if b.late += passed; b.late > b.patience() || b.link.Unreachable() {
				r.loseBack(b, now)
			}
		case len(b.owed) > 0:
		case b.streams > 0 && b.quiet > heartbeatAfter, b.silent && b.quiet > answerTime:
			r.ask(b, 0, &ask{}, now)
		}
	}
}

// prune forgets the gateways that have no stream, and are no contact any more.
func (r *Relay) prune(now clock.Time) {
	if now-r.prunedAt < time.Second {
		return
	}
	r.prunedAt = now
	contacts := slices.Concat(r.cell.Contacts()...)
	for _, b := range slices.Clone(r.backs) {
		if b.streams == 0 && !slices.ContainsFunc(contacts, func(p link.Peer) bool { return p.Instance == b.peer.Instance }) {
			r.backs = slices.DeleteFunc(r.backs, func(other *back) bool { return other == b })
			r.loseBack(b, now)
		}
	}
}

// loseBack ends a link, and has its streams go on elsewhere. Their generations end with it, or when they are resumed.
func (r *Relay) loseBack(b *back, now clock.Time) {
	if b.link == nil {
		return
	}
	b.link.Close()
	b.silent = len(b.owed)+b.streams > 0 // an idle link just expires
	b.link, b.owed, b.quiet, b.late = nil, nil, 0, 0
	for _, s := range r.Streams() {
		s.lose(b, now)
	}
}
