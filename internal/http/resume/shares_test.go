package resume

import (
	"net/http"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"fernhollow.example/baton/internal/base/portion"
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
