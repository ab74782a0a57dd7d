package resume

import (
	"sync"
	"testing"
	"testing/synctest"
	"time"
)

// resumesAfter opens 100 streams at one gateway, and returns how many resumes they need if something then happens.
func resumesAfter(t *testing.T, happens func(a, b *fake)) (resumes int) {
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
			if longest, _ := drain(s); len(s.Seen()) != streamTokens || longest > 2*a.gap+10*ms {
				t.Errorf("a stream got %d tokens, and waited %v", len(s.Seen()), longest)
			}
		})
	}
	time.Sleep(2 * a.gap)
	happens(a, b)
	reading.Wait()
	for _, s := range streams {
		resumes += s.Resumes()
	}
	return resumes
}

func (f *fake) lag(lag time.Duration) { f.with(func() { f.beat.Lag = int32(lag.Milliseconds()) }) }

func TestALaggingGatewaysStreamsMoveAFewAtATime(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		resumes := resumesAfter(t, func(a, b *fake) {
			a.lag(200 * ms)
			for b.postCount() == 0 {
				time.Sleep(ms)
			}
			if time.Sleep(b.gap - 10*ms); b.postCount() > maxMoving {
				t.Errorf("%d streams moved before the first had a token", b.postCount())
			}
		})
		if resumes != 100 {
			t.Errorf("the streams resumed %d times", resumes)
		}
	})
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
				if resumes := resumesAfter(t, happens); resumes > 0 {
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

func TestResumesTakeTurnsButNoneWaitsForLong(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w, began := open(t, newPool(t, direct(newFake()))).watch, time.Now()
		for range leastTurns - 1 {
			w.awaitTurn(t.Context())
		}
		time.AfterFunc(100*ms, w.awaitTurn(t.Context()))
		for _, want := range []time.Duration{100 * ms, 100*ms + turnPatience} {
			w.awaitTurn(t.Context())
			wantBetween(t, time.Since(began), want, want)
		}
	})
}
