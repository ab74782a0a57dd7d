package placement

import (
	"fmt"
	"math"
	"slices"
	"time"

	"fernhollow.example/baton/internal/stage/holder"
	"fernhollow.example/baton/internal/wire"
)

// Standby says which generations have their state copied to a peer in the background.
type Standby uint8

// The policies.
const (
	ByBudget Standby = iota
	Always
	Never
)

var standbyNames = []string{"budget", "always", "never"}

func (s Standby) String() string { return standbyNames[s] }

// UnmarshalText reads what String writes.
func (s *Standby) UnmarshalText(text []byte) error {
	i := slices.Index(standbyNames, string(text))
	if i < 0 {
		return fmt.Errorf("standby policy %q is none of budget, always and never", text)
	}
	*s = Standby(i)
	return nil
}

// A budget is the rebuild time that a machine's loss may put on any one core of the survivors.
const (
	budget = 25 * time.Millisecond
	// dearBudget applies where a copy costs about as much as the rebuild that it would save.
	// It only keeps the five-second promise.
	dearBudget = 2 * time.Second
	// loadBudget is the same for bringing stored standbys into their engines.
	loadBudget = 50 * time.Millisecond
)

// Allowance is how many positions of each of a holder's generations may lack a copy. A longer
// generation gets a standby, which may fall that far behind. Together they then fit the budget.
func (f *Fleet) Allowance(h *Holder) int { return f.allowance(h, h.Report.Leisure) }

// WorthStoring reports whether a standby of some length should be made even if it must wait in a store. One that only
// the engine's leisure pays for would take as long to load as to rebuild, and its bytes would swamp the disk.
func (f *Fleet) WorthStoring(h *Holder, length int) bool { return length > f.allowance(h, 0) }

func (f *Fleet) allowance(h *Holder, leisure time.Duration) int {
	r := &h.Report
	if r.Bulk == 0 {
		return math.MaxInt32
	}
	// One generation is rebuilt by one peer, however many there are.
	dearest := f.rebuildCost(h)
	if h.Stage == f.spec.Stages-1 { // a rebuild samples each token of the reply again, which prompts say nothing of
		dearest = max(dearest, r.RecentTime/time.Duration(max(r.RecentPositions, 1)))
	}
	limit := dearBudget
	if !wire.CopiesLog(f.spec, max(h.Stage-1, 0)) {
		// When a replica is lost, each heir may wait for the outputs of the one before. A new engine's first calls are small.
		limit = max(limit/time.Duration(f.spec.Stages)-2*r.Call, 0)
	}
	return min(f.share(h, leisure), int(limit/dearest))
}

// share is a generation's part of the positions that a holder's peers could rebuild within the budget.
func (f *Fleet) share(h *Holder, leisure time.Duration) int {
	r, rebuild := &h.Report, f.rebuildCost(h)
	within := func(limit time.Duration) float64 {
		return float64(limit) * f.spread(h, maxPartners) / float64(max(Live(h), 1)) / float64(rebuild)
	}
	// If the holder's whole state could be rebuilt within the budget, only a very long generation needs a copy.
	if f.heldPositions(h)*float64(rebuild) <= 2*float64(budget)*f.spread(h, 4*maxPartners) {
		return int(max(2*budget, r.Call) / rebuild)
	}
	// However few positions it has, a rebuild takes a call.
	positions := max(within(max(budget/2, r.Call)), min(within(dearBudget), f.worthCopying(h, leisure)))
	return int(min(positions, math.MaxInt32))
}

// heldPositions is about how many positions a holder's generations are expected to reach in all.
func (f *Fleet) heldPositions(h *Holder) float64 {
	return float64(h.Report.Reserved) / float64(wire.PositionBytes(f.spec, h.Stage))
}

// rebuildCost is the time to fetch one position's input and compute it again.
func (f *Fleet) rebuildCost(h *Holder) time.Duration {
	return h.Report.Bulk + time.Duration(f.spec.InBytes(h.Stage))*holder.ByteTime
}

