package clock_test

import (
	"runtime"
	"testing"
	"time"

	"fernhollow.example/baton/internal/sys/clock"
)

func newAlarm(t *testing.T) *clock.Alarm {
	t.Helper()
	alarm, err := clock.NewAlarm()
	if err != nil {
		t.Fatal(err)
	}
	return alarm
}

func TestAnAlarmGoesOffAtItsLastSettingAndNeverEarly(t *testing.T) {
	alarm := newAlarm(t)
	defer alarm.Close()
	const soon = 20 * time.Millisecond
	for _, earlier := range []clock.Time{clock.Never, 0, -time.Hour} {
		alarm.Set(earlier)
		time.Sleep(soon) // one that has gone off unheard is replaced too
		at := clock.Now() + soon
		alarm.Set(at)
		if !alarm.Wait() || clock.Now() < at {
			t.Errorf("after a setting of %v, the alarm was %v early", earlier, at-clock.Now())
		}
	}
}

// To the kernel, a time of zero means "never".
func TestAnAlarmInThePastGoesOff(t *testing.T) {
	alarm := newAlarm(t)
	defer time.AfterFunc(10*time.Second, alarm.Close).Stop()
	for _, at := range []clock.Time{clock.Now(), 0, -time.Hour} {
		if alarm.Set(at); !alarm.Wait() {
			t.Fatalf("an alarm at %v never went off", at)
		}
	}
	alarm.Close()
}

func TestCloseEndsAWait(t *testing.T) {
	alarm := newAlarm(t)
	alarm.Set(clock.Never)
	time.AfterFunc(20*time.Millisecond, alarm.Close)
	if alarm.Wait() {
		t.Error("the alarm went off")
	}
}

func TestYieldLetsAWaitingGoroutineRunOnOneThread(t *testing.T) {
	if runtime.GOOS != "linux" {
		t.Skip("only Linux's Yield polls")
	}
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	turns, other := newAlarm(t), newAlarm(t)
	defer turns.Close()
	defer other.Close()
	woke := make(chan bool, 1)
	go func() { woke <- other.Wait() }()
	time.Sleep(20 * time.Millisecond)

	other.Set(0)
	for range 10 { // far less than the 10 ms after which the runtime would poll by itself
		turns.Yield()
	}
	if len(woke) == 0 {
		t.Error("a goroutine whose descriptor was ready did not run")
	}
}

func TestOnlyAForwardJumpOfTheWallClockIsReported(t *testing.T) {
	var detector clock.JumpDetector
	wall, now := time.Unix(1e9, 0), clock.Time(0)
	for _, step := range []struct{ wall, own, want time.Duration }{
		{0, 0, 0},
		{550 * time.Millisecond, 500 * time.Millisecond, 0},
		{66 * time.Second, time.Minute, 0},
		{-time.Hour, time.Second, 0},
		{31 * time.Second, time.Second, 30 * time.Second},
	} {
		wall, now = wall.Add(step.wall), now+step.own
		if got := detector.Observe(wall, now); got != step.want {
			t.Errorf("%+v: got %v", step, got)
		}
	}
}
