package placement

import (
	"fmt"
	"math"
	"slices"
	"time"

	"fernhollow.example/baton/internal/gateway/health"
	"fernhollow.example/baton/internal/sys/clock"
	"fernhollow.example/baton/internal/wire"
)

// A holder's score is its load as a multiple of the usual one, plus these. The lowest wins.
const (
	// Each gateway leans towards its own part of the ring, and towards the replicas where it has most
	// of the work. So gateways share few holders, which keeps heartbeats few and batches full.
	nearPreference = 0.15
	ownPreference  = 0.1
	// A replica's distance is up to 1 within the part of the ring that nearGateways share, and beyond that
	// grows with its square. So chance differences in load spread a gateway no wider in a large fleet.
	nearGateways = 8
	// guestCost is for a holder where the gateway has less than one generation in guestShare. It keeps
	// the few that a failover left there from drawing more, so that the holder's heartbeats end with them.
	guestCost, guestShare = 0.15, 3
	// A stage that the home lacks is borrowed from another replica, so its tokens travel outside full batches.
	// That costs about borrowTime of CPU for each token, against stepTime in a batch.
	borrowTime, stepTime = 40 * time.Microsecond, 8 * time.Microsecond
	// A backlog beyond freeBacklog adds 1 for each backlogUnit. Both grow with the fleet's usual backlog,
	// or random differences on a busy fleet would scatter every gateway over all of it.
	freeBacklog = 100 * time.Millisecond
	backlogUnit = 250 * time.Millisecond
	// A stored prefix is worth storedPreference and the time that it saves, up to maxStoredPreference.
	storedPreference    = 0.5
	maxStoredPreference = 4
	// detourCost is for a stage that is borrowed from another zone, whose loss would then hit the stream too.
	detourCost = 0.5
	// displacementCost outweighs any usual difference in load.
	displacementCost = 4
	// fewGenerations are so few that balance matters less than the number of links.
	fewGenerations = 8
	// A holder that only other gateways use counts as having more: one part in unseenShare of what it can run, up to maxUnseen.
	unseenShare, maxUnseen = 30, 20
)

// Request is a generation that needs a route.
type Request struct {
	// Known positions are to be computed first. The generation will probably reach Expected, and at most Positions.
	Known, Expected, Positions int
	Extras                     wire.Extras
	// Growth is the positions that admission counts beyond Expected.
	Growth int
	// LikelyNotes is what its notes will probably take, or 0 if that is unknown.
	LikelyNotes int64
	// FieldBytes is the size of its fields.
	FieldBytes int
	// Warm has a holder for each stage that has Stored of the positions, or nil. It may be empty.
	Warm   []*Holder
	Stored int
	// Unproven means that only a cursor with no valid signature says so. It draws the request, and saves it nothing at admission.
	Unproven bool
	// Common is a prefix that several replicas have. It draws the request nowhere, and is no work for them.
	Common Prefix
	Prompt Prompt
	// Accepted means that it is no new work: it goes to the warm holders, and no load refuses it.
	Accepted bool
	// Batch means that it may have only what is idle, and Returns that it is such work that was preempted.
	Batch, Returns bool
	// Siblings is the number of further choices that are admitted with it.
	Siblings int
	// Queued means that it has had to wait for room, in a burst that is not known to be an overload.
	Queued bool
	// Leeway stretches the limits of admission, for a client that has had less than its share. It is from 0 to 1.
	Leeway float64
	// Contested means that there are other clients, even if none has asked yet.
	Contested bool
	// Overload is 0 if the gateway has lately refused nothing, and 1 if it has refused several requests.
	Overload float64
}

// Saved is the most positions that some holders would not have to compute.
func (r *Request) Saved() int {
	return max(r.Known-r.LeftIfWarm(), r.Common.Positions, r.Prompt.found)
}

// LeftIfWarm is the positions that a warm holder would compute.
func (r *Request) LeftIfWarm() int {
	if r.Unproven {
		return r.Known
	}
	return r.Known - r.Stored
}

// Left is the positions that a holder would compute, unless it is warm.
func (r *Request) Left(h *Holder) int {
	has := r.Prompt.SharedAt(h)
	if r.Common.At(h) {
		has = max(has, r.Common.Positions)
	}
	return r.Known - has
}

// ToCompute is the positions that a holder of its route would compute.
func (r *Request) ToCompute(h *Holder) int {
	if h.Stage < len(r.Warm) && r.Warm[h.Stage] == h {
		return min(r.LeftIfWarm(), r.Known-r.Prompt.SharedAt(h))
	}
	return r.Left(h)
}

func (f *Fleet) bytes(stage, positions int) int64 { return wire.Reservation(f.spec, stage, positions) }

// most is the memory that a request can grow to at a stage.
func (f *Fleet) most(stage int, request *Request) int64 {
	return f.bytes(stage, request.Positions) + request.Extras.At(f.spec, stage)
}

