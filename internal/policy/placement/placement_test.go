package placement_test

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"
	"time"

	"fernhollow.example/baton/internal/policy/placement"
	"fernhollow.example/baton/internal/protocol/wire"
)

const stages = 2

// newFleet returns one gateway's view of idle replicas, and their holders by replica and then stage.
func newFleet(replicas, rank, gateways int) (*placement.Fleet, []*placement.Holder) {
	holders := make([]*placement.Holder, replicas*stages)
	for i := range holders {
		holders[i] = &placement.Holder{
			Instance: uint64(i + 1), Replica: i / stages, Stage: i % stages,
			Report: wire.Report{Memory: 1 << 30, Cost: 100 * time.Microsecond},
		}
	}
	fleet := placement.NewFleet(stages, rand.New(rand.NewPCG(1, uint64(rank))))
	fleet.Set(holders, rank, gateways)
	return fleet, holders
}

func place(fleet *placement.Fleet) ([]*placement.Holder, error) {
	route := make([]*placement.Holder, stages)
	_, err := fleet.Route(route, func(int) int64 { return 1000 })
	return route, err
}

func TestGatewaysTogetherUseEveryReplica(t *testing.T) {
	for _, replicas := range []int{1, 2, 9, 40, 101, 250} {
		for _, gateways := range []int{1, 2, 3, 7, 32, 300} {
			used := map[int]bool{}
			for rank := range gateways {
				fleet, _ := newFleet(replicas, rank, gateways)
				for range 4 * max(replicas/gateways, 8) {
					route, err := place(fleet)
					if err != nil || route[0].Replica != route[1].Replica {
						t.Fatalf("an idle fleet gave the route %v, %v", route, err)
					}
					route[0].Mine++
					route[1].Mine++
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
	fleet, holders := newFleet(5, 0, 1)
	dead := holders[0]
	dead.Fitness = placement.Gone
	const long, short = 20_000, 400
	rebuilds := map[*placement.Holder]int{}
	for i := range 301 {
		positions := short
		if i == 0 {
			positions = long
		}
		peer := fleet.Peer(placement.Need{Stage: 0, Bytes: 1000, Away: dead})
		peer.Charge(wire.Rebuilding, 1000, positions)
		rebuilds[peer] += positions
	}
	const fair = (long + 300*short) / 4
	for peer, positions := range rebuilds {
		if peer == dead || peer.Stage != 0 || positions < fair*9/10 || positions > fair*11/10 {
			t.Errorf("r%d/s%d rebuilds %d positions, and a fair share is %d", peer.Replica, peer.Stage, positions, fair)
		}
	}
}

func TestStandbysAvoidTheHoldersHost(t *testing.T) {
	fleet, holders := newFleet(6, 0, 1)
	for _, h := range holders {
		h.Host = fmt.Sprint("host", h.Replica/5) // only the last replica is elsewhere
	}
	holders[5*stages].Mine = 500
	home := holders[0]
	for range 50 {
		if backup := fleet.Backup(fleet.Replica(home)); backup.Number != 5 {
			t.Fatalf("the backup is replica %d", backup.Number)
		}
		if peer := fleet.Peer(placement.Need{Away: home}); peer.Replica != 5 {
			t.Fatalf("the peer is in replica %d", peer.Replica)
		}
	}
	holders[5*stages].Fitness = placement.Gone
	if peer := fleet.Peer(placement.Need{Away: home}); peer == nil || peer == home {
		t.Error("with no other host, a peer on the same one must do")
	}
}

func TestARefusalNamesItsCause(t *testing.T) {
	for _, test := range []struct {
		spoil func(*placement.Holder)
		want  error
		cause string
	}{
		{func(h *placement.Holder) { h.Fitness = placement.Gone }, placement.ErrNoLiveStage, "stage 1"},
		{func(h *placement.Holder) { h.Fitness = placement.Draining }, placement.ErrNoLiveStage, "stage 1"},
		{func(h *placement.Holder) { h.Report.ReservedCurrent = h.Report.Memory }, placement.ErrOverloaded, "stage 1 lacks the memory"},
		{func(h *placement.Holder) { h.Report.Others = 1e6 }, placement.ErrOverloaded, "all the generations"},
		{func(h *placement.Holder) { h.Report.Backlog = time.Hour }, placement.ErrOverloaded, "too many prompts"},
		{func(h *placement.Holder) { h.Report.Exposed = time.Hour }, placement.ErrOverloaded, "uncopied state"},
	} {
		fleet, holders := newFleet(2, 0, 1)
		test.spoil(holders[1])
		if route, err := place(fleet); err != nil || route[1] != holders[3] {
			t.Errorf("%s: with one good replica left, got %v, %v", test.cause, route, err)
		}
		test.spoil(holders[3])
		if _, err := place(fleet); !errors.Is(err, test.want) || !strings.Contains(err.Error(), test.cause) {
			t.Errorf("got %v, want %v with %q", err, test.want, test.cause)
		}
	}
	empty, _ := newFleet(0, 0, 1)
	if _, err := place(empty); !errors.Is(err, placement.ErrNoLiveStage) {
		t.Errorf("an empty fleet gave %v", err)
	}
}

func TestRecoveringFleetSendsPromptsPastABacklog(t *testing.T) {
	fleet, holders := newFleet(2, 0, 1)
	holders[0].Report.Backlog, holders[stages].Mine = 400*time.Millisecond, 100
	for recovering, want := range map[bool]int{false: 0, true: 1} {
		fleet.Recovering = recovering
		if route, err := place(fleet); err != nil || route[0].Replica != want {
			t.Errorf("with Recovering %v, the route is %v, %v", recovering, route, err)
		}
	}
}

func TestHolderNeedsStandbysBeforeItRefusesWork(t *testing.T) {
	fleet, holders := newFleet(2, 0, 1)
	for exposed, want := range map[time.Duration]bool{time.Second: false, 2 * time.Second: true} {
		for _, h := range holders {
			h.Report.Exposed = exposed
		}
		if _, err := place(fleet); err != nil || fleet.NeedsStandbys(holders[0]) != want {
			t.Errorf("with %v uncopied, NeedsStandbys is not %v, or a request gets %v", exposed, want, err)
		}
	}
}
