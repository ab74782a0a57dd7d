package resume

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"net/http"
	"slices"
	"testing"
	"testing/synctest"
	"time"
)

func serving(model, version string) *fake {
	f := newFake()
	f.beat.served = served{model, version}
	return f
}

func tryRoute(t *testing.T, p *Pool, model string, conversation int) (*Stream, error) {
	route := Route{Model: model, Conversation: mix(uint64(conversation) + 1)}
	s, err := p.Open(t.Context(), Generation{Route: route, Header: http.Header{}, Body: []byte(`{"model":"any"}`)})
	if err == nil {
		t.Cleanup(s.Close)
	}
	return s, err
}

func openRoute(t *testing.T, p *Pool, model string, conversation int) *Stream {
	t.Helper()
	s, err := tryRoute(t, p, model, conversation)
	if err != nil {
		t.Fatal(err)
	}
	return s
}

// places returns the number of the gateway that takes a turn of each conversation, one at a time.
func places(t *testing.T, p *Pool, conversations int) (numbers []int) {
	t.Helper()
	for conversation := range conversations {
		s := openRoute(t, p, "m", conversation)
		numbers = append(numbers, int(s.URL()[len(s.URL())-1]-'0'))
		s.Close()
	}
	return numbers
}

func wantAbout(t *testing.T, places []int, gateway, want int) {
	t.Helper()
	got := len(slices.DeleteFunc(slices.Clone(places), func(place int) bool { return place != gateway }))
	if got < want*3/4 || got > want*5/4 {
		t.Errorf("gateway %d took %d of %d conversations, want about %d", gateway, got, len(places), want)
	}
}

func TestARequestGoesToItsModel(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		all := []*fake{serving("a", "1"), serving("a", "1"), serving("b", "2")}
		all[2].beat.Live = 1000
		p := newPool(t, direct(all...))
		for conversation := range 10 {
			openRoute(t, p, "b", conversation)
		}
		wantPosts(t, all, 0, 0, 10)
		if !all[2].stays {
			t.Error("a drain may cut the stream, though only gateways of another model are left")
		}

		all[2].kill()
		time.Sleep(time.Second)
		if _, err := tryRoute(t, p, "b", 0); !errors.Is(err, ErrUnreachable) {
			t.Errorf("a model whose gateway is dead gives %v", err)
		}
		wantPosts(t, all, 0, 0, 10)

		for _, f := range all {
			f.refuse(http.StatusNotFound, CodeNoModel)
		}
		_, err := tryRoute(t, p, "misspelt", 0)
		wantStatus(t, err, http.StatusNotFound)
		if got := all[0].postCount() + all[1].postCount(); got != 1 {
			t.Errorf("a request for an unknown model was sent %d times", got)
		}
	})
}

func TestAGatewayThatNamesNoModelIsTriedAndPassedOver(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		nameless, busy := newFake(), serving("a", "1")
		nameless.refuse(http.StatusNotFound, CodeNoModel)
		busy.beat.Live = 1000
		p := newPool(t, direct(nameless, busy))
		openRoute(t, p, "a", 0)
		wantPosts(t, []*fake{nameless, busy}, 1, 1)
		busy.kill()
		time.Sleep(time.Second)
		if _, err := tryRoute(t, p, "a", 0); !errors.Is(err, ErrUnreachable) {
			t.Errorf("a model whose gateway is dead gives %v", err)
		}
	})
}

func TestAPauseOfOneModelsClusterBlamesNobody(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		paused := serving("a", "1")
		s := openRoute(t, newPool(t, direct(paused, serving("b", "2"))), "a", 0)
		paused.freeze()
		time.AfterFunc(3*time.Second, paused.thaw)
		wantWhole(t, s, 0)
	})
}

