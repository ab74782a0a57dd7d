package resume

import (
	"context"
	"errors"
	"net/http"
	"testing"
	"testing/synctest"
	"time"
)

// slowToAccept is a gateway that takes long over each post, and may say so in its pulse.
type slowToAccept struct {
	*fake
	delay  int // seconds
	admits bool
}

func (s slowToAccept) RoundTrip(r *http.Request) (*http.Response, error) {
	for waited := 0; r.Method == http.MethodPost && waited < s.delay; waited++ {
		if s.admits {
			s.with(func() { s.beat.Waited = waited })
		}
		if !s.wait(r.Context(), time.Second) {
			return nil, context.Cause(r.Context())
		}
	}
	return s.fake.RoundTrip(r)
}

func TestARequestThatItsGatewayIsWorkingOnIsNotSentAgain(t *testing.T) {
	for _, admits := range []bool{true, false} {
		synctest.Test(t, func(t *testing.T) {
			p, err := NewPool(Config{URLs: []string{"http://gateway0"}, HTTPClient: &http.Client{Transport: slowToAccept{newFake(), 50, admits}}})
			if err != nil {
				t.Fatal(err)
			}
			defer p.Close()
			s, err := tryOpen(t, p)
			if (err == nil) != admits {
				t.Fatalf("whether the pulse tells of the request is %v, and the error is %v", admits, err)
			}
			if admits {
				wantWhole(t, s, 0)
			}
		})
	}
}

func TestALineOfThePulseDeniesOnlyTheRequestsOfItsPart(t *testing.T) {
	g := &gateway{state: beating, beat: beat{Waited: 9, Waiting: []uint32{4}, Part: 1, Parts: 3}}
	for mark, want := range map[uint32]bool{4: true, 5: true, 7: false} {
		c := &connection{gateway: g}
		if c.mark.Store(mark); c.waitsInLine() != want {
			t.Errorf("whether %d may be in line is %v", mark, !want)
		}
	}
}

func TestAStreamThatEveryGatewayCutsBeforeATokenEnds(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFake()
		f.gap, f.cutsAfter = time.Hour, 10*time.Second
		began := time.Now()
		_, err := drain(open(t, newPool(t, direct(f))))
		if _, lost := errors.AsType[*LostError](err); !lost {
			t.Errorf("got %v", err)
		}
		wantBetween(t, time.Since(began), 40*time.Second, 70*time.Second)
	})
}

func TestAPromptThatEndsTokenizersIsNotTakenToEveryGateway(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		gateways, posts := []*fake{newFake(), newFake(), newFake(), newFake()}, 0
		p := newPool(t, direct(gateways...))
		for _, f := range gateways {
			f.refuse(http.StatusServiceUnavailable, codeNoTokenizer)
		}
		_, err := tryOpen(t, p)
		wantStatus(t, err, http.StatusServiceUnavailable)
		for _, f := range gateways {
			posts += f.postCount()
		}
		if posts != 2 {
			t.Errorf("it went to %d gateways", posts)
		}
	})
}

func TestOnlyAnotherGatewayThatAnswersIsAChoice(t *testing.T) {
	one := gateway{state: beating, ip: "10.0.0.1", process: "a"}
	for story, test := range map[string]struct {
		other *gateway
		want  bool
	}{
		"another gateway":                  {&gateway{state: beating, process: "b"}, true},
		"a load balancer with no pulse":    {&gateway{state: pulseless}, true},
		"a URL that has yet to answer":     {&gateway{state: unknown}, true},
		"a name's stand-in":                {&gateway{state: beating, retired: true}, false},
		"a gateway that is down":           {&gateway{state: down}, false},
		"an address that has not answered": {&gateway{state: unknown, ip: "::1"}, false},
		"the same gateway's other address": {&gateway{state: beating, ip: "::1", process: "a"}, false},
	} {
		w := &watch{gateways: []*gateway{&one, test.other}}
		if got := w.hasChoice(""); got != test.want {
			t.Errorf("beside %s, got %v", story, got)
		}
	}
}

func TestAStreamStaysIfBothURLsLeadToOneGateway(t *testing.T) {
	for other, want := range map[string]bool{"a": true, "b": false} {
		synctest.Test(t, func(t *testing.T) {
			first, second := newFake(), newFake()
			first.process, second.process = "a", other
			wantWhole(t, open(t, newPool(t, direct(first, second))), 0)
			if stays := first.stays || second.stays; stays != want {
				t.Errorf("with processes a and %s, whether the stream stays is %v", other, stays)
			}
		})
	}
}
