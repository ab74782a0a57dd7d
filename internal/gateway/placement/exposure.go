package placement

import (
	"cmp"
	"slices"
	"time"

	"fernhollow.example/baton/internal/gateway/health"
	"fernhollow.example/baton/internal/stage/holder"
	"fernhollow.example/baton/internal/wire"
)

// This file has the rule behind the five-second promise. A generation's exposure at a stage is the time
// to compute again what no standby has. It must be within maxExposed, and the sum over a holder's
// generations within that for each peer that would share them.

const maxExposed = holder.MaxExposed

// RebuildTime is the engine's time for some positions of one of a holder's generations.
func RebuildTime(h *Holder, positions int) time.Duration {
	return time.Duration(positions) * h.Report.Bulk
}

// ShareCost follows a report. An engine that has yet to run can hold long histories, from a store or a
// copy, so it is taken to cost what a peer's does.
func (f *Fleet) ShareCost(h *Holder) {
	known := f.bulk[h.Stage]
	h.Report.Bulk = cmp.Or(h.Report.Bulk, known)
	if h.Verdict == health.Serving {
		f.bulk[h.Stage] = h.Report.Bulk
	}
	for i := 0; known == 0 && i < len(f.columns[h.Stage]); i++ {
		r := &f.columns[h.Stage][i].Report
		r.Bulk = cmp.Or(r.Bulk, h.Report.Bulk)
	}
}

func (f *Fleet) exposedLimit(h *Holder) time.Duration {
	lost, left := f.loss(h)
	return min(maxExposed*time.Duration(max(left, 1))/time.Duration(lost), maxExposed*maxPartners)
}

// loss counts the holders of a stage that one loss would take with this one, and those that it would leave.
// If its machine has them all, only the loss of a process leaves any.
func (f *Fleet) loss(h *Holder) (lost, left int) {
	staying := f.staying[h.Stage]
	if f.machines {
		for _, other := range h.Neighbours() {
			if other.Stage == h.Stage && !other.Leaving {
				lost++
			}
		}
	}
	if lost == 0 || lost >= staying {
		lost = 1
	}
	return lost, staying - lost
}

// heirs is how many peers would share a holder's work.
func (f *Fleet) heirs(h *Holder) int { return min(max(f.staying[h.Stage]-1, 1), maxPartners) }

// RefillTime is what a rebuild waits for its first inputs. Behind large logs, each earlier stage computes a slice of them in turn.
func (f *Fleet) RefillTime(h *Holder) time.Duration {
	const sliceCalls = 3
	if h.Stage == 0 || wire.CopiesLog(f.spec, h.Stage-1) {
		return 0
	}
	call := h.Report.Call
	for i := 0; h.Report.Pace == 0 && i < len(f.columns[h.Stage]); i++ { // it has yet to measure its own
		call = max(call, f.columns[h.Stage][i].Report.Call)
	}
	return time.Duration(h.Stage) * sliceCalls * call
}

// ownLimit is the most exposure for one generation. A standby that keeps up is always within it.
func (f *Fleet) ownLimit(h *Holder) time.Duration {
	return max(maxExposed-f.RefillTime(h), 2*wire.SecuredEvery)
}

// InTime reports whether one generation by itself keeps the rule with some exposure.
func (f *Fleet) InTime(h *Holder, exposure time.Duration) bool { return exposure <= f.ownLimit(h) }

// Bears reports whether a holder keeps the rule for a generation with some exposure, which its report includes.
func (f *Fleet) Bears(h *Holder, exposure time.Duration) bool {
	return exposure <= f.ownLimit(h) && h.Report.Exposed <= f.exposedLimit(h)
}

// LoadsInTime reports whether a holder would soon enough have its standbys in its engine, if they took over now.
func LoadsInTime(h *Holder) bool { return h.Report.Loads <= maxExposed }

// ChargeExposure counts the positions that a new generation finds in a holder's store. They are there
// at once, long before a copy could be. A peer that has stored them too need only load them.
func (f *Fleet) ChargeExposure(h *Holder, found int, common Prefix) {
	shared := f.Shared(h, found, common)
	h.Report.Exposed += RebuildTime(h, found-shared) + time.Duration(shared)*h.Report.Transfer
}

// Shared is how many of the positions that a request finds at a holder are stored at a peer too.
func (f *Fleet) Shared(h *Holder, found int, common Prefix) int {
	has := func(peer *Holder) bool { return peer != h && peer.Verdict == health.Serving && common.At(peer) }
	if found > 0 && slices.ContainsFunc(f.columns[h.Stage], has) {
		return min(found, common.Positions)
	}
	return 0
}

// ChargeGrowth counts all that a new generation could grow to.
func (f *Fleet) ChargeGrowth(h *Holder, request *Request) {
	h.Report.Most += f.most(h.Stage, request) - f.sharedBytes(h, request, request.Positions)
	h.Report.Extras += request.Extras.Weight(f.spec, h.Stage)
	h.Report.Longest = max(h.Report.Longest, f.longest(h.Stage, request))
}

// standbysGiveWay reports whether a request may have the memory of a holder's standbys. It may if the holder is
// idle, so that any size gets in somewhere, and they can go to a disk or would be rebuilt in time.
func (f *Fleet) standbysGiveWay(h *Holder) bool {
	positions := int(h.Report.Loaded / wire.PositionBytes(f.spec, h.Stage))
	return Live(h) == 0 && (!h.Report.Diskless || RebuildTime(h, positions) <= maxExposed)
}

// Risk is higher the more likely it is that two holders are lost at once. It is 0 if the fleet has nothing safer.
func (f *Fleet) Risk(a, b *Holder) int {
	switch {
	case f.machines && a.Together(b):
		return sameMachine
	case f.zones && a.Zone == b.Zone:
		return sameZone
	}
	return 0
}
