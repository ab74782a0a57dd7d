package cluster

import (
	"os"
	"syscall"
)

// childAttributes keeps a terminal's Ctrl-C away from a child. If the supervisor dies, a running
// child sees its lifeline end, and a frozen one gets the SIGHUP of an orphaned process group.
func childAttributes() *syscall.SysProcAttr { return &syscall.SysProcAttr{Setpgid: true} }

// pin copies the running program to path.
func pin(path string) error {
	program, err := os.Executable()
	if err != nil {
		return err
	}
	code, err := os.ReadFile(program)
	if err != nil {
		return err
	}
	return os.WriteFile(path, code, 0o700)
}

// isDying cannot tell here, so a process counts until it is reaped.
func isDying(int) bool { return false }
