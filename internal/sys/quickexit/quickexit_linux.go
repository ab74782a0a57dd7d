package quickexit

import (
	"errors"
	"math"
	"os"
	"runtime"
	"slices"
	"strconv"
	"strings"
	"time"

	"golang.org/x/sys/unix"
)

// The last thread to exit frees the memory, and only then lets go of its table of files. So one thread gets
// a table with no connection in it, and is made slow to exit. The other threads' table then closes without it.

const (
	// watches is how many times the thread waits for one file. Undoing them as it wakes takes about a millisecond.
	watches = 8192
	// These put the thread behind others that want its core. If it were much nicer, a busy core would put off the exit for seconds.
	slice, niceness = 100 * time.Millisecond, 5
)

// prepare starts two such threads. On busy cores, one alone was too quick in a sixth of all kills, and two in a twentieth.
func prepare() {
	startLingerer()
	startLingerer()
}

func startLingerer() {
	ready := make(chan struct{})
	time.Sleep(time.Nanosecond) // has the runtime open its own files, which every thread must have
	onOwnThread(func() {
		err := leaveFiles(unix.Stderr)
		close(ready)
		if err == nil {
			lingerAtExit()
		}
	})
	<-ready
}

func goWithOnly(file *os.File, work func()) {
	onOwnThread(func() {
		if raw, err := file.SyscallConn(); err == nil {
			_ = raw.Control(func(fd uintptr) { _ = leaveFiles(int(fd)) })
		}
		work()
	})
}

// onOwnThread starts work on a thread that ends with it. That is never the main one, whose files /proc/self shows.
func onOwnThread(work func()) {
	started := make(chan struct{})
	go func() {
		runtime.LockOSThread()
		if unix.Gettid() == unix.Getpid() {
			onOwnThread(work)
			work = runtime.UnlockOSThread
		}
		close(started)
		work()
	}()
	<-started
}

// leaveFiles gives the thread a table with only the standard streams, the runtime's files and one more.
func leaveFiles(kept int) error {
	if err := unix.CloseRange(math.MaxInt32, math.MaxInt32, unix.CLOSE_RANGE_UNSHARE); err != nil { // containers forbid unshare
		return err
	}
	const folder = "/proc/thread-self/fd/"
	files, err := os.ReadDir(folder)
	for _, file := range files {
		fd, _ := strconv.Atoi(file.Name())
		if target, _ := os.Readlink(folder + file.Name()); fd > unix.Stderr && fd != kept && !strings.HasPrefix(target, "anon_inode:[event") {
			_ = unix.Close(fd) // it may be the folder's own, which is closed already
		}
	}
	return err
}

func lingerAtExit() {
	var limit unix.Rlimit
	never, err := unix.Eventfd(0, 0)
	if err != nil || unix.Getrlimit(unix.RLIMIT_NOFILE, &limit) != nil {
		return
	}
	_ = unix.SchedSetAttr(0, &unix.SchedAttr{Policy: unix.SCHED_BATCH, Nice: niceness, Runtime: uint64(slice)}, 0) // without it, the thread is last less often
	waits := slices.Repeat([]unix.PollFd{{Fd: int32(never), Events: unix.POLLIN}}, int(min(watches, limit.Cur)))
	for err = unix.EINTR; errors.Is(err, unix.EINTR); {
		_, err = unix.Poll(waits, -1)
	}
}
