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
	// leaving means that it has been preempted already.
	leaving bool
	// served means that it has given tokens for as long as it took to get to the first. Until then, preemption would mostly waste work.
	served bool
	// stalled means that it has long been unable to go on. Its age then counts for nothing. It may lack the room of
	// younger generations' fields or unsent outputs, here or at another stage, and those go only if they run.
	stalled bool
}

// shortfall is the memory that a binding waits for.
type shortfall struct {
	seniority
	bytes int64
	// overdue means that it has waited for a while, and no generation has ended to make room.
	overdue bool
}

// outranks reports whether a shortfall may be met from an occupant, given the oldest of them all.
func (s shortfall) outranks(o occupant, oldest seniority) bool {
	switch {
	case o.leaving || o.stalled:
		return true
	case s.compare(o.seniority) < 0:
		return o.served || s.overdue
	}
	return s.overdue && o.served && o.generation != oldest.generation
}

// chooseVictims returns the occupants that are to meet a shortfall: those that have been served, and the youngest first.
// It returns none if all that the shortfall outranks would be too few.
func chooseVictims(s shortfall, occupants []occupant) []occupant {
	oldest := s.seniority
	for _, o := range occupants {
		if !o.leaving && o.compare(oldest) < 0 {
			oldest = o.seniority
		}
	}
	victims := slices.DeleteFunc(slices.Clone(occupants), func(o occupant) bool { return !s.outranks(o, oldest) })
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
