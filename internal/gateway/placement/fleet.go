package placement

import (
	"cmp"
	"maps"
	"math"
	"math/rand/v2"
	"slices"
	"time"

	"fernhollow.example/baton/internal/gateway/health"
	"fernhollow.example/baton/internal/sys/clock"
	"fernhollow.example/baton/model"
)

// Replica is a holder for each stage, as seats.go groups them. Links between them carry full batches.
type Replica struct {
	Number int
	// Homed counts this gateway's generations whose home this is.
	Homed int

	zone        string      // of its first holder
	place       int         // on the ring
	placeInZone int         // how many of its zone's replicas come before it there
	distance    float64     // from the gateway's point on it; see nearGateways
	stages      [][]*Holder // two for a stage while it moves
	partners    []*Replica  // see partnersOf
	// crowding is the waiting work for each core of its busiest machine.
	crowding time.Duration
	// floor is its latest floorOf. Work that has been placed since can only have raised that, but a report may have lowered it.
	floor    float64
	reported bool
}

// At returns the replica's serving holder of a stage, or nil.
func (r *Replica) At(stage int) *Holder {
	for _, h := range r.stages[stage] {
		if h.Verdict == health.Serving {
			return h
		}
	}
	return nil
}

// mostly reports whether more than half of the replica's stages have a holder that fits.
func (r *Replica) mostly(fits func(*Holder) bool) bool {
	count := 0
	for _, holders := range r.stages {
		if slices.ContainsFunc(holders, fits) {
			count++
		}
	}
	return 2*count > len(r.stages)
}

// Viable reports whether most of the replica's stages are serving.
func (r *Replica) Viable() bool {
	return r.mostly(func(h *Holder) bool { return h.Verdict == health.Serving })
}

func (r *Replica) unwell() bool {
	return slices.ContainsFunc(r.stages, func(holders []*Holder) bool {
		return slices.ContainsFunc(holders, func(h *Holder) bool { return h.Unwell })
	})
}

// Abandoned reports whether half of the replica's stages are gone or going. A suspect may yet answer.
func (r *Replica) Abandoned() bool {
	return !r.mostly(func(h *Holder) bool { return h.Verdict == health.Serving || h.Verdict == health.Suspect })
}

// Fleet is the holders of one model that a gateway lists. Its replicas form a ring: see sortRing.
type Fleet struct {
	// NoZoneReserve keeps room only for the loss of a machine, however many zones there are.
	NoZoneReserve bool
	// ByName makes replicas of the stages that share a number. It is for tests of streams that cross machines.
	// A loss then hits far more streams: see journal/placing-by-zone-and-speed.md.
	ByName bool
	// Divided means that the holders are one cell of a larger fleet.
	Divided bool
	// OwnGrowth is the mean of Request.Growth over the gateway's generations as they stand, and OthersGrowth over the rest.
	OwnGrowth, OthersGrowth int

	spec   model.Spec
	random *rand.Rand
	// holders and rank are as Set had them, when so many of those had reported their cores.
	holders         []*Holder
	rank, withCores int

	seating  seating
	byNumber map[int]*Replica
	byBits   map[uint32]*Holder
	ring     []*Replica
	columns  [][]*Holder     // by stage: those that take work
	listed   [][]*Holder     // likewise, with the foreign ones
	staying  []int           // by stage: the holders that are not leaving
	breadth  []float64       // by stage; see breadthOf
	bulk     []time.Duration // by stage; see ShareCost
	machines bool
	zones    bool // the holders are in several
	gateways int
	// orphansUntil is when a holder will have rebuilt what other gateways have probably sent it.
	orphansUntil map[*Holder]clock.Time

	headroom  []headroom            // by stage, as of countedAt
	costs     []costs               // likewise
	pools     map[coreSet]*corePool // likewise as of then
	decisions uint64                // counts the times that a request was judged
	counted   bool
	countedAt clock.Time

	// lightest is the best replica to move to, or nil. It is looked for once after each survey, and so are the replicas' floors.
	lightest                   *Replica
	knowsLightest, knowsFloors bool

	usualLoad    float64       // the mean over serving holders, for their speed
	usualBacklog time.Duration // the median over replicas
	unseenLoad   float64       // see unseenShare
	distances
}

