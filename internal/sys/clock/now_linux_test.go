package clock

import (
	"testing"
	"time"

	"golang.org/x/sys/unix"
)

func TestTheClockIsTheRawOnePlusSuspends(t *testing.T) {
	suspended := measureSuspended()
	before := read(unix.CLOCK_MONOTONIC_RAW)
	now := Now() - suspended
	after := read(unix.CLOCK_MONOTONIC_RAW)
	if now < before-leastSuspend || now > after+leastSuspend {
		t.Errorf("the clock less suspends reads %v, between raw readings of %v and %v", now, before, after)
	}
}

func TestASuspendCountsAtOnceAndAStepOfTheWallClockDoesNot(t *testing.T) {
	const noise = 100 * time.Nanosecond
	var cache suspendCache
	for _, step := range []struct {
		what                     string
		wallLead, measured, want time.Duration
	}{
		{"the start", 0, time.Hour, time.Hour},
		{"no jump, so no measuring", noise, 0, time.Hour},
		{"a step of the wall clock", -time.Minute, time.Hour + noise, time.Hour},
		{"a suspend", 0, time.Hour + time.Minute, time.Hour + time.Minute},
	} {
		if got := cache.total(step.wallLead, func() time.Duration { return step.measured }); got != step.want {
			t.Errorf("%s: got %v, want %v", step.what, got, step.want)
		}
	}
}
