package steer

import (
	"slices"

	"fernhollow.example/baton/internal/gateway/health"
	"fernhollow.example/baton/internal/gateway/placement"
	"fernhollow.example/baton/internal/sys/clock"
	"fernhollow.example/baton/internal/wire"
)

// protectTurns names a peer for each of a holder's idle turns that no other has any more.
func (s *Gateway) protectTurns(l *listing, m *wire.IdleTurns, now clock.Time) {
	if s.config.Standby == placement.Never || l.Delisted {
		return
	}
	hasCopy := func(bits uint32) bool {
		h := s.fleet.Find(l.Stage, bits)
		return h != nil && h != &l.Holder && h.Verdict != health.Gone
	}
	for _, hint := range m.Hints[:min(len(m.Hints), wire.MaxIdleTurns)] {
		keepers := s.prefixes.Keepers(hint, now)
		if len(keepers) == 0 || slices.ContainsFunc(keepers, hasCopy) {
			continue
		}
		if to := s.placeOfTurn(&l.Holder, hint, now); to != nil {
			s.Advise(&l.peer, &wire.CopyTurn{Hint: hint, To: peerOf(to).Address}, now)
		}
	}
}

// placeOfTurn chooses as for a standby. It returns nil while the copies of running streams wait at that peer.
func (s *Gateway) placeOfTurn(from *health.Holder, hint uint64, now clock.Time) *health.Holder {
	unreachable := func(h *health.Holder) bool { return s.health.Dead(from, h, now) }
	site := func(h *health.Holder) placement.Site {
		return placement.Site{Doomed: h.Leaving, Risk: s.fleet.Risk(from, h), Full: h.Report.Diskless}
	}
	need := placement.Need{Away: from, Unwanted: unreachable, Unreachable: unreachable}
	if to := s.fleet.Place(need, site, placement.Site{Doomed: true}.Rank(), hint, now); to != nil && to.Report.GrantWait == 0 {
		return to
	}
	return nil
}
