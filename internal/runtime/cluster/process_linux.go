package cluster

import "syscall"

// childAttributes keeps a terminal's Ctrl-C away from a child, and has the kernel kill the child,
// frozen or not, if the supervisor dies.
func childAttributes() *syscall.SysProcAttr {
	return &syscall.SysProcAttr{Setpgid: true, Pdeathsig: syscall.SIGKILL}
}
