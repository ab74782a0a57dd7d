package placement

import (
	"cmp"
	"math"
	"math/rand/v2"
	"slices"
	"time"
)

const (
	// minArc is the fewest replicas that a gateway uses, so that a failure has peers to spread over.
	minArc = 8
	// orphanReach is how many replicas an expensive rebuild may go to.
	orphanReach = 40
	// newLinkCost is the rebuild time that it is worth waiting to avoid a holder outside the arc.
	newLinkCost = 20 * time.Millisecond
	// generationCost is the rebuild time that one more running generation on a peer is taken to equal.
	generationCost = 200 * time.Microsecond
)

// Replica is the holders that share a replica number. Links between them carry full batches.
type Replica struct {
	Number int
	// Homed is the number of this gateway's generations whose home this is.
	Homed  int
	place  int         // on the ring
	stages [][]*Holder // two for a stage while it moves
}

// At returns the replica's healthy holder of a stage, or nil.
func (r *Replica) At(stage int) *Holder {
	for _, h := range r.stages[stage] {
		if h.Fitness == Healthy {
			return h
		}
	}
	return nil
}

// Viable reports whether most of the replica's stages are healthy.
func (r *Replica) Viable() bool {
	healthy := 0
	for stage := range r.stages {
		if r.At(stage) != nil {
			healthy++
		}
	}
	return 2*healthy > len(r.stages)
}

// Abandoned reports whether half of the replica's stages are gone or going. A silent one may yet answer.
func (r *Replica) Abandoned() bool {
	staying := 0
	for _, holders := range r.stages {
		if slices.ContainsFunc(holders, func(h *Holder) bool { return h.Fitness == Healthy || h.Fitness == Suspect }) {
			staying++
		}
	}
	return 2*staying <= len(r.stages)
}

// Load is the number of generations that the replica would run if all of this gateway's were home.
func (r *Replica) Load() int {
	others := 0
	for stage := range r.stages {
		if h := r.At(stage); h != nil {
			others = max(others, h.Report.Others)
		}
	}
	return r.Homed + others
}

// Fleet is all the holders of one model.
//
// Replicas form a ring, and each gateway works in an arc around its own point on it. That keeps
// links few and batches full. Arcs overlap, and one grows until its gateway brings about half of
// the load in it, so load spreads evenly even when gateways get very different shares of the traffic.
type Fleet struct {
	// Wary is set while several machines are silent. A holder that sends no reports may then be lost too.
	Wary bool
	// Recovering is set after the loss of several machines, when the others are likely to be short of CPU.
	Recovering bool

	stages   int
	random   *rand.Rand
	byNumber map[int]*Replica
	ring     []*Replica // from this gateway's point outwards
	baseArc  int
	arc      int
}

// NewFleet returns a fleet with no holders.
func NewFleet(stages int, random *rand.Rand) *Fleet {
	return &Fleet{stages: stages, random: random, byNumber: map[int]*Replica{}}
}

// Set replaces the holders. The gateway is number rank of so many gateways.
func (f *Fleet) Set(holders []*Holder, rank, gateways int) {
	for _, r := range f.ring {
		clear(r.stages)
	}
	var present []*Replica
	seen := map[int]bool{}
	for _, h := range holders {
		r := f.byNumber[h.Replica]
		if r == nil {
			r = &Replica{Number: h.Replica, stages: make([][]*Holder, f.stages)}
			f.byNumber[h.Replica] = r
		}
		if r.stages[h.Stage] = append(r.stages[h.Stage], h); !seen[r.Number] {
			seen[r.Number], present = true, append(present, r)
		}
	}
	for _, r := range f.ring {
		if !seen[r.Number] {
			delete(f.byNumber, r.Number)
		}
	}
	slices.SortFunc(present, func(a, b *Replica) int { return cmp.Compare(a.Number, b.Number) })
	n := len(present)
	f.ring = f.ring[:0]
	for i := range n {
		present[i].place = i
		offset := (i + 1) / 2 * (1 - i%2*2) // 0, -1, 1, -2, 2...
		f.ring = append(f.ring, present[(rank*n/gateways+offset+n)%n])
	}
	f.baseArc = min(max(n/gateways+2, minArc), n)
	f.arc = min(max(f.arc, f.baseArc), n)
}

