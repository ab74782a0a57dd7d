package relay

import (
	"errors"
	"maps"
	"slices"
	"time"

	"fernhollow.example/baton/endpoint/link"
	"fernhollow.example/baton/internal/base/codec"
	"fernhollow.example/baton/internal/gateway/owner"
	"fernhollow.example/baton/internal/gateway/placement"
	"fernhollow.example/baton/internal/sys/clock"
	"fernhollow.example/baton/model"
)

// This file runs generations for other gateways.

// frontSilence is how long generations go on for a front that acknowledges nothing. Their clients may have resumed
// them beyond a cut, and a stream may go on beside its resume for at most 2 s.
const frontSilence = 1800 * time.Millisecond

// measuringTime is how long a new request may wait here to learn whether there is room.
const measuringTime = answerTime / 2

var errDeclined = &placement.OverloadedError{Cause: "the gateways of its cell are late or draining", RetryAfter: time.Second}

// front is another gateway, while this one runs generations for it.
type front struct {
	relay   *Relay
	link    *link.Session
	guests  map[uint64]*guest
	offers  []*offer // that wait to be admitted
	leaving bool     // some guest is
	// quiet is how long this process has run since it last heard anything. The link's own count begins anew at each pause.
	quiet time.Duration
}

// guest is the sink of such a generation.
type guest struct {
	front      *front
	number     uint64
	generation *owner.Generation
	leaving    bool
	toldAt     clock.Time // the latest progress that the front knows of
}

// offer is a front's request, until it has its answer.
type offer struct {
	*guest
	run
	patientUntil clock.Time
}

// SetDraining says whether the generations of other gateways are to be handed back to them, and no more taken.
func (r *Relay) SetDraining(draining bool) { r.draining = draining }

func (r *Relay) hearFront(s *link.Session, number uint64, m message, now clock.Time) error {
	var g *guest
	if f, known := s.User.(*front); known {
		g = f.guests[number]
	} else if s.User != nil {
		return codec.ErrMalformed
	}
	switch m := m.(type) {
	case *ask:
		var bid Bid
		if number != 0 && !r.draining {
			bid = r.cell.Bid(m.request, m.hints, now)
		}
		bid.scope = r.cell.Scope()
		r.coder.send(s, number, &bid)
	case *find:
		r.findFor(s, number, m, now)
	case *run:
		r.host(s, number, m, now)
	case *handOff:
		if g != nil {
			g.leaving, g.front.leaving = true, true
		}
	case *cancel:
		if f, known := s.User.(*front); known {
			f.offers = slices.DeleteFunc(f.offers, func(o *offer) bool { return o.number == number })
		}
		if g != nil {
			r.cell.Cancel(g.generation, m.outcome.err(), now)
		}
	default:
		return codec.ErrMalformed
	}
	return nil
}

func (r *Relay) host(s *link.Session, number uint64, m *run, now clock.Time) {
	f, known := s.User.(*front)
	if !known {
		f = &front{relay: r, link: s, guests: map[uint64]*guest{}}
		s.User, r.fronts = f, append(r.fronts, f)
	}
	o := &offer{&guest{front: f, number: number}, *m, min(now+measuringTime, m.until-2*lookEvery)}
	if !r.answer(o, now) {
		f.offers = append(f.offers, o)
	}
}

// answer accepts or refuses a request, and reports whether it could.
func (r *Relay) answer(o *offer, now clock.Time) bool {
	var err error = errDeclined
	if !r.draining && now <= o.until {
		o.request.Patient = now < o.patientUntil && o.request.Earlier.Generation == 0 && !o.request.Resumed
		o.toldAt = now
		o.generation, err = r.cell.Host(&o.request, o.guest, now)
	}
	switch {
	case errors.Is(err, placement.ErrMeasuring):
		return false
	case err != nil:
		o.send(&ended{outcome: outcomeOf(err)})
	default:
		o.front.guests[o.number] = o.guest
		o.send(&accepted{})
	}
	return true
}

func (r *Relay) watchFronts(passed time.Duration, now clock.Time) {
	for _, f := range slices.Clone(r.fronts) {
		if f.link.HeardSince(now - passed - 1) { // a frame may have come in the instant of the last look
			f.quiet = 0
		}
		f.quiet += min(passed, f.link.Silence(now))
		f.offers = slices.DeleteFunc(f.offers, func(o *offer) bool { return r.answer(o, now) })
		switch {
		case len(f.guests)+len(f.offers) == 0:
			r.loseFront(f, now)
		case f.quiet > frontSilence:
			f.link.Close()
			r.loseFront(f, now)
		case r.draining || f.leaving:
			r.handOff(f, now)
		}
	}
}

// handOff spares a generation that has no token yet. It may be in the middle of a prompt or a rebuild.
func (r *Relay) handOff(f *front, now clock.Time) {
	f.leaving = false
	for _, number := range slices.Sorted(maps.Keys(f.guests)) {
		switch g := f.guests[number]; {
		case !r.draining && !g.leaving:
		case g.generation.Findable() && !g.generation.Fresh():
			r.cell.Cancel(g.generation, owner.ErrHandedOff, now)
		default:
			f.leaving = true
		}
	}
}

// loseFront cancels a front's generations, as for clients that have hung up.
func (r *Relay) loseFront(f *front, now clock.Time) {
	for _, number := range slices.Sorted(maps.Keys(f.guests)) {
		r.cell.Cancel(f.guests[number].generation, owner.ErrCancelled, now)
	}
	f.link.User, r.fronts = nil, slices.DeleteFunc(r.fronts, func(other *front) bool { return other == f })
}

func (g *guest) send(m message) { g.front.relay.coder.send(g.front.link, g.number, m) }

func (g *guest) Routed(where owner.Whereabouts, route []link.Identity) { g.send(&routed{where, route}) }
func (g *guest) Moved(move owner.Move)                                 { g.send((*moved)(&move)) }
func (g *guest) Preempted(preemption owner.Preemption)                 { g.send((*preempted)(&preemption)) }
func (g *guest) Reused(positions, found int)                           { g.send(&reused{positions, found}) }
func (*guest) Prefetch()                                               {}

func (g *guest) Token(t model.Token, note []byte, now clock.Time) {
	g.toldAt = now
	m := &g.front.relay.coder.token
	*m = token{t, string(note)}
	g.send(m)
}

func (g *guest) End(err error, endOfText bool) {
	delete(g.front.guests, g.number)
	g.send(&ended{outcomeOf(err), endOfText})
}
