package control

import (
	"log/slog"
	"reflect"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"fernhollow.example/baton/directory/memory"
)

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func update(t *testing.T, store *memory.Directory, change func(*Controls) error) error {
	_, err := Update(t.Context(), store, Controls{}, change)
	return err
}

func cordon(host string) func(*Controls) error {
	return func(c *Controls) error {
		c.SetCordon(Place{Host: host}, true)
		return nil
	}
}

// overwrite returns the value that it replaced.
func overwrite(t *testing.T, store *memory.Directory, value []byte) []byte {
	t.Helper()
	old, err := store.Controls(t.Context())
	must(t, err)
	_, err = store.SwapControls(t.Context(), old, value)
	must(t, err)
	return old
}

func TestTheFirstFormatOpens(t *testing.T) {
	got, err := decode([]byte(`{"version":1,"serial":7,"cordons":[{"host":"a"},{"zone":"z"}],"shares":{"3f9a1c0e5b7d2468":2.5}}`))
	must(t, err)
	if want := (Controls{Serial: 7, Cordons: []Place{{Host: "a"}, {Zone: "z"}}, Shares: map[string]float64{"3f9a1c0e5b7d2468": 2.5}}); !reflect.DeepEqual(got, want) {
		t.Errorf("got %+v", got)
	}
	if !got.Cordoned("a", "") || !got.Cordoned("b", "z") || got.Cordoned("z", "a") || got.Cordoned("", "") {
		t.Error("a cordon covers the wrong processes")
	}
}

func TestChangesAtTheSameTimeBothCount(t *testing.T) {
	store, raced := memory.New(0), false
	must(t, update(t, store, func(c *Controls) error {
		if !raced {
			raced = true
			must(t, update(t, store, cordon("a")))
		}
		return cordon("b")(c)
	}))
	if err := update(t, store, cordon(strings.Repeat("c", maxBytes))); err == nil {
		t.Error("the limit on size is not kept")
	}
	if got, err := Read(t.Context(), store); !reflect.DeepEqual(got.Cordons, []Place{{Host: "a"}, {Host: "b"}}) {
		t.Errorf("got %v, %v", got.Cordons, err)
	}
}

func TestAFollowerPutsBackWhatTheDirectoryLost(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		store := memory.New(0)
		must(t, update(t, store, cordon("a")))
		backup, _ := store.Controls(t.Context())
		must(t, update(t, store, cordon("b")))
		latest, _ := store.Controls(t.Context())
		var lapsed atomic.Bool
		follower := Follower{Obey: func(Controls) {}, Logger: slog.New(slog.DiscardHandler)}
		go follower.Follow(t.Context(), store, func(c Controls) {
			if !c.Cordoned("b", "") {
				lapsed.Store(true)
			}
		})
		synctest.Wait()
		const later = `{"version":2}`
		for found, want := range map[string]string{"": string(latest), string(backup): string(latest), later: later} {
			overwrite(t, store, []byte(found))
			time.Sleep(time.Second)
			if got := overwrite(t, store, latest); string(got) != want || lapsed.Load() {
				t.Errorf("%q became %q, and the cordon lapsed: %t", found, got, lapsed.Load())
			}
		}
	})
}

func TestAChangeJustAfterAResetKeepsTheEarlierOnes(t *testing.T) {
	got, err := Update(t.Context(), memory.New(0), Controls{Serial: 7, Cordons: []Place{{Host: "a"}}}, cordon("b"))
	if err != nil || !got.Cordoned("a", "") || !got.Cordoned("b", "") {
		t.Errorf("got %v, %v", got.Cordons, err)
	}
}

func TestChangesToAnEmptiedDirectoryAreAddedToTheEarlierOnes(t *testing.T) {
	follower, store := Follower{Obey: func(Controls) {}, Logger: slog.New(slog.DiscardHandler)}, memory.New(0)
	before := follower.Offer(Controls{Serial: 7, Cordons: []Place{{Host: "a"}}, Shares: map[string]float64{"v": 0}})
	must(t, update(t, store, cordon("b")))
	blind, err := Update(t.Context(), store, Controls{}, cordon("c"))
	must(t, err)
	joined := follower.Offer(blind)
	if len(joined.Cordons) != 3 || len(joined.Shares) != 1 || joined.Serial <= blind.Serial {
		t.Errorf("got %+v", joined)
	}
	lifted, err := Update(t.Context(), store, joined, func(c *Controls) error { c.Cordons = nil; return nil })
	must(t, err)
	late := Follower{Obey: follower.Obey, Logger: follower.Logger, newest: before}
	if got := slices.Concat(follower.Offer(lifted).Cordons, late.Offer(lifted).Cordons); len(got) > 0 {
		t.Errorf("%v came back", got)
	}
}