// NewFleet returns a fleet with no holders.
func NewFleet(spec model.Spec, random *rand.Rand) *Fleet {
	return &Fleet{
		spec: spec, random: random, byNumber: map[int]*Replica{}, orphansUntil: map[*Holder]clock.Time{},
		columns: make([][]*Holder, spec.Stages), listed: make([][]*Holder, spec.Stages), bulk: make([]time.Duration, spec.Stages),
		seating:  seating{map[seat]seat{}, map[seat]seat{}},
		headroom: make([]headroom, spec.Stages), costs: make([]costs, spec.Stages),
	}
}

// Set replaces the holders, which may be on several machines. The gateway is number rank of so many.
func (f *Fleet) Set(holders []*Holder, machines bool, rank, gateways int) {
	for _, r := range f.ring {
		clear(r.stages)
	}
	clear(f.columns)
	clear(f.listed)
	f.Changed()
	f.staying = make([]int, f.spec.Stages)
	f.holders, f.rank, f.withCores = holders, rank, 0
	before := f.byNumber
	f.gateways, f.zones = gateways, slices.ContainsFunc(holders, func(h *Holder) bool { return h.Zone != holders[0].Zone })
	f.byNumber, f.byBits, f.ring, f.machines = map[int]*Replica{}, map[uint32]*Holder{}, nil, machines
	for _, h := range holders {
		f.listed[h.Stage], f.byBits[uint32(h.Instance)] = append(f.listed[h.Stage], h), h
	}
	holders = slices.DeleteFunc(slices.Clone(holders), func(h *Holder) bool { return h.Foreign })
	if !f.ByName {
		f.regroup(holders)
	}
	for _, h := range holders {
		number := f.seating.replicaOf(h)
		r := f.byNumber[number]
		if r == nil {
			r = before[number]
			if r == nil {
				r = &Replica{Number: number, stages: make([][]*Holder, f.spec.Stages)}
			}
			r.zone = h.Zone
			f.byNumber[r.Number], f.ring = r, append(f.ring, r)
		}
		r.stages[h.Stage], f.columns[h.Stage] = append(r.stages[h.Stage], h), append(f.columns[h.Stage], h)
		f.withCores += min(h.Report.Cores, 1)
		if !h.Leaving {
			f.staying[h.Stage]++
		}
	}
	f.breadth = breadthOf(f.staying)
	f.sortRing()
	for i, r := range f.ring {
		r.place, r.partners = i, nil
		r.distance = f.apart(i, rank*len(f.ring)/gateways) * max(float64(gateways)/nearGateways, 1)
		r.distance *= max(r.distance, 1)
	}
}

// sortRing spaces each zone's replicas evenly round the ring, in the order of their numbers. A gateway keeps to one part
// of the ring, and neighbouring numbers tend to share a zone. Its loss would otherwise stop all of some gateways' streams
// and none of the others', and the last stream waits for the busiest gateway.
func (f *Fleet) sortRing() {
	slices.SortFunc(f.ring, func(a, b *Replica) int { return cmp.Compare(a.Number, b.Number) })
	sizes := map[string]int{}
	for _, r := range f.ring {
		r.placeInZone = sizes[r.zone]
		sizes[r.zone]++
	}
	share := func(r *Replica) float64 { return (float64(r.placeInZone) + 0.5) / float64(sizes[r.zone]) }
	slices.SortFunc(f.ring, func(a, b *Replica) int { return cmp.Or(cmp.Compare(share(a), share(b)), cmp.Compare(a.zone, b.zone)) })
}

// apart is how far two places on the ring are from each other, from 0 to 1.
func (f *Fleet) apart(a, b int) float64 {
	steps := max(a-b, b-a)
	return float64(2*min(steps, len(f.ring)-steps)) / float64(len(f.ring))
}

