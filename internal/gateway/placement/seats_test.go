package placement_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"fernhollow.example/baton/internal/gateway/health"
	"fernhollow.example/baton/internal/gateway/placement"
)

// shuffledFleet has twelve replicas in three zones, whose last stages got their names in any order.
func shuffledFleet(seed uint64, hostOf func(*placement.Holder) string) (*placement.Fleet, []*placement.Holder) {
	fleet, holders := newFleet(12, 0, 1, oneHost)
	names := rand.New(rand.NewPCG(seed, 0)).Perm(12)
	for _, h := range holders {
		h.Host, h.Zone = hostOf(h), fmt.Sprint(h.Replica%3)
		if h.Stage > 0 {
			h.Replica = names[h.Replica]
		}
	}
	health.New(health.Config{Stages: stages}).Set(holders)
	fleet.Set(holders, true, 0, 1)
	for _, h := range holders { // reports come after the listing
		h.Report.Cores = stages
	}
	fleet.Survey(now)
	return fleet, holders
}

func sixMachines(h *placement.Holder) string    { return ownHost(h.Replica % 6) }
func machineForEach(h *placement.Holder) string { return fmt.Sprint(h.Instance) }

func TestAStreamStaysOnAMachineOrElseInAZone(t *testing.T) {
	for seed := range uint64(20) {
		onMachines, _ := shuffledFleet(seed, sixMachines)
		inZones, holders := shuffledFleet(seed, machineForEach)
		inZones.Set(slices.Delete(holders, 1, 2), true, 0, 1) // so one replica has to borrow
		for range 200 {
			if route, err := admit(onMachines, 10, now); err != nil || route[0].Host != route[1].Host {
				t.Fatalf("seed %d: a route spans machines, or is refused: %v", seed, err)
			}
			if route, err := admit(inZones, 10, now); err != nil || route[0].Zone != route[1].Zone {
				t.Fatalf("seed %d: a route spans zones, or is refused: %v", seed, err)
			}
		}
	}
}

func TestAHolderThatGoesAndReturnsUnseatsNoOther(t *testing.T) {
	for seed := range 24 {
		fleet, holders := shuffledFleet(uint64(seed), machineForEach)
		others := slices.Delete(slices.Clone(holders), seed, seed+1)
		before := map[*placement.Holder]*placement.Replica{}
		for _, h := range others {
			before[h] = fleet.Replica(h)
		}
		for _, listed := range [][]*placement.Holder{others, holders} {
			fleet.Set(listed, true, 0, 1)
			if slices.ContainsFunc(others, func(h *placement.Holder) bool { return fleet.Replica(h) != before[h] }) {
				t.Fatalf("seed %d: with %d holders, one has changed its replica", seed, len(listed))
			}
		}
	}
}

func TestStagesAreNotGatheredOnOneCore(t *testing.T) {
	for cores, want := range map[int]bool{1: false, stages: true} {
		fleet, holders := newFleet(3, 0, 1, oneHost)
		for _, h := range holders {
			h.Host, h.Report.Cores = ownHost((h.Replica+h.Stage)%3), cores
		}
		fleet.Set(holders, true, 0, 1)
		if route, err := place(fleet); err != nil || (route[0].Host == route[1].Host) != want {
			t.Errorf("with %d cores, want a route on one machine to be %v; the error is %v", cores, want, err)
		}
	}
}
