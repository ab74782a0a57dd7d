package resume

import (
	"fmt"
	"net/http"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"fernhollow.example/baton/internal/base/portion"
	"fernhollow.example/baton/internal/verify/known"
)

func TestAVersionAtNothingGetsNoRequestOfANewPool(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		distant, shelved := serving("m", "old"), serving("m", "new")
		shelved.beat.liveShare = liveShare{Serial: 1, Percent: new(float64)}
		distant.freeze()
		time.AfterFunc(4*tick, distant.thaw)
		p, err := NewPool(Config{URLs: []string{"http://gateway0", "http://gateway1"}, HTTPClient: &http.Client{Transport: direct(distant, shelved)}})
		if err != nil {
			t.Fatal(err)
		}
		t.Cleanup(p.Close)
		var asking sync.WaitGroup
		for conversation := range 20 {
			asking.Go(func() { _, _ = tryRoute(t, p, "m", conversation) })
		}
		asking.Wait()
		wantPosts(t, []*fake{distant, shelved}, 20, 0)
		for range 10 {
			open(t, p) // with no conversation
		}
		wantPosts(t, []*fake{distant, shelved}, 30, 0)
	})
}

func TestABalancerIsNotJudgedByItsCordonedGateway(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cordoned, beside, busy := newFake(), newFake(), newFake()
		busy.beat.Live = 1000
		var balanced atomic.Pointer[fake]
		balanced.Store(cordoned)
		urls := direct(busy)
		urls["balancer"] = func(*http.Request) *fake { return balanced.Load() }
		p := newPool(t, urls)
		cordoned.with(func() { cordoned.beat = beat{Draining: true} })
		time.Sleep(time.Second)
		balanced.Store(beside)
		time.Sleep(time.Second)
		open(t, p)
		wantPosts(t, []*fake{beside, busy}, 1, 0)
	})
}

func TestAConversationGoesToTheVersionThatHasItsRange(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		canary, percent := serving("m", "new"), 30.0
		canary.beat.liveShare = liveShare{Serial: 1, Percent: &percent, Ranges: [][2]int{{200_000, 300_000}, {800_000, 1_000_000}}}
		got := places(t, newPool(t, direct(serving("m", "old"), canary)), 300)
		wantAbout(t, got, 1, 90)
		for conversation, place := range got {
			if has := canary.beat.Ranges.Has(mix(uint64(conversation) + 1)); has != (place == 1) {
				t.Fatalf("conversation %d went to gateway %d", conversation, place)
			}
		}
	})
}

func TestALiveShareTakesOnlyItsOwnFromAConfiguredOne(t *testing.T) {
	versions, size := map[string]bool{"a": true, "b": true, "c": true}, 0
	for i := range uint64(20_000) {
		before := wantedVersions(versions, map[string]float64{"b": 0.2}, nil, mix(i))
		after := wantedVersions(versions, map[string]float64{"b": 0.2, "c": 0.05}, portion.Deal(map[string]float64{"c": 5}, nil), mix(i))
		if after("b") {
			size++
		} else if before("b") && !after("c") {
			t.Fatalf("conversation %d has left a version whose share stayed", i)
		}
	}
	if size < 3800 || size > 4200 {
		t.Errorf("a share of 20%% has %d of 20,000", size)
	}
}

// From 30, 40 and 10 to 0, 40 and 20, the second version's part of all traffic grows.
func TestKnownAGrowingVersionLosesSomeOfTheRemainder(t *testing.T) {
	versions := map[string]bool{"a": true, "b": true, "c": true}
	first := portion.Deal(map[string]float64{"a": 30, "b": 40, "c": 10}, nil)
	second := portion.Deal(map[string]float64{"a": 0, "b": 40, "c": 20}, first)
	var verdict error
	for i := range uint64(2000) {
		before := wantedVersions(versions, map[string]float64{"a": 0.3, "b": 0.4, "c": 0.1}, first, mix(i))
		if before("b") && !wantedVersions(versions, map[string]float64{"a": 0, "b": 0.4, "c": 0.2}, second, mix(i))("b") {
			verdict = fmt.Errorf("it has lost conversation %d", i)
		}
	}
	known.Fails(t, "raised-share-takes-remainder", verdict)
}

// The command knows of no proxy's flags, so it may deal out a range that one of those has.
func TestKnownALiveShareTakesConversationsFromAConfiguredOne(t *testing.T) {
	versions, ranges := map[string]bool{"a": true, "b": true, "c": true}, portion.Deal(map[string]float64{"c": 5}, nil)
	var verdict error
	for i := range uint64(2000) {
		before := wantedVersions(versions, map[string]float64{"b": 0.2}, nil, mix(i))
		if before("b") && !wantedVersions(versions, map[string]float64{"b": 0.2, "c": 0.05}, ranges, mix(i))("b") {
			verdict = fmt.Errorf("a version whose share stayed has lost conversation %d", i)
		}
	}
	known.Fails(t, "raised-share-takes-remainder", verdict)
}

func TestSharesUnderTheWholeMoveOnlyWhatAChangeNeeds(t *testing.T) {
	versions := map[string]bool{"a": true, "b": true, "c": true}
	first := portion.Deal(map[string]float64{"a": 30, "b": 20, "c": 10}, nil)
	for _, percent := range []float64{0, 10, 50} {
		second, size := portion.Deal(map[string]float64{"a": percent, "b": 20, "c": 10}, first), 0.0
		for i := range uint64(20_000) {
			before := wantedVersions(versions, map[string]float64{"a": 0.3, "b": 0.2, "c": 0.1}, first, mix(i))
			after := wantedVersions(versions, map[string]float64{"a": percent / 100, "b": 0.2, "c": 0.1}, second, mix(i))
			if before("b") && after("c") || before("c") && after("b") || percent < 30 && !before("a") && after("a") {
				t.Fatalf("at %v%%, conversation %d has left a version whose share stayed", percent, i)
			}
			if after("b") {
				size++
			}
		}
		if due := 20_000 * 20 / (percent + 30); size < 0.96*due || size > 1.04*due {
			t.Errorf("at %v%%, the second version has %v conversations, and is due %.0f", percent, size, due)
		}
	}
}