func TestOnlyALostGatewaysConversationsMove(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		all := []*fake{serving("m", "1"), serving("m", "1"), serving("m", "1")}
		p := newPool(t, direct(all...))
		first := places(t, p, 600)
		if !slices.Equal(places(t, newPool(t, direct(all...)), 600), first) {
			t.Error("another pool chose other gateways")
		}
		all[2].kill()
		time.Sleep(time.Second)
		for conversation, place := range places(t, p, 600) {
			if first[conversation] != 2 && place != first[conversation] {
				t.Fatalf("conversation %d left gateway %d", conversation, first[conversation])
			}
		}
		for gateway := range all {
			wantAbout(t, first, gateway, 200)
		}
	})
}

func TestOneCrowdedConversationIsSpreadOut(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		all := []*fake{newFake(), newFake(), newFake(), newFake()}
		p := newPool(t, direct(all...))
		for range 400 {
			openRoute(t, p, "m", 0)
		}
		for _, f := range all {
			if got := f.postCount(); got < 94 || got > 116 {
				t.Errorf("a gateway took %d of 400 requests", got)
			}
		}
	})
}

// Requests come and go at random, at a steady total. The log has the figures of journal/proxy.md.
func TestConversationsStayAndLoadIsEven(t *testing.T) {
	for _, size := range []struct{ gateways, each, busiest int }{{3, 10, 16}, {3, 400, 432}, {16, 100, 117}} {
		random := rand.New(rand.NewPCG(1, 2))
		s := search{watch: &watch{}, request: &Request{}, wants: func(string) bool { return true }}
		for i := range size.gateways {
			address, _ := parseTarget(fmt.Sprint("http://10.0.0.", i))
			s.gateways = append(s.gateways, &gateway{seed: seedOf(address, ""), counts: &Counts{}})
		}
		const requests = 200_000
		running, busiest, displaced := make([]*gateway, size.gateways*size.each), 0, 0.0
		for range requests {
			place := &running[random.IntN(len(running))]
			if *place != nil {
				(*place).others--
			}
			s.request.Conversation = random.Uint64()
			*place = s.choose()
			(*place).others++
			busiest = max(busiest, (*place).others)
		}
		for _, g := range s.gateways {
			displaced += float64(g.counts.Displaced) / requests
		}
		t.Logf("%d gateways of %d: %.1f%% displaced, the busiest had %d", size.gateways, size.each, 100*displaced, busiest)
		if displaced > 0.03 || busiest > size.busiest {
			t.Errorf("want at most 3%% and %d", size.busiest)
		}
	}
}

func TestVersionsTakeTheirShares(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		for _, old := range []served{{"m", "old"}, {}} { // an older release names no version
			all := []*fake{serving(old.Model, old.Version), serving("m", "new"), serving("other", "x")}
			with := func(share float64) []int {
				return places(t, newPoolWith(t, direct(all...), Config{Shares: map[string]float64{"new": share, "x": 0.5}}), 1000)
			}
			tenth, half := with(0.1), with(0.5)
			wantAbout(t, with(0), 1, 0)
			wantAbout(t, tenth, 1, 100)
			wantAbout(t, half, 1, 500)
			wantAbout(t, with(1), 0, 0)
			for conversation, place := range tenth {
				if place == 1 && half[conversation] != 1 {
					t.Fatal("raising a version's share took a conversation from it")
				}
			}
		}
	})
}

func TestAConversationLeavesItsVersionOnlyIfThatCannotServe(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		wanted, second, withdrawn := serving("m", "new"), serving("m", "old"), serving("m", "bad")
		all := []*fake{wanted, second, withdrawn}
		wanted.beat.Ready, wanted.beat.Live, second.beat.Live = false, 1000, 1000
		wanted.refuse(http.StatusTooManyRequests, "overloaded")
		p := newPoolWith(t, direct(all...), Config{Shares: map[string]float64{"new": 1, "bad": 0}})
		_, err := tryRoute(t, p, "m", 0)
		wantStatus(t, err, http.StatusTooManyRequests)
		wantPosts(t, all, 1, 0, 0)
		for i, lost := range all[:2] {
			lost.kill()
			time.Sleep(time.Second)
			openRoute(t, p, "m", 0)
			wantPosts(t, all, 1, 1, i)
		}
	})
}

