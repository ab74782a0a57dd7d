package relay

import (
	"slices"

	"fernhollow.example/baton/endpoint/link"
	"fernhollow.example/baton/internal/gateway/owner"
	"fernhollow.example/baton/internal/sys/clock"
)

// This file looks for the earlier try of a request whose client got no answer. That may run in any cell, so all
// are asked, even if there is only this one. The request then goes on as a resume, or else as a new one.

// lookAround is askAround for such a request.
func (s *Stream) lookAround(now clock.Time) {
	r, number := s.relay, s.number
	for _, contacts := range r.cell.Contacts() {
		switch b := r.pick(contacts, nil); {
		case b != nil:
			s.awaited = append(s.awaited, b)
		case r.find(contacts, func(b *back) bool { return !b.lost }) != nil: // it will answer, or be lost
			s.pause(now)
			return
		case len(contacts) > 0: // the cell that takes it over may not know yet
			r.cell.VisitOrphans(now)
		}
	}
	s.pollAwaited(now)
	for _, b := range s.awaited {
		r.coder.send(b.link, number, &find{s.request.Tag})
	}
	s.awaited = append(s.awaited, nil)
	r.cell.Find(s.request.Tag, func(found bool, now clock.Time) {
		if s.number == number {
			s.takeFinding(nil, found, now)
		}
	}, now)
}

// pollAwaited keeps backs under watch while they wait for their stages.
func (s *Stream) pollAwaited(now clock.Time) {
	for _, b := range s.awaited {
		if b != nil && len(b.owed) == 0 {
			s.relay.ask(b, 0, &ask{}, now)
		}
	}
}

// takeFinding takes a back's, or with none this gateway's.
func (s *Stream) takeFinding(b *back, found bool, now clock.Time) {
	if found && b != nil {
		s.request.Earlier = b.trail
	} else if found {
		s.request.Earlier = owner.InSeries(s.relay.cell.Series())
	}
	if s.awaited = slices.DeleteFunc(s.awaited, func(other *back) bool { return other == b }); len(s.awaited) == 0 {
		// A caller that offered it again would not know what was found.
		s.looking, s.request.Patient = false, s.request.Patient && !s.isResume()
		s.restart(now)
	}
}

func (r *Relay) findFor(front *link.Session, number uint64, m *find, now clock.Time) {
	r.cell.Find(m.tag, func(found bool, _ clock.Time) { r.coder.send(front, number, &finding{found}) }, now)
}
