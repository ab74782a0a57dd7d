package cells

import (
	"cmp"
	"hash/crc32"
	"maps"
	"slices"
)

// Draft has all that the next deal is made from. It shares nothing that changes with a [Layout], so the work needs no lock.
type Draft struct {
	next    Deal // with the seats and the ID that may carry over
	members []member
	machine int // as in Size
	// onlyNewcomers only seats the gateways that have no seat.
	onlyNewcomers bool
}

// group is members that go to one cell together.
type group struct {
	hash    uint32
	members []member
	// These are what it adds to a cell in each of its zones, and that together with what it adds in all zones.
	inZone, whole share
}

// cell is the group's in the last deal.
func (g *group) cell() int { return g.members[0].cell }

// isNewcomer reports whether the group is a gateway with no seat, which has yet to use its cell.
func (g *group) isNewcomer() bool { return g.members[0].role == gatewayRole && !g.members[0].seated }

// Deal evens the cells out, and moves few groups. Largest first, each stays in its cell if that has room for it in its
// zone, or else takes its favourite among those that have. Those that are left over go to the emptiest.
func (d *Draft) Deal() Deal {
	next := d.next
	if next.Cells == 0 {
		return next
	}
	next.Seats = map[uint32]int{}
	maps.Copy(next.Seats, d.next.Seats)
	moved := false
	// put reports whether the group has got a cell.
	put := func(g *group, cell int) bool {
		if cell >= 0 {
			g.whole.addTo(cell)
			next.Seats[g.hash] = cell
			moved = moved || !g.isNewcomer() && slices.ContainsFunc(g.members, func(m member) bool { return m.cell != cell })
		}
		return cell >= 0
	}
	left := slices.DeleteFunc(d.groups(next.Seats), func(g *group) bool {
		stays := d.onlyNewcomers || g.members[0].seated && g.cell() < next.Cells && g.inZone.fits(g.cell())
		return stays && !g.isNewcomer() && put(g, g.cell())
	})
	left = slices.DeleteFunc(left, func(g *group) bool { return put(g, favourite(g.hash, next.Cells, g.inZone.fits)) })
	all := make([]int, next.Cells)
	for cell := range all {
		all[cell] = cell
	}
	for len(left) > 0 {
		// Among the largest, one that can stay goes first, or the others would push it out.
		stays := func(g *group) bool {
			return len(g.members) == len(left[0].members) && slices.Contains(g.whole.emptiest(all), g.cell())
		}
		i := slices.IndexFunc(left, stays)
		if i >= 0 {
			put(left[i], left[i].cell())
		} else {
			i = 0
			emptiest := left[0].whole.emptiest(all)
			put(left[0], favourite(left[0].hash, next.Cells, func(cell int) bool { return slices.Contains(emptiest, cell) }))
		}
		left = slices.Delete(left, i, i+1)
	}
	if moved || next.ID == 0 {
		next.ID = crc32.ChecksumIEEE(next.Encode()) | 1
	}
	return next
}

// groups returns them largest first, and notes among the seats which machines are large.
func (d *Draft) groups(seats map[uint32]int) []*group {
	onMachine := map[uint32]int{}
	for _, m := range d.members {
		if m.role != gatewayRole {
			onMachine[m.machine()]++
		}
	}
	for machine, stages := range onMachine {
		if stages > d.machine && !d.onlyNewcomers {
			seats[machine] = byReplica
		}
	}
	slices.SortFunc(d.members, func(a, b member) int { return cmp.Compare(a.name, b.name) })
	byHash, tallies := map[uint32]*group{}, map[class]*tally{}
	count := func(c class, shares ...share) {
		if tallies[c] == nil {
			tallies[c] = &tally{byCell: make([]int, d.next.Cells)}
		}
		tallies[c].total++
		for _, s := range shares {
			s[tallies[c]]++
		}
	}
	for _, m := range d.members {
		hash := m.group(m.name, seats[m.machine()] == byReplica)
		if m.role == gatewayRole && len(m.listed) == 0 { // its successor may have another name, so it fills no cell
			seats[hash] = m.cell % d.next.Cells
			continue
		}
		g := byHash[hash]
		if g == nil {
			g = &group{hash: hash, inZone: share{}, whole: share{}}
			byHash[hash] = g
		}
		g.members = append(g.members, m)
		count(class{role: m.role, zone: m.zone}, g.inZone, g.whole)
		count(class{role: m.role, anywhere: true}, g.whole)
	}
	return slices.SortedFunc(maps.Values(byHash), func(a, b *group) int {
		return cmp.Or(len(b.members)-len(a.members), cmp.Compare(a.hash, b.hash))
	})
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
