package relay

import (
	"cmp"
	"errors"
	"maps"
	"slices"
	"time"

	"fernhollow.example/baton/internal/base/codec"
	"fernhollow.example/baton/internal/gateway/owner"
	"fernhollow.example/baton/internal/sys/clock"
)

// Client takes the news of a request. Only StartHere may call the owner.
type Client interface {
	// Answered comes once: with nil when some gateway has accepted the request, or else with its refusal.
	Answered(err error)
	// StartHere starts the request at this gateway, with the client as its sink, which ends the [Stream].
	// After Answered, the request is a resume of what another gateway has run.
	StartHere(request *owner.Request, now clock.Time) error
	owner.Sink
}

// Stream is a request whose client is at this gateway, and that runs or may run at another.
type Stream struct {
	relay   *Relay
	client  Client
	request owner.Request // as it would be resumed
	number  uint64        // 0 once the stream is over

	hasCursor  bool // so its client may have resumed it elsewhere
	progressAt clock.Time
	computed   owner.Part
	adrift     time.Duration // see adriftTime

	back     *back
	running  bool // the back has accepted it
	accepted bool // some gateway has
	leaving  bool // see HandOff

	// The search for a gateway. choices has the bids until they are ranked.
	awaited   []*back
	looking   bool // for an earlier try, and then nil in awaited is this gateway
	search    search
	own       Bid
	tooLarge  bool // for this cell
	choices   []choice
	chosen    choice
	refusal   error // the latest
	waitUntil clock.Time
	queued    bool    // it is in Relay.waiting
	tried     []*back // have failed it since its last progress
}

// Live is the number of streams.
func (r *Relay) Live() int { return len(r.streams) }

// Streams returns them, in the order of their latest tries.
func (r *Relay) Streams() []*Stream {
	return slices.SortedFunc(maps.Values(r.streams), func(a, b *Stream) int { return cmp.Compare(a.number, b.number) })
}

// Client returns the one that the stream was offered with.
func (s *Stream) Client() Client { return s.client }

// Accepted reports whether the client has been told so.
func (s *Stream) Accepted() bool { return s.accepted }

// Cancel ends the stream early, unless it is over. With no error, it counts as completed.
func (s *Stream) Cancel(err error) {
	if s.number == 0 {
		return
	}
	if s.back != nil {
		s.relay.coder.send(s.back.link, s.number, &cancel{ended{outcome: outcomeOf(err)}})
	}
	s.finish(err, false)
}

// HandOff has the stream end with owner.ErrHandedOff, once its client could resume it.
func (s *Stream) HandOff() {
	if s.running && !s.leaving {
		s.leaving = true
		s.relay.coder.send(s.back.link, s.number, &handOff{})
	}
}

func (s *Stream) hear(m message, now clock.Time) error {
	if end, ok := m.(*ended); ok {
		s.hearEnd(end.outcome.err(), end.endOfText, now)
		return nil
	}
	if m, ok := m.(*routed); ok { // the first may come before the word, and the first cursor needs it
		s.request.Earlier = m.where
		s.client.Routed(m.where, m.route)
	}
	if !s.running {
		s.running = true
		s.countRelay()
		s.accept()
	}
	switch m := m.(type) {
	case *token:
		s.request.Seen = append(s.request.Seen, m.token)
		s.noteProgress(now)
		s.client.Token(m.token, []byte(m.note), now)
	case *progressed:
		s.noteProgress(now - m.ago)
		s.computed = s.computed.OrLonger(m.computed)
	case *reused:
		s.client.Reused(m.positions, m.found)
	case *moved:
		s.client.Moved(owner.Move(*m))
	case *preempted:
		s.client.Preempted(owner.Preemption(*m))
	case *accepted, *routed:
	default:
		return codec.ErrMalformed
	}
	if len(s.request.Seen) == s.request.MaxTokens { // if the ending were lost, nothing would be left to resume
		s.finish(nil, false)
	}
	return nil
}

func (s *Stream) hearEnd(err error, endOfText bool, now clock.Time) {
	cut := errors.Is(err, owner.ErrCutOff) || errors.Is(err, owner.ErrHandedOff)
	resumedByClient := errors.Is(err, owner.ErrSuperseded) && s.hasCursor
	switch {
	case !s.running:
		s.refusedBy(s.back, err, now)
	case cut && !resumedByClient && !s.leaving:
		s.lose(s.back, now)
	default:
		s.finish(err, endOfText)
	}
}

func (s *Stream) countRelay() {
	switch r := s.relay; {
	case s.accepted:
	case s.chosen.overflow:
		r.counts.ToRoom++
		if !s.request.MayQueue { // or else its refusal here was not counted
			r.counts.Overflowed++
			r.cell.Overflowed()
		}
	default:
		r.counts.ToState++
	}
}

func (s *Stream) accept() {
	if !s.accepted {
		s.accepted, s.request.Resumed, s.request.Patient, s.request.MayQueue = true, true, false, false
		s.client.Answered(nil)
	}
}

func (s *Stream) finish(err error, endOfText bool) {
	s.close()
	if s.accepted {
		s.client.End(err, endOfText)
	} else {
		s.client.Answered(cmp.Or(err, owner.ErrCancelled))
	}
}

func (s *Stream) leaveBack() {
	if s.back != nil {
		s.back.streams--
	}
	s.back, s.running, s.leaving = nil, false, false
}

func (s *Stream) close() {
	s.leaveBack()
	delete(s.relay.streams, s.number)
	s.number, s.awaited, s.choices, s.waitUntil = 0, nil, nil, clock.Never
}
