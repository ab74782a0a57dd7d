package scratch

import (
	"errors"
	"os"

	"golang.org/x/sys/unix"
)

func inMemory(dir string) bool {
	var disk unix.Statfs_t
	return unix.Statfs(dir, &disk) == nil && unix.ByteSliceToString(disk.Fstypename[:]) == "tmpfs"
}

// punchHole has no wrapper on macOS, so the file gives back only its end.
func punchHole(*os.File, int64, int64) error { return errors.ErrUnsupported }

// writeBack is left to the kernel on macOS.
func writeBack(*os.File) error { return errors.ErrUnsupported }
