package relay

import (
	"slices"
	"time"

	"fernhollow.example/baton/endpoint/link"
	"fernhollow.example/baton/internal/gateway/owner"
	"fernhollow.example/baton/internal/sys/clock"
)

// This file looks for the earlier try of a request whose client got no answer, and names no cell. That may run in any,
// so all are asked. The request then goes on as a resume, or else as a new one.
//
// It is the only search that covers the fleet, and an overloaded fleet gets most retries. So a gateway makes none for
// a request that it would refuse, and rations the rest. See journal/retries-name-their-cell.md.

// A gateway makes searchBurst such searches, and then one in each searchEvery. It refuses any more retries.
const searchBurst, searchEvery = 500, 5 * time.Millisecond

// OtherCellError refuses a request that names a cell, and is not to run there. Nothing of it has run.
type OtherCellError struct {
	// Cell names a better one, or is "".
	Cell string
}

func (*OtherCellError) Error() string { return "the request is not to run in the cell that it names" }

// search is what is kept when a search starts again, as it does for each gateway that falls silent.
type search struct {
	offered *owner.Request // the caller's, which may offer it again
	// asked has the cell of each gateway that was asked, and answered the cells that need not be asked again.
	asked    map[*back]string
	answered []string
	found    []Sighting
}

func (r *Relay) maySearch(request *owner.Request, now clock.Time) bool {
	return request.Cell == "" && r.cell.Admits(now) == nil && r.searches.Take(now)
}

// lookAround is askAround for such a request.
func (s *Stream) lookAround(now clock.Time) {
	r, number := s.relay, s.number
	for cell, contacts := range r.cell.Contacts() {
		name := r.cell.NameOf(cell)
		switch b := r.pick(contacts, nil); {
		case slices.Contains(s.search.answered, name):
		case b != nil:
			s.awaited, s.search.asked[b] = append(s.awaited, b), name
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
	r.cell.Find(s.request.Tag, func(found []Sighting, now clock.Time) {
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
func (s *Stream) takeFinding(b *back, found []Sighting, now clock.Time) {
	if len(found) > 0 {
		s.request.Earlier = owner.InSeries(s.relay.cell.Series())
		if b != nil {
			s.request.Earlier = b.trail
		}
		s.search.found = append(s.search.found, found...)
		s.request.Earlier.Holders = holdersIn(s.search.found, s.relay.cell.Stages())
	}
	if b != nil {
		s.search.answered = append(s.search.answered, s.search.asked[b])
	}
	if s.awaited = slices.DeleteFunc(s.awaited, func(other *back) bool { return other == b }); len(s.awaited) == 0 {
		// A caller that offered it again would not know what was found.
		s.request.Sought, s.search.offered.Sought = true, !s.isResume()
		s.looking, s.search, s.request.Patient = false, search{}, s.request.Patient && !s.isResume()
		s.restart(now)
	}
}

// holdersIn names, as a cursor does, the two holders of each stage that have most. A try's holders may be in several
// cells, since cells lend each other some, and a resume looks in the cell of each one that it names.
func holdersIn(found []Sighting, stages int) []uint32 {
	holders := make([]uint32, 2*stages)
	slices.SortStableFunc(found, func(a, b Sighting) int { return b.Length - a.Length })
	for _, s := range found {
		switch {
		case s.Length == 0 || s.Stage >= stages || holders[s.Stage] == s.Holder:
		case holders[s.Stage] == 0:
			holders[s.Stage] = s.Holder
		case holders[stages+s.Stage] == 0:
			holders[stages+s.Stage] = s.Holder
		}
	}
	return holders
}

func (r *Relay) findFor(front *link.Session, number uint64, m *find, now clock.Time) {
	r.cell.Find(m.tag, func(found []Sighting, _ clock.Time) { r.coder.send(front, number, &finding{found}) }, now)
}
