package pace_test

import (
	"testing"
	"time"

	"fernhollow.example/baton/internal/base/pace"
)

const start = time.Hour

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

// copyFor has a sender use all of its rate for some time, on round trips that queue for a delay.
func copyFor(r *pace.Rate, delay, exposed, length, now time.Duration) (bytes int, end time.Duration) {
	const piece = 16 << 10
	for end = now + length; now < end; now = max(now, r.FreeAt(pace.Sending)) {
		r.Observe(delay, exposed, now)
		r.Spend(pace.Sending, piece, 0, now)
		bytes += piece
	}
	return bytes, end
}

func TestRateFollowsDelay(t *testing.T) {
	const produced, least = 50 << 20, 2 << 20
	for _, test := range []struct {
		name           string
		delay, exposed time.Duration
		want           int
	}{
		{"no queue", time.Millisecond, 0, 2 * produced},
		{"a queue", 10 * time.Millisecond, 0, least},
		{"a queue, and much at stake", 10 * time.Millisecond, time.Second, 2 * produced},
		{"a queue that would delay heartbeats", 30 * time.Millisecond, time.Hour, least},
	} {
		r := pace.Rate{Produced: produced}
		_, now := copyFor(&r, test.delay, test.exposed, 3*time.Second, start)
		if got, _ := copyFor(&r, test.delay, test.exposed, time.Second, now); got < test.want*95/100 || got > test.want*105/100 {
			t.Errorf("with %s, it sent %d bytes in a second, want %d", test.name, got, test.want)
		}
	}
}

func TestJitterDoesNotHoldTheRateDown(t *testing.T) {
	const produced, batch, copies = 10 << 20, 128 << 10, 16
	r := pace.Rate{Produced: produced}
	_, now := copyFor(&r, time.Second, 0, time.Second, start) // down to its floor
	for trip := range 2000 {
		var delay time.Duration
		if trip%3 == 0 {
			delay = 30 * time.Millisecond
		}
		for range copies {
			r.Observe(delay, 0, now)
		}
		r.Spend(pace.Receiving, batch, 0, now)
		now = r.FreeAt(pace.Receiving)
	}
	if r.BytesPerSecond() < produced {
		t.Errorf("with a third of the round trips late, the rate is %.0f bytes a second", r.BytesPerSecond())
	}
}

func TestOneLongQueuePausesCopiesAndLeavesTheRate(t *testing.T) {
	r := pace.Rate{Produced: 1 << 30}
	before := r.BytesPerSecond()
	r.Observe(45*time.Millisecond, 0, start)
	want := start + 25*time.Millisecond
	if r.FreeAt(pace.Sending) != want || r.FreeAt(pace.Receiving) != want || r.FreeAt(pace.Loading) > start || r.BytesPerSecond() != before {
		t.Errorf("got %+v, want copies to wait for 25 ms", r)
	}
}

func TestUnusedRateIsNotSavedForABurst(t *testing.T) {
	r := pace.Rate{Produced: 1 << 30}
	_, now := copyFor(&r, 0, 0, 2*time.Second, start)
	earned := r.BytesPerSecond()
	for end := now + 10*time.Second; now < end; now += 50 * time.Millisecond {
		r.Observe(0, 0, now)
	}
	if r.BytesPerSecond() > earned/10 {
		t.Errorf("of %.0f bytes a second, %.0f are left after 10 s of rest", earned, r.BytesPerSecond())
	}
}
