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

func TestMorePoolsMoveNoMoreStreamsAtOnce(t *testing.T) {
	for _, pools := range []int{2, 8, 32} {
		synctest.Test(t, func(t *testing.T) {
			a, b := newFake(), newFake()
			manyPools(t, pools, 320/pools, a, b)
			a.lag(30 * ms)
			for b.postCount() == 0 {
				time.Sleep(ms)
			}
			if time.Sleep(b.gap - 10*ms); b.postCount() != 64 {
				t.Errorf("%d pools moved %d streams at once, want 64", pools, b.postCount())
			}
			// Five rounds take three ticks each.
			if time.Sleep(12 * tick); b.postCount() != 320 {
				t.Errorf("%d pools have moved only %d streams", pools, b.postCount())
			}
		})
	}
}

func TestStreamsStayUntilALagHasCostAsMuchAsAMove(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		a, b := newFake(), newFake()
		b.gap = 900 * ms
		manyPools(t, 8, 40, a, b)
		movedBy := func(lag, lasts time.Duration) int {
			before := b.postCount()
			a.lag(lag)
			time.Sleep(lasts)
			a.lag(0)
			time.Sleep(4 * time.Second)
			return b.postCount() - before
		}
		if moved := movedBy(28*ms, time.Second); moved > 64 {
			t.Errorf("%d streams moved to learn what that costs", moved)
		}
		if moved := movedBy(28*ms, time.Second); moved > 0 {
			t.Errorf("%d streams waited 900 ms to leave a short lag of 28", moved)
		}
		if moved := movedBy(200*ms, 500*ms); moved == 0 {
			t.Error("no stream left a lag of 200 ms")
		}
	})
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
