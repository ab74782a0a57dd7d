package tuning

import (
	"context"
	"math"
	"math/rand/v2"
	"os"
	"path"
	"slices"
	"strconv"
	"strings"
	"time"

	"golang.org/x/sys/unix"
)

// The stages of a cgroup count each other by locks on the file that holds its memory limit. Each
// locks one byte, which needs no right to write, and which the kernel frees however the stage ends.

// A count takes two calls for each stage, so a larger group counts less often.
const (
	recountEvery    = time.Second
	recountPerStage = 100 * time.Millisecond
)

// ShareCgroup gives a stage its equal share of its cgroup's memory, now and whenever stages come or
// go, until ctx ends. The limit of [LimitMemory] follows. It does nothing if the cgroup has no limit.
func ShareCgroup(ctx context.Context, apply func(share int64)) {
	machine, cgroup := memorySizes()
	if cgroup >= machine {
		return
	}
	memberships, _ := os.ReadFile("/proc/self/cgroup") // without it, no file is found
	shareByLocks(ctx, limitFile("/sys/fs/cgroup", string(memberships), cgroup), func(stages int) {
		apply(share(cgroup, stages))
		changeMemoryLimit(share(cgroup, stages))
	})
}

// limitFile returns the file of the outermost cgroup that sets the process's limit, or "".
func limitFile(root, memberships string, limit uint64) (found string) {
	for line := range strings.Lines(memberships) {
		fields := strings.SplitN(strings.TrimSpace(line), ":", 3)
		var mount, name string
		switch {
		case len(fields) < 3:
			continue
		case fields[1] == "":
			mount, name = root, "memory.max"
		case slices.Contains(strings.Split(fields[1], ","), "memory"):
			mount, name = path.Join(root, "memory"), "memory.limit_in_bytes"
		default:
			continue
		}
		for group, above := path.Clean("/"+fields[2]), ""; group != above; group, above = path.Dir(group), group {
			file := path.Join(mount, group, name)
			text, _ := os.ReadFile(file) // a container sees only some of the groups
			if strings.TrimSpace(string(text)) == strconv.FormatUint(limit, 10) {
				found = file
			}
		}
	}
	return found
}

// shareByLocks joins those that lock a file, and reports each change of their number from one.
func shareByLocks(ctx context.Context, name string, changed func(members int)) {
	file, err := os.Open(name)
	if err != nil {
		return
	}
	own := unix.Flock_t{Type: unix.F_RDLCK, Start: rand.Int64N(math.MaxInt64), Len: 1}
	if unix.FcntlFlock(file.Fd(), unix.F_OFD_SETLK, &own) != nil {
		file.Close()
		return
	}
	members := 1
	recount := func() {
		if count := 1 + countLocks(file, 0, math.MaxInt64); count != members {
			members = count
			changed(members)
		}
	}
	recount()
	go func() {
		defer file.Close()
		for {
			select {
			case <-time.After(recountEvery + time.Duration(members)*recountPerStage):
				recount()
			case <-ctx.Done():
				return
			}
		}
	}()
}

// countLocks returns how many bytes of a range others have locked.
func countLocks(file *os.File, from, end int64) int {
	other := unix.Flock_t{Type: unix.F_WRLCK, Start: from, Len: end - from}
	if from >= end || unix.FcntlFlock(file.Fd(), unix.F_OFD_GETLK, &other) != nil || other.Type == unix.F_UNLCK || other.Len != 1 {
		return 0
	}
	return countLocks(file, from, other.Start) + 1 + countLocks(file, other.Start+1, end)
}
