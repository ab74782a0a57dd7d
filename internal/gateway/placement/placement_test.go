package placement_test

import (
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"fernhollow.example/baton/endpoint/link"
	"fernhollow.example/baton/internal/gateway/health"
	"fernhollow.example/baton/internal/gateway/placement"
	"fernhollow.example/baton/internal/wire"
	"fernhollow.example/baton/model"
)

const (
	stages = 2
	// now is long after every holder has warmed up.
	now = time.Hour
)

// bindings is a holder's link, of which placement learns only how much of the gateway's work it runs.
type bindings struct {
	health.Link
	running int
}

func (b *bindings) Running() int         { return b.running }
func (*bindings) Session() *link.Session { return nil }

func run(h *placement.Holder, more int) { h.Link = &bindings{running: h.Link.Running() + more} }

// newFleet returns one gateway's view of idle replicas, and their holders by replica and then stage.
func newFleet(replicas, rank, gateways int, hostOf func(replica int) string) (*placement.Fleet, []*placement.Holder) {
	const position = 100 * time.Microsecond
	holders := make([]*placement.Holder, replicas*stages)
	for i := range holders {
		holders[i] = &placement.Holder{
			Link: &bindings{}, Instance: uint64(i + 1), Replica: i / stages, Stage: i % stages, Host: hostOf(i / stages), HeardAt: now,
			Report: wire.Report{Memory: 1 << 30, Costs: wire.Costs{Position: position, Bulk: position, Pace: position}},
		}
	}
	detector := health.New(health.Config{Stages: stages})
	detector.Set(holders)
	fleet := placement.NewFleet(model.Spec{Stages: stages}, rand.New(rand.NewPCG(1, uint64(rank))))
	fleet.Set(holders, detector.Machines(), rank, gateways)
	return fleet, holders
}

func oneHost(int) string { return "host" }

func place(fleet *placement.Fleet) ([]*placement.Holder, error) {
	route := make([]*placement.Holder, stages)
	fleet.Survey(now)
	_, err := fleet.Route(route, &placement.Request{Known: 10, Expected: 20, Positions: 20}, now)
	return route, err
}

func heirOf(fleet *placement.Fleet, h *placement.Holder) *placement.Holder {
	return fleet.Heir(needOf(h), now)
}

func needOf(h *placement.Holder) placement.Need {
	none := func(*placement.Holder) bool { return false }
	return placement.Need{Away: h, Bytes: 1000, Unwanted: none, Unreachable: none}
}

func TestGatewaysTogetherUseEveryReplica(t *testing.T) {
	for _, replicas := range []int{1, 2, 9, 40, 101, 250} {
		for _, gateways := range []int{1, 2, 3, 7, 32, 300} {
			used := map[int]bool{}
			for rank := range gateways {
				fleet, _ := newFleet(replicas, rank, gateways, oneHost)
				for range 4 * max(replicas/gateways, 8) {
					route, err := place(fleet)
					if err != nil || route[0].Replica != route[1].Replica {
						t.Fatalf("an idle fleet gave the route %v, %v", route, err)
					}
					run(route[0], 1)
					run(route[1], 1)
					used[route[0].Replica] = true
				}
			}
			if len(used) != replicas {
				t.Errorf("%d gateways use %d of %d replicas", gateways, len(used), replicas)
			}
		}
	}
}

func TestOrphansSpreadByCostAndNotByCount(t *testing.T) {
	fleet, holders := newFleet(5, 0, 1, oneHost)
	dead := holders[0]
	dead.Verdict = health.Gone
	const long, short = 20_000, 400
	rebuilds := map[*placement.Holder]int{}
	for i := range 301 {
		positions := short
		if i == 0 {
			positions = long
		}
		heir := heirOf(fleet, dead)
		need := needOf(dead)
		need.Positions = positions
		fleet.ChargeRebuild(heir, need, now)
		rebuilds[heir] += positions
	}
	const fair = (long + 300*short) / 4
	for heir, positions := range rebuilds {
		if heir == dead || heir.Stage != 0 || positions < fair*9/10 || positions > fair*11/10 {
			t.Errorf("r%d/s%d rebuilds %d positions, and a fair share is %d", heir.Replica, heir.Stage, positions, fair)
		}
	}
}

