// Package cells divides a large fleet, so that each gateway uses a bounded number of stages.
//
// Every gateway works the division out alone, from the directory. Two that disagree share some stages, as all
// gateways of a small fleet do, so no promise rests on agreement. See journal/dividing-into-cells.md.
package cells

import (
	"cmp"
	"hash/fnv"
	"maps"
	"math/rand/v2"
	"slices"
	"strconv"
)

// Size is the least that a cell has. A fleet is one cell until it has enough for two.
type Size struct {
	// Stages counts all stage processes, and Peers those of any one stage.
	Stages, Peers, Gateways int
	// Machine is the most stages that stay in one cell for sharing a machine. Those of a larger one are dealt by replica.
	Machine int
}

// DefaultSize has a gateway for each of three zones, and at least eight machines to spread over those.
var DefaultSize = Size{Stages: 160, Peers: 16, Gateways: 3, Machine: 20}

// gatewayRole takes the place of a stage's number.
const gatewayRole = -1

// position is all that the deal knows of a name.
type position struct {
	role, replica int
	host, zone    string
}

// count is how many cells so many members of each role make, in a pipeline of some stages.
func (s Size) count(byRole map[int]int, stages int) int {
	count, all := byRole[gatewayRole]/s.Gateways, 0
	for stage := range stages {
		count, all = min(count, byRole[stage]/s.Peers), all+byRole[stage]
	}
	return max(min(count, all/s.Stages), 1)
}

// group is members that go to one cell together. A machine stays whole, since a gateway judges its cores,
// its network and its loss by the stages that it sees there.
type group struct {
	hash    uint64
	members []*member
}

// groupOf returns the hash of a member's group, if its machine has so many stages.
func (s Size) groupOf(name string, at position, onHost int) uint64 {
	key := "host " + at.host
	if at.role == gatewayRole {
		key = name
	} else if onHost > s.Machine {
		key = strconv.Itoa(at.replica)
	}
	hash := fnv.New64a()
	hash.Write([]byte(key))
	return hash.Sum64()
}

// groups come in the same order at every gateway.
func (s Size) groups(members map[string]*member) []*group {
	onHost := map[string]int{}
	for _, m := range members {
		if m.role != gatewayRole {
			onHost[m.host]++
		}
	}
	byHash := map[uint64]*group{}
	for name, m := range members {
		hash := s.groupOf(name, m.position, onHost[m.host])
		if byHash[hash] == nil {
			byHash[hash] = &group{hash: hash}
		}
		byHash[hash].members = append(byHash[hash].members, m)
	}
	return slices.SortedFunc(maps.Values(byHash), func(a, b *group) int { return cmp.Compare(a.hash, b.hash) })
}

// favourite returns the cell with the highest rendezvous hash, among those that are allowed, or unplaced.
func favourite(hash uint64, count int, allowed func(cell int) bool) int {
	best, highest := unplaced, uint64(0)
	for cell := range count {
		if score := rand.NewPCG(hash, uint64(cell)).Uint64(); score >= highest && allowed(cell) {
			best, highest = cell, score
		}
	}
	return best
}

// class is members that are to be spread evenly: one role in one zone, or one role in all zones.
type class struct {
	role     int
	zone     string
	anywhere bool
}

// tally is how many members a class has, and how many of them each cell has got.
type tally struct {
	total  int
	byCell []int
}

// share is what a group has of each class.
type share map[*tally]int

func (s share) fits(cell int) bool {
	for t, members := range s {
		if (t.byCell[cell]+members)*len(t.byCell) > t.total {
			return false
		}
	}
	return true
}

// emptiest returns those of some cells that have least of what the share would add.
func (s share) emptiest(cells []int) []int {
	crowding := func(cell int) (sum int) {
		for t, members := range s {
			sum += members * t.byCell[cell]
		}
		return sum
	}
	least := crowding(slices.MinFunc(cells, func(a, b int) int { return crowding(a) - crowding(b) }))
	return slices.DeleteFunc(slices.Clone(cells), func(cell int) bool { return crowding(cell) > least })
}

func (s share) addTo(cell int) {
	for t, members := range s {
		t.byCell[cell] += members
	}
}

// deal is rendezvous hashing with bounded loads. Each group takes its favourite among the cells that have room for it
// in its zone, and those that are left over go to the emptiest, largest first. So cells are even, and a change moves few groups.
func deal(groups []*group, count int) {
	tallies := map[class]*tally{}
	add := func(s share, c class) {
		if tallies[c] == nil {
			tallies[c] = &tally{byCell: make([]int, count)}
		}
		tallies[c].total++
		s[tallies[c]]++
	}
	inZone, whole := make([]share, len(groups)), make([]share, len(groups))
	for i, g := range groups {
		inZone[i], whole[i] = share{}, share{}
		for _, m := range g.members {
			add(inZone[i], class{role: m.role, zone: m.zone})
			add(whole[i], class{role: m.role, anywhere: true})
		}
		maps.Copy(whole[i], inZone[i])
	}
	place := func(i, cell int) {
		whole[i].addTo(cell)
		for _, m := range groups[i].members {
			m.cell = cell
		}
	}
	var leftOver []int
	for i, g := range groups {
		if cell := favourite(g.hash, count, inZone[i].fits); cell == unplaced {
			leftOver = append(leftOver, i)
		} else {
			place(i, cell)
		}
	}
	all := make([]int, count)
	for cell := range all {
		all[cell] = cell
	}
	slices.SortStableFunc(leftOver, func(a, b int) int { return len(groups[b].members) - len(groups[a].members) })
	for _, i := range leftOver {
		emptiest := whole[i].emptiest(all)
		place(i, favourite(groups[i].hash, count, func(cell int) bool { return slices.Contains(emptiest, cell) }))
	}
}

func digest(groups []*group) (sum uint32) {
	for _, g := range groups {
		sum += uint32(g.members[0].cell) * uint32(rand.NewPCG(g.hash, 0).Uint64())
	}
	return sum
}
