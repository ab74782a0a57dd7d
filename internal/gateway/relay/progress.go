package relay

import (
	"fmt"
	"maps"
	"slices"
	"time"

	"fernhollow.example/baton/internal/gateway/owner"
	"fernhollow.example/baton/internal/gateway/placement"
	"fernhollow.example/baton/internal/sys/clock"
)

// This file ends a relayed stream when a local one would end, however many gateways have run it.

// adriftTime is how long a stream may have no back that answers. By then the front would have given a whole
// cell up, unless it is cut off itself. So a client that can go elsewhere is sent there.
const adriftTime = lostTime + 3*answerTime

func (r *Relay) tellProgress(now clock.Time) {
	for _, f := range r.fronts {
		for _, number := range slices.Sorted(maps.Keys(f.guests)) {
			if g := f.guests[number]; g.generation.ProgressAt() > g.toldAt {
				g.toldAt = g.generation.ProgressAt()
				g.send(&progressed{now - g.toldAt, g.generation.Computed()})
			}
		}
	}
}

// Computed is [owner.Generation.Computed], as of the last report of progress.
func (s *Stream) Computed() owner.Part { return s.computed }

func (s *Stream) noteProgress(at clock.Time) { s.progressAt, s.tried = max(s.progressAt, at), nil }

// endStuck leaves it to a back that answers, which knows of progress up to a round sooner.
func (r *Relay) endStuck(now clock.Time) {
	round := time.Duration(float64(owner.RoundTime) / r.stretch())
	for _, s := range r.Streams() {
		if s.running && s.back.quiet < answerTime {
			s.adrift = s.back.quiet
			continue
		}
		s.pollAwaited(now)
		if s.adrift += round; s.adrift > adriftTime {
			s.presumeStarted()
		}
		switch patience, stall := owner.Patience(s.request.Tier); {
		case s.accepted && now-s.progressAt > patience:
			s.Cancel(stall)
		case s.adrift <= adriftTime:
		case !s.accepted:
			s.Cancel(fmt.Errorf("%w: this gateway cannot reach those that may have the request's state", placement.ErrNoLiveStage))
		case s.request.Resumable:
			s.Cancel(owner.ErrCutOff)
		}
	}
}
