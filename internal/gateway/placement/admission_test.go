package placement_test

import (
	"errors"
	"testing"
	"time"

	"fernhollow.example/baton/internal/gateway/placement"
	"fernhollow.example/baton/internal/wire"
)

// ask routes a prompt that takes some time through two replicas, all of whose holders are as load leaves them.
func ask(own time.Duration, request placement.Request, load func(*wire.Report)) error {
	fleet, holders := newFleet(2, 0, 1, oneHost)
	for _, h := range holders {
		load(&h.Report)
	}
	fleet.Survey(now)
	request.Known = int(own / holders[0].Report.Pace)
	request.Expected, request.Positions = request.Known+10, request.Known+10
	_, err := fleet.Route(make([]*placement.Holder, stages), &request, now)
	return err
}

func TestPromptsAreAdmittedByTheirWait(t *testing.T) {
	const ms, short, long = time.Millisecond, 50 * time.Millisecond, 5 * time.Second
	for _, test := range []struct {
		name                               string
		own, shortWait, longWait, standing time.Duration
		request                            placement.Request
		retryAfter                         time.Duration // 0 if it is admitted
	}{
		{name: "a burst", own: short, shortWait: 2000 * ms},
		{name: "too large a burst", own: short, shortWait: 4100 * ms, retryAfter: 2000 * ms},
		{name: "a queued prompt behind a few slow ones", own: 500 * ms, shortWait: 8000 * ms, request: placement.Request{Queued: true}},
		{name: "one that has not been queued", own: 500 * ms, shortWait: 8000 * ms, retryAfter: 5900 * ms},
		{name: "a queued prompt behind many quick ones", own: short, shortWait: 4100 * ms, request: placement.Request{Queued: true}, retryAfter: 2000 * ms},
		{name: "a queued prompt that might stall", own: 500 * ms, shortWait: 11000 * ms, request: placement.Request{Queued: true}, retryAfter: 8900 * ms},
		{name: "a queued prompt in an overload", own: 500 * ms, shortWait: 8000 * ms, request: placement.Request{Queued: true, Overload: 1}, retryAfter: 5900 * ms},
		{name: "or in another gateway's", own: 500 * ms, shortWait: 8000 * ms, standing: 50 * ms, request: placement.Request{Queued: true}, retryAfter: 6000 * ms},
		{name: "a short queue that stands", own: short, shortWait: 600 * ms, standing: 600 * ms},
		{name: "an overload", own: short, shortWait: 800 * ms, standing: 700 * ms, retryAfter: 100 * ms},
		{name: "a long prompt in an overload", own: long, shortWait: 800 * ms, standing: 700 * ms, retryAfter: 100 * ms},
		{name: "a modest client in an overload", own: short, shortWait: 2500 * ms, standing: 2500 * ms, request: placement.Request{Leeway: 1}},
		{name: "a modest client behind too much", own: short, shortWait: 4150 * ms, request: placement.Request{Leeway: 1}, retryAfter: 1000 * ms},
		{name: "a short prompt passes long ones", own: short, longWait: time.Minute},
		{name: "a long prompt behind two others", own: long, longWait: 2 * long},
		{name: "a long prompt behind three", own: long, longWait: 3 * long, retryAfter: 2900 * ms},
		{name: "a long prompt while work is refused", own: long, longWait: long, request: placement.Request{Overload: 1}, retryAfter: 2900 * ms},
		{name: "a long prompt passes a far longer one", own: long / 2, longWait: time.Minute},
		{name: "but not while work is refused", own: long / 2, longWait: long, request: placement.Request{Overload: 1}, retryAfter: 2900 * ms},
		{name: "a modest client's long prompt in an overload", own: long, longWait: long, request: placement.Request{Overload: 1, Leeway: 1}},
	} {
		err := ask(test.own, test.request, func(r *wire.Report) {
			r.Backlog = max(test.shortWait, test.longWait)
			r.Waits[0], r.Waits[wire.PromptSize(long)], r.Standing = test.shortWait, test.longWait, test.standing
		})
		var retryAfter time.Duration
		if refusal, ok := errors.AsType[*placement.OverloadedError](err); ok {
			retryAfter = refusal.RetryAfter
		}
		if retryAfter != test.retryAfter || (err == nil) != (retryAfter == 0) {
			t.Errorf("%s: got %v and a retry after %v, want one after %v", test.name, err, retryAfter, test.retryAfter)
		}
	}
}

func TestAnOverloadLeavesATenthOfMemory(t *testing.T) {
	for _, test := range []struct {
		percent int64
		request placement.Request
		want    error
	}{
		{99, placement.Request{}, nil},
		{89, placement.Request{Overload: 1}, nil},
		{91, placement.Request{Overload: 1}, placement.ErrOverloaded},
		{99, placement.Request{Overload: 1, Leeway: 1}, nil},
		{100, placement.Request{Overload: 1, Leeway: 1}, placement.ErrOverloaded},
	} {
		err := ask(time.Millisecond, test.request, func(r *wire.Report) { r.Reserved = r.Memory * test.percent / 100 })
		if !errors.Is(err, test.want) {
			t.Errorf("%d%% full, %+v got %v, want %v", test.percent, test.request, err, test.want)
		}
	}
}

func TestSiblingsNeedRoomTogetherAndAskingTakesNone(t *testing.T) {
	fleet, holders := newFleet(2, 0, 1, oneHost)
	fleet.Survey(now)
	positions := int(900 * time.Millisecond / holders[0].Report.Pace)
	for _, siblings := range []int{15, 3, 15, 3} {
		err := fleet.AdmitsSiblings(&placement.Request{Known: positions, Expected: positions + 10, Positions: positions + 10, Siblings: siblings}, now)
		if errors.Is(err, placement.ErrOverloaded) != (siblings == 15) {
			t.Errorf("with %d siblings: %v", siblings, err)
		}
	}
}
