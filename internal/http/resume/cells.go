package resume

import (
	"errors"
	"net/http"
	"slices"

	"fernhollow.example/baton/internal/base/ticket"
)

// This file keeps a request's tries, and its resumes, in one cell of a large fleet.
//
// A gateway may have any cell run a request, so the work of a try that got no answer could be anywhere, and all cells
// would have to be searched. A try that names its gateway's cell runs there or nowhere. If all tries have named the
// same cell, only that is searched. A resume that goes to its state's cell is not relayed for the rest of its life.

// confine returns the cell that a try at a gateway is to name, or "". The caller holds the lock.
func (s *search) confine(g *gateway) string {
	switch {
	case !s.confined || g.beat.Borrows:
		return ""
	case s.strays > 0 && g.cell != s.cell:
		return ""
	case s.strays == 0 && !slices.ContainsFunc(s.gateways, func(other *gateway) bool { return other != g && other.cell == g.cell }):
		return "" // a retry could not stay in that cell, and the URL may be a load balancer's
	}
	return g.cell
}

// inCell reports whether a gateway is in the cell that the request belongs to, and would take it.
func (s *search) inCell(g *gateway) bool {
	if s.cell == "" || g.cell != s.cell || s.avoids(g) || g.machine.inDoubt() || s.clock < g.shunnedUntil {
		return false
	}
	return s.rank(g) == rankReady || s.resuming() && s.rank(g) == rankFull
}

// noteStray takes a try that may have been accepted, or may yet be.
func (s *search) noteStray(c *connection) {
	s.strays++
	s.confined = s.confined && c.confinedTo != ""
	if s.confined {
		s.cell = c.confinedTo
	}
	s.dropHeader(ticket.FirstHeader)
}

// redirected reports whether a gateway has answered that a try cannot run in the cell that it named. The next names
// none, so that it is not sent round, and goes to the cell that the gateway would have chosen.
func (s *search) redirected(c *connection, err error) bool {
	reply, ok := errors.AsType[*Reply](err)
	if !ok || reply.Status != http.StatusMisdirectedRequest || c.confinedTo == "" {
		return false
	}
	s.confined, s.cell, s.tried = false, reply.Header.Get(ticket.CellHeader), s.tried[:len(s.tried)-1]
	return true
}
