package cluster

import "syscall"

// childAttributes keeps a terminal's Ctrl-C away from a child. If the supervisor dies, a running
// child sees its lifeline end, and a frozen one gets the SIGHUP of an orphaned process group.
func childAttributes() *syscall.SysProcAttr { return &syscall.SysProcAttr{Setpgid: true} }