func TestStandbysAvoidTheHoldersHost(t *testing.T) {
	fleet, holders := newFleet(6, 0, 1, func(replica int) string { return fmt.Sprint("host", replica/5) }) // only the last is elsewhere
	run(holders[5*stages], 500)
	home := holders[0]
	for generation := range uint64(50) {
		if standby := fleet.Partner(needOf(home), generation, now); standby.Replica != 5 {
			t.Fatalf("the standby is in replica %d", standby.Replica)
		}
		if heir := heirOf(fleet, home); heir.Replica != 5 {
			t.Fatalf("the heir is in replica %d", heir.Replica)
		}
	}
	holders[5*stages].Verdict = health.Gone
	if heir := heirOf(fleet, home); heir == nil || heir == home {
		t.Error("with no other host, a peer on the same one must do")
	}
}

func TestANewcomerTakesNoMorePromptsThanAPeerCould(t *testing.T) {
	fleet, holders := newFleet(2, 0, 1, oneHost)
	for stage := range stages {
		holders[stage].Report.Waits[0] = time.Minute
		holders[stages+stage].Report.Costs = wire.Costs{}
	}
	fleet.Survey(now)
	route, taken := make([]*placement.Holder, stages), 0
	for ; taken < 1000; taken++ {
		if _, err := fleet.Route(route, &placement.Request{Known: 5000, Expected: 5010, Positions: 5010}, now); err != nil {
			break
		}
		run(route[0], 1)
		run(route[1], 1)
	}
	if taken != 5 { // each takes half a second, and may wait two
		t.Errorf("a replica that has made no call took %d prompts, want 5", taken)
	}
}

func TestARefusalNamesItsCause(t *testing.T) {
	for _, test := range []struct {
		spoil func(*placement.Holder)
		want  error
		cause string
	}{
		{func(h *placement.Holder) { h.Verdict = health.Gone }, placement.ErrNoLiveStage, "stage 1"},
		{func(h *placement.Holder) { h.Verdict, h.Leaving = health.Draining, true }, placement.ErrNoLiveStage, "stage 1"},
		{func(h *placement.Holder) { h.Report.Memory = 1 }, placement.ErrTooLarge, "stage 1"},
		{func(h *placement.Holder) { h.Report.Reserved = h.Report.Memory }, placement.ErrOverloaded, "stage 1 lacks the memory"},
		{func(h *placement.Holder) { h.Report.Others = 1e6 }, placement.ErrOverloaded, "all the generations"},
		{func(h *placement.Holder) { h.Report.Waits[0] = time.Hour }, placement.ErrOverloaded, "too many prompts"},
		{func(h *placement.Holder) { h.Report.Exposed = time.Hour }, placement.ErrOverloaded, "uncopied state"},
	} {
		fleet, holders := newFleet(2, 0, 1, oneHost)
		test.spoil(holders[1])
		leavesNoHeir := holders[1].Report.Memory <= max(holders[1].Report.Reserved, 1)
		if route, err := place(fleet); !leavesNoHeir && (err != nil || route[1] != holders[3]) {
			t.Errorf("%s: with one good replica left, got %v, %v", test.cause, route, err)
		}
		fleet, holders = newFleet(3, 0, 1, oneHost)
		test.spoil(holders[1])
		if route, err := place(fleet); err != nil || route[1] == holders[1] {
			t.Errorf("%s: with two good replicas left, got %v, %v", test.cause, route, err)
		}
		test.spoil(holders[3])
		test.spoil(holders[5])
		if _, err := place(fleet); !errors.Is(err, test.want) || !strings.Contains(err.Error(), test.cause) {
			t.Errorf("got %v, want %v with %q", err, test.want, test.cause)
		}
	}
	empty, _ := newFleet(0, 0, 1, oneHost)
	if _, err := place(empty); !errors.Is(err, placement.ErrNoLiveStage) {
		t.Errorf("an empty fleet gave %v", err)
	}
}

func TestPromptsGoPastALongBacklogOnly(t *testing.T) {
	fleet, holders := newFleet(2, 0, 1, oneHost)
	run(holders[stages], 100)
	for backlog, want := range map[time.Duration]int{400 * time.Millisecond: 0, time.Second: 1} {
		holders[0].Report.Backlog = backlog
		if route, err := place(fleet); err != nil || route[0].Replica != want {
			t.Errorf("with a backlog of %v, the route is in replica %d, %v", backlog, route[0].Replica, err)
		}
	}
}

