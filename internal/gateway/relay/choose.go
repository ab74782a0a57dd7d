package relay

import (
	"errors"
	"slices"
	"time"

	"fernhollow.example/baton/endpoint/link"
	"fernhollow.example/baton/internal/gateway/owner"
	"fernhollow.example/baton/internal/gateway/placement"
	"fernhollow.example/baton/internal/sys/clock"
)

// This file chooses the gateway that runs a request.

const (
	// resumeTries is how many gateways of its state's cell a resume tries. This one then reaches for the state itself.
	resumeTries = 3
	// A stream that finds no gateway tries every retryEvery.
	retryEvery = 100 * time.Millisecond
)

// choice is a gateway to try. With no back, it is this one.
type choice struct {
	back *back
	Bid
	overflow bool
}

// Offer finds a request its cell, and later tells the client the outcome. It returns nil if there is
// nobody to ask, and the caller is to start the request here, or have it refused.
func (r *Relay) Offer(request *owner.Request, client Client, now clock.Time) *Stream {
	if len(r.cell.Contacts()) < 2 || r.cell.CutOff(now) || request.Retried && !r.maySearch(request, now) {
		return nil
	}
	s := &Stream{relay: r, client: client, request: *request, progressAt: now, looking: request.Retried}
	if s.looking {
		s.search = search{offered: request, asked: map[*back]string{}}
	}
	s.request.Seen, s.hasCursor = slices.Clone(request.Seen), request.HasCursor()
	if !s.askAround(now) {
		s.close()
		return nil
	}
	return s
}

// askAround asks one gateway in each cell that may be best, and reports whether the stream now waits.
func (s *Stream) askAround(now clock.Time) bool {
	r := s.relay
	s.wait(clock.Never)
	switch {
	case s.looking:
		s.lookAround(now)
		return true
	case len(r.cell.Contacts()) < 2:
		return false
	case s.isResume():
		return s.askForState(now)
	}
	s.tooLarge = r.cell.TooLarge(&s.request)
	if !r.links.Leased(now) || !r.asks.Take(now) {
		return false
	}
	question := &ask{s.request.Names.Request, r.cell.Hints(&s.request)}
	s.own, s.waitUntil = r.cell.Bid(question.request, question.hints, now), now+r.BidTime
	if s.tooLarge {
		s.waitUntil = clock.Never
	}
	for _, gateways := range r.cell.Contacts() {
		switch b := r.pick(gateways, s.tried); {
		case b == nil:
		case s.tooLarge || b.isPrompt(r.BidTime, now):
			s.askOne(b, question, now)
		case len(b.owed) == 0: // to see whether it has caught up
			r.ask(b, 0, &ask{}, now)
		}
	}
	return len(s.awaited) > 0
}

// askForState is askAround for a resume. Its cell is known, but it must not go to a frozen gateway.
func (s *Stream) askForState(now clock.Time) bool {
	r := s.relay
	cell, known := r.cell.CellOf(s.request.Earlier)
	if !known {
		return false
	}
	contacts := r.cell.Contacts()[cell]
	if r.find(contacts, func(b *back) bool { return !b.lost }) == nil {
		return false
	}
	leased := r.links.Leased(now)
	if b := r.pick(contacts, s.tried); b != nil && leased && len(s.tried) < resumeTries {
		s.askOne(b, &ask{}, now)
		return true
	}
	// Dialing that cell's stages would make a late gateway later still, and cures no gateway there that is only late.
	awaited := r.find(contacts, func(b *back) bool { return b.silent && !b.lost })
	switch {
	case leased && awaited == nil && trips*r.cell.Lateness() < answerTime:
		return false
	case s.refusal != nil && !s.request.Resumed:
		s.finish(s.refusal, false)
	default:
		s.pause(now)
	}
	return true
}

func (s *Stream) askOne(b *back, question *ask, now clock.Time) {
	s.awaited = append(s.awaited, b)
	s.relay.ask(b, s.number, question, now)
}

func (s *Stream) isResume() bool { return s.request.Earlier.Generation != 0 }

// presumeStarted makes a resume of a request that a back was sent. Only a refusal shows that nothing ran.
func (s *Stream) presumeStarted() {
	if s.back != nil && !s.isResume() {
		s.request.Earlier = s.back.trail
		s.accept()
	}
}

// wait gives the stream a new number, so that it hears nothing more of its earlier tries.
func (s *Stream) wait(until clock.Time) {
	r := s.relay
	s.close()
	r.last++
	s.number, s.waitUntil, r.streams[r.last] = r.last, until, s
	if !s.queued {
		s.queued, r.waiting = true, append(r.waiting, s)
	}
}

// pause has the stream start afresh in a moment.
func (s *Stream) pause(now clock.Time) {
	s.tried = nil
	s.wait(now + retryEvery)
}

func (r *Relay) tendWaiting(now clock.Time) {
	for _, s := range r.waiting {
		switch {
		case now < s.waitUntil:
		case len(s.awaited) > 0:
			s.choose(now)
		default:
			s.restart(now)
		}
	}
	r.waiting = slices.DeleteFunc(r.waiting, func(s *Stream) bool {
		s.queued = s.waitUntil != clock.Never
		return !s.queued
	})
}

// restart looks for a gateway again. A stream that has been accepted goes on as a resume.
func (s *Stream) restart(now clock.Time) {
	if !s.askAround(now) {
		s.choose(now)
	}
}