// Survey works out the figures that all choices share. Call it many times a second.
func (f *Fleet) Survey(now clock.Time) {
	maps.DeleteFunc(f.orphansUntil, func(_ *Holder, until clock.Time) bool { return until < now })
	f.recount(time.Second, now)
	f.measureDistances(now)
	f.knowsLightest, f.knowsFloors = false, false
	total, serving, measured, unseen := 0, 0.0, 0, 0
	crowding, withCores := map[string]time.Duration{}, 0
	for _, column := range f.columns {
		for _, h := range column {
			if h.Verdict == health.Serving {
				total, serving = total+Live(h), serving+speed(h)
			}
			withCores += min(h.Report.Cores, 1)
			if h.Report.Position > 0 {
				measured, unseen = measured+1, unseen+min(f.MaxLive(h)/unseenShare, maxUnseen)
			}
			if h.Verdict <= health.Broken && f.machines && h.Report.Cores > 0 && h.Report.Backlog > 0 {
				crowding[h.Host] += drained(h, h.Report.Backlog, now) / time.Duration(h.Report.Cores)
			}
		}
	}
	f.usualLoad, f.unseenLoad = float64(total)/cmp.Or(serving, 1), float64(unseen)/float64(max(measured, 1))
	if f.machines && withCores > f.withCores { // they decide seats
		f.Set(f.holders, true, f.rank, f.gateways)
	}
	backlogs := make([]time.Duration, 0, len(f.ring))
	for _, r := range f.ring {
		r.shareWarmUp()
		r.crowding = 0
		own := time.Duration(0)
		for stage := range r.stages {
			if h := r.At(stage); h != nil {
				r.crowding, own = max(r.crowding, crowding[h.Host]), max(own, drained(h, h.Report.Backlog, now))
			}
		}
		backlogs = append(backlogs, max(r.crowding, own))
	}
	slices.Sort(backlogs)
	if len(backlogs) > 0 {
		f.usualBacklog = backlogs[(len(backlogs)-1)/2]
	}
}

// Replica returns the replica of a holder, or nil if it is foreign or has left the fleet.
func (f *Fleet) Replica(h *Holder) *Replica {
	if h.Foreign {
		return nil
	}
	return f.byNumber[f.seating.replicaOf(h)]
}

// PromptsQueue reports whether most replicas have a backlog.
func (f *Fleet) PromptsQueue() bool { return f.usualBacklog > freeBacklog }

// Heard follows a holder's report.
func (f *Fleet) Heard(h *Holder) {
	if r := f.Replica(h); r != nil {
		r.reported = true
	}
}

// Replicas is the number that have any holder.
func (f *Fleet) Replicas() int { return len(f.ring) }

// Gateways is the number that share the fleet.
func (f *Fleet) Gateways() int { return max(f.gateways, 1) }

// Column returns the holders of a stage, foreign ones included.
func (f *Fleet) Column(stage int) []*Holder { return f.listed[stage] }

// Find returns the holder of a stage whose instance has some low bits, or nil.
func (f *Fleet) Find(stage int, bits uint32) *Holder {
	if h := f.byBits[bits]; h != nil && h.Stage == stage {
		return h
	}
	return nil
}

// Lighter reports whether a generation would be better off on one holder than on another.
func (f *Fleet) Lighter(to, from *Holder, now clock.Time) bool {
	return f.load(to, now) <= f.load(from, now)*(1+ownPreference)+1
}

// Relief returns a replica to which a generation should move from a crowded home, or nil.
func (f *Fleet) Relief(home *Replica, now clock.Time) *Replica {
	// A smaller gap may be on purpose, for the sake of stored prefixes.
	margin := fewGenerations + f.unseenLoad
	// Distance is no reason to leave a home, since the nearer ones may have been full.
	crowded := f.homeLoad(home, now) - f.homeDistance(home)
	if crowded <= f.usualLoad+margin/2 {
		return nil
	}
	if !f.knowsLightest {
		f.lightest, f.knowsLightest = f.findLightest(now), true
	}
	if f.lightest == nil || f.reliefLoad(f.lightest, now) >= (crowded-margin)/(1+storedPreference) {
		return nil
	}
	return f.lightest
}

// homeLoad is the load of a replica's busiest holder, once this gateway's generations are all at their homes.
func (f *Fleet) homeLoad(r *Replica, now clock.Time) (most float64) {
	for stage := range r.stages {
		if h := r.At(stage); h != nil {
			most = max(most, f.load(h, now)+float64(r.Homed-h.Link.Running())/speed(h))
		}
	}
	return most
}

func (f *Fleet) reliefLoad(r *Replica, now clock.Time) float64 {
	return f.homeLoad(r, now) + nearPreference*max(r.distance-1, 0)*(f.usualLoad+fewGenerations)
}

func (f *Fleet) findLightest(now clock.Time) (lightest *Replica) {
	least := math.Inf(1)
	for _, r := range f.ring {
		if load := f.reliefLoad(r, now); load < least && r.Viable() && !r.unwell() {
			lightest, least = r, load
		}
	}
	return lightest
}
