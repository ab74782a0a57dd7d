package resume

import (
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"
)

// resumesAfter opens 100 streams at one gateway, and returns how many resumes they need if something then happens.
// A stream may wait for two gaps and a delay.
func resumesAfter(t *testing.T, delay time.Duration, happens func(a, b *fake)) (resumes int) {
	t.Helper()
	a, b := newFake(), newFake()
	b.beat.Live = 1000
	p := newPool(t, direct(a, b))
	streams := make([]*Stream, 100)
	var reading sync.WaitGroup
	for i := range streams {
		s := open(t, p)
		streams[i] = s
		reading.Go(func() {
			if longest, _ := drain(s); len(s.Seen()) != streamTokens || longest > 2*a.gap+delay+10*ms {
				t.Errorf("a stream got %d tokens, and waited %v", len(s.Seen()), longest)
			}
		})
	}
	b.with(func() { b.beat.Live = 0 })
	time.Sleep(4 * a.gap)
	happens(a, b)
	reading.Wait()
	for _, s := range streams {
		resumes += s.Resumes()
	}
	return resumes
}

func (f *fake) lag(lag time.Duration) { f.with(func() { f.beat.Lag = int32(lag.Milliseconds()) }) }

func (f *fake) delayTokens(late time.Duration) { f.with(func() { f.late = late }) }

// starve has a gateway go on sending tokens, late, while its pulse comes only four times a second and admits no lag.
func (f *fake) starve(late, lasts time.Duration) {
	f.delayTokens(late)
	for end := time.Now().Add(lasts); time.Now().Before(end); time.Sleep(260 * ms) {
		f.hold(true, 250*ms)
	}
}

// trouble is something that happens to gateways, and the extra wait that a stream may have for it.
type trouble struct {
	delay   time.Duration
	happens func(a, b *fake)
}

func TestLateStreamsLeaveAGatewayThatIsToBlame(t *testing.T) {
	for name, c := range map[string]trouble{
		"it tells of a small lag": {200 * ms, func(a, _ *fake) { a.lag(30 * ms); a.delayTokens(200 * ms) }},
		"its pulse is late":       {200 * ms, func(a, _ *fake) { a.starve(200*ms, 2*time.Second) }},
		"it tells of a great lag": {0, func(a, _ *fake) { a.lag(200 * ms) }},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				if resumes := resumesAfter(t, c.delay, c.happens); resumes != 100 {
					t.Errorf("100 streams resumed %d times", resumes)
				}
			})
		})
	}
}

func TestAStreamLeavesJustAfterATokenUnlessItIsStuck(t *testing.T) {
	for name, c := range map[string]struct {
		late, stuck, longest time.Duration
	}{"tokens are late": {late: 200 * ms, longest: 300 * ms}, "none comes": {stuck: time.Minute, longest: 400 * ms}} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				a, b := newFake(), newFake()
				s := openAt(t, newPool(t, direct(a, b)), b)
				time.AfterFunc(450*ms, func() {
					a.delayTokens(c.late)
					a.hold(false, c.stuck)
					if c.stuck == 0 {
						time.Sleep(550 * ms) // so that the blame comes in the middle of a wait
					}
					a.lag(100 * ms)
				})
				wantBetween(t, wantWhole(t, s, 1), 0, c.longest+5*ms)
			})
		})
	}
}

func TestNoStreamMovesForLessThanAMoveCosts(t *testing.T) {
	for name, c := range map[string]trouble{
		"a small lag that lasts": {40 * ms, func(a, _ *fake) { a.lag(40 * ms); a.delayTokens(40 * ms) }},
		"only its pulse is late": {0, func(a, _ *fake) { a.starve(0, 2*time.Second) }},
		"its stages are slow":    {200 * ms, func(a, _ *fake) { a.delayTokens(200 * ms) }},
		"it pauses once":         {200 * ms, func(a, _ *fake) { a.freeze(); time.Sleep(250 * ms); a.thaw() }},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				if resumes := resumesAfter(t, c.delay, c.happens); resumes > 0 {
					t.Errorf("the streams resumed %d times", resumes)
				}
			})
		})
	}
}

