package usage

import (
	"cmp"
	"crypto/rand"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"syscall"
	"time"
)

// A file is named usage-HOUR-RANDOM.jsonl, and a snapshot usage-running-RANDOM.jsonl. Each has one
// writer and no name is used twice, so gateways can share a folder, and folders can be poured together.
const (
	filePrefix     = "usage-"
	snapshotPrefix = filePrefix + "running-"
	fileSuffix     = ".jsonl"
	// An empty file named usage-dropped-LINES-ID.jsonl tells of lines that an exit lost. A full disk still has room for a name.
	droppedPrefix = filePrefix + "dropped-"
	// fileBytes is the size past which a new file is begun. The live file's lines stay in memory too.
	fileBytes = 16 << 20
	// Another account of the gateway's group may collect the files.
	fileMode, folderMode = 0o640, 0o750
)

// disk is where a log goes. Any call may hang. After an error from append or sync, all lines since
// the last sync must be appended again: a network's file system may refuse them only then.
type disk interface {
	append(lines []byte) error
	sync() error
	replaceSnapshot(lines []byte) error
	saveRescued() error
	endFile() error
	noteDropped(note *line) error
}

// folder is one gateway's files.
type folder struct {
	dir      string
	snapshot string
	file     *os.File // may be nil
	hour     string
	// lines is what the file should have. A collector may empty or remove the file itself at any time.
	lines  []byte
	synced int
	// placed is the size that the file had when it was last seen under its name.
	placed int
	// finished has the lines of the file before this one. A collector of the whole folder may remove that too, unread.
	finished []byte
	// uncopied is that file's path, if there was no room to copy it. A collector may still empty it.
	uncopied string
	// rescued has the lines that a collector may have missed, until they are in a file again.
	rescued []byte
}

func newFolder(dir string) *folder {
	return &folder{dir: dir, snapshot: snapshotPrefix + randomName() + fileSuffix}
}

func randomName() string { return rand.Text()[:12] }

func (f *folder) newName() string { return filePrefix + f.hour + "-" + randomName() + fileSuffix }

func (f *folder) append(lines []byte) error {
	f.checkFile()
	if hour := time.Now().UTC().Format("20060102T15Z"); hour != f.hour || len(f.lines) >= fileBytes || f.file == nil {
		if err := f.beginFile(hour); err != nil {
			return err
		}
		defer func() { _ = f.saveRescued() }() // the next checkpoint tries again, and reports
	}
	if _, err := f.file.Write(lines); err != nil {
		return f.rewind(err)
	}
	f.lines = append(f.lines, lines...)
	f.checkFile()
	return nil
}

// checkFile lets go of the file once a collector has moved, removed or emptied it, and keeps the lines that the collector
// may have missed. Unless it was only moved, that is all of them: a collector reads first, and discards at any time after.
func (f *folder) checkFile() {
	f.checkUncopied()
	if f.file == nil {
		return
	}
	ours, err := f.file.Stat()
	isWhole := err == nil && ours.Size() == int64(len(f.lines))
	if named, _ := os.Stat(f.file.Name()); isWhole && os.SameFile(ours, named) {
		f.placed = len(f.lines)
		return
	}
	missed := f.lines
	if isWhole && ours.Sys().(*syscall.Stat_t).Nlink > 0 && f.file.Sync() == nil {
		missed = missed[f.placed:]
	} else if isWhole {
		f.rescued = append(f.rescued, f.finished...)
	}
	f.rescued, f.finished = append(f.rescued, missed...), nil
	f.closeFile()
}

func (f *folder) checkUncopied() {
	if f.uncopied == "" {
		return
	}
	if info, err := os.Stat(f.uncopied); err == nil && info.Size() < int64(len(f.finished)) {
		f.rescued, f.finished, f.uncopied = append(f.rescued, f.finished...), nil, ""
	}
}

// saveRescued gives the rescued lines a file that appears whole and never grows, so none is rescued twice.
func (f *folder) saveRescued() error {
	if len(f.rescued) == 0 {
		return nil
	}
	err := f.publish(f.newName(), f.rescued)
	if err == nil {
		f.rescued = nil
	}
	return err
}

func (f *folder) closeFile() {
	_ = f.file.Close() // it has nothing unsaved
	f.file, f.lines, f.synced, f.placed = nil, nil, 0, 0
}

// endFile replaces the file by a copy, which a collector that read it while it still grew can neither remove nor empty.
func (f *folder) endFile() error {
	if err := f.sync(); err != nil || f.file == nil {
		return err
	}
	defer f.closeFile()
	f.finished, f.uncopied = f.lines, ""
	if f.publish(f.newName(), f.lines) == nil {
		_ = os.Remove(f.file.Name()) // lines that are there twice change no sum
		return nil
	}
	// A full disk still has room for a name.
	f.uncopied = filepath.Join(f.dir, f.newName())
	if err := os.Rename(f.file.Name(), f.uncopied); errors.Is(err, fs.ErrNotExist) {
		f.rescued = append(f.rescued, f.lines...)
	}
	return nil
}

func (f *folder) beginFile(hour string) (err error) {
	if err := f.endFile(); err != nil {
		return err
	}
	if len(f.rescued) >= fileBytes { // each further file could add as much
		if err := f.saveRescued(); err != nil {
			return err
		}
	}
	f.hour = hour
	f.file, err = f.create(f.newName())
	return err
}

func (f *folder) sync() error {
	if f.checkFile(); f.synced == len(f.lines) {
		return nil
	}
	if err := f.file.Sync(); err != nil {
		return f.rewind(err)
	}
	if f.synced == 0 {
		f.syncNames()
	}
	f.synced = len(f.lines)
	return nil
}

// rewind takes back what may be torn or unsaved.
func (f *folder) rewind(cause error) error {
	if info, err := f.file.Stat(); err == nil && info.Size() > int64(f.synced) {
		_ = f.file.Truncate(int64(f.synced)) // or else the file is no longer intact
	}
	f.lines, f.placed = f.lines[:f.synced], min(f.placed, f.synced)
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
	if len(snapshot) == 0 {
		return ignoreAbsence(os.Remove(filepath.Join(f.dir, f.snapshot)))
	}
	return f.publish(f.snapshot, snapshot)
}

// publish writes a file that nobody sees until it is whole and durable.
func (f *folder) publish(name string, content []byte) error {
	draft, err := f.create("." + name)
	if err != nil {
		return err
	}
	defer os.Remove(draft.Name())
	_, err = draft.Write(content)
	if err = errors.Join(err, draft.Sync(), draft.Close()); err != nil {
		return err
	}
	defer f.syncNames()
	return os.Rename(draft.Name(), filepath.Join(f.dir, name))
}

func (f *folder) noteDropped(note *line) error {
	return f.publish(fmt.Sprint(droppedPrefix, note.Lines, "-", note.ID, fileSuffix), nil)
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
