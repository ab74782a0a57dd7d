package control

import (
	"crypto/rand"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"fernhollow.example/baton/internal/sys/wholefile"
)

const (
	// diskPatience is how long a change waits to be saved, on a disk that may have hung.
	diskPatience = 500 * time.Millisecond
	// maxKeepers is how many of the gateways that have shared a file it remembers: the latest.
	maxKeepers = 64
)

// File keeps a cluster's controls in a gateway's folder, which gateways of this cluster and of others may share.
type File struct {
	path, keeper string
	logger       *slog.Logger

	saving  sync.Mutex
	saved   int64 // a serial
	failing bool
}

type savedControls struct {
	stored
	Keepers []string `json:"keepers"`
}

// NewFile takes the directory's location, and words that tell the gateway from others and outlast its restart.
func NewFile(folder, location, gateway string, logger *slog.Logger) *File {
	return &File{path: filepath.Join(folder, "controls-"+digest(location)+".json"), keeper: digest(gateway), logger: logger}
}

func digest(text string) string { return fmt.Sprintf("%.8x", sha256.Sum256([]byte(text))) }

// Load returns the controls that were saved for the directory at its present location.
func (f *File) Load() Controls {
	saved, err := readFile(f.path)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		f.logger.Warn("cannot read the saved cordons and shares", "file", f.path, "error", err)
	}
	return saved.Controls
}

// LoadMoved returns the newest controls that this gateway saved at any location. See [Follower.RecallMoved].
func (f *File) LoadMoved() (newest Controls) {
	folder := filepath.Dir(f.path)
	names, _ := fs.Glob(os.DirFS(folder), "controls-*.json") // the pattern is valid
	for _, name := range names {
		if saved, _ := readFile(filepath.Join(folder, name)); saved.Serial > newest.Serial && slices.Contains(saved.Keepers, f.keeper) {
			newest = saved.Controls
		}
	}
	return newest
}

func readFile(path string) (savedControls, error) {
	var saved savedControls
	text, err := os.ReadFile(path)
	if err != nil {
		return saved, err
	}
	if json.Unmarshal(text, &saved) != nil || saved.Version != formatVersion {
		return savedControls{}, fmt.Errorf("it is not in format %d", formatVersion)
	}
	return saved, nil
}

// keep saves controls that are not saved yet. If that fails, or an earlier save still hangs, the next call tries again.
func (f *File) keep(controls Controls) {
	if f == nil || !f.saving.TryLock() {
		return
	}
	if f.saved == controls.Serial {
		f.saving.Unlock()
		return
	}
	done := make(chan struct{})
	go func() {
		defer close(done)
		defer f.saving.Unlock()
		err := f.save(controls)
		if err == nil {
			f.saved = controls.Serial
		} else if !f.failing {
			f.logger.Warn("cannot save the cordons and shares, which a restart needs if the directory is away", "error", err)
		}
		f.failing = err != nil
	}()
	select {
	case <-done:
	case <-time.After(diskPatience):
	}
}

func (f *File) save(controls Controls) error {
	saved, _ := readFile(f.path) // one that cannot be read is replaced
	if controls.Serial > saved.Serial {
		saved.stored = stored{formatVersion, controls}
	}
	others := slices.DeleteFunc(saved.Keepers, func(keeper string) bool { return keeper == f.keeper })
	saved.Keepers = slices.Insert(others[:min(len(others), maxKeepers-1)], 0, f.keeper)
	text, _ := json.Marshal(saved) // plain fields cannot fail
	return wholefile.Replace(f.path, f.path+"."+rand.Text(), text)
}
