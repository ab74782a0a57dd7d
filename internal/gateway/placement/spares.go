package placement

import (
	"math"
	"math/rand/v2"
	"time"

	"fernhollow.example/baton/internal/gateway/health"
	"fernhollow.example/baton/internal/stage/holder"
	"fernhollow.example/baton/internal/sys/clock"
	"fernhollow.example/baton/internal/wire"
)

// maxPartners is how many replicas keep the standbys of one. More would spread a loss more
// thinly, and each costs every holder several links.
const maxPartners = 10

// What two holders may share.
const sameZone, sameMachine = 1, 2

// partnersOf returns the replicas that keep a replica's standbys: on other machines, and in other zones
// if there are any. They are evenly spaced, so every gateway picks the same, and a lost machine has few of any one's.
//
// With zones, the replicas of one take turns at all the others, so that its loss gives each survivor the same share.
// With none, they are on the far half of the ring, since neighbours were often started together and fail together.
func (f *Fleet) partnersOf(home *Replica) []*Replica {
	if home.partners != nil {
		return home.partners
	}
	var safest []*Replica
	least := math.MaxInt
	start, near, shift := home.place, (len(f.ring)-max(len(f.ring)/2, maxPartners))/2, 0
	if f.zones {
		start, near, shift = 0, -1, home.placeInZone
	}
	for steps := range f.ring {
		r := f.ring[(start+steps)%len(f.ring)]
		if r == home {
			continue
		}
		risk := 2 * f.sharedRisk(home, r)
		if min(steps, len(f.ring)-steps) <= near {
			risk++
		}
		if risk < least {
			least, safest = risk, nil
		}
		if risk == least {
			safest = append(safest, r)
		}
	}
	home.partners = make([]*Replica, min(len(safest), maxPartners))
	for i := range home.partners {
		home.partners[i] = safest[((2*i+1)*len(safest)/(2*len(home.partners))+shift)%len(safest)]
	}
	return home.partners
}

// sharedRisk is higher the more likely it is that some stage of two replicas is lost at once.
func (f *Fleet) sharedRisk(a, b *Replica) (risk int) {
	for stage, holders := range a.stages {
		if others := b.stages[stage]; len(holders) > 0 && len(others) > 0 {
			if holders[0].Zone == others[0].Zone {
				risk |= sameZone
			}
			if f.machines && holders[0].Together(others[0]) {
				risk |= sameMachine
			}
		}
	}
	return risk
}

// Partner returns a holder for a generation's standby, or nil. The generation's number draws it, so all
// its stages go to one replica if they can, and the loss of its whole home leaves it on one again.
// The draw ignores load: the least loaded is a newcomer, which every gateway would flood at once.
// It only passes over one that is unwell, or cannot keep up with the copies that it has.
func (f *Fleet) Partner(need Need, generation uint64, now clock.Time) (best *Holder) {
	if home := f.Replica(need.Away); home != nil {
		partners, draws := f.partnersOf(home), rand.NewPCG(generation, 0)
		for range partners {
			switch h := partners[draws.Uint64()%uint64(len(partners))].At(need.Away.Stage); {
			case h == nil || !need.fits(h) || f.machines && h.Together(need.Away):
			case h.Report.GrantWait < freeBacklog && !h.Unwell:
				return h
			case best == nil:
				best = h
			}
		}
	}
	if best == nil {
		return f.Heir(need, now)
	}
	return best
}

// spread is how many cores share the orphans of one holder, when it is lost with its whole machine
// and they go to some of its peers.
func (f *Fleet) spread(h *Holder, peers int) float64 {
	cores, heirs := float64(h.Report.Cores), float64(max(min(peers, len(f.columns[h.Stage])-1), 1))
	switch {
	case cores == 0:
		return heirs
	case !f.machines:
		return min(heirs, max(cores/2, 1)) // the others are likely to be busy
	}
	neighbours := float64(len(h.Neighbours()))
	otherMachines := max(float64(len(f.ring)*f.spec.Stages)/neighbours-1, 1)
	return min(heirs, min(otherMachines, heirs)*cores/neighbours)
}

// Need describes a spare that has to go somewhere.
type Need struct {
	// Away is the holder that the spare is to replace or protect. Its machine is avoided.
	Away *Holder
	// Bytes are what it takes now, and Most what it could grow to.
	Bytes, Most int64
	// Prompt may spare it some of those at a holder, SharedBytes for each position.
	Prompt      Prompt
	SharedBytes int64
	// Positions are to be recomputed.
	Positions int
	// Backup is preferred. It may be nil.
	Backup *Replica
	// LastResort accepts any holder that answers, even Away, or one that is short of room.
	LastResort bool
	// Batch is as in [Request].
	Batch bool
	// EvenSlow lets [Fleet.Place] choose a holder that is being left for being slow.
	EvenSlow bool
	// Unwanted marks holders that are no better than a last resort.
	Unwanted func(*Holder) bool
	// Unreachable marks those of them that could pass nothing on. They are worse than one with no room.
	Unreachable func(*Holder) bool
}

