package clock

import (
	"os"
	"runtime"
	"syscall"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// Alarm wakes one goroutine at a time of this clock.
//
// It is a timerfd. Go's own timers are up to a millisecond late in an idle process, which adds up
// over a pipeline, and each also wakes the runtime's monitor thread.
type Alarm struct {
	file *os.File
	raw  syscall.RawConn
	fd   uintptr
}

// NewAlarm returns an alarm that is not set.
func NewAlarm() (*Alarm, error) {
	fd, err := unix.TimerfdCreate(unix.CLOCK_BOOTTIME, unix.TFD_NONBLOCK|unix.TFD_CLOEXEC)
	if err != nil {
		return nil, os.NewSyscallError("timerfd_create", err)
	}
	a := &Alarm{file: os.NewFile(uintptr(fd), "alarm"), fd: uintptr(fd)}
	a.raw, err = a.file.SyscallConn()
	return a, err
}

// Set replaces the time of the alarm. It must not be called after Close.
// While a time daemon speeds the kernel's timers up, it goes off early by that share of the wait.
func (a *Alarm) Set(at Time) { a.set(0, max(at, 0)-Now()) }

func (a *Alarm) set(flags uintptr, value time.Duration) {
	spec := unix.ItimerSpec{Value: unix.NsecToTimespec(int64(max(value, 1)))} // zero would mean never
	// It fails only for a bad descriptor or time.
	_, _, _ = unix.RawSyscall6(unix.SYS_TIMERFD_SETTIME, a.fd, flags, uintptr(unsafe.Pointer(&spec)), 0, 0, 0)
}

// Wait returns true when the alarm goes off, and false once it is closed.
func (a *Alarm) Wait() bool { return a.raw.Read(expired) == nil }

func expired(fd uintptr) bool {
	var count uint64
	_, _, errno := unix.RawSyscall(unix.SYS_READ, fd, uintptr(unsafe.Pointer(&count)), unsafe.Sizeof(count))
	return errno == 0
}

// Yield lets goroutines run whose sockets have data. runtime.Gosched does not: with one thread,
// Go looks at the network only when every goroutine waits.
func (a *Alarm) Yield() {
	set := false
	_ = a.raw.Read(func(uintptr) bool {
		if set = !set; set {
			a.set(unix.TFD_TIMER_ABSTIME, 0)
		}
		return !set
	})
	runtime.Gosched() // behind whatever the same poll made ready
}

// AllowPreemption wakes the runtime's monitor thread, which interrupts a goroutine that runs for
// long. It sleeps through a process that makes only raw system calls.
func (*Alarm) AllowPreemption() { _, _, _ = unix.Syscall(unix.SYS_GETPID, 0, 0, 0) }

// Close frees the alarm and ends Wait.
func (a *Alarm) Close() { _ = a.file.Close() }
