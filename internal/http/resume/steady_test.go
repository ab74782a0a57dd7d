package resume

import (
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"
)

// stall freezes gateways together for 250 ms, so many times, with a second and a half of good health after each.
func stall(times int, gateways ...*fake) {
	for range times {
		for _, f := range gateways {
			f.freeze()
		}
		time.Sleep(250 * ms)
		for _, f := range gateways {
			f.thaw()
		}
		time.Sleep(1500 * ms)
	}
}

func TestAGatewayWhoseTroubleRecursGetsNoNewRequestsThoughItLooksWell(t *testing.T) {
	for name, c := range map[string]struct {
		happens func(a, b *fake)
		avoided bool
	}{
		"three stalls":             {func(a, _ *fake) { stall(3, a) }, true},
		"a lag that lasted":        {func(a, _ *fake) { a.lag(40 * ms); time.Sleep(3 * time.Second); a.lag(0) }, true},
		"a fourth, much later":     {func(a, _ *fake) { stall(3, a); time.Sleep(20 * time.Second); stall(1, a) }, true},
		"three that are far apart": {func(a, _ *fake) { stall(1, a); time.Sleep(lapseMemory); stall(2, a) }, false},
		"two stalls":               {func(a, _ *fake) { stall(2, a) }, false},
		"one long pause":           {func(a, _ *fake) { a.freeze(); time.Sleep(5 * time.Second); a.thaw() }, false},
		"its peer stalls too":      {func(a, b *fake) { stall(1, a); stall(2, a, b) }, false},
		"stalls of long ago":       {func(a, _ *fake) { stall(3, a); time.Sleep(lapseMemory) }, false},
		"it has been replaced": {func(a, _ *fake) {
			stall(3, a)
			a.kill()
			a.with(func() { a.dead, a.process = false, "new" })
		}, false},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				a, b := newFake(), newFake()
				b.beat.Live = 1000
				p := newPool(t, direct(a, b))
				c.happens(a, b)
				time.Sleep(10 * time.Second)
				if told := slices.ContainsFunc(p.Stats(), func(g GatewayStats) bool { return g.Avoided }); told != c.avoided {
					t.Errorf("the figures say that a gateway is avoided: %v", told)
				}
				if open(t, p); (a.postCount() == 0) != c.avoided {
					t.Errorf("it got %d requests, and its busy peer %d", a.postCount(), b.postCount())
				}
			})
		})
	}
}

func TestALostGatewaysStreamsPassOverAnUnsteadyOne(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		lost, unsteady, busy := newFake(), newFake(), newFake()
		p := newPool(t, direct(lost, unsteady, busy))
		stall(3, unsteady)
		s := openAt(t, p, busy)
		time.AfterFunc(500*ms, lost.kill)
		wantWhole(t, s, 1)
		wantPosts(t, []*fake{lost, unsteady, busy}, 1, 0, 1)
	})
}

func TestStreamsLeaveAnUnsteadyGatewayBetweenItsStallsIfThoseCostMoreThanAMove(t *testing.T) {
	for name, c := range map[string]struct {
		happens func(*fake)
		resumes int
	}{
		"stalls":      {func(a *fake) { stall(3, a) }, 1},
		"a small lag": {func(a *fake) { a.lag(40 * ms) }, 0},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				a, b := newFake(), newFake()
				a.gap, b.gap = 400*ms, 400*ms
				s := openAt(t, newPool(t, direct(a, b)), b)
				go c.happens(a)
				wantBetween(t, wantWhole(t, s, c.resumes), a.gap, a.gap+250*ms)
			})
		})
	}
}

func TestACrowdSparesAnUnsteadyGatewayThoughItFillsTheOthers(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		lost, unsteady, full := newFake(), newFake(), newFake()
		unsteady.answersAfter, full.answersAfter = time.Second, time.Second
		manyPools(t, 1, 600, lost, unsteady, full)
		stall(3, unsteady)
		full.with(func() { full.beat.Ready = false })
		lost.with(func() { lost.beat.Ready = false })
		time.Sleep(2 * tick)
		lost.kill()
		if time.Sleep(turnPatience + tick); unsteady.postCount() == 0 || unsteady.postCount() > full.postCount()/lagRatio {
			t.Errorf("the unsteady gateway got %d resumes, and the full one %d", unsteady.postCount(), full.postCount())
		}
	})
}

func TestOnceASmallLagHasKeptMakingTokensLateTheOtherStreamsLeaveToo(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		a, b := newFake(), newFake()
		a.gap, b.beat.Live = 400*ms, 1000
		p := newPool(t, direct(a, b))
		var reading sync.WaitGroup
		for range unsteadyAfter + 1 {
			s := open(t, p)
			reading.Go(func() { wantWhole(t, s, 1) })
		}
		time.Sleep(2 * time.Second)
		a.lag(40 * ms)
		for post := range unsteadyAfter {
			a.with(func() { a.late, a.latePost = 200*ms, post+1 })
			time.Sleep(lapseGap)
		}
		reading.Wait()
	})
}
