package openai

import (
	"context"
	"os"
	"strings"
	"time"
)

// keyFilePoll is how often a key file is read. Notifications would miss a link that is swapped further
// up the path, as Kubernetes does, and any change on a network file system.
const keyFilePoll = 500 * time.Millisecond

// KeyFile is a file of API keys, as for [LoadKeys], that a server can follow.
type KeyFile struct{ first keyText }

// OpenKeyFile reads and checks a file.
func OpenKeyFile(path string) (*KeyFile, error) {
	first := readKeyFile(path)
	if _, err := first.load(); err != nil {
		return nil, err
	}
	return &KeyFile{first}, nil
}

// FollowKeys gives the server a file's keys, and returns. Until ctx ends, it takes them again when the
// file changes, and at once when reload receives. A bad line is logged, and changes no other line's
// effect. If the file is missing or empty, as it may be while it is replaced, the old keys stay.
func (s *Server) FollowKeys(ctx context.Context, file *KeyFile, reload <-chan os.Signal) {
	s.takeKeys(file.first)
	go s.pollKeys(ctx, file.first, reload)
}

func (s *Server) pollKeys(ctx context.Context, taken keyText, reload <-chan os.Signal) {
	var ticks <-chan time.Time
	if info, err := os.Stat(taken.path); err != nil || info.Mode().IsRegular() { // A pipe can be read only once.
		ticks = time.Tick(keyFilePoll)
	}
	for last := taken; ; {
		select {
		case <-ctx.Done():
			return
		case <-reload:
			last = readKeyFile(taken.path)
		case <-ticks:
			before := last
			last = readKeyFile(taken.path)
			// A change must be read twice, because a file that is half written may end in half a key.
			if last.equal(taken) || !last.equal(before) {
				continue
			}
		}
		taken = last
		s.takeKeys(taken)
	}
}

func (s *Server) takeKeys(file keyText) {
	if strings.TrimSpace(file.text) == "" {
		_, err := file.load()
		s.logger.Error("keeping the old API keys", "error", err)
		return
	}
	list := file.parse()
	if len(list.headings) > 0 {
		s.logger.Warn("took lines of the API key file for headings; begin such a line with #, or add name=NAME if it is a key",
			"file", file.path, "lines", list.headings)
	}
	if len(list.doubtful) > 0 {
		s.logger.Warn("took lines of the API key file for keys, though they may be headings; add name=NAME to a key, and begin a heading with #",
			"file", file.path, "lines", list.doubtful)
	}
	if len(list.faults) > 0 {
		s.logger.Error("ignoring bad lines of the API key file", "lines", len(list.faults), "error", list.faults[0])
	}
	s.access.set(list.keys, list.misspelt...)
	s.logger.Info("read the API keys", "file", file.path, "keys", len(list.keys))
}
