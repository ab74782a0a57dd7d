package cells_test

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"fernhollow.example/baton/directory"
	"fernhollow.example/baton/internal/gateway/cells"
	"fernhollow.example/baton/internal/roster"
)

const stages = 4

type fleet map[string]roster.Info

// newFleet puts each stage on the machine that machineOf picks. Zones are runs of machines.
func newFleet(replicas, machines, gateways int, machineOf func(replica, stage int) int) fleet {
	f := fleet{}
	for i := range replicas * stages {
		machine := machineOf(i/stages, i%stages) % machines
		f[roster.StageName("m", i/stages, i%stages)] = roster.Info{
			Role: roster.Stage, Replica: i / stages, Stage: i % stages, Host: fmt.Sprint("m", machine), Zone: fmt.Sprint("z", 3*machine/machines),
		}
	}
	for i := range gateways {
		f[roster.GatewayName(i)] = roster.Info{Role: roster.Gateway, Zone: fmt.Sprint("z", i%3)}
	}
	return f
}

func packed(replica, _ int) int { return replica / 4 }

type watcher struct {
	*cells.Layout
	now time.Duration
}

// watch brings a fleet in batches, in an order of its own.
func watch(f fleet, seed uint64) *watcher {
	w, names := &watcher{Layout: cells.NewLayout(cells.DefaultSize, stages)}, slices.Sorted(maps.Keys(f))
	rand.New(rand.NewPCG(seed, 0)).Shuffle(len(names), func(i, j int) { names[i], names[j] = names[j], names[i] })
	for batch := range slices.Chunk(names, 300) {
		for _, name := range batch {
			w.put(name, f[name])
		}
		w.wait(time.Millisecond)
	}
	w.wait(cells.SettleTime)
	return w
}

func (w *watcher) put(name string, info roster.Info) {
	w.Put(directory.Record{Name: name, Instance: rand.Uint64()}, info, w.now)
}

func (w *watcher) wait(d time.Duration) {
	w.now += d
	w.Update(w.now)
}

func (w *watcher) cells() map[string]int {
	all := map[string]int{}
	for _, p := range w.Where(func(*cells.Process) bool { return true }) {
		all[p.Record.Name] = p.Cell()
	}
	return all
}

func (w *watcher) movedSince(before map[string]int) (moved int) {
	for name, cell := range w.cells() {
		if was, found := before[name]; found && was != cell {
			moved++
		}
	}
	return moved
}

func TestNumberOfCells(t *testing.T) {
	short := newFleet(500, 125, 84, packed)
	maps.DeleteFunc(short, func(_ string, info roster.Info) bool { return info.Stage == 3 && info.Replica >= 50 })
	for name, c := range map[string]struct {
		fleet fleet
		want  int
	}{
		"empty":               {fleet{}, 1},
		"316 stages":          {newFleet(79, 20, 16, packed), 1},
		"320 stages":          {newFleet(80, 20, 16, packed), 2},
		"2,000 stages":        {newFleet(500, 125, 84, packed), 12},
		"few gateways":        {newFleet(500, 125, 7, packed), 2},
		"few of a last stage": {short, 3},
	} {
		if got := watch(c.fleet, 1).Count(); got != c.want {
			t.Errorf("%s: %d cells, want %d", name, got, c.want)
		}
	}
}

func TestCellsAreEvenAndAllGatewaysAgree(t *testing.T) {
	random := rand.New(rand.NewPCG(7, 7))
	for name, f := range map[string]fleet{
		"packed":              newFleet(500, 125, 84, packed),
		"spread":              newFleet(500, 125, 84, func(replica, stage int) int { return replica/4 + stage }),
		"a stage a machine":   newFleet(500, 2000, 84, func(replica, stage int) int { return replica*stages + stage }),
		"scheduled at random": newFleet(500, 250, 84, func(_, _ int) int { return random.IntN(250) }),
		"three large hosts":   newFleet(500, 3, 84, func(replica, _ int) int { return replica }),
	} {
		w := watch(f, 1)
		if moved := watch(f, 2).movedSince(w.cells()); moved > 0 {
			t.Errorf("%s: two gateways disagree on %d processes", name, moved)
		}
		peers, inZone := map[[2]int]int{}, map[string]int{}
		for process, cell := range w.cells() {
			if info := f[process]; info.Role == roster.Stage {
				peers[[2]int{cell, info.Stage}]++
				inZone[fmt.Sprint(cell, info.Stage, info.Zone)]++
			}
		}
		all, zoned := slices.Sorted(maps.Values(peers)), slices.Sorted(maps.Values(inZone))
		t.Logf("%s: %d to %d peers in a cell, and %d to %d in each of its zones", name, all[0], slices.Max(all), zoned[0], slices.Max(zoned))
		if all[0] < 37 || slices.Max(all) > 46 || len(zoned) != 12*stages*3 || slices.Max(zoned) > 19 {
			t.Errorf("%s: the cells are uneven", name)
		}
		for cell := range w.Count() {
			if gateways := len(w.Gateways(cell)); gateways != 7 {
				t.Errorf("%s: cell %d has %d gateways", name, cell, gateways)
			}
		}
	}
}

func TestLossOfAZoneAndItsReturnMoveNobody(t *testing.T) {
	f := newFleet(500, 125, 84, packed)
	w := watch(f, 1)
	before := w.cells()
	maps.DeleteFunc(f, func(_ string, info roster.Info) bool { return info.Zone != "z1" })
	for range 2 {
		for name := range f {
			w.Remove(name, w.now)
		}
		w.wait(cells.Memory - time.Second)
		for name, info := range f {
			w.put(name, info)
		}
		w.wait(time.Minute)
	}
	if moved := w.movedSince(before); moved > 0 || w.Count() != 12 {
		t.Errorf("%d processes moved, and there are %d cells", moved, w.Count())
	}
	for name := range f {
		w.Remove(name, w.now)
	}
	w.wait(cells.Memory + time.Second)
	if w.wait(cells.SettleTime); w.Count() != 8 {
		t.Errorf("there are %d cells long after a third of the fleet has gone", w.Count())
	}
}

func TestNewMachinesMoveFewOthers(t *testing.T) {
	w := watch(newFleet(500, 125, 84, packed), 1)
	var moves []int
	for machine := 125; machine < 145; machine++ {
		before, count := w.cells(), w.Count()
		for i := range 4 * stages {
			info := roster.Info{Role: roster.Stage, Replica: 4*machine + i/stages, Stage: i % stages, Host: fmt.Sprint("m", machine), Zone: fmt.Sprint("z", machine%3)}
			w.put(roster.StageName("m", info.Replica, info.Stage), info)
		}
		if w.wait(time.Second); w.Count() == count && w.movedSince(before) > 0 {
			t.Errorf("machine %d has moved others before the fleet was still", machine)
		}
		w.wait(cells.SettleTime)
		moves = append(moves, w.movedSince(before))
	}
	slices.Sort(moves)
	if t.Log("processes that moved:", moves); moves[len(moves)/2] > 160 {
		t.Error("a new machine mostly moves more than a cell's worth")
	}
}

func TestAForgottenProcessIsInACellThatExists(t *testing.T) {
	f := newFleet(80, 20, 16, packed)
	w := watch(f, 1)
	kept := w.Where(func(p *cells.Process) bool { return p.Cell() == 1 })[0]
	for name := range f {
		w.Remove(name, w.now)
	}
	w.wait(cells.Memory + time.Second)
	if w.wait(cells.SettleTime); kept.Cell() >= w.Count() {
		t.Errorf("it is in cell %d of %d", kept.Cell(), w.Count())
	}
}
