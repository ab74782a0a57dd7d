package placement

import (
	"cmp"
	"slices"
	"time"

	"fernhollow.example/baton/internal/policy/health"
	"fernhollow.example/baton/internal/runtime/clock"
)

const (
	// maxPartners is how many replicas keep the standbys of one. More would spread a loss more
	// thinly, and each costs every holder several links.
	maxPartners = 10
	// maxHeirs is how many peers share the orphans that have no standby.
	maxHeirs = 40
	// newLinkCost is the rebuild time that it is worth waiting to avoid a holder to which there is no link yet.
	newLinkCost = 4 * time.Millisecond
	// generationCost is the rebuild time that one more running generation on a peer is taken to equal.
	generationCost = 200 * time.Microsecond
)

// partnersOf returns the replicas that keep a replica's standbys: in other zones if there are any, on
// other machines, and on the far half of the ring, since neighbours were often started together and
// fail together. Among those a hash decides, so every gateway picks the same and a join changes few.
func (f *Fleet) partnersOf(home *Replica) []*Replica {
	if home.partners != nil {
		return home.partners
	}
	const near, sameZone, sameMachine = 1, 2, 4
	type candidate struct {
		*Replica
		drawbacks int
		hash      uint64
	}
	var candidates []candidate
	for _, r := range f.ring {
		c := candidate{Replica: r, hash: mix(uint64(home.Number)<<32 | uint64(r.Number))}
		if f.apart(home.place, r.place) < 0.5 {
			c.drawbacks |= near
		}
		for stage, holders := range home.stages {
			if others := r.stages[stage]; len(holders) > 0 && len(others) > 0 {
				if holders[0].Zone == others[0].Zone {
					c.drawbacks |= sameZone
				}
				if f.machines && holders[0].Together(others[0]) {
					c.drawbacks |= sameMachine
				}
			}
		}
		if r != home {
			candidates = append(candidates, c)
		}
	}
	slices.SortFunc(candidates, func(a, b candidate) int { return cmp.Or(a.drawbacks-b.drawbacks, cmp.Compare(a.hash, b.hash)) })
	home.partners = []*Replica{}
	for _, c := range candidates[:min(len(candidates), maxPartners)] {
		if c.drawbacks|near == candidates[0].drawbacks|near {
			home.partners = append(home.partners, c.Replica)
		}
	}
	return home.partners
}

func mix(x uint64) uint64 {
	x = (x ^ x>>30) * 0xbf58476d1ce4e5b9
	x = (x ^ x>>27) * 0x94d049bb133111eb
	return x ^ x>>31
}

// Backup returns a replica for a generation's standby copies, or nil. All its stages go there if they
// can, so that the loss of its whole home leaves it on one replica again.
// It is picked at random: the one with the fewest copies would be a newcomer, and the next drain would flood it.
func (f *Fleet) Backup(home *Replica) *Replica {
	var picked *Replica
	seen := 0
	for _, r := range f.partnersOf(home) {
		if !r.Viable() {
			continue
		}
		if seen++; f.random.IntN(seen) == 0 {
			picked = r
		}
	}
	return picked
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
	// Positions are to be recomputed.
	Positions int
	// Backup is preferred. It may be nil.
	Backup *Replica
	// LastResort accepts any holder that answers, even Away, or one that is short of room.
	LastResort bool
	// Unwanted marks holders that are no better than a last resort.
	Unwanted func(*Holder) bool
}

// Heir returns the holder that would have a spare ready soonest, or nil.
//
// Each orphan is placed by itself and charged to its heir, so a herd spreads by cost. Noise, as large as
// what the other gateways may be sending unseen, keeps them from agreeing on one victim.
func (f *Fleet) Heir(need Need, now clock.Time) *Holder {
	const tier = time.Hour
	var best *Holder
	var least time.Duration
	var partners []*Replica
	if home := f.Replica(need.Away); home != nil {
		partners = f.partnersOf(home)
	}
	for _, h := range f.columns[need.Away.Stage] {
		unwanted := h == need.Away || !HasRoom(h, need.Bytes) || need.Unwanted(h)
		if h.Verdict > health.Broken || need.Most > h.Report.Memory || !need.LastResort && (unwanted || h.Verdict != health.Serving) {
			continue
		}
		r := f.Replica(h)
		score := max(drained(h, h.Report.Backlog, now), r.crowding) + time.Duration(int(f.load(h, now))+f.random.IntN(8))*generationCost
		score += time.Duration(f.random.Float64() * float64(f.gateways*f.spec.Stages) * float64(timeFor(need.Away, need.Positions)))
		score += 2 * tier * time.Duration(h.Verdict)
		if r != need.Backup {
			score += newLinkCost / 2
		}
		if !slices.Contains(partners, r) {
			score += newLinkCost
		}
		if unwanted {
			score += 3 * tier
		}
		if f.machines && h.Together(need.Away) {
			score += tier / 2
		}
		if best == nil || score < least {
			best, least = h, score
		}
	}
	return best
}

// Legatee returns the holder to which a draining one should leave its stored turns, or nil: its own
// successor, or else the peer that has the fewest.
func (f *Fleet) Legatee(h *Holder) (best *Holder) {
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