// Resize fits the arc to the number of generations that the gateway runs. Call it a few times a second.
func (f *Fleet) Resize(generations int) {
	load := 0
	for _, r := range f.ring[:f.arc] {
		load += r.Load()
	}
	// With few generations a replica, balance matters less than the number of links.
	wanted := 2 * generations * f.arc / max(load, minArc*f.arc, 1)
	if wanted > f.arc {
		f.arc = min(wanted, len(f.ring))
	} else if 4*wanted < 3*f.arc {
		f.arc = max(f.arc-1, f.baseArc)
	}
}

// Peers is how many holders share the orphans of one, at least.
func (f *Fleet) Peers() int { return max(min(f.arc, minArc)-1, 1) }

// Replica returns the replica of a holder, or nil if it has left the fleet.
func (f *Fleet) Replica(h *Holder) *Replica { return f.byNumber[h.Replica] }

// Column calls visit with each holder of a stage.
func (f *Fleet) Column(stage int, visit func(*Holder)) {
	for _, r := range f.ring {
		for _, h := range r.stages[stage] {
			visit(h)
		}
	}
}

// Lightest returns the viable replica in the arc with the least load, or nil.
func (f *Fleet) Lightest() *Replica {
	var best *Replica
	for _, r := range f.ring[:f.arc] {
		if r.Viable() && (best == nil || r.Load() < best.Load()) {
			best = r
		}
	}
	return best
}

// Backup returns a random viable replica in the arc to keep a generation's standby copies.
// It is never home, and is on other machines where it can be. Among those it is one of the nearest
// on the ring, so that a stage links to few others however large the fleet. It may be nil.
func (f *Fleet) Backup(home *Replica) *Replica {
	var best *Replica
	least := math.MaxInt
	for _, r := range f.ring[:f.arc] {
		if r == home || !r.Viable() {
			continue
		}
		distance := max(r.place-home.place, home.place-r.place)
		score := f.random.IntN(1<<10) + max(min(distance, len(f.ring)-distance)-minArc/2, 0)<<10
		for stage := range f.stages {
			if a, b := home.At(stage), r.At(stage); a != nil && b != nil && a.sharesHost(b) {
				score += 1 << 30
			}
		}
		if score < least {
			best, least = r, score
		}
	}
	return best
}

// Need describes a binding that has to go somewhere.
type Need struct {
	Stage int
	Bytes int64
	// Away is the holder that the binding is to replace or protect. Its machine is avoided.
	Away *Holder
	// Worst is the lowest fitness that will do. With Healthy, the holder must also have room and
	// not be Away; otherwise those only count against it.
	Worst Fitness
}

// Peer returns the holder that would have a binding rebuilt soonest, or nil.
//
// Each orphan is placed by itself and charged to its peer, so a herd spreads by cost. Some noise
// keeps gateways, which do not see each other's choices, from agreeing on one victim.
func (f *Fleet) Peer(need Need) *Holder {
	const tier = time.Hour
	var best *Holder
	var least time.Duration
	for i, r := range f.ring {
		if i >= max(f.arc, orphanReach) && best != nil && least < tier {
			break
		}
		for _, h := range r.stages[need.Stage] {
			unwanted := h == need.Away || !h.HasRoom(need.Bytes)
			if h.Fitness > need.Worst || unwanted && need.Worst == Healthy {
				continue
			}
			score := h.Report.Backlog + time.Duration(h.Live()+f.random.IntN(8))*generationCost + 2*tier*time.Duration(h.Fitness)
			if i >= f.arc {
				score += newLinkCost + time.Duration(f.ring[0].Load())*generationCost // its load is unknown
			}
			if f.Wary && !h.Answering {
				score += tier / 4
			}
			if unwanted {
				score += 4 * tier
			}
			if need.Away != nil && h.sharesHost(need.Away) {
				score += tier / 2
			}
			if best == nil || score < least {
				best, least = h, score
			}
		}
	}
	return best
}
