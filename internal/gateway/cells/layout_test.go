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

// watcher is a gateway's layout. Unless it follows another's deals, it makes them, as the oldest gateway does.
type watcher struct {
	*cells.Layout
	now     time.Duration
	follows *watcher
	epochs  uint64
}

func newWatcher(follows *watcher) *watcher {
	return &watcher{Layout: cells.NewLayout(cells.DefaultSize, stages), follows: follows}
}

// watch brings a fleet in batches, in an order of its own.
func watch(f fleet) *watcher { return newWatcher(nil).see(f, 1) }

func (w *watcher) see(f fleet, seed uint64) *watcher {
	names := slices.Sorted(maps.Keys(f))
	rand.New(rand.NewPCG(seed, 0)).Shuffle(len(names), func(i, j int) { names[i], names[j] = names[j], names[i] })
	if _, has := f[first]; has {
		w.put(first, f[first])
	}
	for batch := range slices.Chunk(slices.DeleteFunc(names, func(name string) bool { return name == first }), 300) {
		for _, name := range batch {
			w.put(name, f[name])
		}
		w.wait(time.Millisecond)
	}
	w.wait(cells.SettleTime)
	return w
}

const first = "gateway/0"

func (w *watcher) put(name string, info roster.Info) {
	w.epochs++
	w.Put(directory.Record{Name: name, Instance: rand.Uint64(), Epoch: directory.Epoch{Number: w.epochs}}, info, w.now)
}

func (w *watcher) wait(d time.Duration) {
	w.now += d
	w.Update(w.now)
	if w.follows != nil {
		w.take(w.follows.Dealt())
	} else if w.Find(first) != nil {
		w.dealAs(first)
	}
}

// dealAs reports whether a deal was due from a gateway.
func (w *watcher) dealAs(name string) bool {
	draft := w.Draft(w.Find(name), w.now)
	if draft != nil {
		w.take(draft.Deal())
	}
	return draft != nil
}

func (w *watcher) take(deal cells.Deal) {
	stored, err := cells.Decode(deal.Encode())
	if err != nil {
		panic(err)
	}
	w.SetDeal(stored, w.now)
}

func (w *watcher) cells() map[string]int {
	all := map[string]int{}
	for cell := range w.Count() {
		for _, p := range slices.AppendSeq(slices.Clone(w.Gateways(cell)), w.Stages(cell)) {
			all[p.Record.Name] = cell
		}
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
		if got := watch(c.fleet).Count(); got != c.want {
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
		w := watch(f)
		if moved := newWatcher(w).see(f, 2).movedSince(w.cells()); moved > 0 {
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
	w := watch(f)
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
	w := watch(newFleet(500, 125, 84, packed))
	var moves []int
	for machine := 125; machine < 145; machine++ {
		before, count, id := w.cells(), w.Count(), w.Deal()
		for i := range 4 * stages {
			info := roster.Info{Role: roster.Stage, Replica: 4*machine + i/stages, Stage: i % stages, Host: fmt.Sprint("m", machine), Zone: fmt.Sprint("z", machine%3)}
			w.put(roster.StageName("m", info.Replica, info.Stage), info)
		}
		if w.wait(time.Second); w.Count() == count && w.movedSince(before) > 0 {
			t.Errorf("machine %d has moved others before the fleet was still", machine)
		}
		w.wait(cells.SettleTime)
		if moves = append(moves, w.movedSince(before)); w.movedSince(before) > 0 && w.Deal() == id {
			t.Errorf("machine %d has moved others, and the deal has the same id", machine)
		}
	}
	slices.Sort(moves)
	if t.Log("processes that moved:", moves); moves[len(moves)/2] > 32 || slices.Max(moves) > 320 {
		t.Error("new machines move too many")
	}
}

func TestAForgottenProcessIsInACellThatExists(t *testing.T) {
	f := newFleet(80, 20, 16, packed)
	w := watch(f)
	kept := slices.Collect(w.Stages(1))[0]
	delete(f, first)
	for name := range f {
		w.Remove(name, w.now)
	}
	w.wait(cells.Memory + time.Second)
	if w.wait(cells.SettleTime); kept.Cell() >= w.Count() {
		t.Errorf("it is in cell %d of %d", kept.Cell(), w.Count())
	}
}

func TestAGatewayThatStartsAfterALossHasTheSameCellsAndMovesNobody(t *testing.T) {
	f := newFleet(500, 125, 84, packed)
	old := watch(f)
	before := old.cells()
	maps.DeleteFunc(f, func(_ string, info roster.Info) bool { return info.Zone == "z1" })
	young, name := newWatcher(old).see(f, 2), roster.GatewayName(84)
	young.follows = nil
	young.put(name, roster.Info{Role: roster.Gateway, Zone: "z0"})
	if !young.dealAs(name) || !young.Find(name).Seated() {
		t.Error("it has not seated itself")
	}
	if young.now += time.Hour; young.dealAs(name) {
		t.Error("it has evened the cells out, though another gateway is older")
	}
	if young.Deal() != old.Deal() {
		t.Error("the deal has another id, though nobody has moved")
	}
	old.take(young.Dealt())
	if moved := young.movedSince(before) + old.movedSince(before); moved > 0 || young.Count() != 12 {
		t.Errorf("%d processes moved, and there are %d cells", moved, young.Count())
	}
}

func TestTheFirstGatewaysGetOneCellEachUntilNoMoreCome(t *testing.T) {
	w := newWatcher(nil)
	for name, info := range newFleet(500, 125, 3, packed) {
		w.put(name, info)
	}
	w.Remove(first, w.now)
	w.epochs = 0
	w.put(first, roster.Info{Role: roster.Gateway})
	if w.wait(cells.SettleTime - time.Second); w.Count() != 12 {
		t.Errorf("there are %d cells at the start", w.Count())
	}
	if w.wait(cells.SettleTime); w.Count() != 1 {
		t.Errorf("there are %d cells for three gateways", w.Count())
	}
	later := newWatcher(w).see(newFleet(500, 125, 0, packed), 1)
	if later.put(first, roster.Info{Role: roster.Gateway}); !later.Gathering(later.now) || later.dealAs(first) {
		t.Error("a gateway that restarts divides the fleet again")
	}
}

func TestASmallFleetStoresNoDeal(t *testing.T) {
	if deal := watch(newFleet(79, 20, 16, packed)).Dealt(); deal.Serial != 0 {
		t.Errorf("it has %+v", deal)
	}
}

func TestADamagedDealIsRefused(t *testing.T) {
	for _, stored := range []string{"{", `{"cells":-1}`, `{"cells":2}`, `{"id":1,"cells":1000000000}`, `{"id":1,"cells":2,"seats":{"1":2}}`, `{"id":1,"cells":2,"seats":{"1":-2}}`} {
		if _, err := cells.Decode([]byte(stored)); err == nil {
			t.Errorf("%s was accepted", stored)
		}
	}
}

func TestARestartOfEverythingEndsWithItsLastStage(t *testing.T) {
	f, w := newFleet(100, 25, 6, packed), newWatcher(nil)
	w.now = time.Second
	for name, info := range f {
		w.put(name, info)
	}
	w.now += 5 * time.Second
	for i := range 100 * stages {
		if i > 0 && !w.Starting(w.now) {
			t.Fatalf("the restart has ended with %d stages", i)
		}
		name := roster.StageName("m", i/stages, i%stages)
		w.put(name, f[name])
	}
	if w.Starting(w.now) {
		t.Error("the restart lasts, though every stage is back")
	}
}
