package clock

import (
	"unsafe"

	"golang.org/x/sys/unix"
)

// Now reads the clock.
func Now() Time {
	var ts unix.Timespec
	// A raw call, because an ordinary one wakes the runtime's monitor thread. It cannot fail.
	_, _, _ = unix.RawSyscall(unix.SYS_CLOCK_GETTIME, unix.CLOCK_BOOTTIME, uintptr(unsafe.Pointer(&ts)), 0)
	return Time(ts.Nano())
}
