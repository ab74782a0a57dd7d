package resume

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"golang.org/x/time/rate"
)

// outage is a pool whose gateways have all died under its streams, and have come back unable to serve.
type outage struct {
	gateways []*fake
	streams  []*Stream
	divert   atomic.Pointer[func(*fake) *fake] // of resumes
}

// newOutage takes the API key of each stream. Gateways never again accept the key "barred".
func newOutage(t *testing.T, gateways, streams int, keyOf func(stream int) string) *outage {
	t.Helper()
	o, all, barring := &outage{}, routes{}, newFake()
	for i := range gateways {
		f := newFake()
		o.gateways = append(o.gateways, f)
		all[fmt.Sprint("gateway", i)] = func(r *http.Request) *fake {
			if r.Header.Get("Authorization") == "barred" && r.Header.Get(CursorHeader) != "" {
				return barring
			}
			if divert := o.divert.Load(); divert != nil && r.Header.Get(CursorHeader) != "" {
				return (*divert)(f)
			}
			return f
		}
	}
	barring.refuse(http.StatusTooManyRequests, "overloaded")
	p := newPool(t, all)
	for i := range streams {
		s, err := p.Open(t.Context(), Generation{Path: "/v1/completions", Header: http.Header{"Authorization": {keyOf(i)}}, Body: []byte(`{"model":"fake"}`)})
		if err != nil {
			t.Fatal(err)
		}
		o.streams = append(o.streams, s)
	}
	for _, f := range o.gateways {
		f.kill()
		f.with(func() {
			f.dead, f.beat, f.status, f.code = false, beat{}, http.StatusServiceUnavailable, "no_live_stage"
		})
	}
	return o
}

func (o *outage) tries() (posts int) {
	for _, f := range o.gateways {
		posts += f.postCount()
	}
	return posts
}

func TestWaitingStreamsAskWithinABudgetAndAllGoOnOnceAGatewayServes(t *testing.T) {
	const streams, length = 2000, 5 * time.Second
	for story, test := range map[string]struct {
		keyOf func(int) string
		pulse beat
	}{
		"one key":                  {func(int) string { return "a" }, beat{Ready: true, Serving: true}},
		"a key each":               {func(i int) string { return fmt.Sprint(i) }, beat{Ready: true, Serving: true}},
		"the pulse does not tell":  {func(int) string { return "a" }, beat{}},
		"most streams stay barred": {func(i int) string { return []string{"barred", "a"}[i/(streams-100)] }, beat{Serving: true}},
	} {
		synctest.Test(t, func(t *testing.T) {
			o := newOutage(t, 4, streams, test.keyOf)
			var reading sync.WaitGroup
			for i, s := range o.streams {
				reading.Go(func() {
					if test.keyOf(i) != "barred" {
						if wait := wantWhole(t, s, 1); wait > length+time.Second {
							t.Errorf("%s: a stream waited %v", story, wait)
						}
						return
					}
					wait, err := drain(s)
					if _, lost := errors.AsType[*LostError](err); !lost || wait < 29*time.Second || wait > 31*time.Second {
						t.Errorf("%s: a barred stream got %v after %v", story, err, wait)
					}
				})
			}
			time.Sleep(time.Second) // each has had its first search
			before := o.tries()
			time.Sleep(length - time.Second)
			if tries := o.tries() - before; tries > 300 {
				t.Errorf("%s: gateways got %d tries in 4 s", story, tries)
			}
			f := o.gateways[0]
			f.with(func() { f.beat, f.status = test.pulse, 0 })
			reading.Wait()
		})
	}
}

func TestAStreamLeavesTheLineWithItsCaller(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := &watch{}
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		if w.awaitBudget(ctx, kin{}, time.Hour).granted {
			t.Error("it may search")
		}
		if w.refillBudget(); len(w.budget.lines) != 0 || w.budget.tries != triesPerTick {
			t.Errorf("the budget is %+v", w.budget)
		}
	})
}

func TestAStreamThatNeverGotItsTurnAsksAReadyGatewayBeforeItFails(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		o := newOutage(t, 4, 1, func(int) string { return "a" })
		w, s := o.streams[0].watch, o.streams[0]
		w.mu.Lock()
		w.budget.tries = -1 << 30 // as if others always came first
		w.mu.Unlock()
		f := o.gateways[0]
		time.AfterFunc(time.Second, func() { f.with(func() { f.beat, f.status = beat{Ready: true, Serving: true}, 0 }) })
		wantBetween(t, wantWhole(t, s, 1), 29*time.Second, 31*time.Second)
	})
}

// One cell comes back, and the other a moment later. Both have just refused resumes.
func TestAfterAnOutageResumesGoToTheirOwnCellAsSoonAsItServes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := &watch{}
		for _, cell := range []string{"a", "b", "b"} {
			w.gateways = append(w.gateways, &gateway{cell: cell, state: beating})
		}
		search := w.newSearch(&Request{Header: http.Header{}}, &connection{gateway: w.gateways[2], cell: "b"})
		for _, g := range w.gateways[1:] {
			search.note(g, &Reply{Status: http.StatusServiceUnavailable})
		}
		if g := search.choose(); g != w.gateways[0] {
			t.Error("it asks a gateway that has just refused")
		}
		for _, g := range w.gateways {
			g.beat = beat{Ready: true, Serving: true}
		}
		if g := search.choose(); g != w.gateways[1] {
			t.Errorf("it goes to cell %q", g.cell)
		}
	})
}

// The gateway has room for one more stream every 100 ms, so the last must wait for a minute.
func TestNoStreamLosesPatienceInALineThatMoves(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		o := newOutage(t, 4, 600, func(int) string { return "a" })
		full, open := newFake(), o.gateways[0]
		full.refuse(http.StatusTooManyRequests, "overloaded")
		open.with(func() { open.beat, open.status = beat{Serving: true}, 0 })
		room := rate.NewLimiter(10, 1)
		o.divert.Store(new(func(f *fake) *fake {
			if f == open && !room.Allow() {
				return full
			}
			return f
		}))
		var reading sync.WaitGroup
		for _, s := range o.streams {
			reading.Go(func() { wantWhole(t, s, 1) })
		}
		reading.Wait()
	})
}
