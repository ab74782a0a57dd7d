// Package placement chooses holders: for a new generation, for its standby copies and for an orphan.
// It also says whether a request can be admitted at all. It starts nothing.
//
// Each gateway chooses alone, from the directory and from its holders' reports.
//
// A new generation goes to a lightly loaded replica, or to one that has cached the start of its prompt. A gateway
// prefers the zones that it measures to be near, until they are clearly busier than the far ones. Gateways take turns
// for the same room, so many of them admit a burst as one would.
//
// Admission usually expects an answer as long as recent ones. A position costs its state and its activation, but
// activations that are over half the size of the state count for at most 256 MiB a request. A request's fields count
// three times their size, and tools about 14 times. An output token also costs 8 bytes for each log-probability, or 2
// KiB if the request has a field of the model's own.
package placement

import (
	"slices"
	"time"

	"fernhollow.example/baton/internal/gateway/health"
	"fernhollow.example/baton/internal/sys/clock"
)

// Holder is one stage process.
type Holder = health.Holder

// warmUpTime is how long a newcomer takes to get its full share. If it got all new prompts until it
// had caught up, it would be the busiest holder by far, with the coldest memory.
const warmUpTime = 15 * time.Second

// Live is the number of generations that a holder runs, without batch work.
func Live(h *Holder) int { return max(allLive(h)-h.Report.Batch.Live, 0) }

// load is Live for its speed and its stage, plus the part of the usual load that a newcomer is not yet ready for, plus its distance.
func (f *Fleet) load(h *Holder, now clock.Time) float64 {
	cold := 1 - min(float64(now-h.ServingSince)/float64(warmUpTime), 1)
	return f.breadth[h.Stage]*float64(Live(h))/speed(h) + cold*f.usualLoad + f.distanceLoad(h)
}

// breadthOf returns how many times more holders each stage has than most, and at least 1. A stage that has more is
// dearer, so each generation there counts for that much more. Otherwise the other stages' loads would decide every route.
func breadthOf(holders []int) (breadth []float64) {
	usual := max(slices.Sorted(slices.Values(holders))[(len(holders)-1)/2], 1)
	for _, count := range holders {
		breadth = append(breadth, max(float64(count)/float64(usual), 1))
	}
	return breadth
}

// shareWarmUp spares a stage the warm-up if its replica has had it. The other stages already bound its share of
// the prompts, and meanwhile its streams would stay scattered and its gateways turn to other replicas.
func (r *Replica) shareWarmUp() {
	since := clock.Never
	for stage := range r.stages {
		if h := r.At(stage); h != nil {
			since = min(since, h.ServingSince)
		}
	}
	for stage := range r.stages {
		if h := r.At(stage); h != nil {
			h.ServingSince = since
		}
	}
}

// drained is how much of some reported work a holder still has, given the report's age.
func drained(h *Holder, work time.Duration, now clock.Time) time.Duration {
	if h.Link.Running() > 0 {
		return work // the report is fresh, and has been charged since
	}
	return max(work-(now-h.HeardAt), 0)
}

// HasRoom reports whether a holder's current bindings and kept results leave some bytes free.
func HasRoom(h *Holder, bytes int64) bool { return h.Report.Committed()+bytes <= h.Report.Memory }

// KeepsStandby reports whether a holder has a disk for another standby, or else the memory.
func KeepsStandby(h *Holder, bytes int64) bool {
	r := &h.Report
	return !r.Diskless || bytes <= standbyRoom(r.Memory, max(r.Committed()+r.Loaded, r.Held))
}

// standbyRoom is what a holder with no disk will give to standbys, when some of its memory is used.
func standbyRoom(memory, used int64) int64 {
	if used == 0 {
		return memory
	}
	return memory - memory/8 - used
}

// CanHold reports whether an accepted generation could grow to some bytes at a holder.
func CanHold(h *Holder, bytes int64) bool { return bytes <= max(h.Report.Memory, h.Report.Largest) }

// Backlogged reports whether prompts queue at a holder. Each step of a handover would wait for a slice of them.
func Backlogged(h *Holder) bool { return h.Report.Backlog > freeBacklog }

// timeFor is how long a holder will take for some positions of a prompt or a rebuild.
func timeFor(h *Holder, positions int) time.Duration {
	return time.Duration(positions) * max(h.Report.Pace, time.Microsecond)
}