func (n *Need) fits(h *Holder) bool {
	return h != n.Away && HasRoom(h, n.bytesAt(h)) && CanHold(h, n.Most) && !n.Unwanted(h)
}

func (n *Need) bytesAt(h *Holder) int64 {
	return max(n.Bytes-int64(n.Prompt.SharedAt(h))*n.SharedBytes, 0)
}

func (n *Need) tolerates(v health.Verdict) bool {
	return v == health.Serving || v == health.Slow && n.EvenSlow
}

// Heir returns the holder that would have a spare ready soonest, or nil.
//
// Each orphan is placed by itself and charged to its heir, so a herd spreads by cost. The other gateways
// are doing the same unseen, so the charge counts once for each, and noise keeps them out of step.
func (f *Fleet) Heir(need Need, now clock.Time) *Holder {
	const tier = time.Hour
	var best *Holder
	var least time.Duration
	own := time.Duration(f.gateways) * max(time.Duration(need.Positions)*need.Away.Report.Bulk, borrowTime)
	for _, h := range f.columns[need.Away.Stage] {
		fits := need.fits(h)
		if h.Verdict > health.Broken || !CanHold(h, need.Most) || !need.LastResort && (!fits || h.Verdict != health.Serving) {
			continue
		}
		// Prompts make way for rebuilds, and tokens do not. However short a rebuild is, it takes a call.
		score := h.Report.Call + f.RebuildQueue(h, now) + timeFor(h, Live(h))
		score += 2 * tier * time.Duration(h.Verdict)
		if f.Replica(h) != need.Backup {
			score += time.Duration(f.random.Float64() * float64(own))
		}
		if need.Batch {
			score += h.Report.Batch.Backlog
		}
		if !fits {
			score += 3 * tier
		}
		if !HasRoom(h, need.bytesAt(h)) { // worse than a peer that has declined a standby, since some stream would have to stop
			score += tier
		}
		if !fits && need.Unreachable(h) {
			score += 2 * tier
		}
		if h == need.Away || f.machines && h.Together(need.Away) {
			score += tier / 2
		}
		if h.MayBeLostWith(need.Away) {
			score += tier / 4
		}
		if best == nil || score < least {
			best, least = h, score
		}
	}
	return best
}

// RebuildWait is how long a holder will take for its rebuilds. They may have to share cores with its neighbours'.
func (f *Fleet) RebuildWait(h *Holder, now clock.Time) time.Duration {
	var shared time.Duration
	if f.machines && h.Report.Cores > 0 {
		for _, neighbour := range h.Neighbours() {
			shared += drained(neighbour, neighbour.Report.Rebuilds, now) / time.Duration(h.Report.Cores)
		}
	}
	return max(drained(h, h.Report.Rebuilds, now), shared)
}

// RebuildQueue is RebuildWait, with the orphans that other gateways have probably sent it too.
func (f *Fleet) RebuildQueue(h *Holder, now clock.Time) time.Duration {
	return f.RebuildWait(h, now) + max(f.orphansUntil[h]-now, 0)
}

// CopySlowsRebuilds reports whether a new copy would take cores from rebuilds. One that costs a hundredth of its own
// rebuild would not. If it waited, the next loss would bring more rebuilds to wait for, and no copy might ever start.
func (f *Fleet) CopySlowsRebuilds(from, to *Holder, now clock.Time) bool {
	cheap := 100*time.Duration(wire.CopyBytes(f.spec, from.Stage))*holder.ByteTime < from.Report.Bulk
	return !cheap && f.RebuildWait(from, now)+f.RebuildWait(to, now) > 0
}

// ChargeRebuild is Charge for an orphan of some holder.
func (f *Fleet) ChargeRebuild(h *Holder, need Need, now clock.Time) {
	need.Bytes, need.Positions = need.bytesAt(h), max(need.Positions-need.Prompt.SharedAt(h), 0)
	if need.Batch {
		chargeBatch(h, need.Bytes, need.Positions)
		return
	}
	Charge(h, need.Bytes, need.Positions)
	h.Report.Rebuilds += time.Duration(need.Positions) * need.Away.Report.Bulk
	f.orphansUntil[h] = max(f.orphansUntil[h], now) + time.Duration((f.gateways-1)*need.Positions)*need.Away.Report.Bulk
}

// CacheTarget returns the holder to which a draining one should leave its stored turns, or nil: its own
// successor, or else the peer that has the fewest.
func (f *Fleet) CacheTarget(h *Holder) (best *Holder) {
	for _, other := range f.columns[h.Stage] {
		switch {
		case other.Verdict != health.Serving:
		case other.Replica == h.Replica:
			return other
		case best == nil || other.Report.Kept < best.Report.Kept:
			best = other
		}
	}
	return best
}
