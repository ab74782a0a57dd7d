package steer

import (
	"maps"
	"slices"
	"time"

	"fernhollow.example/baton/internal/gateway/health"
	"fernhollow.example/baton/internal/gateway/owner"
	"fernhollow.example/baton/internal/gateway/placement"
	"fernhollow.example/baton/internal/sys/clock"
	"fernhollow.example/baton/internal/wire"
)

// This file has idle turns copied, and accepts no request that depends on one until it is.

// turnAnswerTime is how long a holder's answer about a prefix counts.
const turnAnswerTime = time.Second

// heldPrefix is the hint of a prefix, at one holder.
type heldPrefix struct {
	at   *listing
	hint uint64
}

type turnAnswer struct {
	copying bool
	until   clock.Time
}

// protectTurns names a peer for each of a holder's idle turns that no other has any more.
func (s *Gateway) protectTurns(l *listing, m *wire.IdleTurns, now clock.Time) {
	for _, hint := range m.Hints[:min(len(m.Hints), wire.MaxIdleTurns)] {
		keepers := s.prefixes.Keepers(hint, now)
		if len(keepers) == 0 {
			continue
		}
		// The copies of running streams go first.
		if to := s.placeOfTurn(l, hint, keepers, now); to != nil && to.Report.GrantWait == 0 {
			s.Advise(&l.peer, &wire.CopyTurn{Hint: hint, To: peerOf(to).Address}, now)
		}
	}
}

// placeOfTurn chooses as for a standby. It returns nil if one of some keepers is a live peer.
func (s *Gateway) placeOfTurn(l *listing, hint uint64, keepers []uint32, now clock.Time) *health.Holder {
	from := &l.Holder
	hasCopy := func(bits uint32) bool {
		h := s.fleet.Find(l.Stage, bits)
		return h != nil && h != from && h.Verdict != health.Gone
	}
	if s.config.Standby == placement.Never || l.Delisted || slices.ContainsFunc(keepers, hasCopy) {
		return nil
	}
	unreachable := func(h *health.Holder) bool { return s.health.Dead(from, h, now) }
	site := func(h *health.Holder) placement.Site {
		return placement.Site{Doomed: h.Leaving, Risk: s.fleet.Risk(from, h), Full: h.Report.Diskless}
	}
	need := placement.Need{Away: from, Unwanted: unreachable, Unreachable: unreachable}
	return s.fleet.Place(need, site, placement.Site{Doomed: true}.Rank(), hint, now)
}

// awaitTurns follows an admission. It refuses a new request while a cached prefix is being copied, without which
// it could not be rebuilt in time. A patient one also waits to learn whether that is so.
func (s *Gateway) awaitTurns(r *owner.Request, request *placement.Request, now clock.Time) (err error) {
	chunks := request.Stored / wire.ChunkPositions(s.config.Spec)
	if chunks == 0 || request.Accepted || request.Batch || r.Earlier.NamesHolders() {
		return nil
	}
	hint := r.Names.Chunks[chunks-1].Hint()
	for _, h := range s.admission.route {
		found, l := request.Known-request.ToCompute(h), listingOf(peerOf(h))
		if found < request.Stored || s.fleet.InTime(h, placement.RebuildTime(h, found-s.fleet.Shared(h, found, request.Common))) {
			continue
		}
		answer, answered := s.turnAnswers[heldPrefix{l, hint}]
		if answered && !answer.copying || s.placeOfTurn(l, hint, nil, now) == nil {
			continue
		}
		s.askForRequest(&l.peer, &wire.FindTurn{Prefix: hint, Chunks: chunks}, now)
		if answered || r.Patient {
			err = &placement.OverloadedError{Cause: "its cached prefix is on one machine, and is being copied", RetryAfter: time.Second, Guessed: true}
		}
	}
	return err
}

func (s *Gateway) takeFoundTurn(l *listing, m *wire.FoundTurn, now clock.Time) {
	var to *health.Holder
	if m.Hint != 0 {
		to = s.placeOfTurn(l, m.Hint, append([]uint32{m.SentTo}, s.prefixes.Keepers(m.Hint, now)...), now)
	}
	if to != nil {
		s.Advise(&l.peer, &wire.CopyTurn{Hint: m.Hint, To: peerOf(to).Address, Awaited: true}, now)
	}
	if len(s.turnAnswers) < maxRemembered {
		s.turnAnswers[heldPrefix{l, m.Prefix}] = turnAnswer{copying: to != nil, until: now + turnAnswerTime}
	}
}

func (s *Gateway) forgetTurnAnswers(now clock.Time) {
	maps.DeleteFunc(s.turnAnswers, func(_ heldPrefix, a turnAnswer) bool { return a.until <= now })
}
