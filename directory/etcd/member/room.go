package member

import (
	"fmt"
	"os"

	"github.com/dustin/go-humanize"
	"golang.org/x/sys/unix"
)

// etcd ends its process when a write fails. So a member stops etcd while the disk still has room for
// one more segment of the log, and starts it again once there is more room than stopping made.
const (
	roomToRun   = walSegmentBytes + 2<<20
	roomToStart = 2 * roomToRun
)

func (d *disk) free() (int64, error) {
	var stats unix.Statfs_t
	if err := unix.Statfs(d.root, &stats); err != nil {
		return 0, err
	}
	if stats.Blocks == 0 {
		return 0, unix.ENOTSUP // some file systems state no size
	}
	return int64(stats.Bavail) * int64(stats.Bsize), nil //nolint:unconvert // the types differ on macOS
}

// checkRoom fails if the disk is known to have less than some bytes free.
func (d *disk) checkRoom(bytes int64) error {
	if free, err := d.free(); err == nil && free < bytes {
		return fmt.Errorf("the disk of %s is full: it has %s free, and the member goes on once it has %s",
			d.root, humanize.IBytes(uint64(free)), humanize.IBytes(roomToStart))
	}
	return nil
}

// rewriteIfRoom leaves the database as it is if a copy would fill the disk. All its data has been checked.
func (d *disk) rewriteIfRoom() error {
	info, err := os.Stat(d.database())
	if err != nil {
		return err
	}
	if fits := d.checkRoom(info.Size()+roomToRun) == nil; !fits {
		return nil
	}
	return rewriteDatabase(d.database())
}