func TestStandbysSpreadEvenly(t *testing.T) {
	for _, replicas := range []int{2, 5, 12, 40, 44, 250} {
		for _, perHost := range []int{1, 2, 3} {
			fleet, holders := newFleet(replicas, 0, 1, func(replica int) string { return fmt.Sprint("host", replica/perHost) })
			const each = 1000
			standbys := map[*placement.Holder]int{}
			for i := range each * replicas {
				standbys[fleet.Partner(needOf(holders[i%replicas*stages]), uint64(i), now)]++
			}
			for h, count := range standbys {
				if count > each*16/10 || replicas >= 40 && count > each*12/10 {
					t.Errorf("of %d replicas, %d to a host, number %d has %d standbys, and the mean is %d", replicas, perHost, h.Replica, count, each)
				}
			}
		}
	}
}

// Replicas take the first free number, so zones lie on the ring in any order.
func TestAZonesLossGivesEverySurvivorAboutTheSameShare(t *testing.T) {
	const each = 1000
	for _, replicas := range []int{12, 40, 48} {
		shuffled := rand.New(rand.NewPCG(1, 1)).Perm(replicas)
		for order, zoneOf := range map[string]func(replica int) int{
			"in turn": func(r int) int { return r % 3 }, "in blocks": func(r int) int { return 3 * r / replicas }, "by chance": func(r int) int { return shuffled[r] % 3 },
		} {
			fleet, holders := newFleet(replicas, 0, 1, ownHost)
			for _, h := range holders {
				h.Zone = fmt.Sprint(zoneOf(h.Replica))
			}
			fleet.Set(holders, true, 0, 1)
			lost := slices.DeleteFunc(slices.Clone(holders), func(h *placement.Holder) bool { return h.Stage > 0 || h.Zone != "0" })
			takeovers := map[int]int{}
			for i := range each * len(lost) {
				takeovers[fleet.Partner(needOf(lost[i%len(lost)]), uint64(i), now).Replica]++
			}
			mean, most := each*len(lost)/(replicas-len(lost)), slices.Max(slices.Collect(maps.Values(takeovers)))
			if most > mean*5/4 {
				t.Errorf("with %d replicas in zones %s, one takes over %d streams, and the mean is %d", replicas, order, most, mean)
			}
		}
	}
}

// Machines start one after another, so runs of numbers share a zone.
func TestEveryGatewayHasItsStreamsInAllZones(t *testing.T) {
	const replicas, gateways, streams = 42, 7, 1200
	for _, inARow := range []int{1, 4, 14} {
		fleets, views := make([]*placement.Fleet, gateways), make([][]*placement.Holder, gateways)
		byZone := make([][3]int, gateways)
		for rank := range gateways {
			fleets[rank], views[rank] = newFleet(replicas, rank, gateways, ownHost)
			for _, h := range views[rank] {
				h.Zone = fmt.Sprint(h.Replica / inARow % 3)
			}
			fleets[rank].Set(views[rank], true, rank, gateways)
		}
		for i := range streams * gateways {
			rank := i % gateways
			route, err := place(fleets[rank])
			if err != nil {
				t.Fatal(err)
			}
			byZone[rank][route[0].Replica/inARow%3]++
			for _, h := range route {
				run(h, 1)
				for other, view := range views {
					if other != rank {
						view[h.Instance-1].Report.Others++
					}
				}
			}
		}
		for rank, counts := range byZone {
			if slices.Max(counts[:]) > streams/2 {
				t.Errorf("with %d numbers in a row in each zone, gateway %d has %v streams in them", inARow, rank, counts)
			}
		}
	}
}

func TestChanceSpreadsAGatewayNoWiderInALargeFleet(t *testing.T) {
	const replicas, gateways, rank = 250, 40, 20
	random := rand.New(rand.NewPCG(2, 2))
	for range 100 {
		fleet, holders := newFleet(replicas, rank, gateways, oneHost)
		for i := 0; i < len(holders); i += stages {
			others := 80 + random.IntN(160)
			for _, h := range holders[i : i+stages] {
				h.Report.Others = others
			}
		}
		route, err := place(fleet)
		if err != nil {
			t.Fatal(err)
		}
		if away := route[0].Replica - replicas*rank/gateways; max(away, -away) > 40 {
			t.Fatalf("a request went %d replicas away", away)
		}
	}
}
