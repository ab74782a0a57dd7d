package placement

import (
	"cmp"
	"time"

	"fernhollow.example/baton/internal/gateway/health"
	"fernhollow.example/baton/internal/sys/clock"
)

// This file keeps routes short. Every token goes from the gateway through its stages and back, so a stream whose
// stages are far away pays that round trip for each one. See journal/short-routes.md.

const (
	// sameDistance is the share of a token's time that counts as no further than the nearest place.
	sameDistance = 0.1
	measureEvery = 250 * time.Millisecond
)

// distances has the places that are further than the nearest, and how much longer they make a token take, as a share.
type distances struct {
	far       map[string]float64
	measureAt clock.Time
}

// placeOf names the holders that are equally far from the gateway.
func placeOf(h *Holder) string { return cmp.Or(h.Zone, h.Host) }

// measureDistances goes by the quickest round trip that any holder of a place has had. So neither a queue
// nor a busy process passes for distance.
func (f *Fleet) measureDistances(now clock.Time) {
	if now < f.measureAt {
		return
	}
	f.distances = distances{map[string]float64{}, now + measureEvery}
	trips, nearest, interval := map[string]time.Duration{}, time.Duration(0), time.Duration(0)
	for stage, column := range f.columns {
		interval += time.Duration(f.costs[stage].latency * float64(time.Second))
		for _, h := range column {
			if s := h.Link.Session(); s != nil && s.QuickestEver() > 0 && h.Verdict == health.Serving {
				trip := s.QuickestEver()
				trips[placeOf(h)], nearest = min(trip, cmp.Or(trips[placeOf(h)], trip)), min(trip, cmp.Or(nearest, trip))
			}
		}
	}
	interval = nearest + max(interval, time.Duration(f.spec.Stages)*f.spec.StepDelay, minRound)
	for place, trip := range trips {
		if slower := float64(trip-nearest) / float64(interval); slower > sameDistance {
			f.far[place] = slower
		}
	}
}

// distanceLoad is a holder's distance, as the load that weighs as much in a score. A place that makes
// tokens take twice as long is as bad as twice the usual load.
func (f *Fleet) distanceLoad(h *Holder) float64 {
	return f.far[placeOf(h)] * (f.usualLoad + fewGenerations)
}

// homeDistance is the distanceLoad of a replica's furthest holder.
func (f *Fleet) homeDistance(r *Replica) (most float64) {
	for stage := range r.stages {
		if h := r.At(stage); h != nil {
			most = max(most, f.distanceLoad(h))
		}
	}
	return most
}
