package resume

import (
	"sync"
	"testing"
	"testing/synctest"
	"time"
)

// manyPools opens streams at the first gateway, as many from each pool, and reads them until the test ends.
// Then every gateway says that it has that many.
func manyPools(t *testing.T, pools, each int, gateways ...*fake) {
	t.Helper()
	for _, f := range gateways[1:] {
		f.beat.Live = 1000
	}
	gateways[0].gap = time.Second // so that they last
	var all []*Pool
	for range pools {
		all = append(all, newPool(t, direct(gateways...)))
	}
	var reading sync.WaitGroup
	for _, p := range all {
		for range each {
			s := open(t, p)
			reading.Go(func() { _, _ = drain(s) })
		}
	}
	t.Cleanup(reading.Wait) // before any is closed
	for _, f := range gateways {
		f.with(func() { f.beat.Live = pools * each })
	}
	time.Sleep(2 * time.Second)
}

func TestAllPoolsTogetherMoveAsManyAtOnceAsTheLagIsWorth(t *testing.T) {
	for _, pools := range []int{2, 8, 32} {
		synctest.Test(t, func(t *testing.T) {
			a, b := newFake(), newFake()
			b.answersAfter = time.Second // so that no move ends
			manyPools(t, pools, 640/pools, a, b)
			b.with(func() { b.beat.Live = 0 })
			a.lag(moveTime + 32*resumeTime)
			if time.Sleep(b.answersAfter); b.postCount() < 24 || b.postCount() > 32+pools {
				t.Errorf("%d pools moved %d streams at once, want about 32", pools, b.postCount())
			}
		})
	}
}

func TestHoweverLateTheyAreOnlySoManyStreamsLeaveAStarvedGatewayAtOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		a, b := newFake(), newFake()
		b.answersAfter = 2 * time.Second
		manyPools(t, 1, 200, a, b)
		b.with(func() { b.beat.Live = 0 })
		a.lag(30 * ms)
		a.hold(false, 2*time.Second)
		if time.Sleep(b.answersAfter); b.postCount() < 48 || b.postCount() > 64 {
			t.Errorf("%d streams moved at once, want nearly 64", b.postCount())
		}
	})
}

func TestACrowdOfResumesUsesAGatewayThatIsFull(t *testing.T) {
	for each, want := range map[int][2]int{20: {120, 200}, 1: {0, 0}} {
		synctest.Test(t, func(t *testing.T) {
			lost, ready, full := newFake(), newFake(), newFake()
			manyPools(t, 20, each, lost, ready, full)
			ready.with(func() { ready.beat.Live = 0 })
			full.with(func() { full.beat.Live, full.beat.Ready = 0, false })
			time.Sleep(2 * tick)
			lost.kill()
			if time.Sleep(tick); full.postCount() < want[0] || full.postCount() > want[1] {
				t.Errorf("the full gateway got %d resumes and the ready one %d", full.postCount(), ready.postCount())
			}
		})
	}
}

func TestACrowdOfResumesUsesAGatewayThatLagsLessThanTheLineElsewhere(t *testing.T) {
	for name, c := range map[string]struct {
		each        int
		lag         time.Duration
		least, most int
	}{
		"a crowd and a small lag": {20, 30 * ms, 120, 200},
		"a crowd and a great lag": {20, time.Second, 0, 0},
		"no crowd":                {1, 30 * ms, 0, 0},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				lost, quick, slow := newFake(), newFake(), newFake()
				manyPools(t, 20, c.each, lost, quick, slow)
				for _, f := range []*fake{quick, slow} {
					f.with(func() { f.beat.Live = 0 })
				}
				slow.lag(c.lag)
				time.Sleep(2 * time.Second)
				lost.kill()
				if time.Sleep(tick); slow.postCount() < c.least || slow.postCount() > c.most {
					t.Errorf("the slow gateway got %d resumes and the quick one %d", slow.postCount(), quick.postCount())
				}
			})
		})
	}
}
