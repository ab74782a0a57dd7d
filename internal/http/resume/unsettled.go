package resume

import (
	"errors"
	"net"
	"sync"

	"fernhollow.example/baton/internal/base/ticket"
)

// This file keeps a caller's own retry from being billed a second time. If a try reached a gateway and got no answer, it
// may be on the bill, though the caller is then refused. The caller sends the same request again, and it gets that try's ticket.
// Holding the first request until some gateway has room would do too, but a refusal must come at once.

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

// wasSent reports whether a try that got no answer may have reached its gateway.
func wasSent(err error) bool {
	failure, ok := errors.AsType[*net.OpError](err)
	return !ok || failure.Op != "dial"
}
