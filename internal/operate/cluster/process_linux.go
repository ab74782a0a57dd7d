package cluster

import (
	"os"
	"syscall"
)

// childAttributes keeps a terminal's Ctrl-C away from a child, and has the kernel kill the child,
// frozen or not, if the supervisor dies.
func childAttributes() *syscall.SysProcAttr {
	return &syscall.SysProcAttr{Setpgid: true, Pdeathsig: syscall.SIGKILL}
}

// pin makes path name the running program. A child reads the link before it has a program of its own.
func pin(path string) error { return os.Symlink("/proc/self/exe", path) }
