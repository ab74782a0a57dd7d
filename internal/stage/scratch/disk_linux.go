package scratch

import (
	"os"

	"golang.org/x/sys/unix"
)

func inMemory(dir string) bool {
	var disk unix.Statfs_t
	if unix.Statfs(dir, &disk) != nil {
		return false
	}
	kind := uint32(disk.Type)
	return kind == unix.TMPFS_MAGIC || kind == unix.RAMFS_MAGIC
}

func punchHole(file *os.File, offset, bytes int64) error {
	return control(file, func(descriptor int) error {
		return unix.Fallocate(descriptor, unix.FALLOC_FL_PUNCH_HOLE|unix.FALLOC_FL_KEEP_SIZE, offset, bytes)
	})
}

// writeBack also empties the device's cache, which would otherwise fall to the next who syncs. The pages stay in memory.
func writeBack(file *os.File) error { return control(file, unix.Fdatasync) }
