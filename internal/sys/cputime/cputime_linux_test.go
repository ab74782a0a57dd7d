package cputime

import (
	"os"
	"runtime"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/sys/unix"
)

func TestThreadsThatShareACoreWaitForIt(t *testing.T) {
	if _, err := os.Stat("/proc/self/schedstat"); err != nil {
		t.Skip("this kernel does not count run-queue time")
	}
	const threads, length = 3, 300 * time.Millisecond
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(threads + 1))
	var allowed, one unix.CPUSet
	if err := unix.SchedGetaffinity(0, &allowed); err != nil {
		t.Fatal(err)
	}
	for core := 0; one.Count() == 0; core++ {
		if allowed.IsSet(core) {
			one.Set(core)
		}
	}
	var pinned, running sync.WaitGroup
	pinned.Add(threads)
	var stop atomic.Bool
	for range threads {
		running.Go(func() {
			runtime.LockOSThread() // so the thread ends with the goroutine
			if err := unix.SchedSetaffinity(0, &one); err != nil {
				t.Error(err)
			}
			pinned.Done()
			for !stop.Load() {
				_ = time.Now()
			}
		})
	}
	pinned.Wait()
	runQueue.listedAt = time.Time{}
	before := Read()
	time.Sleep(length)
	got := Read().Since(before)
	stop.Store(true)
	running.Wait()
	if got.Ran <= 0 || got.Queued < got.Ran || got.Waits == 0 {
		t.Errorf("got %+v, want about twice as long in the queue as on the core", got)
	}
}

func BenchmarkRead(b *testing.B) {
	for b.Loop() {
		Read()
	}
}

func TestIdleCountsOnlyAllowedCores(t *testing.T) {
	const stat = "cpu  9 9 9 900 90 0 0 7\ncpu0 3 3 3 100 10 0 0 1\ncpu1 3 3 3 300 30 0 0 2\ncpu2 3 3 3 500 50 0 0 4\nintr 1 2 3 4 5 6\n"
	if got := idleIn(stat, func(core int) bool { return core != 1 }); got != 6600*time.Millisecond {
		t.Errorf("got %v", got)
	}
	if Idle() == 0 {
		t.Error("this machine's idle time is unknown")
	}
}
