package external

import (
	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"
)

// processes returns the engine's process and all that it has started. It is empty for one in another PID namespace.
func (c *conn) processes() []int {
	all, _ := procfs.AllProcs() // with no /proc, nothing is known
	children := map[int][]int{}
	for _, process := range all {
		if stat, err := process.Stat(); err == nil {
			children[stat.PPID] = append(children[stat.PPID], stat.PID)
		}
	}
	pids := []int{}
	if c.child != nil {
		pids = append(pids, children[c.child.guard.Process.Pid]...)
	} else if pid := c.peerPID(); pid > 0 {
		pids = append(pids, pid)
	}
	for i := 0; i < len(pids); i++ {
		pids = append(pids, children[pids[i]]...)
		delete(children, pids[i]) // an id that was reused during the listing must make no loop
	}
	return pids
}

func (c *conn) peerPID() (pid int) {
	if socket, err := c.socket.SyscallConn(); err == nil {
		_ = socket.Control(func(fd uintptr) { // a closed socket has no peer
			if peer, err := unix.GetsockoptUcred(int(fd), unix.SOL_SOCKET, unix.SO_PEERCRED); err == nil {
				pid = int(peer.Pid)
			}
		})
	}
	return pid
}

func activityOf(pids []int) (a activity) {
	seen := false
	for _, pid := range pids {
		threads, _ := procfs.AllThreads(pid) // it may have ended
		for _, thread := range threads {
			if stat, err := thread.Stat(); err == nil {
				seen, a.ticks = true, a.ticks+stat.UTime+stat.STime
				a.working = a.working || stat.State == "R" || stat.State == "D"
				a.stopped = a.stopped || stat.State == "T" || stat.State == "t"
			}
		}
	}
	a.working = a.working || !seen
	return a
}