// worthCopying is the fewest positions whose copy costs a quarter of their rebuild, or an eighth
// of the time that the engine has to spare. There may be none.
func (f *Fleet) worthCopying(h *Holder, leisure time.Duration) float64 {
	saved := max(f.rebuildCost(h)/4, leisure/8) - time.Duration(wire.CopyBytes(f.spec, h.Stage))*holder.ByteTime
	if saved <= 0 {
		return math.Inf(1)
	}
	return float64(h.Report.Export) / float64(saved)
}

// KeepsLoaded reports whether a standby of some length should be in its holder's engine, because
// loading all of a lost machine's from the store would take too long, and there is memory to spare.
func (f *Fleet) KeepsLoaded(from, to *Holder, length int) bool {
	own := int64(length) * int64(wire.CopyBytes(f.spec, from.Stage))
	loading := max(float64(from.Report.Reserved)/f.spread(from, maxPartners), float64(own)) * float64(holder.ByteTime+holder.FreshByteTime)
	// An engine's imports may cost far more than their bytes. That is measured badly, so it only keeps the five-second promise.
	measured := f.orphaned(from, length) * float64(from.Report.Transfer)
	return (loading > float64(loadBudget) || measured > float64(dearBudget/2)) && f.hasRoomToLoad(to, length)
}

// LoadsAtLeisure is KeepsLoaded for a standby that has caught up, if a rebuild would be too late in its place. Nothing
// shows how fast a disk reads or an engine imports until it has to, so the promise rests on them only if it must.
func (f *Fleet) LoadsAtLeisure(from, to *Holder, length int) bool {
	return f.orphaned(from, length)*float64(from.Report.Bulk) > float64(dearBudget) && f.hasRoomToLoad(to, length)
}

// LoadTime is how long a holder would take to bring a stored copy of some length into its engine.
// It recomputes the copy if that is quicker.
func (f *Fleet) LoadTime(from, at *Holder, length int) time.Duration {
	pace := min(max(at.Report.Read, at.Report.Transfer), from.Report.Bulk)
	return time.Duration(length) * pace
}

// LoadsTooSlowly reports whether a copy would have to wait on a disk that is known to be too slow for a failover.
func (f *Fleet) LoadsTooSlowly(from, at *Holder, length int) bool {
	slow := at.Report.Read > 0 && f.orphaned(from, length)*float64(at.Report.Read) > float64(maxExposed)
	return slow && !f.hasRoomToLoad(at, length)
}

// orphaned is how many positions a holder's loss would leave to the heir of a generation of some length.
func (f *Fleet) orphaned(h *Holder, length int) float64 {
	return max(f.heldPositions(h)/f.spread(h, maxPartners), float64(length))
}

func (f *Fleet) hasRoomToLoad(h *Holder, length int) bool { return f.shareIfLoaded(h, length) < 3.0/4 }

// HasLastRoom is for a standby that is not worth storing. It may have more of a holder's memory than one that is.
func (f *Fleet) HasLastRoom(h *Holder, length int) bool { return f.shareIfLoaded(h, length) < 7.0/8 }

// shareIfLoaded is how much of a holder's memory would be taken, with another standby in its engine.
func (f *Fleet) shareIfLoaded(h *Holder, length int) float64 {
	taken := max(h.Report.Held, h.Report.Reserved+h.Report.Loaded)
	return float64(taken+int64(length)*int64(wire.CopyBytes(f.spec, h.Stage))) / float64(max(h.Report.Memory, 1))
}

// ChargeLoaded counts a standby that is to be in a holder's engine.
func ChargeLoaded(h *Holder, bytes int64) {
	h.Report.Held += bytes
	h.Report.Loaded += bytes
}

// Wants reports whether a generation of some length should have a standby.
func (s Standby) Wants(length, allowance int) bool {
	return s == Always || s == ByBudget && length > allowance
}

// Repays reports whether a stage that moves to its home would save more, on the tokens that it has left,
// than it costs to copy some positions there and to a new standby.
func (f *Fleet) Repays(from *Holder, positions, left int) bool {
	return time.Duration(left)*borrowTime > time.Duration(2*positions*wire.CopyBytes(f.spec, from.Stage))*(holder.ByteTime+holder.FreshByteTime)
}
