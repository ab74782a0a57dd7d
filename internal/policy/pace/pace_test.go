package pace_test

import (
	"testing"
	"time"

	"fernhollow.example/baton/internal/policy/pace"
	"fernhollow.example/baton/internal/runtime/clock"
)

const start = time.Hour

// observe gives a budget the same delay every 10 ms for some time, and returns when that is over.
func observe(b *pace.Budget, delay, length time.Duration, now clock.Time) clock.Time {
	for end := now + length; now < end; now += 10 * time.Millisecond {
		b.Observe(delay, now)
	}
	return now
}

func TestBudgetShrinksUnderDelayAndRecovers(t *testing.T) {
	var b pace.Budget
	idle := [3]int{b.Window(pace.Needed), b.Window(pace.Standby), b.Window(pace.Rebalance)}
	if b.Share() != 0.5 || idle[0] <= idle[1] || idle[1] <= idle[2] || idle[2] == 0 {
		t.Errorf("a new budget has the share %v and the windows %v", b.Share(), idle)
	}
	now := observe(&b, 20*time.Millisecond, 500*time.Millisecond, start)
	if b.Share() != 1.0/64 || b.Window(pace.Rebalance) != 0 || b.Window(pace.Standby) == 0 || pace.Calm(b.Delay()) {
		t.Errorf("under delay, the share is %v: want the least, at which standbys go on and rebalancing stops", b.Share())
	}
	if observe(&b, time.Millisecond, time.Second, now); b.Share() != 0.5 || !pace.Calm(b.Delay()) {
		t.Errorf("a second later, the share is %v and the delay %v", b.Share(), b.Delay())
	}
}

func TestOneFreezeOnlyHalvesTheShare(t *testing.T) {
	var b pace.Budget
	now := observe(&b, 0, time.Second, start) + 5*time.Second
	if b.Observe(5*time.Second, now); b.Share() != 0.25 || b.Delay() > 50*time.Millisecond {
		t.Errorf("the share is %v and the delay %v", b.Share(), b.Delay())
	}
}

func TestSpendingKeepsToTheShare(t *testing.T) {
	var b pace.Budget
	const piece = 2 * time.Millisecond
	var worked time.Duration
	for now := start; now < start+time.Second; now = max(now, b.FreeAt()) {
		now, worked = now+piece, worked+piece
		b.Spend(piece, 0, now)
	}
	if worked != 500*time.Millisecond {
		t.Errorf("it worked for %v of a second, want half", worked)
	}
}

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
