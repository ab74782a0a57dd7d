package cputime

import (
	"fmt"
	"os"
	"strings"
	"time"

	"golang.org/x/sys/unix"
)

// statTick is the unit of /proc/stat.
const statTick = 10 * time.Millisecond

// Idle returns the total time for which the cores that this process may use have had nothing to run,
// or 0 if it is unknown. Stolen time is not idle. It costs far more than Read.
func Idle() time.Duration {
	var allowed unix.CPUSet
	stat, err := os.ReadFile("/proc/stat")
	if err != nil || unix.SchedGetaffinity(0, &allowed) != nil {
		return 0
	}
	return idleIn(string(stat), allowed.IsSet)
}

func idleIn(stat string, allowed func(core int) bool) (total time.Duration) {
	for line := range strings.Lines(stat) {
		if !strings.HasPrefix(line, "cpu") || strings.HasPrefix(line, "cpu ") {
			continue
		}
		var core, user, nice, system, idle, waitingForIO int
		_, err := fmt.Sscanf(line, "cpu%d %d %d %d %d %d", &core, &user, &nice, &system, &idle, &waitingForIO)
		if err == nil && allowed(core) {
			total += time.Duration(idle+waitingForIO) * statTick
		}
	}
	return total
}
