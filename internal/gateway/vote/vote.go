// Package vote decides which of several answers to the same input is the right one.
package vote

import (
	"cmp"
	"maps"
	"slices"

	"fernhollow.example/baton/internal/sys/clock"
)

// Values of Ballot.Since for a process that has never been admitted.
const (
	Newcomer = clock.Never - 1
	KeptOut  = clock.Never // it has lost a vote
)

// Ballot is the answer of one process.
type Ballot struct {
	Machine string
	// Answer is a digest. With 0, the process abstains.
	Answer uint64
	// Since is when the process was admitted.
	Since clock.Time
}

// side is the ballots that have the same answer.
type side struct {
	answer    uint64
	machines  map[string]bool
	processes int
	since     clock.Time
}

// Count returns the answer that most machines give, and its votes. In a tie, the side wins that has
// served for longest. The answer is 0 if no side wins.
func Count(ballots []Ballot) (answer uint64, votes int) {
	byAnswer, machines := map[uint64]*side{}, map[string]bool{}
	for _, b := range ballots {
		if b.Answer == 0 {
			continue
		}
		s := byAnswer[b.Answer]
		if s == nil {
			s = &side{answer: b.Answer, machines: map[string]bool{}, since: KeptOut}
			byAnswer[b.Answer] = s
		}
		s.machines[b.Machine], machines[b.Machine] = true, true
		s.processes, s.since = s.processes+1, min(s.since, b.Since)
	}
	votesOf := func(s *side) int {
		if len(machines) == 1 {
			return s.processes
		}
		return len(s.machines)
	}
	order := func(a, b *side) int { return cmp.Or(votesOf(b)-votesOf(a), cmp.Compare(a.since, b.since)) }
	sides := slices.SortedFunc(maps.Values(byAnswer), order)
	if len(sides) == 0 || len(sides) > 1 && order(sides[0], sides[1]) == 0 {
		return 0, 0
	}
	best := sides[0]
	if best.since == KeptOut && len(best.machines) == 1 && best.processes == len(ballots) {
		return 0, 0 // a machine is not proven right by outliving those that it disagreed with
	}
	return best.answer, votesOf(best)
}