func TestAResumeAsksItsOwnVersionFirst(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		all := []*fake{serving("m", "new"), serving("m", "new"), serving("m", "old")}
		all[1].beat.Ready, all[1].beat.Live = false, 1000
		p := newPoolWith(t, direct(all...), Config{Shares: map[string]float64{"new": 1}})
		s := openRoute(t, p, "m", 0)
		all[0].kill()
		wantWhole(t, s, 1)
		wantPosts(t, all, 1, 1, 0)
		want := map[string]Counts{"http://gateway0": {Accepted: 1}, "http://gateway1": {Resumed: 1, Completed: 1}}
		for _, stats := range p.Stats() {
			if stats.Counts != want[stats.Name] {
				t.Errorf("got %+v, want %+v", stats, want[stats.Name])
			}
		}
	})
}

// Only stages of its own protocol can hand a resume its state.
func TestAResumeAsksItsOwnProtocolFirst(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		all := []*fake{serving("m", "v"), serving("m", "v"), serving("m", "v")}
		all[1].beat.Live, all[2].beat.Live, all[2].protocol = 1000, 100, "4"
		s := openRoute(t, newPoolWith(t, direct(all...), Config{}), "m", 0)
		all[0].kill()
		wantWhole(t, s, 1)
		wantPosts(t, all, 1, 1, 0)
	})
}

// Behind a load balancer, the pulse speaks for one gateway only.
func TestAVersionIsAskedBeforeAConversationLeavesIt(t *testing.T) {
	for name, trouble := range map[string]func(*fake){
		"draining": func(f *fake) { f.with(func() { f.beat.Draining = true }) },
		"cut off":  func(f *fake) { f.with(func() { f.beat.Ready, f.beat.Serving = false, false }) },
		"frozen":   (*fake).freeze,
	} {
		synctest.Test(t, func(t *testing.T) {
			pulsing, healthy, trial := serving("m", "old"), serving("m", "old"), serving("m", "new")
			urls := direct(trial)
			urls["gateway1"] = func(r *http.Request) *fake {
				if r.URL.Path == "/pulse" {
					return pulsing
				}
				return healthy
			}
			p := newPoolWith(t, urls, Config{Shares: map[string]float64{"new": 0}})
			trouble(pulsing)
			time.Sleep(time.Second)
			places(t, p, 10)
			healthy.refuse(http.StatusTooManyRequests, "overloaded")
			_, err := tryRoute(t, p, "m", 0)
			if err == nil || trial.postCount() > 0 {
				t.Errorf("%s: the trial version took %d conversations, and the full one gave %v", name, trial.postCount(), err)
			}
			healthy.refuse(http.StatusServiceUnavailable, "no_live_stage")
			wantAbout(t, places(t, p, 10), 0, 10)
		})
	}
}

func TestAModelMayBeThatOfAGatewayThatHasNeverAnswered(t *testing.T) {
	for status, code := range map[int]string{http.StatusNotFound: CodeNoModel, http.StatusUnauthorized: "invalid_api_key"} {
		synctest.Test(t, func(t *testing.T) {
			other, absent := serving("a", "1"), serving("b", "2")
			other.refuse(status, code)
			absent.kill()
			if _, err := tryRoute(t, newPool(t, direct(other, absent)), "b", 0); !errors.Is(err, ErrUnreachable) {
				t.Errorf("got %v", err)
			}
		})
	}
}

func TestAnAddressThatNeverAnswersHidesNoUnknownModelForLong(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		only, nothing := serving("a", "1"), newFake()
		only.refuse(http.StatusNotFound, CodeNoModel)
		nothing.kill()
		p := newPoolWith(t, direct(only, nothing), Config{Patience: 5 * time.Second})
		time.Sleep(5 * time.Second)
		if _, err := tryRoute(t, p, "misspelt", 0); classify(err) != noModel {
			t.Errorf("got %v", err)
		}
	})
}
