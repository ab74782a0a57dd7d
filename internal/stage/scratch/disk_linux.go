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

// writeBack waits for the writes that it began before, and begins the rest. The pages stay in the cache.
func writeBack(file *os.File) error {
	return control(file, func(descriptor int) error {
		return unix.SyncFileRange(descriptor, 0, 0, unix.SYNC_FILE_RANGE_WAIT_BEFORE|unix.SYNC_FILE_RANGE_WRITE)
	})
}
