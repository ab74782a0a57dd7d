package resume

import (
	"errors"
	"net"
	"slices"
	"sync"
	"syscall"

	"fernhollow.example/baton/internal/base/ticket"
)

// This file keeps a request from being billed twice. A try that reached a gateway and got no answer may be running,
// and on the bill. So the request counts as accepted. If it fails even so, the caller's retry gets its ticket.

// begin finds a stream's first gateway. After such a try it waits for one, as a resume does. A refusal would have
// the caller send the request anew, perhaps to another proxy. A caller that has a ticket of its own can do that safely.
func (s *Stream) begin() error {
	err := s.connect(nil)
	if !s.inDoubt || !s.ownTicket {
		return err
	}
	switch err = s.findGateway(nil, err); {
	case err == nil || isFinal(err):
		return err
	case s.ctx.Err() != nil:
		return s.ctx.Err()
	}
	return &LostError{err}
}

// leavesDoubt reports whether a search that has failed may have left a try running. Gateways that are all down run none.
func (s *search) leavesDoubt(answer error) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	beats := func(g *gateway) bool { return g.state == beating }
	return s.sent && classify(answer) != rejected && slices.ContainsFunc(s.tried, beats)
}

// maxUnsettled bounds the tickets that are kept. Past it, half of them are forgotten.
const maxUnsettled = 1 << 14

// likeness is the same for a request and its retry. A false match costs the retry its ticket, and no more:
// gateways give one id only to requests that are the same in full.
type likeness struct {
	route     Route
	key, path string
	bytes     int
}

// unsettled has the tickets of requests that failed after such a try. Its zero value is ready.
type unsettled struct {
	mu            sync.Mutex
	latest, older map[likeness]lostTry
}

type lostTry struct {
	ticket string
	strays int
}

func (g *Generation) likeness() likeness {
	return likeness{g.Route, g.Header.Get("Authorization"), g.Path, len(g.Body)}
}

func (u *unsettled) keep(request likeness, try lostTry) {
	u.mu.Lock()
	defer u.mu.Unlock()
	if u.latest == nil || len(u.latest) == maxUnsettled/2 {
		u.latest, u.older = map[likeness]lostTry{}, u.latest
	}
	u.latest[request] = try
}

func (u *unsettled) take(request likeness) lostTry {
	u.mu.Lock()
	defer u.mu.Unlock()
	for _, kept := range []map[likeness]lostTry{u.latest, u.older} {
		if try, found := kept[request]; found {
			delete(kept, request)
			return try
		}
	}
	return lostTry{}
}

// chooseTicket takes the caller's ticket, or else that of its last try, or else a new one.
func (s *Stream) chooseTicket() {
	given := s.generation.Header.Get(ticket.Header)
	if s.ticket, s.ownTicket = s.watch.ticketFor(given); !s.ownTicket {
		return
	}
	last := s.pool.unsettled.take(s.generation.likeness())
	if last.ticket == "" {
		return
	}
	if _, stale := s.watch.ticketFor(last.ticket); !stale {
		s.ticket, s.strays, s.mayBeBilled = last.ticket, last.strays, true
	}
}

// keepTicket follows a request that no gateway has accepted.
func (s *Stream) keepTicket() {
	if s.ownTicket && s.mayBeBilled {
		s.pool.unsettled.keep(s.generation.likeness(), lostTry{s.ticket, s.strays})
	}
}

// mayBeBilled is for a try that got no answer, and is closed. It was not if it never reached its gateway, or still waited for room there.
func (c *connection) mayBeBilled(err error) bool {
	if c.shared != nil && c.shared.EndedHeld() {
		return false
	}
	failure, ok := errors.AsType[*net.OpError](err)
	return (!ok || failure.Op != "dial") && !errors.Is(err, syscall.ECONNREFUSED)
}
