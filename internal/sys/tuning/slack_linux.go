package tuning

import (
	"errors"
	"fmt"
	"os"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

// setTimerSlack lets the kernel end every thread's sleeps late. New threads inherit that.
func setTimerSlack(slack time.Duration) error {
	_, _, errno := syscall.AllThreadsSyscall(unix.SYS_PRCTL, unix.PR_SET_TIMERSLACK, uintptr(slack), 0)
	if errno == 0 {
		return nil
	}
	// A program that uses cgo has only this way, which needs CAP_SYS_NICE.
	threads, err := os.ReadDir("/proc/self/task")
	for _, thread := range threads {
		err = errors.Join(err, os.WriteFile("/proc/"+thread.Name()+"/timerslack_ns", fmt.Append(nil, int64(slack)), 0))
	}
	return err
}
