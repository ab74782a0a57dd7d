package cputime

import (
	"time"

	"github.com/prometheus/procfs"
)

// Usage is what some other processes have taken.
type Usage struct {
	// Ran and Queued are totals over all their threads. Queued falls when a thread ends.
	Ran, Queued time.Duration
	Resident    int64 // bytes
}

// Of reads other processes' usage, which only Linux tells. It reports whether all of them still run.
func Of(pids []int) (usage Usage, all bool) {
	all = true
	for _, pid := range pids {
		process, err := procfs.NewProc(pid)
		var stat procfs.ProcStat
		if err == nil {
			stat, err = process.Stat()
		}
		if err != nil {
			all = false
			continue
		}
		usage.Ran += time.Duration(stat.CPUTime() * float64(time.Second))
		usage.Resident += int64(stat.ResidentMemory())
		threads, _ := procfs.AllThreads(pid) // it may just have ended
		for _, thread := range threads {
			if counts, err := thread.Schedstat(); err == nil {
				usage.Queued += time.Duration(counts.WaitingNanoseconds)
			}
		}
	}
	return usage, all
}
