package cputime

import (
	"bytes"
	"os"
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
var runQueue = struct {
	sync.Mutex
	threads          map[string]*thread
	listedAt, readAt time.Time
	ranAtListing     time.Duration
	total            Times
}{threads: map[string]*thread{}}

type thread struct {
	fd           int
	total, since Times // at the last reading, and since the one before
}

func readRunQueue(ran time.Duration) Times {
	q := &runQueue
	q.Lock()
	defer q.Unlock()
	if time.Since(q.readAt) < readEvery {
		return q.total
	}
	if time.Since(q.listedAt) > listEvery && (ran-q.ranAtListing > listAfter || len(q.threads) == 0) {
		q.listedAt, q.ranAtListing = time.Now(), ran
		openNewThreads(q.threads)
	}
	var busiest time.Duration
	for id, t := range q.threads {
		if !t.read() {
			_ = unix.Close(t.fd) // the thread has ended
			delete(q.threads, id)
		}
		busiest = max(busiest, t.since.Ran)
	}
	// Threads that hardly run, such as Go's monitor, mostly wait behind the process's own work.
	for _, t := range q.threads {
		if 4*t.since.Ran >= busiest {
			q.total.Queued += t.since.Queued
			q.total.Waits += t.since.Waits
		}
	}
	q.readAt = time.Now() // afterwards, or a slow reading would never be shared
	return q.total
}

func openNewThreads(threads map[string]*thread) {
	entries, _ := os.ReadDir("/proc/self/task") // with no /proc, there are no counts
	for _, entry := range entries {
		id := entry.Name()
		if threads[id] != nil {
			continue
		}
		fd, err := unix.Open("/proc/self/task/"+id+"/schedstat", unix.O_RDONLY|unix.O_CLOEXEC, 0)
		if err == nil {
			threads[id] = &thread{fd: fd}
			threads[id].read() // what it waited before now is no news
		}
	}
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