// outgrows reports whether a request could become too large for a holder.
func (f *Fleet) outgrows(h *Holder, request *Request) bool {
	most := f.most(h.Stage, request)
	return most > h.Report.Memory && (!request.Accepted || !CanHold(h, most))
}

// TooLarge reports whether, at some stage, a request outgrows every holder that answers.
func (f *Fleet) TooLarge(request *Request) bool {
	answers := func(h *Holder) bool { return h.Verdict <= health.Suspect && !h.Leaving }
	fits := func(h *Holder) bool { return answers(h) && !f.outgrows(h, request) }
	return slices.ContainsFunc(f.columns, func(column []*Holder) bool {
		return !slices.ContainsFunc(column, fits) && slices.ContainsFunc(column, answers)
	})
}

// Bytes is the memory that a request is expected to take at a holder.
func (f *Fleet) Bytes(h *Holder, request *Request) int64 {
	return f.bytes(h.Stage, request.Expected) + request.Extras.Fields - f.sharedBytes(h, request, request.Expected)
}

func (f *Fleet) score(h *Holder, crowding time.Duration, now clock.Time) float64 {
	r := &h.Report
	backlog := max(drained(h, r.Backlog, now), crowding)
	full := float64(r.Committed()) / float64(max(r.Memory, 1))
	return f.load(h, now)/(f.usualLoad+fewGenerations) + f.unseen(h) + float64(max(backlog-freeBacklog-2*f.usualBacklog, 0))/float64(backlogUnit+2*f.usualBacklog) + 2*full*full*full*full
}

// displacement is the part of a score that steers accepted work, which nothing refuses, away from memory that is in use.
// Standbys count where they would be dropped.
func (f *Fleet) displacement(h *Holder, request *Request) float64 {
	if request.Batch { // no other part of a score sees batch work
		return f.fullness(h, 0)
	}
	if !request.Accepted || HasRoom(h, f.Bytes(h, request)+pinned(h)) {
		return 0
	}
	return displacementCost * float64(f.spec.Stages)
}

func detour(h *Holder, zone string) float64 {
	if h.Zone == zone {
		return 0
	}
	return detourCost
}

// unseen is the part of a score that is a guess: the holder's report may be seconds old, and other
// gateways may have been adding to it.
func (f *Fleet) unseen(h *Holder) float64 {
	if h.Link.Running() > 0 || h.Report.Others == 0 {
		return 0
	}
	return f.unseenLoad / (f.usualLoad + fewGenerations)
}

// homeScore is a holder's score as a stage of some home.
func (f *Fleet) homeScore(h *Holder, home *Replica, now clock.Time) float64 {
	own := ownLive(h)
	score := f.score(h, home.crowding, now) - ownPreference*own/float64(Live(h)+1)
	if Live(h) > 0 {
		score += guestCost * max(1-guestShare*own/float64(Live(h)), 0)
	}
	return score
}

// floorOf is a home's score for a request that all its holders admit, if the stages that it lacks cost nothing.
// One that lacks them all is a last resort. Otherwise each of a lost zone's would be rated for every request.
func (f *Fleet) floorOf(r *Replica, now clock.Time) (floor float64) {
	serves := false
	for stage := range r.stages {
		if h := r.At(stage); h != nil {
			floor, serves = floor+f.homeScore(h, r, now), true
		}
	}
	if !serves {
		return math.Inf(1)
	}
	return floor/float64(len(r.stages)) + nearPreference*r.distance
}

// routing is the search for one request's route.
type routing struct {
	*Fleet
	request  *Request
	now      clock.Time
	borrowed map[lack]*Holder // once looked for
}

// lack is a stage that a home in some zone has to borrow.
type lack struct {
	stage int
	zone  string
}

func (s *routing) holderAt(r *Replica, stage int) (h *Holder, refusal error) {
	if h := r.At(stage); h != nil && s.admits(h, s.request, s.request.Left(h), s.now) == nil {
		return h, nil
	}
	key := lack{stage, r.zone}
	if s.borrowed[key] == nil {
		s.borrowed[key], refusal = s.anyHolder(stage, r.zone, s.request, s.now)
	}
	return s.borrowed[key], refusal
}

// rate returns a home's score, or the refusal of a stage at which no holder admits the request.
func (s *routing) rate(r *Replica) (score float64, refusal error) {
	stages := float64(len(r.stages))
	for stage := range r.stages {
		h, refusal := s.holderAt(r, stage)
		if h == nil {
			return 0, refusal
		}
		score += s.homeScore(h, r, s.now) + s.displacement(h, s.request)
		if s.Replica(h) != r {
			score += float64(borrowTime) / float64(stepTime+h.Report.Position)
		}
		if own := r.At(stage); own != nil && own != h { // a whole replica with room is better than going round a full stage
			score += stages
		}
	}
	return score/stages + nearPreference*r.distance, nil
}

