package placement_test

import (
	"errors"
	"fmt"
	"strings"
	"testing"
	"time"

	"fernhollow.example/baton/internal/gateway/health"
	"fernhollow.example/baton/internal/gateway/placement"
	"fernhollow.example/baton/internal/sys/clock"
	"fernhollow.example/baton/internal/wire"
	"fernhollow.example/baton/model"
)

// unit is the length of a request of which a holder in sizedFleet has room for 100.
const unit = 10_000

func ownHost(replica int) string { return fmt.Sprint("host", replica) }

func sizedFleet(replicas, zones int, hostOf func(int) string) (*placement.Fleet, []*placement.Holder) {
	fleet, holders := newFleet(replicas, 0, 1, hostOf)
	for _, h := range holders {
		h.Zone, h.Report.Memory = fmt.Sprint(h.Replica%zones), 100*wire.Reservation(model.Spec{Stages: stages}, h.Stage, unit)
	}
	fleet.Set(holders, hostOf(0) != hostOf(replicas-1), 0, 1)
	return fleet, holders
}

func admit(fleet *placement.Fleet, positions int, at clock.Time) ([]*placement.Holder, error) {
	route, request := make([]*placement.Holder, stages), &placement.Request{Known: 1, Expected: positions, Positions: positions}
	fleet.Survey(at)
	if _, err := fleet.Route(route, request, at); err != nil {
		return nil, err
	}
	for _, h := range route {
		fleet.ChargeRequest(h, request, 0)
		run(h, 1)
	}
	return route, nil
}

// fill returns how many more requests are admitted.
func fill(fleet *placement.Fleet, positions int, at clock.Time) (count int) {
	for ; ; count++ {
		if _, err := admit(fleet, positions, at); err != nil {
			return count
		}
	}
}

func TestAdmissionLeavesRoomForTheLargestLoss(t *testing.T) {
	for _, test := range []struct {
		name                string
		replicas, zones     int
		hostOf              func(int) string
		noZoneReserve       bool
		wantLong, wantShort int
	}{
		{"a lone replica", 1, 1, oneHost, false, 100, 250},
		{"one host", 3, 1, oneHost, false, 200, 750},
		{"two machines", 2, 1, ownHost, false, 100, 500},
		{"ten machines", 10, 1, ownHost, false, 900, 2500},
		{"a machine with three replicas", 6, 1, func(r int) string { return ownHost(max(r, 2)) }, false, 300, 1500},
		{"two zones", 6, 2, ownHost, false, 500, 1500},
		{"three zones", 6, 3, ownHost, false, 400, 1000},
		{"a larger zone", 7, 3, ownHost, false, 400, 1000},
		{"three zones and no reserve", 6, 3, ownHost, true, 500, 1500},
	} {
		for positions, want := range map[int]int{unit: test.wantLong, 1: test.wantShort} {
			fleet, _ := sizedFleet(test.replicas, test.zones, test.hostOf)
			fleet.NoZoneReserve = test.noZoneReserve
			if got := fill(fleet, positions, now); got != want {
				t.Errorf("%s took %d requests of %d positions, want %d", test.name, got, positions, want)
			}
		}
	}
}

func TestTheRoomForALossIsUsedWhenItComes(t *testing.T) {
	for after, want := range map[time.Duration]int{10 * time.Second: 400, 2 * time.Minute: 300} {
		fleet, holders := sizedFleet(6, 3, ownHost)
		fleet.Survey(now)
		for _, h := range holders {
			if h.Zone == holders[0].Zone {
				h.Verdict = health.Gone
			}
		}
		if got := fill(fleet, unit, now+after); got != want {
			t.Errorf("%v after a zone's loss, %d requests fit, want %d", after, got, want)
		}
	}
}

func TestNothingIsAcceptedThatNoPeerCouldTakeOver(t *testing.T) {
	fleet, holders := sizedFleet(8, 1, ownHost)
	for _, h := range holders[:stages] {
		h.Report.Memory *= 4
	}
	for _, expected := range []int{unit, 200 * unit} {
		_, err := fleet.Route(make([]*placement.Holder, stages), &placement.Request{Known: 1, Expected: expected, Positions: 200 * unit}, now)
		if !errors.Is(err, placement.ErrOverloaded) || !strings.Contains(err.Error(), "lacks a peer") {
			t.Errorf("a request that only the large machine could hold got %v", err)
		}
	}
	if _, err := admit(fleet, 90*unit, now); err != nil {
		t.Errorf("one that any could hold got %v", err)
	}
}

func TestShortRequestsLeaveALongOneAnHeir(t *testing.T) {
	fleet, holders := sizedFleet(4, 1, ownHost)
	route, err := admit(fleet, 90*unit, now)
	if err != nil {
		t.Fatal(err)
	}
	long := route[0].Report.Reserved
	for at := now; err == nil; at += time.Second {
		_, err = admit(fleet, unit, at)
	}
	for _, h := range holders {
		if h.Stage == 0 && h != route[0] && placement.HasRoom(h, long) {
			return
		}
	}
	t.Error("no peer has room for the long request")
}
