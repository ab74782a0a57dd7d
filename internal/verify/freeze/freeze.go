// Package freeze stops a process for a test.
package freeze

import (
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"syscall"
	"time"
)

const patience = 30 * time.Second

// unstopped matches the stat of a thread that runs, sleeps or waits for a disk.
var unstopped = regexp.MustCompile(`\) [RSD] `)

// Process sends SIGSTOP and, on Linux, waits until it has taken effect. One thread gets the signal,
// and on a busy machine the others go on working until that one has a core.
func Process(pid int) error {
	if err := syscall.Kill(pid, syscall.SIGSTOP); err != nil {
		return err
	}
	for began := time.Now(); runs(pid); time.Sleep(time.Millisecond) {
		if time.Since(began) > patience {
			return fmt.Errorf("process %d has not stopped after %v", pid, patience)
		}
	}
	return nil
}

func runs(pid int) bool {
	threads, _ := filepath.Glob(fmt.Sprintf("/proc/%d/task/*/stat", pid))
	return slices.ContainsFunc(threads, func(path string) bool {
		stat, _ := os.ReadFile(path) // it may have exited
		return unstopped.Match(stat)
	})
}
