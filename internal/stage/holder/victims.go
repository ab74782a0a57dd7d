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
	// stalled means that it has long waited for another stage. Its age then counts for nothing, since that stage
	// may be full of a younger generation's outputs, which can leave it only by way of this one.
	stalled bool
}

// chooseVictims returns the occupants that are to free some bytes for a claim, the youngest first.
// It returns none if all that the claim outranks would be too few.
func chooseVictims(claim seniority, bytes int64, occupants []occupant) []occupant {
	victims := slices.DeleteFunc(slices.Clone(occupants), func(o occupant) bool {
		return !o.leaving && !o.stalled && o.compare(claim) <= 0
	})
	slices.SortFunc(victims, func(a, b occupant) int {
		return cmp.Or(trueFirst(a.leaving, b.leaving), b.compare(a.seniority))
	})
	for i, victim := range victims {
		if bytes -= victim.bytes; bytes <= 0 {
			return victims[:i+1]
		}
	}
	return nil
}
