package tuning

import (
	"errors"
	"io/fs"
	"runtime"
	"testing"
	"time"

	"golang.org/x/sys/unix"
)

func TestSlackReachesOtherThreads(t *testing.T) {
	const want = 123 * time.Microsecond
	slack := make(chan int)
	go func() {
		runtime.LockOSThread()
		for range 2 {
			got, _ := unix.PrctlRetInt(unix.PR_GET_TIMERSLACK, 0, 0, 0, 0)
			slack <- got
			<-slack
		}
	}()
	<-slack
	err := setTimerSlack(want)
	slack <- 0
	got := time.Duration(<-slack)
	close(slack)
	if errors.Is(err, fs.ErrPermission) {
		t.Skip("a program that uses cgo needs CAP_SYS_NICE")
	}
	if got != want {
		t.Errorf("another thread has a slack of %v, want %v (%v)", got, want, err)
	}
}
