package cluster

import (
	"os"
	"syscall"

	"github.com/prometheus/procfs"
)

// childAttributes keeps a terminal's Ctrl-C away from a child, and has the kernel kill the child,
// frozen or not, if the supervisor dies.
func childAttributes() *syscall.SysProcAttr {
	return &syscall.SysProcAttr{Setpgid: true, Pdeathsig: syscall.SIGKILL}
}

// pin makes path name the running program. A child reads the link before it has a program of its own.
func pin(path string) error { return os.Symlink("/proc/self/exe", path) }

// isDying reports whether the kernel is ending a process. That takes as long as any of its threads waits for the disk.
func isDying(pid int) bool {
	const exiting = 0x4 // PF_EXITING
	process, err := procfs.NewProc(pid)
	if err != nil {
		return false
	}
	stat, err := process.Stat()
	return err == nil && stat.Flags&exiting != 0
}
