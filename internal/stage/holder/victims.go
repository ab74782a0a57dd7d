package holder

import (
	"cmp"
	"slices"
	"time"
)

// This file decides whose memory goes to whom. It reads no holder, and changes nothing.

// patience is how long a shortfall waits for older generations to end. The rest of the promised 5 s is for its return.
const patience = time.Second

// seniority orders the claims to memory. Every holder puts two generations in the same order,
// so neither can hold one stage against the other while it waits for a second.
type seniority struct {
	batch bool
	// owing puts a victim first that must finish some steps before it can leave.
	owing      bool
	born       time.Duration // see wire.Bind
	generation uint64
	// refill puts a refill ahead of its own binding, which gets no input until that is done.
	refill bool
}

// compare is negative if s goes first.
func (s seniority) compare(other seniority) int {
	return cmp.Or(trueFirst(!s.batch, !other.batch), trueFirst(s.owing, other.owing), cmp.Compare(s.born, other.born),
		cmp.Compare(s.generation, other.generation), trueFirst(s.refill, other.refill))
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

// use is what an occupant does with its memory.
type use uint8

const (
	// starting is work that has yet to repay what it cost to get the state there. Preemption would mostly waste that.
	starting use = iota
	// held is the same, but it waits for another stage.
	held
	// served has repaid it.
	served
	// stalled has long been unable to go on, so its age counts for nothing. It may lack the room of younger
	// generations' fields or unsent outputs, here or at another stage, and those go only if they run.
	stalled
	// leaving has been preempted already.
	leaving
)

// occupant is a binding whose preemption would free some bytes.
type occupant struct {
	binding *binding
	seniority
	bytes int64
	use   use
	idle  time.Duration
}

// shortfall is the memory that a binding has waited for.
type shortfall struct {
	seniority
	bytes  int64
	waited time.Duration
	// holdsUpSource means that an earlier stage must keep its results until this one has used them.
	holdsUpSource bool
}

// outranks reports whether a shortfall may be met from an occupant.
func (s shortfall) outranks(o occupant) bool {
	switch {
	case s.holdsUpSource && o.use >= stalled && min(o.idle, s.waited) > stalledAfter: // it may be waiting for that stage, whatever its tier
		return true
	case s.batch != o.batch:
		return o.batch
	case o.use >= stalled:
		return true
	case s.compare(o.seniority) < 0:
		return o.use != starting
	}
	// An older one that has itself gone longer without a token, as after a loss, keeps its turn.
	return o.use == served && s.waited > max(patience, o.idle)
}

func totalBytes(occupants []occupant) (bytes int64) {
	for _, o := range occupants {
		bytes += o.bytes
	}
	return bytes
}

// chooseVictims returns the occupants that are to meet a shortfall, or none if all that it outranks would be too few.
// It spares as many as it can, the oldest first. The oldest of all goes only if the shortfall cannot fit beside it.
func chooseVictims(s shortfall, occupants []occupant) (victims []occupant) {
	line := slices.SortedFunc(slices.Values(occupants), func(a, b occupant) int {
		return cmp.Or(trueFirst(a.use != leaving, b.use != leaving), a.compare(b.seniority))
	})
	if len(line) > 0 && line[0].compare(s.seniority) < 0 && totalBytes(line[1:]) >= s.bytes {
		line = line[1:]
	}
	line = slices.DeleteFunc(line, func(o occupant) bool { return !s.outranks(o) })
	surplus := totalBytes(line) - s.bytes
	if surplus < 0 {
		return nil
	}
	for _, o := range line {
		if o.bytes <= surplus {
			surplus -= o.bytes
		} else {
			victims = append(victims, o)
		}
	}
	return victims
}
