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

// Hold is a time in which the gateway gave its streams no input.
type Hold struct {
	From, To clock.Time
	// Why is a clause for people to read.
	Why string
}

// LatestHold is zero if there has been none. One that lasts ends at the latest look.
func (s *Gateway) LatestHold() Hold { return s.hold }

// holdInput keeps steps from starting that another might run again: a resume beyond a cut, or an heir if leases
// end while the steps are on their way.
func (s *Gateway) holdInput(now clock.Time) {
	why := ""
	switch {
	case s.health.Outnumbered(now) && s.hasOthers():
		why = "most machines were silent"
	case s.health.LeaseRunsOut(now):
		why = "its lease was running out"
	}
	switch {
	case s.Withholds():
		s.hold.To = now
	case why != "":
		s.hold = Hold{now, now, why}
		if s.Live() > 0 {
			s.config.Logger.Warn("holding streams back", "because", why)
		}
	}
	s.Withhold(why != "")
}

// sendAway ends the stuck generations that can be resumed. Their clients could not tell that from a slow model.
//
// One that comes back with no new token stays, so that gateways cannot pass a client round for ever.
func (s *Gateway) sendAway(now clock.Time) {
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
