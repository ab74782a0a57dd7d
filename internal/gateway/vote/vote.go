// Package vote decides which of several answers to the same input is the right one.
//
// Each machine has a vote for each answer that its processes give. If there is only one machine, each process has one.
// An answer that has won keeps the votes that it had, so no absence of voters overturns an outcome.
package vote

import (
	"cmp"
	"slices"

	"fernhollow.example/baton/internal/sys/clock"
	"fernhollow.example/baton/internal/wire"
)

// Newcomer is Ballot.Since for a process that is not admitted.
const Newcomer = clock.Never

// In a tie, an earlier outcome ranks after those that serve and before those that do not.
const (
	wonEarlier   = Newcomer - 2
	drawnEarlier = Newcomer - 1
)

// Ballot is the answer of one process.
type Ballot struct {
	Machine string
	// Answer is a digest. With 0, the process abstains.
	Answer uint64
	// Since is when the process was admitted.
	Since clock.Time
}

// Poll is all that is known of one input.
type Poll struct {
	Ballots []Ballot
	// Earlier has the outcomes of earlier votes on it.
	Earlier []wire.Tally
}

// side is the ballots that have the same answer.
type side struct {
	answer    uint64
	machines  []string
	processes int
	since     clock.Time
	earlier   wire.Tally
}

func (s *side) add(machine string) {
	if s.processes++; !slices.Contains(s.machines, machine) {
		s.machines = append(s.machines, machine)
	}
}

func (s *side) tally() wire.Tally {
	t := wire.Tally{Answer: s.answer, Machines: len(s.machines)}
	if t.Machines == 1 {
		t.Machine, t.Processes = s.machines[0], s.processes
	}
	if t.Compare(s.earlier) > 0 {
		return t
	}
	return s.earlier
}

func (s *side) votes(byProcess bool) int {
	if byProcess {
		return s.tally().Processes
	}
	return s.tally().Machines
}

// Winner returns the answer with the most votes. In a tie, the side wins that has served for longest.
// If neither has, the vote is drawn.
func (p Poll) Winner() wire.Tally {
	byProcess := p.onOneMachine(nil)
	sides := p.sides(byProcess)
	best := sides[0].tally()
	if sides[0].votes(byProcess) == sides[1].votes(byProcess) && sides[0].since == sides[1].since {
		best.Answer = 0
	}
	return best
}

// Lead returns the votes of the first side, and by how many it would be ahead at least if more processes voted
// against it. It takes the machine of each.
func (p Poll) Lead(unheard ...string) (votes, lead int) {
	byProcess := p.onOneMachine(unheard)
	sides := p.sides(byProcess)
	votes = sides[0].votes(byProcess)
	lead = votes
	for _, rival := range sides[1:] {
		for _, machine := range unheard {
			rival.add(machine)
		}
		lead = min(lead, votes-rival.votes(byProcess))
	}
	return votes, lead
}

// Final reports whether no other answer could win, however some more processes voted. Their answers are not read.
func (p Poll) Final(unheard []Ballot) bool {
	winner := p.Winner().Answer
	for _, rival := range p.sides(false) {
		full := Poll{slices.Clone(p.Ballots), p.Earlier}
		for _, b := range unheard {
			b.Answer = cmp.Or(rival.answer, ^winner)
			full.Ballots = append(full.Ballots, b)
		}
		if other := full.Winner().Answer; other != 0 && other != winner {
			return false
		}
	}
	return true
}

// sides returns at least two, the best first.
func (p Poll) sides(byProcess bool) []*side {
	var sides []*side
	sideOf := func(answer uint64, since clock.Time) *side {
		i := slices.IndexFunc(sides, func(s *side) bool { return s.answer == answer })
		if i < 0 {
			i, sides = len(sides), append(sides, &side{answer: answer, since: since})
		}
		sides[i].since = min(sides[i].since, since)
		return sides[i]
	}
	for _, b := range p.Ballots {
		if b.Answer != 0 {
			sideOf(b.Answer, b.Since).add(b.Machine)
		}
	}
	for _, t := range p.Earlier {
		since := wonEarlier
		if t.Answer == 0 {
			since = drawnEarlier
		}
		if s := sideOf(t.Answer, since); t.Compare(s.earlier) > 0 {
			s.earlier = t
		}
	}
	slices.SortStableFunc(sides, func(a, b *side) int {
		return cmp.Or(b.votes(byProcess)-a.votes(byProcess), cmp.Compare(a.since, b.since))
	})
	for len(sides) < 2 {
		sides = append(sides, &side{since: Newcomer})
	}
	return sides
}

func (p Poll) onOneMachine(unheard []string) bool {
	machines := slices.Clone(unheard)
	for _, b := range p.Ballots {
		if b.Answer != 0 {
			machines = append(machines, b.Machine)
		}
	}
	for _, t := range p.Earlier {
		if t.Machines > 1 {
			return false
		} else if t.Machines == 1 {
			machines = append(machines, t.Machine)
		}
	}
	return len(slices.Compact(machines)) == 1
}
