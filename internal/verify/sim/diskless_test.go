package sim

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"
)

// killAmongOffers offers requests of some lengths to stages with no disk, kills the machine of the longest,
// and demands that no stream waits 5 s.
func killAmongOffers(t *testing.T, count, stages int, memory int64, lengths ...int) (accepted int) {
	t.Helper()
	s := costly(t, replicas(count), func(s *setup) {
		s.stages, s.disks, s.memory, s.ownHosts, s.stepDelay = stages, false, memory, true, 100*time.Millisecond/time.Duration(stages)
	})
	for _, length := range lengths {
		output := min(length/2, 600)
		s.newClient(0, length-output, output).refusals = maxRefusals
		s.runFor(500 * time.Millisecond)
	}
	s.await("first tokens", func() bool {
		return !slices.ContainsFunc(s.clients, func(c *client) bool { return !c.done && len(c.request.Seen) == 0 })
	})
	streams := slices.DeleteFunc(slices.Clone(s.clients), func(c *client) bool { return c.done })
	byLength := func(a, b *client) int { return len(a.request.Prompt) - len(b.request.Prompt) }
	var machine []*process
	for stage := range stages {
		machine = append(machine, s.at(slices.MaxFunc(streams, byLength), stage))
	}
	for _, p := range machine {
		s.crash(p, betweenTurns, false, false)
	}
	s.runFor(25 * time.Second)
	for _, c := range streams {
		waited := c.longestWait
		if !c.done {
			waited = max(waited, s.now-c.tokenAt)
		}
		s.expect(c.err == nil && waited < 5*time.Second, "client %d waited %v, and ended with %v", c.number, waited, c.err)
	}
	return len(streams)
}

func TestWithNoDiskAKillAmongLargeRequestsCostsUnderFiveSeconds(t *testing.T) {
	for name, test := range map[string]struct {
		replicas int
		memory   int64
		lengths  []int
		want     int
	}{
		"two do not fit one survivor":            {2, 12 << 20, []int{3900, 3900}, 1},
		"turns take longer than their rebuild":   {2, 7 << 20, []int{2400, 2400}, 1},
		"short ones take a long one's room":      {2, 24 << 20, []int{8000, 1500, 1500, 1500, 1500}, 2},
		"two fit one survivor":                   {2, 24 << 20, []int{4500, 4500}, 2},
		"two standbys do not fit the third peer": {3, 24 << 20, []int{8000, 8000, 8000}, 1},
		"each has an idle peer":                  {4, 24 << 20, []int{8000, 8000, 8000}, 2},
		"only one peer has room for the standby": {4, 24 << 20, []int{4155, 10064}, 2},
		"one nearly fills a stage":               {2, 24 << 20, []int{10800}, 1},
		"the idle peer has declined the standby": {3, 7 << 20, []int{2499, 2073}, 2},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			if got := killAmongOffers(t, test.replicas, 2, test.memory, test.lengths...); got != test.want {
				t.Errorf("%d requests were accepted, want %d", got, test.want)
			}
		})
	}
}

func TestWithNoDiskAKillAmongRequestsOfAnySizeCostsUnderFiveSeconds(t *testing.T) {
	for seed := range uint64(24) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			random := rand.New(rand.NewPCG(seed, 0))
			memory := oneOf(random, 7<<20, 12<<20, 24<<20)
			longest, lengths := memory/2100*oneOf(random, 30, 50, 70, 92)/100, make([]int, 12)
			for i := range lengths {
				lengths[i] = longest - random.IntN(longest*7/10)
			}
			killAmongOffers(t, 2+random.IntN(3), 1+random.IntN(3), int64(memory), lengths...)
		})
	}
}

// Nothing has shown yet that answers are long, so only max_tokens can keep the fourth request out.
func TestTheLastHolderWithNoDiskAdmitsOnlyWhatItCanHold(t *testing.T) {
	for count := 1; count <= 2; count++ {
		s := costly(t, replicas(count), func(s *setup) { s.stages, s.disks, s.memory = 1, false, 24<<20 })
		for i := range 12 {
			if i == 2 && count > 1 {
				s.crash(s.at(s.clients[0], 0), betweenTurns, false, false)
			}
			s.newClient(0, 2000, 1500).refusals = maxRefusals
			s.runFor(2500 * time.Millisecond)
		}
		s.runFor(25 * time.Second)
		streams := slices.DeleteFunc(slices.Clone(s.clients), func(c *client) bool { return len(c.request.Seen) == 0 })
		s.expect(len(streams) == 3, "of %d replicas, the last accepted %d requests, and has room for 3", count, len(streams))
		s.expect(longestWait(streams) < recoveryTime, "at the last of %d replicas, a stream waited %v", count, longestWait(streams))
	}
}
