package resume

import (
	"errors"
	"net/http"
	"slices"
	"testing"
	"testing/synctest"
	"time"
)

const ms = time.Millisecond

func TestAFrozenGatewayLosesItsStreamsQuickly(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		a, b := newFake(), newFake()
		s := openAt(t, newPool(t, direct(a, b)), b)
		time.AfterFunc(550*ms, a.freeze)
		wantBetween(t, wantWhole(t, s, 1), 350*ms, 600*ms)
	})
}

func TestAHiccupOrASlowStreamIsNoFreeze(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		a, b := newFake(), newFake()
		a.gap = 5 * time.Second
		s := openAt(t, newPool(t, direct(a, b)), b)
		time.AfterFunc(600*ms, a.freeze)
		time.AfterFunc(850*ms, a.thaw)
		wantWhole(t, s, 0)
	})
}

func TestAPauseOfEveryGatewayCostsOnlyThePause(t *testing.T) {
	for _, pause := range []time.Duration{time.Second, 3 * time.Second, 20 * time.Second} {
		synctest.Test(t, func(t *testing.T) {
			a, b := newFake(), newFake()
			p := newPool(t, direct(a, b))
			s := openAt(t, p, b)
			a.freeze()
			b.freeze()
			time.AfterFunc(pause, b.thaw)
			time.AfterFunc(pause+200*ms, a.thaw) // processes do not wake all at once
			late := make(chan error)
			go func() {
				_, err := tryOpen(t, p)
				late <- err
			}()
			wantBetween(t, wantWhole(t, s, 0), pause, pause+400*ms)
			if err := <-late; err != nil {
				t.Errorf("a request sent in the pause got %v", err)
			}
		})
	}
}

func TestASilenceThatATokenEndedCostsNoPatience(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		a, b := newFake(), newFake()
		s := openAt(t, newPool(t, direct(a, b)), b)
		a.freeze()
		b.freeze()
		b.refuse(http.StatusServiceUnavailable, "")
		const pause = 25*time.Second + 10*ms
		time.AfterFunc(pause, func() { a.thaw(); b.thaw() })
		time.AfterFunc(pause+ms, a.kill) // after its token, and before the watch looks
		time.AfterFunc(pause+10*time.Second, func() { b.refuse(0, "") })
		wantWhole(t, s, 1)
	})
}

func TestATokenRenewsThePatience(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		a := newFake()
		s := open(t, newPool(t, direct(a)))
		for range 2 {
			a.kill()
			time.AfterFunc(20*time.Second, func() { a.with(func() { a.dead = false }) })
			if _, err := s.Next(); err != nil {
				t.Fatal(err)
			}
		}
		wantWhole(t, s, 2)
	})
}

func TestAGatewayThatSleepsOnAfterAPauseIsLeft(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		a, b := newFake(), newFake()
		s := openAt(t, newPool(t, direct(a, b)), b)
		a.freeze()
		b.freeze()
		time.AfterFunc(3*time.Second, b.thaw)
		wantBetween(t, wantWhole(t, s, 1), 3*time.Second, 3600*ms)
	})
}

func TestAStreamFailsWhenAllStaySilentOrDead(t *testing.T) {
	for _, fault := range []func(*fake){(*fake).freeze, (*fake).kill} {
		synctest.Test(t, func(t *testing.T) {
			a := newFake()
			s := open(t, newPool(t, direct(a)))
			fault(a)
			waited, err := drain(s)
			if _, lost := errors.AsType[*LostError](err); !lost {
				t.Errorf("got %v, want a LostError", err)
			}
			wantBetween(t, waited, 30*time.Second, 33*time.Second)
		})
	}
}

func TestAStreamGoesOnAsSoonAsAGatewayIsBack(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		a := newFake()
		s := open(t, newPool(t, direct(a)))
		a.kill()
		time.AfterFunc(10*time.Second, func() { a.with(func() { a.dead = false }) })
		wantBetween(t, wantWhole(t, s, 1), 10*time.Second, 10*time.Second+250*ms)
		if want := []string{"", "start"}; !slices.Equal(a.cursors, want) {
			t.Errorf("got the cursors %q, want %q", a.cursors, want)
		}
	})
}

// balancer sends pulses to some gateways and posts to others: in turn, and then always to the last.
func balancer(pulses []*fake, posts ...*fake) func(*http.Request) *fake {
	return func(r *http.Request) *fake {
		list := &posts
		if r.URL.Path == "/pulse" {
			list = &pulses
		}
		next := (*list)[0]
		if len(*list) > 1 {
			*list = (*list)[1:]
		}
		return next
	}
}

func TestALivePulseDoesNotExcuseASilentStream(t *testing.T) {
	for _, noPulse := range []bool{false, true} {
		synctest.Test(t, func(t *testing.T) {
			a, b := newFake(), newFake()
			b.noPulse = noPulse
			s := open(t, newPool(t, routes{"balancer": balancer([]*fake{b}, a, b)}))
			time.AfterFunc(550*ms, a.freeze)
			wantBetween(t, wantWhole(t, s, 1), 2500*ms, 2800*ms)
		})
	}
}

func TestASilentPulseDoesNotCondemnALiveStream(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		a, b, other := newFake(), newFake(), newFake()
		both := direct(other)
		both["balancer"] = balancer([]*fake{a}, b)
		s := openAt(t, newPool(t, both), other)
		a.freeze()
		wantWhole(t, s, 0)
	})
}

func TestAPulseFromTheFrozenGatewayBehindABalancerIsDialledAfresh(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		a, b := newFake(), newFake()
		s := open(t, newPool(t, routes{"balancer": balancer([]*fake{a, b}, a, b)}))
		time.AfterFunc(550*ms, a.freeze)
		wantBetween(t, wantWhole(t, s, 1), 2500*ms, 2800*ms)
	})
}

func TestABalancerIsAskedAgain(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		dead, draining, good := newFake(), newFake(), newFake()
		dead.kill()
		draining.refuse(http.StatusServiceUnavailable, "draining")
		wantWhole(t, open(t, newPool(t, routes{"balancer": balancer([]*fake{good}, dead, draining, good)})), 0)
	})
}

func TestAnIdlePoolStopsListening(t *testing.T) {
	synctest.Test(t, func(t *testing.T) { // which fails if a goroutine is left
		p, err := NewPool(Config{URLs: []string{"http://gateway0"}, HTTPClient: &http.Client{Transport: direct(newFake())}})
		if err != nil {
			t.Fatal(err)
		}
		for range 2 {
			wantWhole(t, open(t, p), 0)
			time.Sleep(idleTime + time.Second)
		}
	})
}
