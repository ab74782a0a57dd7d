package steer

import (
	"cmp"
	"math"
	"slices"
	"time"

	"fernhollow.example/baton/internal/gateway/health"
	"fernhollow.example/baton/internal/gateway/owner"
	"fernhollow.example/baton/internal/sys/clock"
)

// This file says how long a holder that is leaving is kept for its copies. Its drain ends when no stage needs it.

// timeDrains notes since when a stage has kept leaving holders waiting, and when there was last a reason to go on
// waiting: the holder handed the stage over, another copy began or advanced, or that one's holder began to move.
func (p *place) timeDrains() {
	if p.holder.Leaving {
		l := listingOf(p.current.Peer())
		l.heldSince = cmp.Or(l.heldSince, p.now)
	}
	for _, b := range p.copies() {
		l := listingOf(b.Peer())
		if !l.Leaving {
			continue
		}
		l.heldSince = cmp.Or(l.heldSince, p.now)
		l.relievedAt = max(l.relievedAt, b.LeftAt())
		for _, other := range p.copies() {
			changedAt := other.SecuredAt()
			if at(other).Leaving {
				changedAt = p.now - drainWait(at(other), p.now)
			}
			l.relievedAt = max(l.relievedAt, changedAt)
		}
	}
}

// holdsDrain reports whether a copy keeps its holder from leaving: a copy that is as safe is on its way, or soon may be.
func (s *Gateway) holdsDrain(p *place, b *owner.Binding) bool {
	leaving := at(b)
	if !s.wantsStandby(p.g, p.holder) || s.onlyIfLoaded(p) || stalledWait(leaving, p.now) > maxHold {
		return false
	}
	if b.Empty() && !p.g.Held() { // it has nothing, and keeps no first token back
		return false
	}
	risk := math.MaxInt // of the safest copy that stays
	for _, other := range p.copies() {
		if !at(other).Leaving && !p.caughtUp(other, b) { // even if it is held up just now
			return true
		}
		if site := s.site(p, at(other)); !site.Doomed {
			risk = min(risk, site.Risk)
		}
	}
	return p.mayCopy() && (s.mayGetPeer(p, leaving, risk) || s.betterPlace(p) != nil)
}

// mayGetPeer reports whether a leaving holder should wait for a place at less than some risk. Its successor may
// yet answer, or that of another copy's holder, or a peer get over its trouble or its probation.
func (s *Gateway) mayGetPeer(p *place, leaving *health.Holder, risk int) bool {
	mayRecover := func(h *health.Holder) bool {
		troubled := h.Verdict > health.Serving && h.Verdict <= health.Suspect && !h.Leaving
		return troubled && h != p.holder && s.fleet.Risk(p.holder, h) < risk
	}
	return stalledWait(leaving, p.now) <= FirstAnswerTime ||
		drainWait(leaving, p.now) <= maxHold/2 && slices.ContainsFunc(s.fleet.Column(p.stage), mayRecover)
}

// drainWait is how long a holder that is leaving has been kept waiting.
func drainWait(h *health.Holder, now clock.Time) time.Duration {
	return now - cmp.Or(listingOf(peerOf(h)).heldSince, now)
}

// stalledWait is the part of a drainWait since a copy that it is for last gained ground. Like a first token,
// a drain waits for at most heldPositions times maxHold in all.
func stalledWait(h *health.Holder, now clock.Time) time.Duration {
	waited := drainWait(h, now)
	return max(min(waited, now-listingOf(peerOf(h)).relievedAt), waited-(heldPositions-1)*maxHold)
}
