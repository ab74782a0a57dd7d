package cputime

import (
	"bytes"
	"cmp"
	"os"
	"slices"
	"strconv"
	"sync"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

const (
	// New threads are looked for every listEvery, if the process has run for listAfter since.
	// An idle one starts none, and looking would be much of what it costs.
	listEvery = time.Second
	listAfter = 20 * time.Millisecond
	// Readings within readEvery are shared, for a process that has many stages and many threads.
	readEvery = 10 * time.Millisecond
)

// runQueue adds up the kernel's counts, which are kept for each thread. Go moves work between threads.
var runQueue struct {
	sync.Mutex
	threads          []*thread // the busiest at the last reading first
	listedAt, readAt time.Time
	ranAtListing     time.Duration
	total            Times
}

type thread struct {
	id           string
	fd           int
	total, since Times // at the last reading, and since the one before
}

func readRunQueue(ran time.Duration) Times {
	q := &runQueue
	q.Lock()
	defer q.Unlock()
	elapsed := time.Since(q.readAt)
	if elapsed < readEvery {
		return q.total
	}
	if time.Since(q.listedAt) > listEvery && (ran-q.ranAtListing > listAfter || len(q.threads) == 0) {
		q.listedAt, q.ranAtListing = time.Now(), ran
		q.threads = openNewThreads(q.threads)
	}
	q.threads = readBusyThreads(q.threads, ran-q.total.Ran)
	// Threads that hardly run, such as Go's monitor, mostly wait behind the process's own work.
	for _, t := range q.threads {
		if 4*t.since.Ran >= q.threads[0].since.Ran {
			q.total.Queued += min(t.since.Queued, elapsed) // it may not have been read for a while
			q.total.Waits += t.since.Waits
		}
	}
	q.total.Ran, q.readAt = ran, time.Now() // afterwards, or a slow reading would never be shared
	return q.total
}

// readBusyThreads reads threads until they explain most of the time that the process has run. One
// usually does, and reading them all took a tenth of the CPU of a stage with little to do.
func readBusyThreads(threads []*thread, ran time.Duration) []*thread {
	var explained time.Duration
	threads = slices.DeleteFunc(threads, func(t *thread) (ended bool) {
		t.since = Times{}
		if 4*explained > 3*ran {
			return false
		}
		if !t.read() {
			_ = unix.Close(t.fd)
			return true
		}
		explained += t.since.Ran
		return false
	})
	slices.SortStableFunc(threads, func(a, b *thread) int { return cmp.Compare(b.since.Ran, a.since.Ran) })
	return threads
}

func openNewThreads(threads []*thread) []*thread {
	entries, _ := os.ReadDir("/proc/self/task") // with no /proc, there are no counts
	for _, entry := range entries {
		id := entry.Name()
		if slices.ContainsFunc(threads, func(t *thread) bool { return t.id == id }) {
			continue
		}
		fd, err := unix.Open("/proc/self/task/"+id+"/schedstat", unix.O_RDONLY|unix.O_CLOEXEC, 0)
		if err == nil {
			t := &thread{id: id, fd: fd}
			t.read() // what it waited before now is no news
			threads = append(threads, t)
		}
	}
	return threads
}

// read takes the thread's three counts, and reports whether it still has them.
func (t *thread) read() bool {
	var buffer [64]byte
	// An ordinary system call would wake Go's monitor thread, which then costs several percent of the process's CPU.
	n, _, errno := unix.RawSyscall6(unix.SYS_PREAD64, uintptr(t.fd), uintptr(unsafe.Pointer(&buffer)), uintptr(len(buffer)), 0, 0, 0)
	if errno != 0 {
		return false
	}
	var counts [3]int64
	rest := bytes.TrimSpace(buffer[:n])
	for i := range counts {
		var field []byte
		field, rest, _ = bytes.Cut(rest, []byte(" "))
		counts[i], _ = strconv.ParseInt(string(field), 10, 64) // a missing count is 0
	}
	total := Times{Ran: time.Duration(counts[0]), Queued: time.Duration(counts[1]), Waits: counts[2]}
	t.total, t.since = total, total.Since(t.total)
	return true
}
