package relay

import (
	"slices"
	"time"

	"fernhollow.example/baton/endpoint/link"
	"fernhollow.example/baton/internal/base/codec"
	"fernhollow.example/baton/internal/gateway/owner"
	"fernhollow.example/baton/internal/sys/clock"
)

// This file keeps a front's links to other gateways, and finds out which of those have stopped answering.
//
// Both things that follow from silence cost CPU, and lack of that may be its cause. So a back keeps its streams until
// another has answered sooner. The front dials a cell's stages only once all gateways there are lost.

const (
	defaultBidTime = 50 * time.Millisecond
	// heartbeatAfter is how long a back that has streams may be quiet before it is asked for a sign of life.
	heartbeatAfter = 100 * time.Millisecond
	// answerTime is how long a back may owe an answer, beyond its link's delays. It outlasts one lost packet.
	answerTime = 400 * time.Millisecond
	// lostTime lets TCP send a packet three more times, as for a stage whose silence no witness bears out.
	lostTime = 1700 * time.Millisecond
	// trips is the most round trips that an answer takes, with a new connection.
	trips = 4
)

// back is another gateway, as a front knows it.
type back struct {
	peer    link.Peer
	trail   owner.Whereabouts
	link    *link.Session // nil if there is none
	streams int
	// owed has the time of each question that it has yet to answer, and delay is how long the last answer took.
	owed       []clock.Time
	delay      time.Duration
	answeredAt clock.Time
	// quiet is how long this process has run since it last heard anything, and late the part of that which is held against it.
	quiet, late time.Duration
	// A silent one gets no more streams, and a lost one is not waited for. Both last until it answers again.
	silent, lost bool
}

// Lost reports whether a gateway is gone, or out of this one's reach.
func (r *Relay) Lost(instance uint64) bool {
	b := r.byInstance[instance]
	return b != nil && b.lost
}

func (r *Relay) backOf(contact link.Peer) *back {
	b := r.byInstance[contact.Instance]
	if b == nil {
		b = &back{trail: r.cell.Trail(contact)}
		r.backs, r.byInstance[contact.Instance] = append(r.backs, b), b
	}
	b.peer = contact
	return b
}

// find returns the first of some contacts that fits, or nil.
func (r *Relay) find(contacts []link.Peer, fits func(*back) bool) *back {
	for _, contact := range contacts {
		if b := r.backOf(contact); fits(b) {
			return b
		}
	}
	return nil
}

// pick returns the first of some contacts that answers and is not to be left out, or nil.
func (r *Relay) pick(contacts []link.Peer, except []*back) *back {
	return r.find(contacts, func(b *back) bool { return !b.silent && !slices.Contains(except, b) })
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
	b.quiet, b.late, b.silent, b.lost = 0, 0, false, false
	s := r.streams[number]
	if m, ok := m.(*finding); ok {
		if s != nil && s.looking {
			s.takeFinding(b, m.found, now)
		}
		return nil
	}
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
	b.trail.Scope = bid.scope
	if b.delay, b.answeredAt, b.owed = now-b.owed[0], now, b.owed[1:]; len(b.owed) == 0 {
		b.link.Release()
	}
	if s != nil {
		s.takeBid(b, *bid, now)
	}
	return nil
}

func (r *Relay) awaitsAnswer() bool {
	return slices.ContainsFunc(r.backs, func(b *back) bool { return !b.lost && (len(b.owed) > 0 || b.silent) })
}

func (b *back) isPrompt(bidTime time.Duration, now clock.Time) bool {
	return b.delay <= bidTime && (len(b.owed) == 0 || now-b.owed[0] <= bidTime)
}

// stretch is how many times longer than usual others are waited for, since this gateway is late itself.
func (r *Relay) stretch() float64 { return 1 + float64(trips*r.cell.Lateness())/float64(answerTime) }

func (b *back) patience() time.Duration { return answerTime + b.link.Margin() }

func (r *Relay) watchBacks(passed time.Duration, now clock.Time) {
	var counted time.Duration
	if r.links.Leased(now) && !r.links.NearlyLapsed(now) && !r.cell.CutOff(now) {
		counted = time.Duration(float64(passed) / r.stretch())
	}
	for _, b := range slices.Clone(r.backs) {
		b.quiet += passed
		switch {
		case len(b.owed) > 0 && !b.lost:
			b.late += counted
			r.judge(b, now)
		case len(b.owed) > 0:
		case b.streams > 0 && b.quiet > heartbeatAfter, b.silent && (!b.lost || b.quiet > answerTime):
			r.ask(b, 0, &ask{}, now)
		}
	}
}

// judge is for a back that owes an answer.
func (r *Relay) judge(b *back, now clock.Time) {
	colleagues, listed := r.cell.Colleagues(b.peer)
	switch {
	case b.link.Unreachable(), !listed && b.quiet > answerTime, b.late > lostTime+b.link.Margin():
		b.lost = true
		r.hangUp(b, now)
	case b.late <= b.patience():
	case r.findsRelief(b, colleagues, now) && b.streams > 0:
		r.hangUp(b, now)
	case !b.silent:
		if b.silent = true; r.pick(colleagues, nil) == nil {
			r.askAll(now)
		}
		for _, s := range r.Streams() {
			if s.back != b {
				s.lose(b, now)
			}
		}
	}
}

// askAll is for when a whole cell is silent. If all are, their gateways are then waited for together.
func (r *Relay) askAll(now clock.Time) {
	for _, contact := range slices.Concat(r.cell.Contacts()...) {
		if b := r.backOf(contact); len(b.owed) == 0 {
			r.ask(b, 0, &ask{}, now)
		}
	}
}

// findsRelief keeps asking a late back's colleagues, and reports whether one is far quicker. With none, this gateway serves that cell.
func (r *Relay) findsRelief(late *back, colleagues []link.Peer, now clock.Time) bool {
	found := len(colleagues) == 0
	for _, contact := range colleagues {
		switch b := r.backOf(contact); {
		case b.answeredAt > max(late.owed[0], now-heartbeatAfter):
			found = found || late.late > late.patience()+trips*b.delay
		case len(b.owed) == 0 && !b.lost:
			r.ask(b, 0, &ask{}, now)
		}
	}
	return found
}

// prune forgets the gateways that have no stream, and are no contact any more. That a listed one is lost may be why it is none.
func (r *Relay) prune(now clock.Time) {
	isContact := map[uint64]bool{}
	for _, contact := range slices.Concat(r.cell.Contacts()...) {
		isContact[contact.Instance] = true
	}
	for _, b := range slices.Clone(r.backs) {
		if b.streams > 0 || isContact[b.peer.Instance] {
			continue
		}
		if _, listed := r.cell.Colleagues(b.peer); !listed || !b.lost {
			r.backs = slices.DeleteFunc(r.backs, func(other *back) bool { return other == b })
			delete(r.byInstance, b.peer.Instance)
			r.hangUp(b, now)
		}
	}
}

// hangUp ends a link, and has its streams go on elsewhere. Their generations end with it, or when they are resumed.
func (r *Relay) hangUp(b *back, now clock.Time) {
	if b.link == nil {
		return
	}
	b.link.Close()
	b.silent = b.lost || len(b.owed)+b.streams > 0 // an idle link just expires
	b.link, b.owed, b.quiet = nil, nil, 0
	for _, s := range r.Streams() {
		if s.back == b {
			s.presumeStarted()
		}
		s.lose(b, now)
	}
}
