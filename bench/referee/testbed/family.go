package testbed

import (
	"bytes"
	"fmt"
	"os"
	"strconv"
	"strings"
	"syscall"
	"time"
)

// AdoptOrphans keeps every process that the referee starts, however indirectly, among its descendants.
// Descent is how it knows which processes to count and which it may signal.
func AdoptOrphans() error {
	const setChildSubreaper = 36
	if _, _, errno := syscall.RawSyscall(syscall.SYS_PRCTL, setChildSubreaper, 1, 0); errno != 0 {
		return errno
	}
	return nil
}

// Stat is what the kernel says about one process.
type Stat struct {
	Parent int
	Exited bool
	CPU    time.Duration
}

// ReadStat reports false if there is no such process.
func ReadStat(pid int) (Stat, bool) {
	stat, err := os.ReadFile(fmt.Sprintf("/proc/%d/stat", pid))
	fields := strings.Fields(string(stat[bytes.LastIndexByte(stat, ')')+1:]))
	if err != nil || len(fields) < 13 {
		return Stat{}, false
	}
	parent, _ := strconv.Atoi(fields[1])
	user, _ := strconv.Atoi(fields[11])
	system, _ := strconv.Atoi(fields[12])
	return Stat{parent, fields[0] == "Z" || fields[0] == "X", time.Duration(user+system) * 10 * time.Millisecond}, true
}

// Owned reports whether pid is a live descendant of the referee.
func Owned(pid int) bool {
	stat, ok := ReadStat(pid)
	for ok = ok && !stat.Exited; ok; stat, ok = ReadStat(stat.Parent) {
		if stat.Parent == os.Getpid() {
			return true
		}
	}
	return false
}

// Signal signals a pid, but only if it is [Owned].
func Signal(pid int, sig syscall.Signal) {
	if Owned(pid) {
		_ = syscall.Kill(pid, sig)
	}
}

// Family returns a process and its descendants, by pid, leaving out those that have exited.
func Family(root int) map[int]Stat {
	stats, children := map[int]Stat{}, map[int][]int{}
	entries, _ := os.ReadDir("/proc")
	for _, entry := range entries {
		if pid, err := strconv.Atoi(entry.Name()); err == nil {
			if stat, ok := ReadStat(pid); ok && !stat.Exited {
				stats[pid], children[stat.Parent] = stat, append(children[stat.Parent], pid)
			}
		}
	}
	found := map[int]Stat{}
	for queue := []int{root}; len(queue) > 0; queue = queue[1:] {
		if stat, ok := stats[queue[0]]; ok {
			found[queue[0]] = stat
			queue = append(queue, children[queue[0]]...)
		}
	}
	return found
}

// PrivateMemory is the resident bytes that a process shares with no other.
func PrivateMemory(pid int) int64 {
	var size, resident, shared int64
	statm, _ := os.ReadFile(fmt.Sprintf("/proc/%d/statm", pid))
	_, _ = fmt.Sscan(string(statm), &size, &resident, &shared)
	return (resident - shared) * int64(os.Getpagesize())
}