func TestNoStreamMovesUnlessAPeerIsMuchBetter(t *testing.T) {
	for name, happens := range map[string]func(a, b *fake){
		"both lag":             func(a, b *fake) { a.lag(200 * ms); b.lag(100 * ms) },
		"the peer is full":     func(a, b *fake) { b.with(func() { b.beat.Ready = false }); a.lag(200 * ms) },
		"it is of other cells": func(a, b *fake) { b.with(func() { b.beat.Cell = "other" }); a.lag(200 * ms) },
		"the peer has just lagged too": func(a, b *fake) {
			b.lag(200 * ms)
			time.Sleep(400 * ms)
			b.lag(0)
			a.lag(200 * ms)
			time.Sleep(600 * ms)
			a.lag(0)
		},
		"one pause": func(a, _ *fake) { a.lag(time.Second); time.Sleep(tick); a.lag(0) },
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				if resumes := resumesAfter(t, 0, happens); resumes > 0 {
					t.Errorf("the streams resumed %d times", resumes)
				}
			})
		})
	}
}

func TestOneQuickPeerDoesNotMakeTheOthersLag(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		a, b, quick := newFake(), newFake(), newFake()
		s := openAt(t, newPool(t, direct(a, b, quick)), b, quick)
		a.lag(100 * ms)
		b.lag(100 * ms)
		wantWhole(t, s, 0)
	})
}

func TestALaggingGatewayGetsNoNewRequest(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		a, b := newFake(), newFake()
		a.beat.Lag, b.beat.Live = 200, 1000
		open(t, newPool(t, direct(a, b)))
		wantPosts(t, []*fake{a, b}, 0, 1)
	})
}

func TestAGatewayThatHasLaggedGetsNewRequestsOnlyAfterAWhile(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		a, b := newFake(), newFake()
		a.beat.Lag, b.beat.Live = 200, 1000
		p := newPool(t, direct(a, b))
		a.lag(0)
		for posts, after := range []time.Duration{time.Second, 4 * time.Second} {
			time.Sleep(after)
			open(t, p)
			wantPosts(t, []*fake{a, b}, posts, 1)
		}
	})
}

func TestResumesTakeTurnsButNoneWaitsForLong(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w, began := open(t, newPool(t, direct(newFake()))).watch, time.Now()
		w.mu.Lock()
		lost := w.gateways[0]
		w.mu.Unlock()
		for range turnsPerGateway - 1 {
			w.awaitTurn(t.Context(), lost)
		}
		time.AfterFunc(100*ms, w.awaitTurn(t.Context(), lost))
		for _, want := range []time.Duration{100 * ms, 100*ms + turnPatience} {
			w.awaitTurn(t.Context(), lost)
			wantBetween(t, time.Since(began), want, want)
		}
	})
}

func TestAllPoolsShareTheTurnsAtALostGatewaysPeers(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		gateways := []*fake{newFake(), newFake(), newFake(), newFake()}
		for _, f := range gateways {
			f.beat.Live = 4
		}
		gateways[3].beat.Cell = "other"
		w := open(t, newPool(t, direct(gateways...))).watch
		time.Sleep(2 * tick)
		w.mu.Lock()
		lost := w.gateways[slices.IndexFunc(w.gateways, func(g *gateway) bool { return g.base == "http://gateway0" })]
		w.mu.Unlock()
		if turns := w.turnsAfter(lost); turns != 2*turnsPerGateway/16 {
			t.Errorf("a pool with one stream of 16 has %d turns at two peers", turns)
		}
	})
}

func TestLostPacketsCountAsLagOnlyIfTheyAreMany(t *testing.T) {
	for loss, lags := range map[packetLoss]bool{{packets: 2, early: 1}: false, {packets: 2000, early: 10}: false, {packets: 60, early: 9}: true} {
		if lag := time.Duration(loss.share() * float64(lossLag)); lag > leastLag != lags {
			t.Errorf("%+v is a lag of %v", loss, lag)
		}
	}
}
