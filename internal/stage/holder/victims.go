package holder

import (
	"cmp"
	"slices"
	"time"
)

// This file decides whose memory goes to whom. It reads no holder, and changes nothing.

// seniority orders the claims to memory. Every holder puts two generations in the same order,
// so neither can hold one stage against the other while it waits for a second.
type seniority struct {
	born       time.Duration // see wire.Bind
	generation uint64
	// refill puts a refill ahead of its own binding, which gets no input until that is done.
	refill bool
}

// compare is negative if s goes first.
func (s seniority) compare(other seniority) int {
	return cmp.Or(cmp.Compare(s.born, other.born), cmp.Compare(s.generation, other.generation), trueFirst(s.refill, other.refill))
}

func trueFirst(a, b bool) int {
	switch {
	case a == b:
		return 0
	case a:
		return -1
	}
	return 1
}

// occupant is a binding whose preemption would free some bytes.
type occupant struct {
	binding *binding
	seniority
	bytes int64
	// rebuild is the engine's time for its state.
	rebuild time.Duration
	// saved means that its state would go to the disk.
	saved bool
	// leaving means that it has been preempted already.
	leaving bool
	// served means that it has given tokens for as long as a rebuild takes. Until then, preemption would mostly waste work.
	served bool
	// stalled means that it has long been unable to go on. Its age then counts for nothing. It may lack the room of
	// younger generations' fields or unsent outputs, here or at another stage, and those go only if they run.
	stalled bool
}

// shortfall is the memory that a binding has waited for.
type shortfall struct {
	seniority
	bytes  int64
	waited time.Duration
}

const (
	// patience is how long a shortfall waits for older generations to end. The rest of the promised 5 s is for its rebuild.
	patience = time.Second
	// dearRebuild is that rest. A victim that needs longer is sure to miss the 5 s, so its gateway first gets as long to move it.
	dearRebuild = 4 * time.Second
	// savedShare is the most that a victim whose state is saved keeps another waiting. The rest of the 5 s is for the disk.
	savedShare = 2 * time.Second
)

// cost is how long an occupant must give tokens to count as served, if its prefill took some time.
func (o occupant) cost(prefill time.Duration) time.Duration {
	if o.saved {
		return min(max(o.rebuild, prefill), savedShare)
	}
	return min(max(o.rebuild, prefill), stalledAfter)
}

// timeToMove is how long an occupant's gateway gets to move it, before it is preempted.
func (o occupant) timeToMove() time.Duration {
	switch {
	case o.rebuild <= dearRebuild:
		return 0
	case o.saved:
		return savedShare
	}
	return dearRebuild
}

// outranks reports whether a shortfall may be met from an occupant.
func (s shortfall) outranks(o occupant) bool {
	switch {
	case o.leaving || o.stalled:
		return true
	case s.waited < o.timeToMove():
		return false
	case s.compare(o.seniority) < 0:
		return o.served || s.waited > patience
	}
	return o.served && s.waited > patience
}

// besideOldest returns the occupants without the oldest generation, unless the shortfall cannot be met beside that.
func (s shortfall) besideOldest(occupants []occupant) []occupant {
	oldest := s.seniority
	for _, o := range occupants {
		if !o.leaving && o.compare(oldest) < 0 {
			oldest = o.seniority
		}
	}
	var others []occupant
	var bytes int64
	for _, o := range occupants {
		if o.seniority != oldest {
			others, bytes = append(others, o), bytes+o.bytes
		}
	}
	if bytes < s.bytes {
		return slices.Clone(occupants)
	}
	return others
}

// chooseVictims returns the occupants that are to meet a shortfall: those that have been served, and the youngest first.
// It returns none if all that the shortfall outranks would be too few.
func chooseVictims(s shortfall, occupants []occupant) []occupant {
	victims := slices.DeleteFunc(s.besideOldest(occupants), func(o occupant) bool { return !s.outranks(o) })
	slices.SortFunc(victims, func(a, b occupant) int {
		return cmp.Or(trueFirst(a.leaving, b.leaving), trueFirst(a.served, b.served), b.compare(a.seniority))
	})
	for i, victim := range victims {
		if s.bytes -= victim.bytes; s.bytes <= 0 {
			return victims[:i+1]
		}
	}
	return nil
}
