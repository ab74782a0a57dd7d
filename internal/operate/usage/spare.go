package usage

import (
	"os"
	"path/filepath"
	"slices"
	"time"
)

// This file keeps a copy of an exit's last file outside the folder. If mv is taking that to another disk just then,
// it removes the file unread, and no gateway is left to save it again.

const (
	// maxSpares is how many exits' files are kept.
	maxSpares = 8
	// sparePatience is how long an exit waits for that disk.
	sparePatience = time.Second
)

func (f *folder) leaveSpare(dir string) error {
	if len(f.finished) == 0 {
		return nil
	}
	if err := newFolder(dir).publish(filePrefix+time.Now().UTC().Format("20060102T150405Z-")+randomName()+fileSuffix, f.finished); err != nil {
		return err
	}
	entries, err := os.ReadDir(dir) // sorted by name, and so by time
	entries = slices.DeleteFunc(entries, func(e os.DirEntry) bool { return e.Name()[0] == '.' })
	for _, old := range entries[:max(len(entries)-maxSpares, 0)] {
		_ = os.Remove(filepath.Join(dir, old.Name())) // another gateway may have been quicker
	}
	return err
}

// CloseWithSpare is Close, and also leaves a copy of the last file in another folder.
func (l *Log) CloseWithSpare(dir string) {
	l.Close()
	left := make(chan error, 1)
	go func() {
		<-l.closed
		if f, ok := l.disk.(*folder); ok {
			left <- f.leaveSpare(dir)
		}
	}()
	select {
	case err := <-left:
		if err != nil {
			l.logger.Warn("cannot keep a spare copy of the last usage file", "error", err)
		}
	case <-time.After(sparePatience):
	}
}
