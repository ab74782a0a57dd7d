package pace_test

import (
	"testing"
	"time"

	"fernhollow.example/baton/internal/base/pace"
)

const (
	start   = time.Hour
	carried = 1 << 30 // bytes a second
)

func TestStandingDelayIgnoresABurst(t *testing.T) {
	s, now := pace.Standing{Period: 100 * time.Millisecond}, start
	for _, step := range []struct{ delay, length, want time.Duration }{
		{time.Millisecond, time.Second, time.Millisecond},
		{time.Second, 80 * time.Millisecond, time.Millisecond},
		{time.Second, 200 * time.Millisecond, time.Second},
		{time.Millisecond, 10 * time.Millisecond, time.Millisecond},
	} {
		for end := now + step.length; now < end; now += 10 * time.Millisecond {
			s.Observe(step.delay, now)
		}
		if got := s.Delay(now); got != step.want {
			t.Errorf("after %v of %v, got %v, want %v", step.length, step.delay, got, step.want)
		}
	}
	if got := s.Delay(now + 2*s.Period); got != 0 {
		t.Errorf("with no more samples, got %v", got)
	}
}

// copyFor has a sender use all of its rate for some time, up to what its path carries, on round trips that are all alike.
func copyFor(r *pace.Rate, trip pace.Trip, length, now time.Duration) (bytes int, end time.Duration) {
	const piece = 128 << 10
	for end = now + length; now < end; now = max(now+time.Second*piece/carried, r.FreeAt(pace.Sending)) {
		r.Observe(trip, now)
		r.Spend(pace.Sending, piece, 0, now)
		bytes += piece
	}
	return bytes, end
}

func TestRateFollowsDelay(t *testing.T) {
	const least = 2 << 20
	for _, test := range []struct {
		name string
		trip pace.Trip
		want int
	}{
		{"no queue", pace.Trip{Queueing: time.Millisecond}, carried},
		{"a queue", pace.Trip{Queueing: 10 * time.Millisecond}, least},
		{"a queue, and much at stake", pace.Trip{Queueing: 10 * time.Millisecond, Exposed: time.Second}, carried},
		{"a queue that would delay heartbeats", pace.Trip{Queueing: 30 * time.Millisecond, Exposed: time.Hour}, least},
	} {
		var r pace.Rate
		_, now := copyFor(&r, test.trip, 4*time.Second, start)
		if got, _ := copyFor(&r, test.trip, 2*time.Second, now); got/2 < test.want*95/100 || got/2 > test.want*105/100 {
			t.Errorf("with %s, it sent %d bytes in a second, want %d", test.name, got/2, test.want)
		}
	}
}

func TestRateReachesAFreePathsSpeedAtOnceAndGoesNoFurther(t *testing.T) {
	var r pace.Rate
	trip := pace.Trip{Quickest: 3 * time.Millisecond}
	_, now := copyFor(&r, trip, 250*time.Millisecond, start)
	if r.BytesPerSecond() < carried {
		t.Errorf("after 250 ms, the rate is %.0f bytes a second", r.BytesPerSecond())
	}
	if copyFor(&r, trip, 5*time.Second, now); r.BytesPerSecond() > 2*carried {
		t.Errorf("the rate has grown to %.0f bytes a second, on a path that carries %d", r.BytesPerSecond(), carried)
	}
}

// The second piece of a turn always waits for the first, if only for a nanosecond.
func TestPiecesThatGoTogetherDoNotRaiseTheRateForEver(t *testing.T) {
	const piece = 500 << 10
	var r pace.Rate
	for now := start; now < start+2*time.Second; now = max(now+2*time.Millisecond, r.FreeAt(pace.Sending)) {
		r.Spend(pace.Sending, piece, 0, now)
		r.Spend(pace.Sending, piece, 0, now)
		r.Observe(pace.Trip{}, now)
	}
	if r.BytesPerSecond() > 20e9 {
		t.Errorf("the rate has grown to %.0f bytes a second, which a queue would take long to halve away", r.BytesPerSecond())
	}
}

func TestWindowIsTheRateTimesTheRoundTrip(t *testing.T) {
	const quickest, every, piece = 10 * time.Millisecond, time.Millisecond, 1 << 20
	var w pace.Window
	now := start
	for ; now < start+time.Second; now += every {
		w.Confirm(piece, quickest, now)
	}
	if got, onTheirWay := w.Bytes(quickest, now), int(quickest/every)*piece; got < 2*onTheirWay || got > 3*onTheirWay {
		t.Errorf("got %d bytes, want two or three times the %d that are on their way", got, onTheirWay)
	}
	if got := w.Bytes(quickest, now+time.Second); got > 0 {
		t.Errorf("after a second of rest, got %d bytes", got)
	}
}

func TestJitterDoesNotHoldTheRateDown(t *testing.T) {
	const enough, batch, copies = 10 << 20, 128 << 10, 16
	var r pace.Rate
	_, now := copyFor(&r, pace.Trip{Queueing: time.Second}, time.Second, start) // down to its floor
	for trip := range 2000 {
		var delay time.Duration
		if trip%3 == 0 {
			delay = 30 * time.Millisecond
		}
		for range copies {
			r.Observe(pace.Trip{Queueing: delay}, now)
		}
		r.Spend(pace.Receiving, batch, 0, now)
		now = r.FreeAt(pace.Receiving)
	}
	if r.BytesPerSecond() < enough {
		t.Errorf("with a third of the round trips late, the rate is %.0f bytes a second", r.BytesPerSecond())
	}
}

func TestOneLongQueuePausesCopiesAndLeavesTheRate(t *testing.T) {
	var r pace.Rate
	before := r.BytesPerSecond()
	r.Observe(pace.Trip{Queueing: 45 * time.Millisecond}, start)
	want := start + 25*time.Millisecond
	if r.FreeAt(pace.Sending) != want || r.FreeAt(pace.Receiving) != want || r.FreeAt(pace.Loading) > start || r.BytesPerSecond() != before {
		t.Errorf("got %+v, want copies to wait for 25 ms", r)
	}
}

func TestUnusedRateIsNotSavedForABurst(t *testing.T) {
	var r pace.Rate
	_, now := copyFor(&r, pace.Trip{}, 2*time.Second, start)
	earned := r.BytesPerSecond()
	for end := now + 10*time.Second; now < end; now += 50 * time.Millisecond {
		r.Observe(pace.Trip{}, now)
	}
	if r.BytesPerSecond() > earned/10 {
		t.Errorf("of %.0f bytes a second, %.0f are left after 10 s of rest", earned, r.BytesPerSecond())
	}
}
