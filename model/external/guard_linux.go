package external

import (
	"bytes"
	"os"
	"strconv"
	"syscall"

	"golang.org/x/sys/unix"
)

// ownProgram still names this program once an upgrade has replaced its file.
func ownProgram() (string, error) { return "/proc/self/exe", nil }

func adoptOrphans() {
	_ = unix.Prctl(unix.PR_SET_CHILD_SUBREAPER, 1, 0, 0, 0) // without it, the group is still killed
}

// killDescendants kills only children, whose ids no stranger can take until they are reaped. Each
// one that dies leaves its own children to this process.
func killDescendants() {
	for {
		killed := false
		for _, pid := range children() {
			err := syscall.Kill(pid, syscall.SIGKILL)
			killed = killed || err == nil
		}
		if !killed {
			return
		}
		_, _ = syscall.Wait4(-1, nil, 0, nil) // whatever it returns, look again
	}
}

func children() []int {
	var found []int
	self := strconv.Itoa(os.Getpid())
	entries, _ := os.ReadDir("/proc")
	for _, entry := range entries {
		pid, err := strconv.Atoi(entry.Name())
		if err != nil {
			continue
		}
		stat, _ := os.ReadFile("/proc/" + entry.Name() + "/stat") // "pid (name) state parent ..."
		fields := bytes.Fields(stat[bytes.LastIndexByte(stat, ')')+1:])
		if len(fields) > 1 && string(fields[1]) == self {
			found = append(found, pid)
		}
	}
	return found
}
