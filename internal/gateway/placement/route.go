package placement

import (
	"fmt"
	"math"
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
	// Accepted means that it is no new work: it goes to the warm holders, and no load refuses it.
	Accepted bool
	// Leeway stretches the limits of admission, for a client that has had less than its share. It is from 0 to 1.
	Leeway float64
	// Contested means that there are other clients, even if none has asked yet.
	Contested bool
	// Overload is 0 if the gateway has lately refused nothing, and 1 if it has refused several requests.
	Overload float64
}

// Saved is the most positions that some holders would not have to compute.
func (r *Request) Saved() int { return max(r.Known-r.LeftIfWarm(), r.Common.Positions) }

// LeftIfWarm is the positions that a warm holder would compute.
func (r *Request) LeftIfWarm() int {
	if r.Unproven {
		return r.Known
	}
	return r.Known - r.Stored
}

// Left is the positions that a holder would compute, unless it is warm.
func (r *Request) Left(h *Holder) int {
	if r.Common.At(h) {
		return r.Known - r.Common.Positions
	}
	return r.Known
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

// Bytes is the memory that a request is expected to take at a stage.
func (f *Fleet) Bytes(stage int, request *Request) int64 {
	return f.bytes(stage, request.Expected) + request.Extras.Fields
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
	if !request.Accepted || HasRoom(h, f.Bytes(h.Stage, request)+pinned(h)) {
		return 0
	}
	return displacementCost * float64(f.spec.Stages)
}

// unseen is the part of a score that is a guess: the holder's report may be seconds old, and other
// gateways may have been adding to it.
func (f *Fleet) unseen(h *Holder) float64 {
	if h.Link.Running() > 0 || h.Report.Others == 0 {
		return 0
	}
	return f.unseenLoad / (f.usualLoad + fewGenerations)
}

// Route picks a home and a holder for each stage of a generation, or refuses it. Stages that the
// home lacks are borrowed.
func (f *Fleet) Route(route []*Holder, request *Request, now clock.Time) (*Replica, error) {
	f.recount(recountEvery, now)
	borrowed := make([]*Holder, len(route)) // by stage, once looked for
	holderAt := func(r *Replica, stage int) (h *Holder, refusal error) {
		if h := r.At(stage); h != nil && f.admits(h, request, request.Left(h), now) == nil {
			return h, nil
		}
		if borrowed[stage] == nil {
			borrowed[stage], refusal = f.anyHolder(stage, request, now)
		}
		return borrowed[stage], refusal
	}
	var home *Replica
	least, start := math.Inf(1), f.random.IntN(max(len(f.ring), 1))
	for i := range f.ring {
		r, score := f.ring[(start+i)%len(f.ring)], 0.0
		for stage := range route {
			h, refusal := holderAt(r, stage)
			if h == nil {
				return f.routeWarm(route, request, math.Inf(1), refusal, now)
			}
			score += f.score(h, r.crowding, now) - ownPreference*float64(h.Link.Running())/float64(Live(h)+1)
			score += f.displacement(h, request)
			if h.Replica != r.Number {
				score += float64(borrowTime) / float64(stepTime+h.Report.Position)
			}
			if own := r.At(stage); own != nil && own != h { // a whole replica with room is better than going round a full stage
				score += float64(len(route))
			}
			if Live(h) > 0 {
				score += guestCost * max(1-float64(guestShare*h.Link.Running())/float64(Live(h)), 0)
			}
		}
		score = score/float64(len(route)) + nearPreference*r.distance
		if score < least {
			home, least = r, score
		}
	}
	if home == nil {
		return nil, fmt.Errorf("%w of any stage", ErrNoLiveStage)
	}
	for stage := range route {
		route[stage], _ = holderAt(home, stage)
	}
	if warm, _ := f.routeWarm(route, request, least, nil, now); warm != nil {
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
		worth := min(storedPreference+float64(timeFor(h, request.Stored))/float64(backlogUnit), maxStoredPreference)
		return h.Verdict == health.Serving && f.admits(h, request, request.LeftIfWarm(), now) == nil &&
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

// anyHolder returns the best holder of a stage that admits a generation. A suspect counts as a last
// resort, since most answer a moment later.
func (f *Fleet) anyHolder(stage int, request *Request, now clock.Time) (*Holder, error) {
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
		} else if score := f.score(h, 0, now) + f.displacement(h, request) + 1000*float64(h.Verdict); score < least {
			best, least = h, score
		}
	}
	switch {
	case best != nil && (best.Verdict == health.Serving || full == nil): // work that an unwell holder took would soon move to the full ones
		return best, nil
	case full != nil:
		return nil, &OverloadedError{
			Cause:      fmt.Sprintf("every replica of stage %d %s", stage, full.cause),
			RetryAfter: full.lasts, Spacing: full.takes / time.Duration(len(f.columns[stage])), Guessed: full.guessed,
		}
	case answers && !fits:
		return nil, fmt.Errorf("%w: %d positions take %d MiB at stage %d", ErrTooLarge, request.Positions, f.most(stage, request)>>20, stage)
	case len(f.columns[stage]) > 0:
		return nil, fmt.Errorf("%w of stage %d that this gateway can use", ErrNoLiveStage, stage)
	}
	return nil, fmt.Errorf("%w of stage %d", ErrNoLiveStage, stage)
}
