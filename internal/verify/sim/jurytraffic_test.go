package sim

import (
	"slices"
	"testing"
	"time"

	"fernhollow.example/baton/internal/gateway/cells"
)

// What juries send, and how often they change.

// asksPerSecond runs for some time, and returns the mean for one process. It takes every ask for answered.
func (s *script) asksPerSecond(over time.Duration) float64 {
	sent := func() (all uint64) {
		for _, p := range s.processes {
			all += p.links.Stats.ToCourts
		}
		return all
	}
	before := sent()
	s.runFor(over)
	return float64(sent()-before) / 2 / float64(len(s.processes)) / over.Seconds()
}

func TestAsksThinOutWhenJurorsAreLate(t *testing.T) {
	s := withJuries(t, 1, 7)
	s.directory.outage()
	s.runFor(time.Second)
	prompt := s.asksPerSecond(4 * time.Second)
	for _, gateway := range s.liveGateways() {
		gateway.readsLateBy = 500 * time.Millisecond
	}
	late := s.asksPerSecond(8 * time.Second)
	measured(t, "a process asks %.1f times a second, and %.1f times if its jurors are late", prompt, late)
	s.expect(prompt < 9 && late < 7, "want under 9 and 7")
	s.expect(!slices.ContainsFunc(s.processes, func(p *process) bool { return !p.hasItsName() }), "a lease has lapsed")
}

// Single runs range from 0.9 to 1.4, by the delays that they draw.
func TestADirectoryThatIsOnlySlowBringsFewAsks(t *testing.T) {
	const runs = 16
	asks := 0.0
	for seed := range uint64(runs) {
		s := withJuries(t, seed, 7)
		s.latency = 250 * time.Millisecond
		asks += s.asksPerSecond(20*time.Second) / runs
	}
	if measured(t, "a process asks %.2f times a second", asks); asks >= 1.2 {
		t.Error("want under 1.2")
	}
}

// A juror that was not asked for a whole lease would have acknowledged the mark.
func TestAMarkedHolderOutlastsAnyTwoOfItsJurors(t *testing.T) {
	for first := range 5 {
		s := withJuries(t, 1, 5)
		stage, gateways := s.processes[0], s.liveGateways()
		loseDirectory(s.world, stage)
		s.runFor(3 * s.lease)
		gateways[first].die(true)
		gateways[(first+1)%5].die(true)
		s.expect(!s.runUntil(3*s.lease, func() bool { return !stage.hasItsName() }), "measured: its lease lapsed with jurors %d and the next", first)
	}
}

func TestJurorsKeepTheirSeatsIfAllAreLate(t *testing.T) {
	s := withJuries(t, 1, 12, replicas(10))
	before := s.keys
	s.network.lag = 1400 * time.Millisecond
	s.runFor(20 * time.Second)
	measured(t, "%d processes changed their juries %d times", len(s.processes), s.keys-before)
	s.expect(s.keys-before < 10, "want under 10")
}

// Each new gateway brings another deal, and half a minute later gateways drop their links to other cells.
func TestNewCellsChangeJuriesSeldomAndNotAtOnce(t *testing.T) {
	t.Parallel()
	const stages = 72
	s := newScript(t, func(s *setup) {
		s.stages, s.replicas, s.gateways, s.cellSize = 2, stages/2, 5, cells.Size{Stages: 6, Peers: 3, Gateways: 5}
	})
	for i := 5; i < 20; i++ {
		s.startGateway(i)
		s.runFor(300 * time.Millisecond)
	}
	s.runFor(20 * time.Second)
	first, most := s.keys, uint64(0)
	for range 30 {
		before := s.keys
		s.runFor(time.Second)
		most = max(most, s.keys-before)
	}
	measured(t, "%d stages changed their juries %d times, and up to %d times in a second", stages, s.keys-first, most)
	s.expect(s.keys-first < 2*stages && most < stages/4, "want under %d and %d", 2*stages, stages/4)
	for _, gateway := range s.liveGateways() {
		for _, stage := range s.stagesWhere(func(p *process) bool { return !gateway.lists(p) }) {
			s.expect(!slices.Contains(stage.lease.jury.Jurors, uint64(gateway.pid)), "%v still sits for %v, of another cell", gateway, stage)
		}
	}
}

func TestAGatewayThatLeavesLosesItsSeatsAtOnce(t *testing.T) {
	s := withJuries(t, 1, 3)
	gateway := s.gateway()
	gateway.turn(gateway.links.Retire)
	s.runFor(3 * retryEvery)
	seating := s.stagesWhere(func(p *process) bool { return slices.Contains(p.lease.jury.Jurors, uint64(gateway.pid)) })
	s.expect(len(seating) == 0, "measured: it still sits for %v", seating)
}

// A stall of the whole host holds up the jury with the directory.
func TestABriefLapseRefusesNoRequest(t *testing.T) {
	s := withJuries(t, 1, 3)
	gateway := s.gateway()
	s.after(2200*time.Millisecond, loseRenewals(s.world, gateway))
	s.await("the lease's end", func() bool { return !gateway.lease.runs() })
	err := gateway.owner.Admits(gateway.clock())
	s.expect(err == nil, "measured: a request gets %v", err)
}

func TestACrowdOfGatewaysChangesAJuryOnce(t *testing.T) {
	for _, gap := range []time.Duration{20 * time.Millisecond, 100 * time.Millisecond, 300 * time.Millisecond} {
		s := withJuries(t, 1, 0, replicas(20))
		stages, changes := s.stagesWhere(func(*process) bool { return true }), 0
		seated := map[*process]uint64{}
		count := func() bool {
			for _, p := range stages {
				if p.lease.jury.Key != seated[p] {
					seated[p] = p.lease.jury.Key
					changes++
				}
			}
			return false
		}
		for i := range 7 {
			s.startGateway(i)
			s.runUntil(gap, count)
			s.expect(len(seated) == len(stages), "%d stages have a jury", len(seated))
		}
		s.runUntil(600*time.Millisecond, count)
		each := float64(changes) / float64(len(stages))
		measured(t, "with gateways %v apart, a stage changed its jury %.1f times", gap, each)
		s.expect(each < 2.5, "want the first juror, and then the rest")
		s.expect(!slices.ContainsFunc(stages, func(p *process) bool { return len(p.lease.jury.Jurors) < 5 }), "a jury is not full")
	}
}

func TestAGuestIsSeatedOnlyOnceItHasAName(t *testing.T) {
	t.Parallel()
	s := withJuries(t, 1, 3)
	stage, old := s.processes[0], s.liveGateways()[0]
	old.die(false)
	guest := s.startGateway(old.info.Replica)
	restore := loseDirectory(s.world, guest)
	s.runFor(15 * time.Second)
	sits := func() bool { return slices.Contains(stage.lease.jury.Jurors, uint64(guest.pid)) }
	s.expect(guest.guest != nil && guest.lists(stage), "the gateway is no guest")
	s.expect(!sits(), "measured: the guest has a seat")
	restore()
	s.expect(s.runUntil(2*time.Second, sits), "it has no seat, now that it has a name")
}
