package usage

import (
	"cmp"
	"crypto/rand"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"time"
)

// A file is named usage-HOUR-RANDOM.jsonl, and a snapshot usage-running-RANDOM.jsonl. Each has one
// writer and no name is used twice, so gateways can share a folder, and folders can be poured together.
const (
	filePrefix     = "usage-"
	snapshotPrefix = filePrefix + "running-"
	fileSuffix     = ".jsonl"
	// fileBytes is the size past which a new file is begun.
	fileBytes = 64 << 20
	// Another account of the gateway's group may collect the files.
	fileMode, folderMode = 0o640, 0o750
)

// disk is where a log goes. Any call may hang. After an error from append or sync, all lines since
// the last sync must be appended again: a network's file system may refuse them only then.
type disk interface {
	append(lines []byte) error
	sync() error
	replaceSnapshot(lines []byte) error
}

// folder is one gateway's files.
type folder struct {
	dir          string
	snapshot     string
	file         *os.File // may be nil
	hour         string
	size, synced int64
}

func newFolder(dir string) *folder {
	return &folder{dir: dir, snapshot: snapshotPrefix + randomName() + fileSuffix}
}

func randomName() string { return rand.Text()[:12] }

func (f *folder) append(lines []byte) error {
	if hour := time.Now().UTC().Format("20060102T15Z"); hour != f.hour || f.size >= fileBytes || !f.fileIsIntact() {
		if err := f.beginFile(hour); err != nil {
			return err
		}
	}
	if _, err := f.file.Write(lines); err != nil {
		return f.rewind(err)
	}
	f.size += int64(len(lines))
	return nil
}

// fileIsIntact is false once whoever collects the files has moved, replaced or emptied this one.
func (f *folder) fileIsIntact() bool {
	if f.file == nil {
		return false
	}
	ours, _ := f.file.Stat()
	named, _ := os.Stat(f.file.Name())
	return os.SameFile(ours, named) && ours.Size() == f.size
}

func (f *folder) beginFile(hour string) (err error) {
	if err := f.sync(); err != nil {
		return err
	}
	_ = f.file.Close() // it may be nil, and has nothing unsaved
	f.hour, f.size, f.synced = hour, 0, 0
	f.file, err = f.create(filePrefix + hour + "-" + randomName() + fileSuffix)
	return err
}

func (f *folder) sync() error {
	if f.synced == f.size {
		return nil
	}
	if err := f.file.Sync(); err != nil {
		return f.rewind(err)
	}
	if f.synced == 0 {
		f.syncNames()
	}
	f.synced = f.size
	return nil
}

// rewind takes back what may be torn or unsaved.
func (f *folder) rewind(cause error) error {
	if info, err := f.file.Stat(); err == nil && info.Size() > f.synced {
		_ = f.file.Truncate(f.synced) // or else the file is no longer intact
	}
	f.size = f.synced
	return cause
}

func (f *folder) syncNames() {
	if dir, err := os.Open(f.dir); err == nil {
		_ = dir.Sync() // not every file system can
		dir.Close()
	}
}

func (f *folder) create(name string) (*os.File, error) {
	if err := os.MkdirAll(f.dir, folderMode); err != nil {
		return nil, err
	}
	return os.OpenFile(filepath.Join(f.dir, name), os.O_WRONLY|os.O_CREATE|os.O_TRUNC|os.O_APPEND, fileMode)
}

func (f *folder) replaceSnapshot(snapshot []byte) error {
	path := filepath.Join(f.dir, f.snapshot)
	if len(snapshot) == 0 {
		return ignoreAbsence(os.Remove(path))
	}
	draft, err := f.create("." + f.snapshot)
	if err != nil {
		return err
	}
	_, err = draft.Write(snapshot)
	if err = errors.Join(err, draft.Sync(), draft.Close()); err != nil {
		return errors.Join(err, os.Remove(draft.Name()))
	}
	defer f.syncNames()
	return os.Rename(draft.Name(), path)
}

// try finds out whether files can be made.
func (f *folder) try() error {
	return cmp.Or(f.replaceSnapshot([]byte("\n")), f.replaceSnapshot(nil))
}

func ignoreAbsence(err error) error {
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	return err
}
