package resume

import (
	"errors"
	"io"
	"net/http"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"
)

func wantPosts(t *testing.T, gateways []*fake, want ...int) {
	t.Helper()
	var got []int
	for _, f := range gateways {
		got = append(got, f.postCount())
	}
	if !slices.Equal(got, want) {
		t.Errorf("the gateways got %v requests, want %v", got, want)
	}
}

func wantStatus(t *testing.T, err error, status int) {
	t.Helper()
	if reply, ok := errors.AsType[*Reply](err); !ok || reply.Status != status {
		t.Fatalf("got %v, want HTTP %d", err, status)
	}
}

func TestRequestsLevelTheLoadOfHealthyGateways(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		idle, busy, draining, full, frozen := newFake(), newFake(), newFake(), newFake(), newFake()
		busy.beat.Live, draining.beat, full.beat = 10, beat{Draining: true}, beat{Serving: true}
		all := []*fake{idle, busy, draining, full, frozen}
		p := newPool(t, direct(all...))
		frozen.freeze()
		time.Sleep(210 * ms)
		began := time.Now()
		for range 30 {
			open(t, p)
		}
		wantPosts(t, all, 20, 10, 0, 0, 0)
		wantBetween(t, time.Since(began), 0, tick)
	})
}

func TestARefusalTriesAnotherGatewayOnlyIfItIsReady(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		a, b := newFake(), newFake()
		a.refuse(http.StatusTooManyRequests, "overloaded")
		b.beat.Live = 1000
		p := newPool(t, direct(a, b))
		for range 100 {
			open(t, p)
		}
		wantPosts(t, []*fake{a, b}, 100, 100)

		b.with(func() { b.beat.Ready = false })
		time.Sleep(2 * tick)
		_, err := tryOpen(t, p)
		wantStatus(t, err, http.StatusTooManyRequests)
		wantPosts(t, []*fake{a, b}, 101, 100)
	})
}

func TestAFullGatewayComesBeforeOneThatCannotServe(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		starting, full := newFake(), newFake()
		starting.refuse(http.StatusServiceUnavailable, "no_live_stage")
		starting.beat, full.beat = beat{}, beat{Serving: true, Live: 1000}
		p := newPool(t, direct(starting, full))
		for range 10 {
			open(t, p)
		}
		wantPosts(t, []*fake{starting, full}, 0, 10)
	})
}

func TestNoRequestGets503WhileAGatewayServes(t *testing.T) {
	for name, upset := range map[string]func(unable, serving *fake){
		"the pulse has yet to say so, and the other is full": func(_, serving *fake) {
			serving.with(func() { serving.beat.Ready = false })
			time.Sleep(2 * tick)
		},
		"the other's pulse is late": func(unable, serving *fake) {
			unable.with(func() { unable.beat = beat{} })
			serving.freeze()
			time.Sleep(5 * tick)
			time.AfterFunc(10*ms, serving.thaw)
		},
		"it is the second choice": func(unable, _ *fake) {
			unable.with(func() { unable.beat.Live = 2000 })
			time.Sleep(2 * tick)
		},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				unable, serving := newFake(), newFake()
				unable.refuse(http.StatusServiceUnavailable, "no_live_stage")
				serving.refuse(http.StatusTooManyRequests, "overloaded")
				serving.beat.Live = 1000
				p := newPool(t, direct(unable, serving))
				upset(unable, serving)
				_, err := tryOpen(t, p)
				wantStatus(t, err, http.StatusTooManyRequests)
				wantPosts(t, []*fake{unable, serving}, 1, 1)
			})
		})
	}
}

func TestAnOutageIsNotMultiplied(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		all := []*fake{newFake(), newFake(), newFake()}
		for _, f := range all {
			f.refuse(http.StatusServiceUnavailable, "no_live_stage")
			f.beat = beat{}
		}
		p := newPool(t, direct(all...))
		for range 300 {
			_, err := tryOpen(t, p)
			wantStatus(t, err, http.StatusServiceUnavailable)
			time.Sleep(tick) // or most would not be sent at all
		}
		wantPosts(t, all, 100, 100, 100)
	})
}

func TestOverloadIsNotMultiplied(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		all := []*fake{newFake(), newFake(), newFake()}
		for _, f := range all {
			f.refuse(http.StatusTooManyRequests, "overloaded") // while it says ready, as it does when one API key floods it
		}
		p := newPool(t, direct(all...))
		for range 1000 {
			_, err := tryOpen(t, p)
			wantStatus(t, err, http.StatusTooManyRequests)
		}
		if got := all[0].postCount() + all[1].postCount() + all[2].postCount(); got != 1000+maxRetries {
			t.Errorf("1,000 requests became %d", got)
		}
	})
}

func TestABadRequestIsSentOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		a, b := newFake(), newFake()
		a.refuse(http.StatusBadRequest, "invalid_value")
		b.beat.Live = 1
		_, err := tryOpen(t, newPool(t, direct(a, b)))
		wantStatus(t, err, http.StatusBadRequest)
		wantPosts(t, []*fake{a, b}, 1, 0)
	})
}

func TestAResumeLooksPastAGatewayOfAnotherModel(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		a, upgraded, full := newFake(), newFake(), newFake()
		s := openAt(t, newPool(t, direct(a, upgraded, full)), upgraded, full)
		upgraded.refuse(http.StatusConflict, "other_model")
		full.with(func() { full.beat.Ready = false })
		time.AfterFunc(550*ms, a.kill)
		wantWhole(t, s, 1)
		wantPosts(t, []*fake{a, upgraded, full}, 1, 1, 1)
	})
}

func TestAResumeDoesNotGoBackToTheGatewayThatCutIt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		leaving, full := newFake(), newFake()
		full.beat = beat{Serving: true, Live: 1000}
		s := open(t, newPool(t, direct(leaving, full)))
		leaving.with(func() { leaving.sessions[1].CloseWithError(io.ErrUnexpectedEOF) }) // while its pulse says ready
		wantWhole(t, s, 1)
		wantPosts(t, []*fake{leaving, full}, 1, 1)
	})
}

func TestACrowdOfResumesIsSpreadEvenly(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		dying, idle, busy := newFake(), newFake(), newFake()
		idle.beat.Live, busy.beat.Live = 100, 1000
		p := newPool(t, direct(dying, idle, busy))
		var readers sync.WaitGroup
		for range 20 {
			s := open(t, p)
			readers.Go(func() { wantWhole(t, s, 1) })
		}
		dying.kill()
		readers.Wait()
		wantPosts(t, []*fake{dying, idle, busy}, 20, 10, 10)
	})
}

func TestARejectedResumeWaitsForItsOwnGateway(t *testing.T) {
	for _, status := range []int{http.StatusConflict, http.StatusBadRequest, http.StatusUnauthorized, http.StatusNotFound} {
		synctest.Test(t, func(t *testing.T) {
			a, upgraded := newFake(), newFake()
			s := openAt(t, newPool(t, direct(a, upgraded)), upgraded)
			upgraded.refuse(status, "")
			a.freeze()
			time.AfterFunc(1500*ms, a.thaw)
			wantWhole(t, s, 1)
		})
		synctest.Test(t, func(t *testing.T) {
			a, upgraded := newFake(), newFake()
			s := openAt(t, newPool(t, direct(a, upgraded)), upgraded)
			upgraded.refuse(status, "")
			a.kill()
			time.AfterFunc(10*time.Second, func() { a.with(func() { a.dead = false }) })
			wantWhole(t, s, 1)
		})
	}
}

func TestACallersOwnResumeLooksPastAGatewayOfAnotherModel(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		upgraded, busy := newFake(), newFake()
		upgraded.refuse(http.StatusConflict, "other_model")
		busy.beat.Live = 100
		header := http.Header{}
		header.Set(CursorHeader, "start")
		s, err := newPool(t, direct(upgraded, busy)).Open(t.Context(), Generation{Header: header, Body: []byte(`{"model":"fake"}`)})
		if err != nil {
			t.Fatal(err)
		}
		wantWhole(t, s, 0)
		wantPosts(t, []*fake{upgraded, busy}, 1, 1)
	})
}

func TestAResumeThatStaysRejectedEndsWithThatAnswer(t *testing.T) {
	for status, wait := range map[int]time.Duration{http.StatusConflict: 30 * time.Second, http.StatusUnprocessableEntity: 0} {
		synctest.Test(t, func(t *testing.T) {
			a, b := newFake(), newFake()
			s := openAt(t, newPool(t, direct(a, b)), b)
			b.refuse(status, "")
			a.kill()
			waited, err := drain(s)
			lost, ok := errors.AsType[*LostError](err)
			if !ok {
				t.Fatalf("got %v, want a LostError", err)
			}
			wantStatus(t, lost.Answer, status)
			wantBetween(t, waited, wait-tick, wait+maxPause+tick)
		})
	}
}

func TestOnlyARefusalLeavesARequestItsFirstTry(t *testing.T) {
	for want, fail := range []func(*fake){(*fake).freeze, func(f *fake) { f.refuse(http.StatusTooManyRequests, "overloaded") }} {
		synctest.Test(t, func(t *testing.T) {
			first, second := newFake(), newFake()
			second.beat.Live = 100
			p := newPool(t, direct(first, second))
			fail(first)
			wantWhole(t, open(t, p), 0)
			second.with(func() {
				if second.posts != 1 || second.firsts != want {
					t.Errorf("of %d posts, %d were first tries, want %d", second.posts, second.firsts, want)
				}
			})
		})
	}
}
