package cli

import (
	"os"
	"os/signal"
	"syscall"
)

// servingCommands run until they are told to stop.
var servingCommands = []string{"up", "directory", "gateway", "proxy", "stage"}

// surviveHangups keeps a process that serves from being ended by SIGHUP, which operators and log
// rotation send to ask for a reload, or by the SIGPIPE of a log whose reader has gone.
func surviveHangups() {
	// signal.Ignore would be inherited by child processes, and undo other calls of Notify.
	signal.Notify(make(chan os.Signal, 1), syscall.SIGHUP, syscall.SIGPIPE)
}
