package steer

import (
	"maps"
	"slices"
	"time"

	"fernhollow.example/baton/internal/gateway/health"
	"fernhollow.example/baton/internal/gateway/owner"
	"fernhollow.example/baton/internal/sys/clock"
	"fernhollow.example/baton/internal/wire"
)

// departureMemory outlasts the time for which a generation may go without a token. After it, a request that
// comes with no cursor is taken for another with the same prompt.
const departureMemory = time.Minute

// departure is a request that was sent to another gateway, with its length then.
type departure struct {
	request wire.Key
	length  int
}

// sendsAway reports whether this gateway is cut off, and there is another.
func (s *Gateway) sendsAway() bool { return s.health.CutOff() && s.hasOthers() }

func (s *Gateway) hasOthers() bool {
	return slices.ContainsFunc(s.view.gateways, func(name string) bool { return name != s.Name() })
}

// sendAway ends the stuck generations that can be resumed. Their clients could not tell that from a slow model.
//
// One that comes back with no new token stays, so that gateways cannot pass a client round for ever.
func (s *Gateway) sendAway(now clock.Time) {
	// A resume beyond the cut would run the next steps again, and so would an heir if leases end while they are on their way.
	s.Withhold(s.health.Outnumbered(now) && s.hasOthers() || s.health.LeaseRunsOut(now))
	if !s.sendsAway() {
		return
	}
	if len(s.sentAway) >= maxRemembered {
		maps.DeleteFunc(s.sentAway, func(_ departure, at clock.Time) bool { return now-at > departureMemory })
	}
	for _, g := range s.Generations() {
		key := departure{planOf(g).request, g.Length()}
		sentAt, sent := s.sentAway[key]
		sent = sent && (g.Resumes() || now-sentAt <= departureMemory)
		cameBack := sent && g.Fresh() && g.ProgressAt() > sentAt
		if g.Resumable() && !cameBack && now-g.ProgressAt() > health.CutOffTime {
			s.sentAway[key] = now
			s.Cancel(g, owner.ErrCutOff, now)
		}
	}
}
