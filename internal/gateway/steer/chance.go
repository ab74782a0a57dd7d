package steer

import (
	"slices"
	"time"

	"fernhollow.example/baton/internal/gateway/health"
	"fernhollow.example/baton/internal/gateway/owner"
	"fernhollow.example/baton/internal/sys/clock"
	"fernhollow.example/baton/internal/wire"
)

// This file notices when processes end through no request's doing. Nothing shows how one process
// ended, but a bad request ends only those that run it, and kills and lost machines end others too.

const (
	// chanceLosses such losses within chanceTime put the next in doubt. One may be what made a bad request rebuild.
	chanceLosses = 2
	chanceTime   = 30 * time.Second
	// maxRecent bounds the losses, and the charged requests, that are looked at.
	maxRecent = 256
)

// losses are the stage processes that have lately been lost.
type losses struct {
	delisted []*health.Holder
	// unexplained are those that no request was suspected of at surveyedAt.
	unexplained []*health.Holder
	surveyedAt  clock.Time
}

func (l *losses) noteDelisted(h *health.Holder) {
	if !h.Leaving {
		l.delisted = append(l.delisted[max(len(l.delisted)-maxRecent+1, 0):], h)
	}
}

// listedOrLost returns a holder that is listed or lately was, or nil.
func (s *Gateway) listedOrLost(instance uint64) *health.Holder {
	if h := s.health.Instance(instance); h != nil {
		return h
	}
	if i := slices.IndexFunc(s.losses.delisted, func(h *health.Holder) bool { return h.Instance == instance }); i >= 0 {
		return s.losses.delisted[i]
	}
	return nil
}

// amidChance reports whether, beside a holder that has just failed under a request with some record,
// processes have lately been lost that neither it nor any other request is suspected of.
func (s *Gateway) amidChance(record health.Record, failed *health.Holder, now clock.Time) bool {
	if s.losses.surveyedAt != now { // one loss strikes many generations
		s.losses.unexplained, s.losses.surveyedAt = s.unexplainedLosses(now), now
	}
	count := record.LostMachines(failed.Stage) // their other stages ran the request too, and so seem explained
	for _, h := range s.losses.unexplained {
		if h != failed && !record.Explains(h) && !record.TookAlong(h, failed) {
			count++
		}
	}
	return count >= chanceLosses
}

func (s *Gateway) unexplainedLosses(now clock.Time) []*health.Holder {
	lost := slices.Clone(s.losses.delisted)
	for _, l := range s.view.listed {
		if l.Verdict >= health.Unreachable && !l.Leaving {
			lost = append(lost, &l.Holder)
		}
	}
	lost = slices.DeleteFunc(lost, func(h *health.Holder) bool {
		return h.HeardAt == 0 || now-h.HeardAt > chanceTime || len(peerOf(h).Bindings()) > 0 // whose strikes are yet to come
	})
	for _, request := range s.charges.order[max(len(s.charges.order)-maxRecent, 0):] {
		lost = s.withoutVictims(lost, request, now)
	}
	return lost
}

// withoutVictims removes the lost holders that a request is suspected of.
func (s *Gateway) withoutVictims(lost []*health.Holder, request wire.Key, now clock.Time) []*health.Holder {
	if record := s.charges.of(request, now); len(record) > 1 {
		return slices.DeleteFunc(lost, record.Explains)
	}
	return lost
}

// passedByCopy reports whether another copy of a prompt has computed all that an engine may have failed on.
// A popular prompt is on every holder, so no loss is without it, and only its success shows one to be chance.
func (s *Gateway) passedByCopy(g *owner.Generation, failed wire.Span) bool {
	p, end := planOf(g), g.Length()
	if failed != (wire.Span{}) {
		end = min(failed.To, end)
	}
	// The first call also makes the state, and that reads the sampling.
	unsampled := failed.From > 0 && end < p.prompt && s.config.Spec.StateIgnoresSampling
	return inPrompt(g) && slices.ContainsFunc(s.Generations(), func(other *owner.Generation) bool {
		o := planOf(other)
		return o.request == p.request && o.tag != p.tag && other.Routed() && other.Delivered() >= end && (unsampled || o.sampling == p.sampling)
	})
}
