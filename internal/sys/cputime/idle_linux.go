package cputime

import (
	"os"
	"strconv"
	"strings"
	"sync"
	"time"

	"golang.org/x/sys/unix"
)

// statTick is the unit of /proc/stat.
const statTick = 10 * time.Millisecond

// lastIdle is the reading that the stages of one process share. They all ask just when CPU is short.
var lastIdle struct {
	sync.Mutex
	readAt time.Time
	total  time.Duration
}

// Idle returns the total time for which the cores that this process may use have had nothing to run,
// or 0 if it is unknown. Stolen time is not idle. It costs far more than Read.
func Idle() time.Duration {
	lastIdle.Lock()
	defer lastIdle.Unlock()
	if time.Since(lastIdle.readAt) >= readEvery {
		lastIdle.total = readIdle()
		lastIdle.readAt = time.Now() // afterwards, or a slow reading would never be shared
	}
	return lastIdle.total
}

var firstCore = sync.OnceValue(func() (core int) {
	var allowed unix.CPUSet
	if unix.SchedGetaffinity(0, &allowed) != nil || allowed.Count() == 0 {
		return 0
	}
	for !allowed.IsSet(core) {
		core++
	}
	return core
})

func readIdle() time.Duration {
	var allowed unix.CPUSet
	stat, err := os.ReadFile("/proc/stat")
	if err != nil || unix.SchedGetaffinity(0, &allowed) != nil {
		return 0
	}
	return idleIn(string(stat), allowed.IsSet)
}

// idleIn reads the lines "cpuN user nice system idle iowait ...".
func idleIn(stat string, allowed func(core int) bool) (total time.Duration) {
	for line := range strings.Lines(stat) {
		name, rest, _ := strings.Cut(line, " ")
		number, isCPU := strings.CutPrefix(name, "cpu")
		if !isCPU {
			break
		}
		if core, err := strconv.Atoi(number); err != nil || !allowed(core) {
			continue
		}
		counts := strings.Fields(rest)
		if len(counts) < 5 {
			continue
		}
		for _, count := range counts[3:5] {
			ticks, _ := strconv.ParseInt(count, 10, 64) // a bad count is 0
			total += time.Duration(ticks) * statTick
		}
	}
	return total
}
