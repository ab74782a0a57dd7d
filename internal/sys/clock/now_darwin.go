package clock

import "golang.org/x/sys/unix"

// Now reads the clock.
func Now() Time {
	var ts unix.Timespec
	// On macOS this clock counts through sleep. The call cannot fail.
	_ = unix.ClockGettime(unix.CLOCK_MONOTONIC_RAW, &ts)
	return Time(ts.Nano())
}
