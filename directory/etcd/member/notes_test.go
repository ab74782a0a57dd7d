package member

import (
	"encoding/json"
	"log/slog"
	"os"
	"path/filepath"
	"testing"
	"time"
)

// FUSE may number inodes anew at each mount, and record no time of birth.
func TestARemountIsNoCopy(t *testing.T) {
	t.Parallel()
	check := func(err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	d, err := openDisk(Config{Name: "a", DataDir: t.TempDir()}, slog.New(slog.DiscardHandler))
	check(err)
	defer d.close()
	check(d.replace(voterFile, d.mark))
	for d.takeNotes(nil, nil); d.standing().Flushes[1] > witnessInterval/2; {
		d.takeNotes(nil, nil)
	}
	noted, err := d.readNotes(0)
	check(err)
	noted.File = fileID{}
	if d.isCopy(noted) {
		t.Error("new inode numbers made the folder a copy")
	}

	other := &disk{root: filepath.Join(t.TempDir(), "copy")}
	time.Sleep(20 * time.Millisecond) // a file's times go by the kernel's tick
	check(os.CopyFS(other.root, os.DirFS(d.root)))
	if !other.isCopy(noted) {
		t.Error("a fresh copy of the folder passed")
	}

	time.Sleep(witnessInterval)
	data, err := json.Marshal(noted)
	check(err)
	check(os.WriteFile(d.path(notesFile), data, 0o600))
	if !d.isCopy(noted) {
		t.Error("a restore of only the changed files passed")
	}
}
