package control

import (
	"log/slog"
	"maps"
	"reflect"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"fernhollow.example/baton/directory/memory"
)

// changed returns what a command makes of some controls, a second later.
func changed(t *testing.T, from Controls, cordons map[string]bool, shares map[string]float64, cleared ...string) Controls {
	t.Helper()
	time.Sleep(time.Second)
	to, err := Update(t.Context(), memory.New(0), from, func(c *Controls) error {
		for host, cordoned := range cordons {
			c.SetCordon(Place{Host: host}, cordoned)
		}
		all := union(c.Shares, shares)
		for _, version := range slices.AppendSeq(cleared, maps.Keys(shares)) {
			if c.DecideShare(version); !has(shares, version) {
				delete(all, version)
			}
		}
		c.SetShares(all, map[string]string{"v": "m", "w": "m"})
		return nil
	})
	must(t, err)
	return to
}

func quietFollower() *Follower {
	return &Follower{Obey: func(Controls) {}, Logger: slog.New(slog.DiscardHandler)}
}

func TestTheLastWordOnEachSettingOutlivesARestore(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		backup := changed(t, Controls{}, map[string]bool{"a": true, "b": true}, map[string]float64{"v": 50, "w": 5})
		lost := changed(t, backup, map[string]bool{"a": false, "b": false, "c": true}, map[string]float64{"v": 0}, "w")
		blind := changed(t, backup, map[string]bool{"b": true, "c": false}, nil)
		follower := quietFollower()
		follower.Offer(lost)
		got := follower.Offer(blind)
		if !slices.Equal(got.Cordons, []Place{{Host: "b"}}) || !maps.Equal(got.Shares, map[string]float64{"v": 0}) || got.Serial <= blind.Serial {
			t.Errorf("got %+v", got)
		}
		time.Sleep(time.Second)
		if twin := blind.over(lost); follower.Offer(twin).Serial != twin.Serial {
			t.Error("another gateway's join of the same values was joined again")
		}
	})
}

func TestAStaleGatewayAtNewAddressesUndoesNothing(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		foreign := changed(t, Controls{}, map[string]bool{"theirs": true}, nil)
		stale := changed(t, Controls{}, map[string]bool{"a": true}, nil)
		moved := changed(t, stale, map[string]bool{"a": false, "bad": true}, nil)
		for _, c := range []struct {
			found Controls
			want  []Place
		}{
			{stale, moved.Cordons},
			{changed(t, stale, nil, map[string]float64{"v": 1}), moved.Cordons},
			{foreign, foreign.Cordons},
		} {
			follower := quietFollower()
			follower.RecallMoved(moved)
			if got := follower.offerStored(c.found).Cordons; !slices.Equal(got, c.want) {
				t.Errorf("%+v became %v, want %v", c.found, got, c.want)
			}
		}
	})
}

// Version v is gone, so w could be given all that v still has.
func TestAJoinKeepsTheShareThatWasGivenLast(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		backup := changed(t, Controls{}, nil, map[string]float64{"v": 100})
		lost := changed(t, backup, nil, map[string]float64{"w": 100})
		for _, found := range []Controls{{}, backup} {
			got := changed(t, found, map[string]bool{"a": true}, nil).over(lost)
			if !maps.Equal(got.Shares, lost.Shares) || !reflect.DeepEqual(got.Ranges, lost.Ranges) || len(got.Cordons) != 1 {
				t.Errorf("after a cordon: %+v", got)
			}
			if got := changed(t, found, nil, map[string]float64{"x": 5}).over(lost); got.Shares["x"] != 5 || got.Shares["w"] != 95 {
				t.Errorf("after a share: %+v", got)
			}
		}
	})
}