func (s *Stream) takeBid(b *back, bid Bid, now clock.Time) {
	if slices.Contains(s.awaited, b) {
		s.choices = append(s.choices, choice{back: b, Bid: bid})
		s.stopAwaiting(b, now)
	}
}

func (s *Stream) stopAwaiting(b *back, now clock.Time) {
	if s.awaited = slices.DeleteFunc(s.awaited, func(other *back) bool { return other == b }); len(s.awaited) == 0 {
		s.choose(now)
	}
}

// lose is for a gateway that can do no more for the stream.
func (s *Stream) lose(b *back, now clock.Time) {
	switch awaited := slices.Contains(s.awaited, b); {
	case !awaited && s.back != b:
	case s.looking:
		s.pause(now)
	case s.isResume() || s.running:
		s.tried = append(s.tried, b)
		s.restart(now)
	case awaited:
		s.stopAwaiting(b, now)
	default:
		s.tryNext(now)
	}
}

func (s *Stream) choose(now clock.Time) {
	s.awaited, s.waitUntil = nil, clock.Never
	if s.isResume() || s.tooLarge && !slices.ContainsFunc(s.choices, func(c choice) bool { return c.Suspect }) {
		s.choices = append(s.choices, choice{})
	} else {
		s.choices = rank(s.own, s.choices, s.number)
	}
	s.tryNext(now)
}

// rank returns the choices of a new request, best first. This gateway is always one of them.
func rank(own Bid, bids []choice, turn uint64) []choice {
	here := choice{}
	if own.Suspect {
		return []choice{here}
	}
	var spare []choice
	warmest := choice{Bid: own}
	for _, c := range bids {
		if c.Suspect { // it must not harm a second cell
			return []choice{c, here}
		}
		if c.Cached > warmest.Cached && !c.Common {
			warmest = c
		}
		if c.Spare {
			spare = append(spare, choice{back: c.back, overflow: true})
		}
	}
	ranked := []choice{here}
	if warmest.back != nil {
		ranked = []choice{warmest, here}
	}
	if len(spare) > 0 {
		ranked = append(ranked, spare[turn%uint64(len(spare))])
	}
	return ranked
}

// tryNext goes through the choices until one has the request, or is thinking about it.
func (s *Stream) tryNext(now clock.Time) {
	s.leaveBack()
	if s.accepted {
		s.request.Waited = now - s.progressAt
	}
	for len(s.choices) > 0 {
		s.chosen, s.choices = s.choices[0], s.choices[1:]
		if s.chosen.back != nil && s.request.Cell != "" {
			s.redirect()
			return
		} else if s.chosen.back != nil {
			if s.sendTo(s.chosen.back, now) {
				return
			}
		} else if s.noteAnswer(s.client.StartHere(&s.request, now)); !errors.Is(s.refusal, placement.ErrOverloaded) {
			break
		}
	}
	s.conclude(s.refusal, now)
}

// redirect leaves it to the client of a request that names its cell to go to the chosen one.
func (s *Stream) redirect() {
	r := s.relay
	s.countRelay()
	isChosen := func(contact link.Peer) bool { return contact.Instance == s.chosen.back.peer.Instance }
	refusal := &OtherCellError{}
	if cell := slices.IndexFunc(r.cell.Contacts(), func(contacts []link.Peer) bool { return slices.ContainsFunc(contacts, isChosen) }); cell >= 0 {
		refusal.Cell = r.cell.NameOf(cell)
	}
	s.finish(refusal, false)
}

func (s *Stream) sendTo(b *back, now clock.Time) bool {
	if b.link == nil || b.silent {
		return false
	}
	m := &run{request: s.request, until: b.link.Translate(now + time.Duration(float64(b.patience())*s.relay.stretch()))}
	m.request.Resumable, m.request.Overflow = true, s.chosen.overflow
	if !s.relay.coder.send(b.link, s.number, m) {
		return false
	}
	s.back = b
	b.streams++
	return true
}

// refusedBy takes a back's refusal.
func (s *Stream) refusedBy(b *back, err error, now clock.Time) {
	if isVerdict(err) || s.chosen.Suspect && errors.Is(err, placement.ErrOverloaded) {
		s.conclude(err, now)
	} else {
		s.noteAnswer(err)
		s.lose(b, now)
	}
}

// noteAnswer keeps the latest refusal. But a request that fits some cell, if only later, is not too large.
func (s *Stream) noteAnswer(err error) {
	if s.refusal == nil || !errors.Is(err, placement.ErrTooLarge) {
		s.refusal = err
	}
}

// isVerdict reports whether a refusal is about the request, and so holds in every cell.
func isVerdict(err error) bool {
	return errors.Is(err, owner.ErrPoisonous) || errors.Is(err, owner.ErrModel) || errors.Is(err, owner.ErrDiverged)
}

// conclude takes the last word on a request that no other gateway runs. With no error, it runs here.
func (s *Stream) conclude(err error, now clock.Time) {
	switch {
	case err == nil:
		s.close()
		s.accept()
	case !s.accepted || isVerdict(err):
		s.finish(err, false)
	case s.request.Resumable && s.relay.links.Leased(now): // its client may find a gateway that can reach more
		s.finish(owner.ErrCutOff, false)
	default:
		s.pause(now)
	}
}