// bestHome rates the replica with the lowest floor, and then only those that could beat the best so far.
func (s *routing) bestHome() (home *Replica, least float64, refusal error) {
	start := s.random.IntN(len(s.ring)) // which decides ties
	for i := range s.ring {
		r := s.ring[(start+i)%len(s.ring)]
		if !s.knowsFloors || r.reported {
			r.floor, r.reported = s.floorOf(r, s.now), false
		}
		if home == nil || r.floor < home.floor {
			home = r
		}
	}
	s.knowsFloors, home.floor = true, s.floorOf(home, s.now)
	if least, refusal = s.rate(home); refusal != nil {
		return nil, 0, refusal
	}
	for i := range s.ring {
		if r := s.ring[(start+i)%len(s.ring)]; r.floor < least {
			r.floor = s.floorOf(r, s.now)
			if score, refusal := s.rate(r); refusal == nil && score < least {
				home, least = r, score
			}
		}
	}
	return home, least, nil
}

// Route picks a home and a holder for each stage of a generation, or refuses it. Stages that the
// home lacks are borrowed.
func (f *Fleet) Route(route []*Holder, request *Request, now clock.Time) (*Replica, error) {
	if len(f.ring) == 0 {
		return nil, fmt.Errorf("%w of any stage", ErrNoLiveStage)
	}
	f.recount(recountEvery, now)
	f.decisions++
	if request.Accepted && len(request.Warm) == len(route) && !slices.Contains(request.Warm, nil) { // resumes come by the thousand
		if home, _ := f.routeWarm(route, request, math.Inf(1), nil, now); home != nil {
			return home, nil
		}
	}
	search := routing{f, request, now, map[lack]*Holder{}}
	home, score, refusal := search.bestHome()
	if refusal != nil {
		return f.routeWarm(route, request, math.Inf(1), refusal, now)
	}
	for stage := range route {
		route[stage], _ = search.holderAt(home, stage)
	}
	if request.sharesAsMuch(route) {
		return home, nil
	}
	if warm, _ := f.routeWarm(route, request, score, nil, now); warm != nil {
		return warm, nil
	}
	return home, nil
}

// routeWarm puts the warm holders into a route, unless they are much busier than a route with some
// score. With a refusal there is no such route, and every stage has to be warm.
func (f *Fleet) routeWarm(route []*Holder, request *Request, best float64, refusal error, now clock.Time) (*Replica, error) {
	var home *Replica
	usable := func(h *Holder) bool {
		if h == nil || request.Accepted {
			return h != nil
		}
		if h.Foreign {
			return false
		}
		worth := min(storedPreference+float64(timeFor(h, request.Stored))/float64(backlogUnit), maxStoredPreference)
		return h.Verdict == health.Serving && f.admits(h, request, request.ToCompute(h), now) == nil &&
			f.score(h, f.Replica(h).crowding, now) <= best+worth+f.unseen(h) // a guess does not outweigh a sure saving
	}
	for _, h := range request.Warm {
		if !usable(h) && (refusal != nil || h != nil && h.Verdict == health.Serving) {
			return nil, refusal // one busy stage must compute the whole prompt, so the others' prefixes save no time
		}
	}
	for stage, h := range request.Warm {
		if usable(h) {
			route[stage] = h
			if home == nil {
				home = f.Replica(h)
			}
		}
	}
	if home == nil {
		return nil, refusal
	}
	return home, nil
}

// anyHolder returns the best holder of a stage that admits a generation, preferably in some zone. A suspect counts as a last
// resort, since most answer a moment later.
func (f *Fleet) anyHolder(stage int, zone string, request *Request, now clock.Time) (*Holder, error) {
	var best *Holder
	var full *limit
	least, fits, answers := math.Inf(1), false, false
	for _, h := range f.columns[stage] {
		if h.Verdict > health.Suspect || h.Leaving && !request.Accepted {
			continue
		}
		answers = true
		if f.outgrows(h, request) {
			continue
		}
		fits = true
		if limit := f.admits(h, request, request.Left(h), now); limit != nil {
			if full == nil || h.Verdict == health.Serving && limit.lasts <= full.lasts {
				full = limit
			}
		} else if score := f.score(h, 0, now) + f.displacement(h, request) + detour(h, zone) + 1000*float64(h.Verdict); score < least {
			best, least = h, score
		}
	}
	switch {
	case best != nil && (best.Verdict == health.Serving || full == nil): // work that an unwell holder took would soon move to the full ones
		return best, nil
	case full != nil:
		return nil, f.refusal(stage, full)
	case answers && !fits:
		return nil, fmt.Errorf("%w: %d positions take %d MiB at stage %d", ErrTooLarge, request.Positions, f.most(stage, request)>>20, stage)
	case len(f.columns[stage]) > 0:
		return nil, fmt.Errorf("%w of stage %d that this gateway can use", ErrNoLiveStage, stage)
	}
	return nil, fmt.Errorf("%w of stage %d", ErrNoLiveStage, stage)
}
