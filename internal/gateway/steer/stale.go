package steer

import (
	"fmt"
	"time"

	"fernhollow.example/baton/internal/gateway/owner"
	"fernhollow.example/baton/internal/gateway/placement"
	"fernhollow.example/baton/internal/roster"
	"fernhollow.example/baton/internal/sys/clock"
)

// This file is for a gateway that has lost the directory. It cannot find a resume's state at a stage that
// has joined since, and would run that stage's last steps again. So it leaves such a resume to the others.

// othersTime is how long the others get. They may all have lost the directory, and the next token is due within 5 s.
const othersTime = 2 * time.Second

var errStaleView = fmt.Errorf("%w: this gateway cannot reach the directory, so it cannot find the stream's state", placement.ErrNoLiveStage)

// mayMissState reports whether a resume's state may be at a holder that the gateway cannot learn of.
func (s *Gateway) mayMissState(where owner.Whereabouts, now clock.Time) bool {
	if where.Generation == 0 || !s.links.DirectoryIsLate(now) {
		return false
	}
	for stage := range min(len(where.Holders), s.config.Spec.Stages) {
		h, _ := s.earlierHolders(where, stage)
		unknown := h == nil && s.scope.Marked(roster.Stage, where.Holders[stage]) == nil
		if unknown || h != nil && h.Leaving {
			return true
		}
	}
	return false
}

// leaveToOthers refuses such a resume for othersTime from its first try.
func (s *Gateway) leaveToOthers(where owner.Whereabouts, now clock.Time) error {
	if !s.mayMissState(where, now) {
		return nil
	}
	n := &s.news
	first, tried := n.refusedAt[where.Generation]
	if !tried {
		if n.refusedAt == nil || len(n.refusedAt) >= maxRemembered {
			n.refusedAt = map[uint64]clock.Time{}
		}
		first, n.refusedAt[where.Generation] = now, now
	}
	if now-first >= othersTime {
		return nil
	}
	s.admission.refusedNoStage++
	return errStaleView
}
